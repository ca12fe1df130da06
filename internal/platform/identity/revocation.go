package identity

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"sync"
	"time"
	"weak"

	"sparsemerge/internal/format/protocol"
)

// ErrRevoked reports a server whose certificate is revoked.
var ErrRevoked = errors.New("revoked")

// errReportedAsRevoked is ErrRevoked for a revocation that is known only from a coordinator's response.
var errReportedAsRevoked = fmt.Errorf("%w", ErrRevoked)

// PermanentCutoff revokes every past and future certificate of a name.
var PermanentCutoff = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// RevocationList holds the revocations that this process knows of, and the connections that a new one may have to end.
type RevocationList struct {
	mutex sync.RWMutex
	// known is the union of trusted and the reports.
	known, trusted protocol.Revocations
	// reports holds what each coordinator's responses have listed, by DER certificate, until trusted revokes that.
	reports map[string]revocationReport
	// confirmations holds the latest one of each coordinator, by name.
	confirmations map[string]confirmation
	// peerCertificates loses an entry when its connection is garbage collected.
	peerCertificates map[weak.Pointer[tls.Conn]]*x509.Certificate
}

type revocationReport struct {
	source      *x509.Certificate
	revocations protocol.Revocations
}

// GetRevocations returns the union of all that was passed to AddRevocations, and of what coordinators have reported.
func (l *RevocationList) GetRevocations() protocol.Revocations {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.known
}

// AddRevocations refuses the revoked certificates from now on, and closes their tracked connections.
// It discards what those certificates have reported, so added must not come from an unsigned report.
func (l *RevocationList) AddRevocations(added protocol.Revocations) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var isChanged bool
	if l.trusted, isChanged = l.trusted.ComputeUnion(added); isChanged {
		l.updateKnownRevocations()
	}
}

func (l *RevocationList) addReport(source *x509.Certificate, reported protocol.Revocations) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.reports == nil {
		l.reports = map[string]revocationReport{}
	}
	if union, isChanged := l.reports[string(source.Raw)].revocations.ComputeUnion(reported); isChanged {
		l.reports[string(source.Raw)] = revocationReport{source: source, revocations: union}
		l.updateKnownRevocations()
	}
}

// updateKnownRevocations requires l.mutex.
func (l *RevocationList) updateKnownRevocations() {
	maps.DeleteFunc(l.reports, func(_ string, report revocationReport) bool { return l.trusted.IsRevoked(report.source) })
	l.known = l.trusted
	for _, report := range l.reports {
		l.known, _ = l.known.ComputeUnion(report.revocations)
	}
	for pointer, certificate := range l.peerCertificates {
		if connection := pointer.Value(); connection != nil && l.known.IsRevoked(certificate) {
			abortConnection(connection)
		}
	}
}

// abortConnection omits the TLS close alert, whose write the peer could block.
func abortConnection(connection *tls.Conn) {
	_ = connection.NetConn().Close() // The only failure is that it is closed already.
}

// TrackConnection makes a later AddRevocations close connection if it revokes the peer. The handshake must be complete.
// It reports whether the peer's certificate is already revoked or expired.
func (l *RevocationList) TrackConnection(connection *tls.Conn) (isInvalid bool) {
	state := connection.ConnectionState()
	if IsAnonymous(&state) || getRole(state.PeerCertificates[0]) == RoleNone {
		return false
	}
	pointer, certificate := weak.Make(connection), state.PeerCertificates[0]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.peerCertificates == nil {
		l.peerCertificates = map[weak.Pointer[tls.Conn]]*x509.Certificate{}
	}
	if l.peerCertificates[pointer] == nil {
		l.peerCertificates[pointer] = certificate
		runtime.AddCleanup(connection, l.removeConnection, pointer)
	}
	return l.known.IsRevoked(certificate) || GetWallTime().After(certificate.NotAfter)
}

func (l *RevocationList) removeConnection(pointer weak.Pointer[tls.Conn]) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.peerCertificates, pointer)
}

func (l *RevocationList) checkCertificate(certificate *x509.Certificate) error {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	switch {
	case l.trusted.IsRevoked(certificate):
		return ErrRevoked
	case l.known.IsRevoked(certificate):
		return errReportedAsRevoked
	default:
		return nil
	}
}

// RefuseRevokedServers adds the list to the verification in a client's config, and returns config.
func (l *RevocationList) RefuseRevokedServers(config *tls.Config) *tls.Config {
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := l.checkCertificate(state.PeerCertificates[0]); err != nil {
			return fmt.Errorf("the certificate of %s is %w", state.PeerCertificates[0].Subject.CommonName, err)
		}
		if verifyConnection == nil {
			return nil
		}
		return verifyConnection(state)
	}
	return config
}

// PublishRevocations adds protocol.HeaderRevocations to a coordinator's responses to nodes, operator and monitor.
// It omits what was only learnt from other responses, so a false list from a revoked coordinator does not spread.
// It also publishes the signed revocations, and accepts those that the operator sends.
func (c *Credentials) PublishRevocations(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if role := c.IdentifyPeer(request.TLS).Role; c.Role == RoleCoordinator && role != RoleNone && role != RoleMember {
			if err := c.readSignedRevocations(request.Header); err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
				return
			}
			if revocations := *c.committedRevocations.Load(); len(revocations) > 0 {
				content, _ := json.Marshal(revocations) // Every cutoff was decoded from JSON.
				writer.Header().Set(protocol.HeaderRevocations, string(content))
			}
			c.writeSignedRevocations(writer.Header())
		}
		handler.ServeHTTP(writer, request)
	})
}

// EnforceRevocations makes client, which must use RefuseRevokedServers, track its connections,
// learn the revocations that coordinators publish, and record their confirmations. It returns client.
func (l *RevocationList) EnforceRevocations(client *http.Client) *http.Client {
	client.Transport = revocationTransport{Transport: client.Transport.(*http.Transport), list: l}
	return client
}

type revocationTransport struct {
	*http.Transport
	list *RevocationList
}

func (t revocationTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if connection, isTLS := info.Conn.(*tls.Conn); isTLS && t.list.TrackConnection(connection) {
			abortConnection(connection)
		}
	}}
	requestTime := time.Now()
	response, err := t.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err != nil || response.TLS == nil || getRole(response.TLS.PeerCertificates[0]) != RoleCoordinator {
		return response, err
	}
	if header := response.Header.Get(protocol.HeaderRevocations); header != "" {
		var revocations protocol.Revocations
		if err := json.Unmarshal([]byte(header), &revocations); err != nil {
			response.Body.Close()
			return nil, fmt.Errorf("decode header %s: %w", protocol.HeaderRevocations, err)
		}
		t.list.addReport(response.TLS.PeerCertificates[0], revocations)
	}
	if response.StatusCode == http.StatusOK {
		t.list.addConfirmation(response.TLS.PeerCertificates[0], requestTime)
	}
	return response, nil
}

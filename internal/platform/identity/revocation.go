package identity

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"sync"
	"time"
	"weak"

	"sparsemerge/internal/format/protocol"
)

// PermanentCutoff revokes every past and future certificate of a name.
var PermanentCutoff = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// revocationState holds the revocations that this process knows of, and the connections that a new one may have to end.
type revocationState struct {
	mutex sync.RWMutex
	known protocol.Revocations
	// peerCertificates loses an entry when its connection is garbage collected.
	peerCertificates map[weak.Pointer[tls.Conn]]*x509.Certificate
}

// GetRevocations returns the union of all that was passed to AddRevocations.
func (c *Credentials) GetRevocations() protocol.Revocations {
	c.revocations.mutex.RLock()
	defer c.revocations.mutex.RUnlock()
	return c.revocations.known
}

// AddRevocations refuses the revoked certificates from now on, and closes their tracked connections.
func (c *Credentials) AddRevocations(added protocol.Revocations) {
	state := &c.revocations
	state.mutex.Lock()
	defer state.mutex.Unlock()
	var isChanged bool
	if state.known, isChanged = state.known.ComputeUnion(added); !isChanged {
		return
	}
	for pointer, certificate := range state.peerCertificates {
		if connection := pointer.Value(); connection != nil && state.known.IsRevoked(certificate) {
			abortConnection(connection)
		}
	}
}

// abortConnection omits the TLS close alert, whose write the peer could block.
func abortConnection(connection *tls.Conn) {
	_ = connection.NetConn().Close() // The only failure is that it is closed already.
}

// TrackConnection makes a later AddRevocations close connection if it revokes the peer. The handshake must be complete.
// It reports whether the peer is revoked already.
func (c *Credentials) TrackConnection(connection *tls.Conn) (isRevoked bool) {
	state, pointer, certificate := &c.revocations, weak.Make(connection), connection.ConnectionState().PeerCertificates[0]
	if getRole(certificate) == RoleNone {
		return false
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.peerCertificates[pointer] == nil {
		state.peerCertificates[pointer] = certificate
		runtime.AddCleanup(connection, state.removeConnection, pointer)
	}
	return state.known.IsRevoked(certificate)
}

func (s *revocationState) removeConnection(pointer weak.Pointer[tls.Conn]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.peerCertificates, pointer)
}

func (c *Credentials) checkRevocation(certificate *x509.Certificate) error {
	if c.GetRevocations().IsRevoked(certificate) {
		return fmt.Errorf("the certificate of %s is revoked", certificate.Subject.CommonName)
	}
	return nil
}

// PublishRevocations adds protocol.HeaderRevocations to a coordinator's responses to nodes, operator and monitor.
// So an aggregator needs no stored list: it learns the current one before it receives any payload.
func (c *Credentials) PublishRevocations(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if revocations := c.GetRevocations(); len(revocations) > 0 && c.Role == RoleCoordinator {
			if role := c.IdentifyPeer(request.TLS).Role; role != RoleNone && role != RoleMember {
				content, _ := json.Marshal(revocations) // Every cutoff was decoded from JSON.
				writer.Header().Set(protocol.HeaderRevocations, string(content))
			}
		}
		handler.ServeHTTP(writer, request)
	})
}

// EnforceRevocations makes client, which must use GetClientTLS or GetClientTLSForRole, track its connections and
// learn the revocations that coordinators publish. It returns client.
func (c *Credentials) EnforceRevocations(client *http.Client) *http.Client {
	client.Transport = revocationTransport{Transport: client.Transport.(*http.Transport), credentials: c}
	return client
}

type revocationTransport struct {
	*http.Transport
	credentials *Credentials
}

func (t revocationTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if connection, isTLS := info.Conn.(*tls.Conn); isTLS && t.credentials.TrackConnection(connection) {
			abortConnection(connection)
		}
	}}
	response, err := t.Transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err != nil {
		return nil, err
	}
	header := response.Header.Get(protocol.HeaderRevocations)
	if header == "" || response.TLS == nil || getRole(response.TLS.PeerCertificates[0]) != RoleCoordinator {
		return response, nil
	}
	var revocations protocol.Revocations
	if err := json.Unmarshal([]byte(header), &revocations); err != nil {
		response.Body.Close()
		return nil, fmt.Errorf("decode header %s: %w", protocol.HeaderRevocations, err)
	}
	t.credentials.AddRevocations(revocations)
	return response, nil
}

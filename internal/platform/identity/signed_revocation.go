package identity

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

const (
	// SignedRevocationFile lies beside a coordinator's credentials.
	SignedRevocationFile          = "signed-revocations.json"
	signedRevocationFormatVersion = 1

	// inquiryInterval separates two requests for the signed revocations of one refused server.
	inquiryInterval = time.Second
	// inquiryTimeout bounds the delay that a silent refused server adds to the refused request.
	inquiryTimeout = 3 * time.Second
)

// SignedRevocations holds revocations of coordinators with the authority's signature, by name. Two coordinators that
// report each other's revocation look alike; a signed revocation, which anybody may relay, tells them apart.
// The map is never modified in place. See journal/bugs-certificates.md.
type SignedRevocations map[string]signedRevocation

type signedRevocation struct {
	Cutoff    time.Time `json:"cutoff"`
	Signature []byte    `json:"signature"`
}

type storedSignedRevocations struct {
	FormatVersion int               `json:"format_version"`
	Revocations   SignedRevocations `json:"revocations"`
}

func computeRevocationDigest(name string, cutoff time.Time) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "sparsemerge revocation 1\n%s\n%s", cutoff.UTC().Format(time.RFC3339Nano), name))
	return sum[:]
}

// SignRevocations signs those of revocations that concern coordinators. They must be committed.
func (a *Authority) SignRevocations(revocations protocol.Revocations) (SignedRevocations, error) {
	signed := SignedRevocations{}
	for name, cutoff := range revocations {
		if !protocol.IsCoordinatorName(name) {
			continue
		}
		signature, err := ecdsa.SignASN1(rand.Reader, a.key, computeRevocationDigest(name, cutoff))
		if err != nil {
			return nil, fmt.Errorf("sign the revocation of %s: %w", name, err)
		}
		signed[name] = signedRevocation{Cutoff: cutoff, Signature: signature}
	}
	return signed, nil
}

// AddSignedRevocations verifies and enforces added. A coordinator also stores and publishes them, and the operator
// sends them with its requests.
func (c *Credentials) AddSignedRevocations(added SignedRevocations) error {
	if isChanged, err := c.mergeSignedRevocations(added); !isChanged || c.Role != RoleCoordinator {
		return err
	}
	if err := c.signedFile.writeFile(c.storeSignedRevocations); err != nil {
		slog.Error("the signed revocations are not stored beside the credentials", "error", err)
	}
	return nil
}

func (c *Credentials) storeSignedRevocations() error {
	content, err := json.Marshal(storedSignedRevocations{FormatVersion: signedRevocationFormatVersion, Revocations: c.getSignedRevocations()})
	if err != nil {
		return err
	}
	return writeFiles(filepath.Dir(c.identityPath), map[string][]byte{SignedRevocationFile: content})
}

func (c *Credentials) mergeSignedRevocations(added SignedRevocations) (isChanged bool, err error) {
	c.signedMutex.Lock()
	defer c.signedMutex.Unlock()
	union, verified := SignedRevocations{}, protocol.Revocations{}
	maps.Copy(union, c.signedRevocations)
	for name, revocation := range added {
		if !revocation.Cutoff.After(union[name].Cutoff) {
			continue
		}
		if key, _ := c.authority.PublicKey.(*ecdsa.PublicKey); key == nil || !ecdsa.VerifyASN1(key, computeRevocationDigest(name, revocation.Cutoff), revocation.Signature) {
			return false, fmt.Errorf("the revocation of %q has no valid signature of the authority", name)
		}
		union[name], verified[name] = revocation, revocation.Cutoff
	}
	if len(verified) > 0 {
		c.signedRevocations = union
		c.AddRevocations(verified)
	}
	return len(verified) > 0, nil
}

func (c *Credentials) loadSignedRevocations(directory string) error {
	path := filepath.Join(directory, SignedRevocationFile)
	stored, err := durable.ReadIndexFile[storedSignedRevocations](path, "sparsemerge cluster revoke", signedRevocationFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		_, err = c.mergeSignedRevocations(stored.Revocations)
	}
	if err != nil {
		return fmt.Errorf("%w; delete %s, which the other coordinators supply again", err, path)
	}
	return nil
}

func (c *Credentials) getSignedRevocations() SignedRevocations {
	c.signedMutex.Lock()
	defer c.signedMutex.Unlock()
	return c.signedRevocations
}

func (c *Credentials) writeSignedRevocations(header http.Header) {
	if signed := c.getSignedRevocations(); len(signed) > 0 {
		content, _ := json.Marshal(signed) // Every cutoff has been verified.
		header.Set(protocol.HeaderSignedRevocations, string(content))
	}
}

func (c *Credentials) readSignedRevocations(header http.Header) error {
	content := header.Get(protocol.HeaderSignedRevocations)
	if content == "" {
		return nil
	}
	var signed SignedRevocations
	if err := json.Unmarshal([]byte(content), &signed); err != nil {
		return fmt.Errorf("decode header %s: %w", protocol.HeaderSignedRevocations, err)
	}
	return c.AddSignedRevocations(signed)
}

// EnforceRevocations is that of RevocationList, and also exchanges the signed revocations.
func (c *Credentials) EnforceRevocations(client *http.Client) *http.Client {
	inquiryTransport := client.Transport.(*http.Transport).Clone()
	inquiryTransport.TLSClientConfig, inquiryTransport.DisableKeepAlives = c.newClientTLS(), true
	client.Transport = &signedRevocationTransport{
		revocationTransport: c.RevocationList.EnforceRevocations(client).Transport.(revocationTransport),
		credentials:         c, inquiryTransport: inquiryTransport,
	}
	return client
}

type signedRevocationTransport struct {
	revocationTransport
	credentials *Credentials
	// inquiryTransport accepts revoked servers, so only signed revocations may be read from its responses.
	inquiryTransport *http.Transport
	// inquiryTimes holds the time of the last inquiry, by address.
	inquiryTimes sync.Map
}

func (t *signedRevocationTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.credentials.Role == RoleOperator {
		request = request.Clone(request.Context())
		t.credentials.writeSignedRevocations(request.Header)
	}
	response, err := t.revocationTransport.RoundTrip(request)
	if errors.Is(err, errReportedAsRevoked) {
		t.inquireAtRefusedServer(request)
	}
	if err != nil {
		return nil, err
	}
	if err := t.credentials.readSignedRevocations(response.Header); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

// inquireAtRefusedServer lets a server prove that the coordinator which reported its revocation is itself revoked.
// The server stays refused after any failure.
func (t *signedRevocationTransport) inquireAtRefusedServer(refused *http.Request) {
	address := refused.URL.Host
	if last, found := t.inquiryTimes.Load(address); found && time.Since(last.(time.Time)) < inquiryInterval {
		return
	}
	t.inquiryTimes.Store(address, time.Now())
	ctx, cancel := context.WithTimeout(refused.Context(), inquiryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+protocol.RouteHealth.FormatPath(), nil)
	if err != nil {
		return
	}
	if response, err := t.inquiryTransport.RoundTrip(request); err == nil {
		response.Body.Close()
		_ = t.credentials.readSignedRevocations(response.Header)
	}
}

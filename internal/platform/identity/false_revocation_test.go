package identity

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

// revocationFixture has three coordinators. The first is revoked, and reports that the second is.
type revocationFixture struct {
	revoked, valid, uninformed *Credentials
	signed                     SignedRevocations
	revokedURL, validURL       string
	client                     *http.Client
}

func newRevocationFixture(t *testing.T) (f revocationFixture) {
	authority := createTestAuthority(t)
	issueCredentials := func(name string) *Credentials {
		directory := t.TempDir()
		require.NoError(t, authority.IssueCredentials(directory, Subject{Name: name, Role: RoleCoordinator, Hosts: []string{"127.0.0.1"}, Lifetime: time.Hour}))
		credentials, err := LoadCredentials(directory)
		require.NoError(t, err)
		return credentials
	}
	f.revoked, f.valid, f.uninformed = issueCredentials("coordinator-1"), issueCredentials("coordinator-2"), issueCredentials("coordinator-3")
	f.valid.CommitRevocations(protocol.Revocations{f.revoked.Name: PermanentCutoff})
	f.revoked.CommitRevocations(protocol.Revocations{f.valid.Name: PermanentCutoff, "operator": PermanentCutoff})
	var err error
	f.signed, err = authority.SignRevocations(f.valid.GetRevocations())
	require.NoError(t, err)
	f.revokedURL, f.validURL = startEndlessServer(t, f.revoked), startEndlessServer(t, f.valid)
	f.client = f.uninformed.EnforceRevocations(&http.Client{Transport: &http.Transport{TLSClientConfig: f.uninformed.GetClientTLS()}, Timeout: time.Minute})
	return f
}

func (f revocationFixture) sendRequest(url string) error {
	response, err := f.client.Get(url)
	if err == nil {
		response.Body.Close()
	}
	return err
}

func TestFalseRevocationDoesNotCutUninformedNodeOff(t *testing.T) {
	f := newRevocationFixture(t)
	require.NoError(t, f.valid.AddSignedRevocations(f.signed))
	require.NoError(t, f.sendRequest(f.revokedURL))
	require.ErrorIs(t, f.sendRequest(f.validURL), ErrRevoked)
	require.NoError(t, f.sendRequest(f.validURL))
	require.ErrorIs(t, f.sendRequest(f.revokedURL), ErrRevoked)

	restarted, err := LoadCredentials(filepath.Dir(f.uninformed.identityPath))
	require.NoError(t, err)
	for _, credentials := range []*Credentials{f.uninformed, restarted} {
		require.Equal(t, protocol.Revocations{f.revoked.Name: PermanentCutoff}, credentials.GetRevocations())
	}
}

func TestRefusedServerCannotUndoItsRevocationWithoutSignature(t *testing.T) {
	foreign, err := createTestAuthority(t).SignRevocations(protocol.Revocations{"coordinator-2": PermanentCutoff})
	require.NoError(t, err)
	for name, forge := range map[string]func(genuine SignedRevocations) SignedRevocations{
		"no signature":      func(SignedRevocations) SignedRevocations { return nil },
		"another authority": func(SignedRevocations) SignedRevocations { return foreign },
		"another name": func(genuine SignedRevocations) SignedRevocations {
			return SignedRevocations{"coordinator-2": genuine["coordinator-1"]}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRevocationFixture(t)
			f.revoked.signedRevocations = forge(f.signed)
			require.NoError(t, f.sendRequest(f.validURL))
			for range 2 {
				require.ErrorIs(t, f.sendRequest(f.revokedURL), ErrRevoked)
			}
			require.Equal(t, protocol.Revocations{f.revoked.Name: PermanentCutoff}, f.uninformed.GetRevocations())
		})
	}
}

func TestSilentRefusedServerDoesNotHoldRequest(t *testing.T) {
	f := newRevocationFixture(t)
	require.NoError(t, f.sendRequest(f.validURL))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	server.Listener = tls.NewListener(server.Listener, f.revoked.GetServerTLS())
	server.Start()
	t.Cleanup(server.Close)
	require.ErrorIs(t, f.sendRequest("https://"+server.Listener.Addr().String()), ErrRevoked) // not the client's timeout
}

package identity

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/testbed/knownbug"
)

func TestFalseRevocationDoesNotCutUninformedNodeOff(t *testing.T) {
	authority := createTestAuthority(t)
	issueCredentials := func(name string) *Credentials {
		directory := t.TempDir()
		require.NoError(t, authority.IssueCredentials(directory, Subject{Name: name, Role: RoleCoordinator, Hosts: []string{"127.0.0.1"}, Lifetime: time.Hour}))
		credentials, err := LoadCredentials(directory)
		require.NoError(t, err)
		return credentials
	}
	revoked, valid, uninformed := issueCredentials("coordinator-1"), issueCredentials("coordinator-2"), issueCredentials("coordinator-3")
	valid.CommitRevocations(protocol.Revocations{revoked.Name: PermanentCutoff})
	revoked.CommitRevocations(protocol.Revocations{valid.Name: PermanentCutoff})
	client := uninformed.EnforceRevocations(&http.Client{Transport: &http.Transport{TLSClientConfig: uninformed.GetClientTLS()}, Timeout: time.Minute})
	response, err := client.Get(startEndlessServer(t, revoked))
	require.NoError(t, err)
	response.Body.Close()

	if response, err = client.Get(startEndlessServer(t, valid)); err == nil {
		response.Body.Close()
	} else {
		require.ErrorIs(t, err, ErrRevoked)
	}
	knownbug.ExpectFailure(t, "A revoked coordinator can make an uninformed node refuse valid certificates", err)
}

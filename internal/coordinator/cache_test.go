package coordinator_test

import (
	"crypto/ed25519"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/platform/identity"
)

func (f *fixture) requestCachedBlob(member *testMember, cache *localcluster.Node, name digest.Digest) (statusCode int) {
	_, cacheHTTP, err := client.NewMemberHTTP(member.key, f.cluster.Operator.Credentials.AuthorityDigest, new(identity.RevocationList), client.TransportOptions{})
	require.NoError(f, err)
	request, err := http.NewRequestWithContext(f.getContext(), http.MethodGet, "https://"+cache.Address+protocol.RouteCacheBlob.FormatPath(name), nil)
	require.NoError(f, err)
	response, err := cacheHTTP.Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	require.Equal(f, response.StatusCode == http.StatusOK, digest.ComputeSHA256(content) == name)
	return response.StatusCode
}

func TestCacheServesOnlyDownloadsAndObeysRevocations(t *testing.T) {
	t.Parallel()
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	var update []byte
	for _, member := range f.members {
		update = f.signUpdate(member.key, f.createHeader(member, 1), 1000, 1)
		f.submitUpdate(member.Client, update, protocol.OutcomeSaved)
	}
	active, revoked, kept, removed := f.members[0], f.members[1], f.cluster.Aggregators[0], f.cluster.Aggregators[1]
	require.ElementsMatch(t, []string{kept.Address, removed.Address}, f.waitForRound(active, 2).Caches)
	manifest, _, err := active.GetManifest(f.getContext(), f.run, 1)
	require.NoError(t, err)
	delta := manifest.Delta.Digest
	for _, cache := range f.cluster.Aggregators {
		require.Equal(t, http.StatusOK, f.requestCachedBlob(revoked, cache, delta))
	}
	plan, err := active.GetPlan(f.getContext(), f.run, 0, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, f.requestCachedBlob(active, kept, plan.Checkpoint.Digest))
	require.Equal(t, http.StatusGone, f.requestCachedBlob(active, kept, digest.ComputeSHA256(update)))
	require.Equal(t, http.StatusUnauthorized, f.requestCachedBlob(f.createMember(), kept, delta))

	require.NoError(t, f.cluster.Operator.Client.ChangeMember(f.getContext(), protocol.MemberChange{Name: "firm 1", Action: protocol.ActionRevoke}))
	require.Equal(t, http.StatusForbidden, f.requestCachedBlob(revoked, kept, delta))
	_, err = f.cluster.Operator.RemoveAggregator(f.getContext(), removed.ID)
	require.NoError(t, err)
	require.NotEqual(t, http.StatusOK, f.requestCachedBlob(active, removed, delta))
	require.Equal(t, http.StatusOK, f.requestCachedBlob(active, kept, delta))
}

func TestCacheRefusesAReplacedKeyOnceTheCommandHasReturned(t *testing.T) {
	t.Parallel()
	f := startRun(t, 2, func(*protocol.RunSettings) {})
	plan, err := f.members[0].GetPlan(f.getContext(), f.run, 0, nil)
	require.NoError(t, err)
	rotateKey := func() {
		rotation := protocol.NewKeyRotation(f.members[1].key.Public().(ed25519.PublicKey), f.createMember().key)
		require.NoError(t, f.members[1].RotateKey(f.getContext(), rotation))
	}
	for index, replaceKey := range []func(){f.reinviteMember, rotateKey} {
		previous, cache := f.members[index], f.cluster.Aggregators[index]
		require.Equal(t, http.StatusOK, f.requestCachedBlob(previous, cache, plan.Checkpoint.Digest))
		replaceKey()
		require.Equal(t, http.StatusUnauthorized, f.requestCachedBlob(previous, cache, plan.Checkpoint.Digest))
	}
}

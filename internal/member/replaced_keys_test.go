package member_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

// The directory is that of a command that was killed after the cluster's response, while it copied the replaced key.
func TestRotationCompletesAfterAKillDuringTheCopyOfTheReplacedKey(t *testing.T) {
	t.Parallel()
	m := startCluster(t).joinMember("firm", "")
	replacedKeys := filepath.Join(m.directory, "replaced-keys")
	require.NoError(t, os.WriteFile(replacedKeys, nil, 0o600))
	_, err := member.RotateKey(t.Context(), m.directory)
	require.ErrorContains(t, err, "replaced-keys")
	require.NoError(t, os.Remove(replacedKeys))
	require.NoError(t, durable.MakeDirectory(replacedKeys))
	temporary, err := durable.CreateTemporary(replacedKeys)
	require.NoError(t, err)
	require.NoError(t, temporary.Close())

	_, err = member.RotateKey(t.Context(), m.directory)
	require.NoError(t, err)
	_, err = m.connectClient().GetView(t.Context(), "")
	require.NoError(t, err)
}

func TestRotationCompletesIfAnEarlierAttemptTakesEffectAfterALaterOne(t *testing.T) {
	t.Parallel()
	const rotationLimit = 10
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	for index := range rotationLimit + 1 { // The cluster refuses further attempts until the next version.
		_, err := member.RotateKey(t.Context(), m.directory)
		require.Equal(t, index == rotationLimit, err != nil)
	}
	oldKey, err := identity.ReadPrivateKey(filepath.Join(m.directory, member.KeyFileName))
	require.NoError(t, err)
	delayedKey, err := identity.ReadPrivateKey(filepath.Join(m.directory, "member.key.pending"))
	require.NoError(t, err)
	_, err = member.RotateKey(t.Context(), m.directory)
	require.Error(t, err)
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	cluster.waitForVersion(1)
	require.NoError(t, m.agent.StopProcess())
	require.NoError(t, m.connectClient().RotateKey(t.Context(), protocol.NewKeyRotation(ed25519.PublicKey(oldKey[ed25519.SeedSize:]), delayedKey)))

	_, err = member.RotateKey(t.Context(), m.directory)
	require.NoError(t, err)
	_, err = m.connectClient().GetView(t.Context(), "")
	require.NoError(t, err)
	pendingPaths, err := filepath.Glob(filepath.Join(m.directory, "member.key.pending*"))
	require.NoError(t, err)
	require.Empty(t, pendingPaths)
}

package member_test

import (
	"crypto/ed25519"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/identity"
)

func listPendingKeys(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "member.key.pending*"))
	require.NoError(t, err)
	return paths
}

func TestRefusedCommandLeavesNoPendingKey(t *testing.T) {
	t.Parallel()
	cluster, directory, otherDirectory := startCluster(t), t.TempDir(), t.TempDir()
	invitation := cluster.inviteMember("firm", false)
	_, err := member.JoinCluster(t.Context(), directory, invitation, member.JoinOptions{})
	require.NoError(t, err)

	_, err = member.JoinCluster(t.Context(), otherDirectory, invitation, member.JoinOptions{})
	require.Equal(t, protocol.CodeBadInvitation, protocol.GetCode(err))
	require.Empty(t, listPendingKeys(t, otherDirectory))

	for err = nil; err == nil; { // The cluster limits the rotations per version.
		_, err = member.RotateKey(t.Context(), directory)
	}
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
	require.Empty(t, listPendingKeys(t, directory))

	cluster.inviteMember("firm", true)
	_, err = member.RotateKey(t.Context(), directory)
	require.Equal(t, protocol.CodeUnauthenticated, protocol.GetCode(err))
	require.Empty(t, listPendingKeys(t, directory))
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
	// The state after a command whose request got no answer.
	_, delayedKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	encoded, err := identity.EncodePrivateKey(delayedKey)
	require.NoError(t, err)
	m.writeMemberFile("member.key.pending", string(encoded))
	_, err = member.RotateKey(t.Context(), m.directory)
	require.Error(t, err)
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	cluster.waitForVersion(1)
	require.NoError(t, m.agent.StopProcess())
	require.NoError(t, m.connectClient().RotateKey(t.Context(), protocol.NewKeyRotation(ed25519.PublicKey(oldKey[ed25519.SeedSize:]), delayedKey)))

	start := time.Now()
	_, err = member.RotateKey(t.Context(), m.directory)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(start), identity.LeaseDuration, "a cache can serve the old key until its lease ends")
	_, err = m.connectClient().GetView(t.Context(), "")
	require.NoError(t, err)
	require.Empty(t, listPendingKeys(t, m.directory))
}

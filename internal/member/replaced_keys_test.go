package member_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/durable"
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

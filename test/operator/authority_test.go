package operator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/provision"
)

func TestAuthorityOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	c, otherDirectory := startConsortium(t, 0), t.TempDir()
	require.NoError(t, provision.CreateCluster(otherDirectory, c.cluster.Operator.Cluster))
	require.NoError(t, os.RemoveAll(c.getPath("cluster", "authority")))
	require.NoError(t, os.Symlink(filepath.Join(otherDirectory, "authority"), c.getPath("cluster", "authority")))
	c.expectError(1, "are from different clusters", "cluster", "renew")
	c.expectError(1, "are from different clusters", "cluster", "revoke", "coordinator-1")
	c.expectError(1, "are from different clusters", "cluster", "replace-coordinator", "1", "--address", c.reserveAddress())
	c.runCommand("cluster", "wait")
}

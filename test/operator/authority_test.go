package operator_test

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/identity"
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

func TestRenewalReplacesADamagedAuthorityFileThatStillParses(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	path := filepath.Join("cluster", provision.OperatorDirectory, identity.AuthorityFile)
	expected := c.readFile(path)
	block, _ := pem.Decode([]byte(expected))
	block.Bytes[len(block.Bytes)-1] ^= 1
	c.writeFile(path, string(pem.EncodeToMemory(block)))
	c.runCommand("cluster", "renew")
	require.Equal(t, expected, c.readFile(path))
}

func TestRenewalRepairsCredentialsFromAnotherAuthority(t *testing.T) {
	t.Parallel()
	c, otherDirectory := startConsortium(t, 0), t.TempDir()
	require.NoError(t, provision.CreateCluster(otherDirectory, c.cluster.Operator.Cluster))
	operatorPath := c.getPath("cluster", provision.OperatorDirectory)
	require.NoError(t, os.RemoveAll(operatorPath))
	require.NoError(t, os.Rename(filepath.Join(otherDirectory, provision.OperatorDirectory), operatorPath))
	c.expectError(1, "operator/authority.pem\" and run `sparsemerge cluster renew`", "cluster", "renew")
	require.NoError(t, os.Remove(filepath.Join(operatorPath, identity.AuthorityFile)))
	c.runCommand("cluster", "renew")
	c.runCommand("cluster", "wait")
}

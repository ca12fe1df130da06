package operator_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
)

func TestRestoreRepeatsTheRevocationsThatOnlyTheOperatorHas(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	c.runCommand("cluster", "backup", "backup")
	revoked := c.copyCredentials("monitor")
	c.runCommand("cluster", "revoke", "monitor")
	c.runCommand("cluster", "remove-aggregator", "1")
	replaced := protocol.Revocations{"coordinator-9": identity.PermanentCutoff}
	require.NoError(t, identity.StoreRevocations(c.getPath("cluster", provision.OperatorDirectory), replaced))
	for _, node := range c.cluster.ListNodes() {
		node.KillProcess()
		require.NoError(t, os.RemoveAll(node.Directory))
	}
	c.runCommand("cluster", "renew")
	require.NoError(t, c.cluster.ReloadDefinition())
	for _, node := range c.cluster.Coordinators {
		stored, err := identity.ReadRevocations(node.Directory)
		require.NoError(t, err)
		require.Len(t, stored, 3)
		require.NoError(t, os.Remove(filepath.Join(node.Directory, identity.RevocationFile))) // As in an older copy of the directory.
	}
	clustertest.StartNodes(t, c.cluster)

	c.runCommand("cluster", "restore", "backup")
	revocations := runJSON[protocol.Revocations](c.shell, "cluster", "revocations")
	require.Equal(t, []string{"aggregator-1", "coordinator-9", "monitor"}, slices.Sorted(maps.Keys(revocations)))
	c.waitUntilRefused(revoked, c.cluster.Coordinators)
}

func TestRenewalWithDamagedRevocationsReplacesNoCertificate(t *testing.T) {
	t.Parallel()
	definition, directory := config.NewCluster(), t.TempDir()
	definition.Coordinators = []config.Server{{ID: 1, Address: "c1.example:7400"}}
	require.NoError(t, provision.CreateCluster(directory, definition))
	definition, err := provision.LoadCluster(directory)
	require.NoError(t, err)
	node := shell{t: t, directory: filepath.Join(directory, "coordinator-1")}
	expected := node.readFile(identity.IdentityFile)
	require.NoError(t, os.WriteFile(node.getPath(identity.RevocationFile), []byte("{"), 0o600))
	require.ErrorContains(t, provision.WriteNodes(directory, definition), identity.RevocationFile)
	require.Equal(t, expected, node.readFile(identity.IdentityFile))
}

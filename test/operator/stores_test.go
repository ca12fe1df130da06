package operator_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/evidence"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/operator/provision"
)

// startStoreTraining is startTraining for any layout. Version 1 has two updates.
func startStoreTraining(t *testing.T, coordinatorCount, storeCount int) (*consortium, []*firm) {
	t.Helper()
	cluster := clustertest.CreateClusterWithOptions(t, localcluster.Options{CoordinatorCount: coordinatorCount, StoreCount: storeCount})
	clustertest.StartNodes(t, cluster)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	firms := []*firm{c.inviteFirm("first"), c.inviteFirm("second")}
	c.writeAdapter("initial")
	c.createRun("initial")
	c.trainRound(firms...)
	return c, firms
}

// listPayloadFiles returns the paths of the payloads on the disks of nodes.
func listPayloadFiles(nodes ...*localcluster.Node) (paths []string) {
	for _, node := range nodes {
		_ = filepath.WalkDir(filepath.Join(node.DataDirectory, "payloads"), func(path string, _ fs.DirEntry, _ error) error {
			if _, err := digest.ParseHex(filepath.Base(path)); err == nil {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

func (c *consortium) listReplicaNodes(replica uint64) []*localcluster.Node {
	return slices.DeleteFunc(c.cluster.ListNodes(), func(node *localcluster.Node) bool { return node.Replica != replica })
}

// requireEvidence reads every update of the last roundCount rounds through a coordinator, and checks the sums.
func (c *consortium) requireEvidence(directory string, roundCount int) {
	c.t.Helper()
	c.runCommand("evidence", directory)
	summary := runJSON[evidence.Summary](c.shell, "verify", directory, "--cluster-key", filepath.Join("cluster", "monitor", "cluster-key.pem"))
	require.EqualValues(c.t, roundCount, summary.SummedRoundCount)
}

func TestStoresKeepEachPayloadOncePerReplicaUntilItExpires(t *testing.T) {
	t.Parallel()
	c, firms := startStoreTraining(t, 3, 2)
	retention := int(protocol.GetDefaultRunSettings().PayloadRetention)
	for range retention + 1 {
		c.trainRound(firms...)
	}
	c.waitUntil(func(t *assert.CollectT) {
		for _, coordinator := range c.cluster.Coordinators {
			require.Len(t, listPayloadFiles(c.listReplicaNodes(coordinator.Replica)...), retention*len(firms))
		}
	})
	require.Empty(t, listPayloadFiles(c.cluster.Coordinators...))
	require.Len(t, c.getReport().Stores, len(c.cluster.ListNodes()))
	require.Contains(t, c.runCommand("status"), "store of replica 3")
	c.requireEvidence("evidence", retention)

	c.runCommand("cluster", "backup", "backup")
	for _, store := range c.cluster.ListStores() {
		c.eraseNode(store)
	}
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	c.requireEvidence("restored-evidence", retention)
	c.rejoinFirms(firms)
	c.runCommand("run", "continue", "--last")
	c.trainRound(firms...)
	require.NotEmpty(t, listPayloadFiles(c.cluster.ListStores()...))
}

// Each replica in turn loses all its disks, so the last check passes only with payloads that were refilled.
func TestEveryReplicaIsRefilledAfterItHasLostAllMachines(t *testing.T) {
	t.Parallel()
	for _, storeCount := range []int{0, 2} {
		t.Run(fmt.Sprint(storeCount, " stores"), func(t *testing.T) {
			t.Parallel()
			c, _ := startStoreTraining(t, 3, storeCount)
			for _, coordinator := range c.cluster.Coordinators {
				c.runCommand("cluster", "wait")
				nodes := c.listReplicaNodes(coordinator.Replica)
				for _, node := range nodes {
					c.eraseNode(node)
				}
				clustertest.StartNodes(t, c.cluster)
				require.Len(t, listPayloadFiles(nodes...), 2, "expected the refill to end before the cluster is healthy")
			}
			c.requireEvidence("evidence", 1)
		})
	}
}

// With one replica, each payload has one copy, which a removal must move first.
func TestStoresAreAddedAndRemovedWithoutLosingAPayload(t *testing.T) {
	t.Parallel()
	c, firms := startStoreTraining(t, 1, 2)
	c.expectError(1, "replica of aggregator 3 is 2, expected one of [1]", "cluster", "add-aggregator", "--address", c.reserveAddress(), "--replica", "2")
	runJSON[provision.Node](c.shell, "cluster", "add-aggregator", "--address", c.reserveAddress(), "--replica", "1")
	require.NoError(t, c.cluster.ReloadDefinition())
	clustertest.StartNodes(t, c.cluster)
	for roundCount, removed := range c.cluster.ListStores() {
		if roundCount < 2 { // The last store shares the payloads with the coordinator, and may have got none.
			require.Empty(t, listPayloadFiles(c.cluster.Coordinators...))
			require.NotEmpty(t, listPayloadFiles(removed))
		}
		c.runCommand("cluster", "remove-aggregator", fmt.Sprint(removed.ID))
		c.eraseNode(removed)
		c.trainRound(firms...)
		c.requireEvidence(fmt.Sprint("evidence-", removed.ID), min(roundCount+2, int(protocol.GetDefaultRunSettings().PayloadRetention)))
	}
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.getReport().Stores, 1) })
}

func TestReplacementOfTheOnlyCoordinatorMovesItsPayloads(t *testing.T) {
	t.Parallel()
	c, _ := startStoreTraining(t, 1, 0)
	added := runJSON[provision.Node](c.shell, "cluster", "replace-coordinator", "1", "--address", c.reserveAddress())
	c.startProcess(added.Name, "coordinator", "--directory", c.getPath(added.Directory))
	c.runCommand("cluster", "wait")
	c.eraseNode(c.cluster.Coordinators[0])
	c.requireEvidence("evidence", 1)
}

func TestStatusAndBackupNameAPayloadThatEveryStoreHasLost(t *testing.T) {
	t.Parallel()
	c, firms := startStoreTraining(t, 3, 1)
	c.runCommand("cluster", "wait")
	paths := listPayloadFiles(c.cluster.ListStores()...)
	for _, store := range c.cluster.ListStores() {
		store.KillProcess()
	}
	for _, path := range paths {
		if filepath.Base(path) == filepath.Base(paths[0]) {
			require.NoError(t, os.Remove(path))
		}
	}
	clustertest.StartNodes(t, c.cluster)
	require.Contains(t, listWarnings(c.getReport()), "store_lost_payloads")
	c.expectError(5, "lacks 1 blob(s)", "cluster", "backup", "backup")
	c.trainRound(firms...)
}

func TestBackupOmitsThePayloadsOfStoresThatAreDown(t *testing.T) {
	t.Parallel()
	c, _ := startStoreTraining(t, 1, 2)
	c.cluster.ListStores()[0].KillProcess()
	c.expectError(5, "lacks 1 blob(s)", "cluster", "backup", "backup")
	require.FileExists(t, c.getPath(filepath.Join("backup", "backup.json")))
}

func TestSilentStoreIsNotRemovedWithTheOnlyCopyOfAPayload(t *testing.T) {
	t.Parallel()
	c, _ := startStoreTraining(t, 1, 2)
	silent := c.cluster.ListStores()[0]
	require.Len(t, listPayloadFiles(silent), 1)
	silent.KillProcess()
	c.waitUntil(func(t *assert.CollectT) {
		output, err := c.newCommand("cluster", "remove-aggregator", "1", "--timeout", "2s").CombinedOutput()
		require.Error(c.t, err)
		require.Contains(t, string(output), "may have the only copy of 1 payloads")
	})
	require.NoError(t, silent.StartProcess())
	c.runCommand("cluster", "remove-aggregator", "1")
	c.eraseNode(silent)
	c.requireEvidence("evidence", 1)
}

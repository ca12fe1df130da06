package provision_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/durable"
)

func TestConcurrentChangeOfTheClusterFileIsRefused(t *testing.T) {
	directory, cluster := t.TempDir(), config.NewCluster()
	cluster.Coordinators = []config.Server{{ID: 1, Address: "127.0.0.1:7001"}}
	cluster.Aggregators = []config.Server{{ID: 1, Address: "127.0.0.1:7002"}}
	require.NoError(t, provision.CreateCluster(directory, cluster))
	added, replacement := config.Server{Address: "127.0.0.1:7003"}, config.Server{Address: "127.0.0.1:7004"}

	_, err := provision.RemoveAggregator(directory, 1, func(string, time.Time) error {
		_, err := provision.AddAggregator(directory, added)
		require.ErrorIs(t, err, durable.ErrLocked)
		_, err = provision.ReissueCertificate(directory, cluster, "aggregator-1")
		require.ErrorIs(t, err, durable.ErrLocked)
		_, err = provision.ReplaceCoordinator(directory, 1, replacement, nil, nil, func(uint64) error { return nil })
		require.ErrorIs(t, err, durable.ErrLocked)
		return nil
	})
	require.NoError(t, err)

	node, err := provision.AddAggregator(directory, added)
	require.NoError(t, err)
	cluster, err = provision.LoadCluster(directory)
	require.NoError(t, err)
	require.Equal(t, []config.Server{node.Server}, cluster.Aggregators)
}

func TestReplacedCoordinatorPassesOnItsLinkSpeed(t *testing.T) {
	directory, cluster := t.TempDir(), config.NewCluster()
	cluster.Coordinators = []config.Server{{ID: 1, Address: "127.0.0.1:7001", LinkMbit: 100}}
	require.NoError(t, provision.CreateCluster(directory, cluster))
	_, err := provision.ReplaceCoordinator(directory, 1, config.Server{Address: "127.0.0.1:7002"}, nil, nil, func(uint64) error { return nil })
	require.NoError(t, err)
	cluster, err = provision.LoadCluster(directory)
	require.NoError(t, err)
	require.InDelta(t, 100, cluster.Coordinators[0].LinkMbit, 0)
}

func TestRenewalWritesNoOutdatedNodeConfiguration(t *testing.T) {
	directory, cluster := t.TempDir(), config.NewCluster()
	cluster.Coordinators = []config.Server{{ID: 1, Address: "127.0.0.1:7001"}}
	require.NoError(t, provision.CreateCluster(directory, cluster))
	outdated, err := provision.LoadCluster(directory)
	require.NoError(t, err)

	_, err = provision.ReplaceCoordinator(directory, 1, config.Server{Address: "127.0.0.1:7002"}, nil, nil, func(uint64) error {
		require.ErrorIs(t, provision.WriteNodes(directory, outdated), durable.ErrLocked)
		return nil
	})
	require.NoError(t, err)
	require.ErrorContains(t, provision.WriteNodes(directory, outdated), "repeat the command")

	cluster, err = provision.LoadCluster(directory)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, provision.OperatorDirectory)))
	require.NoError(t, provision.WriteNodes(directory, cluster), "a renewal replaces lost credentials")
}

func TestRenewalTakesNoStoreFromItsReplica(t *testing.T) {
	directory, cluster := t.TempDir(), config.NewCluster()
	cluster.Coordinators, cluster.Aggregators = []config.Server{{ID: 1, Address: "127.0.0.1:7001"}}, []config.Server{{ID: 1, Address: "127.0.0.1:7002"}}
	require.NoError(t, provision.CreateCluster(directory, cluster))
	renewWithReplica := func(replica uint64) error {
		edited, err := provision.LoadCluster(directory)
		require.NoError(t, err)
		edited.Aggregators[0].Replica = replica
		require.NoError(t, config.WriteTOML(filepath.Join(directory, provision.ClusterFile), edited))
		return provision.WriteNodes(directory, edited)
	}
	require.NoError(t, renewWithReplica(1))
	require.ErrorContains(t, renewWithReplica(0), "cluster remove-aggregator 1")
	expectRefusedChanges(t, directory, "cluster remove-aggregator 1")
	require.NoError(t, renewWithReplica(1))
}

func TestRenewalKeepsTheNumberOfCoordinators(t *testing.T) {
	directory, cluster := t.TempDir(), config.NewCluster()
	cluster.Coordinators = []config.Server{{ID: 1, Address: "127.0.0.1:7001"}}
	require.NoError(t, provision.CreateCluster(directory, cluster))
	cluster, err := provision.LoadCluster(directory)
	require.NoError(t, err)
	cluster.Coordinators = append(cluster.Coordinators, config.Server{ID: 2, Address: "127.0.0.1:7002"}, config.Server{ID: 3, Address: "127.0.0.1:7003"})
	require.NoError(t, config.WriteTOML(filepath.Join(directory, provision.ClusterFile), cluster))
	require.ErrorContains(t, provision.WriteNodes(directory, cluster), "lists 3 coordinators, expected 1")
	expectRefusedChanges(t, directory, "lists 3 coordinators, expected 1")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "coordinator-1")))
	require.NoError(t, provision.WriteNodes(directory, cluster))
}

// expectRefusedChanges checks the other commands that write every node's directory.
func expectRefusedChanges(t *testing.T, directory, expectedMessage string) {
	t.Helper()
	server := config.Server{Address: "127.0.0.1:7009"}
	_, err := provision.AddAggregator(directory, server)
	require.ErrorContains(t, err, expectedMessage)
	_, err = provision.ReplaceCoordinator(directory, 1, server, map[uint64]string{1: "127.0.0.1:7001"}, protocol.Revocations{}, func(uint64) error {
		t.Error("the replacement was committed")
		return nil
	})
	require.ErrorContains(t, err, expectedMessage)
}

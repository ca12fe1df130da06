package operator_test

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
)

// The voter that is being replaced, its learner and the revoked coordinator would be enough for a lease.
func TestRevocationDuringReplacementCountsVoterAndLearner(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 5, 0)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	subject, replaced := cluster.Coordinators[3], cluster.Coordinators[4]
	replaced.KillProcess()
	c.replaceCoordinator(replaced.ID, c.reserveAddress())
	results := make(chan error, 1)
	go func() { results <- c.newCommand("cluster", "revoke", subject.Name, "--timeout", "5m").Run() }()
	c.waitUntil(func(t *assert.CollectT) {
		require.FileExists(t, c.getPath("cluster", "operator", identity.RevocationFile))
	})
	select {
	case err := <-results:
		require.FailNow(t, "the command returned although two other coordinators lack the revocation", "error: %v", err)
	case <-time.After(3 * identity.LeaseDuration):
	}
	require.NoError(t, replaced.StartProcess())
	require.NoError(t, <-results)
}

// A learner confirms leases before it has a log.
func TestNewCoordinatorStartsWithTheRevocations(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.runCommand("cluster", "revoke", "monitor")
	revocations, err := identity.ReadRevocations(c.getPath(c.replaceCoordinator(3, c.reserveAddress()).Directory))
	require.NoError(t, err)
	require.Contains(t, revocations, "monitor")
}

func TestRepeatedReplacementKeepsItsLearner(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	address := c.reserveAddress()
	added := c.replaceCoordinator(2, address)
	require.Equal(t, added, c.replaceCoordinator(2, address))
	c.finishReplacement(added, "coordinator-2")
}

func TestAggregatorDiscardsFalseRevocationsOfRevokedCoordinator(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	subject := c.cluster.Coordinators[0]
	revoked := c.copyCredentials(subject.Name)
	c.runCommand("cluster", "revoke", subject.Name)
	require.NoError(t, c.cluster.StopNodes())

	revoked.CommitRevocations(protocol.Revocations{"coordinator-2": identity.PermanentCutoff, "coordinator-3": identity.PermanentCutoff})
	var requestCount atomic.Int32
	listener, err := tls.Listen("tcp", subject.Address, revoked.GetServerTLS())
	require.NoError(t, err)
	mock := &http.Server{
		ReadHeaderTimeout: waitTimeout, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		Handler: revoked.PublishRevocations(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) })),
	}
	go func() { _ = mock.Serve(listener) }()
	require.NoError(t, c.cluster.Aggregators[0].StartProcess())
	c.waitUntil(func(t *assert.CollectT) { require.Greater(t, requestCount.Load(), int32(1)) })
	require.NoError(t, mock.Close())
	for _, node := range c.cluster.Coordinators[1:] {
		require.NoError(t, node.StartProcess())
	}
	monitor := c.copyCredentials("monitor")
	c.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, http.StatusOK, c.getStatusCode(monitor, c.cluster.Aggregators[0], protocol.RouteReadiness))
	})
}

func TestClusterWaitSignsRevocationOfReplacedCoordinator(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.finishReplacement(c.replaceCoordinator(1, c.reserveAddress()), "coordinator-1")
	for _, node := range c.cluster.Coordinators[1:] {
		c.waitUntil(func(t *assert.CollectT) {
			content, err := os.ReadFile(filepath.Join(node.Directory, identity.SignedRevocationFile))
			require.NoError(t, err)
			require.Contains(t, string(content), "coordinator-1")
		})
	}
}

// An aggregator stores nothing, so revoked coordinators could otherwise grant it its first lease.
func TestNewAggregatorStartsWithTheRevocations(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.runCommand("cluster", "revoke", "coordinator-1")
	c.runCommand("cluster", "add-aggregator", "--address", c.reserveAddress())
	credentials, err := identity.LoadCredentials(c.getPath("cluster", "aggregator-1"))
	require.NoError(t, err)
	require.Contains(t, credentials.GetRevocations(), "coordinator-1")
}

// Releases up to 0.4.0 stored the revocations only in the coordinators' directories.
func TestNewAggregatorGetsTheRevocationsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.runCommand("cluster", "revoke", "monitor")
	require.NoError(t, os.Remove(c.getPath("cluster", "operator", identity.RevocationFile)))
	c.runCommand("cluster", "add-aggregator", "--address", c.reserveAddress())
	revocations, err := identity.ReadRevocations(c.getPath("cluster", "aggregator-1"))
	require.NoError(t, err)
	require.Contains(t, revocations, "monitor")
}

// A mock with a revoked certificate acknowledges every request, and the operator's copy of the directory lacks that revocation.
func TestUninformedOperatorStoresNoFalseRevocation(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 5, 0)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	subject := cluster.Coordinators[0]
	revoked := c.copyCredentials(subject.Name)
	openCopy := func() *operator.Operator {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(c.getPath("cluster"))))
		uninformed, err := operator.OpenDirectory(directory)
		require.NoError(t, err)
		uninformed.Client.SetCoordinators([]string{subject.Address}) // It stays the first to be asked.
		uninformed.Client.SetCoordinators(uninformed.Cluster.ListOperatorAddresses())
		return uninformed
	}
	c.runCommand("cluster", "add-aggregator", "--address", c.reserveAddress())
	require.NoError(t, cluster.StopNodes())
	remover, replacer := openCopy(), openCopy()
	for _, node := range cluster.Coordinators[1:] {
		require.NoError(t, node.StartProcess())
	}
	c.runCommand("cluster", "revoke", subject.Name)

	revoked.CommitRevocations(protocol.Revocations{"monitor": identity.PermanentCutoff})
	listener, err := tls.Listen("tcp", subject.Address, revoked.GetServerTLS())
	require.NoError(t, err)
	mock := &http.Server{
		ReadHeaderTimeout: waitTimeout, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		Handler: revoked.PublishRevocations(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("null")) })),
	}
	go func() { _ = mock.Serve(listener) }()
	t.Cleanup(func() { _ = mock.Close() })

	_, removalError := remover.RemoveAggregator(t.Context(), 1)
	added, err := replacer.ReplaceCoordinator(t.Context(), 5, config.Server{Address: c.reserveAddress()})
	require.NoError(t, err)
	for _, directory := range []string{filepath.Join(remover.Directory, "operator"), added.Directory} {
		stored, err := identity.ReadRevocations(directory)
		require.NoError(t, err)
		assert.NotContains(t, stored, "monitor", directory)
		assert.Contains(t, stored, subject.Name, directory)
	}
	require.ErrorContains(t, removalError, "repeat the command")
}

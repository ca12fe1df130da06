package operator_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/identity"
)

// copyCoordinator copies the directory of node to ./old-copy, and its restart marker to where startProcess expects it.
func (c *consortium) copyCoordinator(node *localcluster.Node) {
	node.KillProcess()
	require.NoError(c.t, os.CopyFS(c.getPath("old-copy"), os.DirFS(node.Directory)))
	require.NoError(c.t, os.CopyFS(c.getPath("runtime-old-copy"), os.DirFS(node.RuntimeDirectory)))
	require.NoError(c.t, node.StartProcess())
	c.runCommand("cluster", "wait")
}

// startUninformed starts node without the file that `cluster revoke` writes only because the test has one machine.
func (c *consortium) startUninformed(node *localcluster.Node) {
	require.NoError(c.t, os.RemoveAll(filepath.Join(node.Directory, identity.RevocationFile)))
	require.NoError(c.t, os.RemoveAll(filepath.Join(node.Directory, identity.SignedRevocationFile)))
	require.NoError(c.t, node.StartProcess())
}

// getTerm waits for the report of the process at node's address, whose certificate may be revoked.
func (c *consortium) getTerm(node *localcluster.Node) (term uint64) {
	monitor := client.NewClient(client.Config{HTTP: client.NewHTTPClient(c.copyCredentials("monitor").GetClientTLS(), client.TransportOptions{})})
	c.waitUntil(func(t *assert.CollectT) {
		report, err := monitor.GetReplicaReport(c.t.Context(), node.Address)
		require.NoError(t, err)
		term = report.Replica.Term
	})
	return term
}

func TestReplicaThatMissedRevocationDoesNotObeyOldCopyOfCoordinator(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 5, 0)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	firms := c.inviteFirms(2)
	c.writeAdapter("initial")
	c.createRun("initial")
	c.trainRound(firms...)
	lagging, subject := cluster.Coordinators[0], cluster.Coordinators[1]
	revoked := c.copyCredentials(subject.Name)
	c.copyCoordinator(subject)
	lagging.KillProcess()
	c.runCommand("cluster", "revoke", subject.Name)
	c.trainRound(firms...)
	for _, node := range cluster.Coordinators {
		node.KillProcess()
	}

	// The old copy waits in a recovery, which the operator overrides. Its probes then ask the peers for a new term.
	c.startUninformed(lagging)
	require.NoError(t, os.RemoveAll(c.getPath("runtime-old-copy")))
	oldCopy := c.startProcess("old-copy", "coordinator", "--directory", c.getPath("old-copy"))
	expectedTerm, copiedTerm := c.getTerm(lagging), c.getTerm(subject)
	c.expectError(3, "is revoked", "cluster", "override-recovery", fmt.Sprint(subject.ID))
	require.NoError(t, cluster.Operator.OverrideRecovery(t.Context(), subject.ID)) // It was opened before the revocation.
	c.waitUntil(func(t *assert.CollectT) { require.Greater(t, c.getTerm(subject), copiedTerm) })
	assert.Equal(t, expectedTerm, c.getTerm(lagging))
	blobs, err := filepath.Glob(filepath.Join(lagging.DataDirectory, "blobs", "?", "*"))
	require.NoError(t, err)
	download := protocol.Route(fmt.Sprintf("GET /v1/raft/blobs/%s?from=%d&to=%d", filepath.Base(blobs[0]), subject.ID, lagging.ID))
	require.Equal(t, http.StatusServiceUnavailable, c.getStatusCode(revoked, lagging, download))

	// The third coordinator, which would complete a majority, brings the revocation.
	require.NoError(t, cluster.Coordinators[2].StartProcess())
	c.waitUntil(func(collector *assert.CollectT) {
		statusCode := c.getStatusCode(revoked, lagging, download)
		assert.NotEqual(t, http.StatusOK, statusCode)
		require.Equal(collector, http.StatusUnauthorized, statusCode)
	})
	oldCopy.KillProcess()
	clustertest.StartNodes(t, cluster)
	require.EqualValues(t, 3, c.trainRound(firms...).Version)
}

// Of three coordinators, the old copy and one that has missed the revocation would be a majority.
func TestRevocationOfCoordinatorWaitsForMajorityWithoutIt(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	lagging, subject := c.cluster.Coordinators[0], c.cluster.Coordinators[1]
	revoked := c.copyCredentials(subject.Name)
	c.copyCoordinator(subject)
	lagging.KillProcess()
	results := make(chan error, 1)
	go func() { results <- c.newCommand("cluster", "revoke", subject.Name, "--timeout", "5m").Run() }()
	c.waitUntil(func(t *assert.CollectT) {
		require.FileExists(t, filepath.Join(lagging.Directory, identity.RevocationFile))
	})
	select {
	case err := <-results:
		require.FailNow(t, "the command returned although only one other coordinator has the revocation", "error: %v", err)
	case <-time.After(3 * identity.LeaseDuration):
	}
	c.startUninformed(lagging)
	require.NoError(t, <-results)

	for _, node := range c.cluster.Coordinators {
		node.KillProcess()
	}
	require.NoError(t, lagging.StartProcess())
	c.startProcess("old-copy", "coordinator", "--directory", c.getPath("old-copy"))
	require.Equal(t, http.StatusUnauthorized, c.getStatusCode(revoked, lagging, protocol.RouteHealth))
	require.Equal(t, http.StatusServiceUnavailable, c.getStatusCode(c.copyCredentials("monitor"), subject, protocol.RouteReadiness))
}

func TestRevokedCoordinatorGrantsAggregatorNoLease(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	subject, aggregator := c.cluster.Coordinators[0], c.cluster.Aggregators[0]
	revoked := c.copyCredentials(subject.Name)
	c.runCommand("cluster", "revoke", subject.Name)
	require.NoError(t, c.cluster.StopNodes())

	// The mock answers as a coordinator that believes that it has a quorum.
	var heartbeatCount atomic.Int32
	listener, err := tls.Listen("tcp", subject.Address, revoked.GetServerTLS())
	require.NoError(t, err)
	mock := &http.Server{
		ReadHeaderTimeout: waitTimeout, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			reply := "[]"
			if request.URL.Path == shard.RouteHeartbeat.FormatPath() {
				heartbeatCount.Add(1)
				reply = "{}"
			}
			_, _ = io.WriteString(writer, reply)
		}),
	}
	go func() { _ = mock.Serve(listener) }()
	t.Cleanup(func() { _ = mock.Close() })
	require.NoError(t, aggregator.StartProcess())
	c.waitUntil(func(t *assert.CollectT) { require.Greater(t, heartbeatCount.Load(), int32(1)) })
	merge := shard.RouteMerge
	assert.Equal(t, http.StatusServiceUnavailable, c.getStatusCode(revoked, aggregator, merge))

	memberTLS, err := identity.NewMemberTLS(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), revoked.AuthorityDigest, identity.RoleAggregator)
	require.NoError(t, err)
	response, err := client.NewHTTPClient(memberTLS, client.TransportOptions{}).Get("https://" + aggregator.Address + protocol.RouteCacheIndex.FormatPath())
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}

func TestLeaseOfAggregatorExpiresWithoutHeartbeatsAndIsRenewed(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	aggregator, credentials := c.cluster.Aggregators[0], c.copyCredentials(c.cluster.Coordinators[0].Name)
	merge := shard.RouteMerge
	waitForLease := func() {
		c.waitUntil(func(t *assert.CollectT) {
			require.Equal(t, http.StatusOK, c.getStatusCode(credentials, aggregator, merge))
		})
	}
	waitForLease()
	for _, node := range c.cluster.Coordinators {
		node.KillProcess()
	}
	time.Sleep(identity.LeaseDuration)
	require.Equal(t, http.StatusServiceUnavailable, c.getStatusCode(credentials, aggregator, merge))
	for _, node := range c.cluster.Coordinators {
		require.NoError(t, node.StartProcess())
	}
	waitForLease()
}

package operator_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/identity"
)

// copyCredentials returns the current credentials of name, which later commands do not replace.
func (c *consortium) copyCredentials(name string) *identity.Credentials {
	directory := c.t.TempDir()
	entries, err := os.ReadDir(c.getPath("cluster", name))
	require.NoError(c.t, err)
	for _, entry := range entries {
		if !entry.IsDir() && (name != "monitor" || entry.Name() != identity.RevocationFile) { // The monitor also probes revoked servers.
			require.NoError(c.t, os.Link(c.getPath("cluster", name, entry.Name()), directory+"/"+entry.Name()))
		}
	}
	credentials, err := identity.LoadCredentials(directory)
	require.NoError(c.t, err)
	return credentials
}

// openConnection requests path on a new connection, and leaves that open.
func (c *consortium) openConnection(credentials *identity.Credentials, node *localcluster.Node, path string) (_ *tls.Conn, isRefused bool) {
	connection, err := tls.Dial("tcp", node.Address, credentials.GetClientTLS())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(c.t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: node\r\n\r\n", path)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return connection, response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden
}

func (c *consortium) waitUntilRefused(credentials *identity.Credentials, nodes []*localcluster.Node) {
	for _, node := range nodes {
		c.waitUntil(func(t *assert.CollectT) {
			_, isRefused := c.openConnection(credentials, node, getPermittedPath(credentials, node))
			require.True(t, isRefused, node.Name)
		})
	}
}

func getPermittedPath(credentials *identity.Credentials, node *localcluster.Node) string {
	if credentials.Role == identity.RoleCoordinator && node.Role == identity.RoleAggregator {
		return "/"
	}
	return protocol.RouteHealth.FormatPath()
}

// requireRevocation checks that the nodes accept credentials until revoke, and then close and refuse its connections.
func (c *consortium) requireRevocation(credentials *identity.Credentials, nodes []*localcluster.Node, revoke func()) {
	var connections []*tls.Conn
	for _, node := range nodes {
		connection, isRefused := c.openConnection(credentials, node, getPermittedPath(credentials, node))
		require.False(c.t, isRefused, node.Name)
		connections = append(connections, connection)
	}
	revoke()
	for index, connection := range connections {
		_, err := io.ReadAll(connection)
		require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded, "%s kept the connection open", nodes[index].Name)
	}
	c.waitUntilRefused(credentials, nodes)
}

func TestRemovedAggregatorThatKeepsRunningMergesNothing(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1, longMergeTimeout)
	removed := c.cluster.Aggregators[0]
	trainRound := func() protocol.RunStatus { return c.trainRound(firms...) }
	require.Positive(t, trainRound().LastPublication.EntryCounts[removed.Address])
	c.runCommand("cluster", "remove-aggregator", "1")
	require.Zero(t, trainRound().LastPublication.EntryCounts[removed.Address])
	require.True(t, removed.IsRunning())

	// A new aggregator may get the same name once the directory is deleted.
	removed.KillProcess()
	require.NoError(t, os.RemoveAll(removed.Directory))
	added := runJSON[provision.Node](c.shell, "cluster", "add-aggregator", "--address", c.reserveAddress())
	require.Equal(t, removed.Name, added.Name)
	c.startProcess(added.Name, "aggregator", "--directory", c.getPath(added.Directory))
	c.runCommand("cluster", "wait")
	require.Positive(t, trainRound().LastPublication.EntryCounts[added.Address])
}

func TestRevocationEndsEveryEarlierCertificate(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1)
	c.expectError(1, "expected operator, monitor or a node", "cluster", "revoke", "../operator")
	names, revoked := []string{"operator", "monitor", c.findLeader().Name}, []*identity.Credentials{}
	for _, name := range names {
		superseded := c.copyCredentials(name)
		c.runCommand("cluster", "renew")
		revoked = append(revoked, superseded, c.copyCredentials(name))
		c.requireRevocation(superseded, c.cluster.ListNodes(), func() {
			c.runCommand("cluster", "revoke", name)
			for _, node := range c.cluster.Aggregators {
				_, isRefused := c.openConnection(superseded, node, getPermittedPath(superseded, node))
				require.True(t, isRefused, "%s accepts %s after the command has returned", node.Name, name)
			}
		})
		require.Contains(t, c.runCommand("cluster", "revocations"), name)
	}
	require.Contains(t, c.runCommand("audit"), protocol.EventCertificatesRevoked)
	c.runCommand("cluster", "wait")
	c.trainRound(firms...)

	require.NoError(t, c.cluster.ReloadDefinition())
	addRevocation := func(name string, cutoff time.Time) protocol.Code {
		return protocol.GetCode(c.cluster.Operator.Client.AddRevocations(t.Context(), protocol.Revocations{name: cutoff}))
	}
	require.Equal(t, protocol.CodeConflict, addRevocation("operator", time.Now()))
	require.Equal(t, protocol.CodeMalformed, addRevocation("monitor", time.Now().Add(time.Hour)))

	// The revocations survive a restart of every node, and the loss of every disk.
	c.runCommand("cluster", "backup", "backup")
	for _, losesDisks := range []bool{false, true} {
		require.NoError(t, c.cluster.StopNodes())
		for _, node := range c.cluster.Coordinators {
			if losesDisks {
				c.eraseNode(node)
			}
		}
		clustertest.StartNodes(t, c.cluster)
		if losesDisks {
			c.runCommand("cluster", "restore", "backup")
		}
		for _, credentials := range revoked {
			c.waitUntilRefused(credentials, c.cluster.ListNodes())
		}
	}
}

func TestReplacedCoordinatorThatKeepsRunningIsRevoked(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1)
	replaced := c.findLeader()
	others := slices.DeleteFunc(c.cluster.ListNodes(), func(node *localcluster.Node) bool { return node == replaced })
	c.requireRevocation(c.copyCredentials(replaced.Name), others, func() {
		added := runJSON[provision.Node](c.shell, "cluster", "replace-coordinator", fmt.Sprint(replaced.ID), "--address", c.reserveAddress())
		c.startProcess(added.Name, "coordinator", "--directory", c.getPath(added.Directory))
		c.runCommand("cluster", "wait")
	})
	require.Equal(t, protocol.Revocations{replaced.Name: identity.PermanentCutoff}, runJSON[protocol.Revocations](c.shell, "cluster", "revocations"))
	c.trainRound(firms...)
	require.True(t, replaced.IsRunning())
}

func TestAggregatorIsNotRemovedWithoutRevocation(t *testing.T) {
	t.Parallel()
	cluster := clustertest.CreateCluster(t, 3, 1)
	s := shell{t: t, directory: filepath.Dir(cluster.Directory)}
	s.expectError(3, "aggregator-1 was not removed", "cluster", "remove-aggregator", "1", "--timeout", "200ms")
	require.NoError(t, cluster.ReloadDefinition())
	require.Len(t, cluster.Aggregators, 1)
}

// Coordinator 3 misses the revocation, coordinator 1 is down, and coordinator 2 has lost its whole disk.
func TestRevokedOperatorCannotCommandNodesThatForgotTheRevocation(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 1)
	revoked := c.copyCredentials("operator")
	down, erased, lagging, aggregator := c.cluster.Coordinators[0], c.cluster.Coordinators[1], c.cluster.Coordinators[2], c.cluster.Aggregators[0]
	lagging.KillProcess()
	c.runCommand("cluster", "revoke", "operator")
	down.KillProcess()
	aggregator.KillProcess()
	c.eraseNode(erased)
	for _, node := range []*localcluster.Node{erased, lagging, aggregator} {
		require.NoError(t, os.RemoveAll(filepath.Join(node.Directory, identity.RevocationFile)))
		require.NoError(t, node.StartProcess())
	}

	require.Equal(t, http.StatusForbidden, c.getStatusCode(revoked, erased, protocol.RouteOverrideRecovery))
	require.Equal(t, http.StatusServiceUnavailable, c.getStatusCode(revoked, lagging, protocol.RouteReplaceReplica))
	require.Equal(t, http.StatusServiceUnavailable, c.getStatusCode(revoked, aggregator, protocol.RouteReadiness))
	require.NoError(t, os.RemoveAll(c.getPath("cluster", "authority")))
	c.expectError(1, "load the certificate authority", "cluster", "override-recovery", "2")
}

func TestCoordinatorWithoutPeersOrDataRefusesRevokedCertificates(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	revoked, informed, reinstalled := c.copyCredentials("monitor"), c.findLeader(), c.cluster.Coordinators[0]
	if reinstalled == informed {
		reinstalled = c.cluster.Coordinators[1]
	}
	// The operator has its own copy of the cluster directory, as on separate machines.
	for _, name := range []string{"authority", "operator", "monitor"} {
		require.NoError(t, os.CopyFS(c.getPath("copy", name), os.DirFS(c.getPath("cluster", name))))
	}
	require.NoError(t, os.Link(c.getPath("cluster", provision.ClusterFile), c.getPath("copy", provision.ClusterFile)))
	reinstalled.KillProcess()
	c.runCommand("cluster", "revoke", "monitor", "--cluster", "copy")
	require.NoError(t, c.cluster.StopNodes())
	require.NoError(t, os.CopyFS(reinstalled.Directory, os.DirFS(c.getPath("copy", reinstalled.Name))))

	for _, node := range []*localcluster.Node{informed, reinstalled} {
		c.eraseNode(node)
		require.NoError(t, node.StartProcess())
		require.Equal(t, http.StatusUnauthorized, c.getStatusCode(revoked, node, protocol.RouteReplicaStatus), node.Name)
		node.KillProcess()
	}
}

// getStatusCode waits until node answers a request without a body.
func (c *consortium) getStatusCode(credentials *identity.Credentials, node *localcluster.Node, route protocol.Route) (statusCode int) {
	httpClient := client.NewHTTPClient(credentials.GetClientTLS(), client.TransportOptions{})
	c.waitUntil(func(t *assert.CollectT) {
		request, err := http.NewRequestWithContext(c.t.Context(), route.GetMethod(), "https://"+node.Address+route.FormatPath(), nil)
		require.NoError(t, err)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		statusCode = response.StatusCode
	})
	return statusCode
}

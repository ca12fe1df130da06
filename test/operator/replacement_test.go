package operator_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/identity"
)

func (c *consortium) replaceCoordinator(id uint64, address string) provision.Node {
	return runJSON[provision.Node](c.shell, "cluster", "replace-coordinator", fmt.Sprint(id), "--address", address)
}

// finishReplacement starts the new node, and requires that `cluster wait` outlasts the revocation of oldName.
func (c *consortium) finishReplacement(added provision.Node, oldName string) {
	c.startProcess(added.Name, "coordinator", "--directory", c.getPath(added.Directory))
	c.runCommand("cluster", "wait")
	require.Contains(c.t, c.runCommand("cluster", "revocations"), oldName)
}

func TestUnfinishedReplacementCanBeCorrectedButNotCancelled(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.eraseNode(c.cluster.Coordinators[1])

	// The first command is committed, but interrupted before it changes the files.
	address := c.reserveAddress()
	require.NoError(t, c.cluster.Operator.Client.ReplaceReplica(t.Context(), protocol.ReplicaReplacement{OldID: 2, NewID: 4, Address: address}))
	require.Equal(t, "coordinator-5", c.replaceCoordinator(2, c.reserveAddress()).Name)
	require.Contains(t, listWarnings(c.getReport()), "coordinator 5 replaces it")
	c.expectError(4, "has not replaced replica 2 yet", "cluster", "replace-coordinator", "3", "--address", c.reserveAddress())

	require.Equal(t, "coordinator-6", c.replaceCoordinator(5, c.reserveAddress()).Name)
	added := c.replaceCoordinator(2, c.reserveAddress())
	require.Equal(t, "coordinator-7", added.Name)
	c.finishReplacement(added, "coordinator-2")
}

func TestOnlyCoordinatorIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 1, 0)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	c.runCommand("member", "invite", "first", "--contracts", "100000")
	c.replaceCoordinator(1, c.reserveAddress())
	c.finishReplacement(c.replaceCoordinator(2, c.reserveAddress()), "coordinator-1")
	require.Contains(t, c.runCommand("member", "list"), "first")
}

// The coordinator has lost the revocation, and no peer can bring it.
func TestOverrideBringsTheRevocations(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	waiting, subject := c.cluster.Coordinators[0], c.cluster.Coordinators[1]
	revoked := c.copyCredentials(subject.Name)
	c.runCommand("cluster", "revoke", subject.Name)
	for _, node := range c.cluster.Coordinators {
		c.eraseNode(node)
	}
	require.NoError(t, os.RemoveAll(waiting.RuntimeDirectory))
	c.startUninformed(waiting)
	route := protocol.Route("GET /v1/raft/blobs/0?from=2&to=1")
	require.Equal(t, http.StatusServiceUnavailable, c.getStatusCode(revoked, waiting, route))
	c.runCommand("cluster", "override-recovery", "1")
	require.Equal(t, http.StatusUnauthorized, c.getStatusCode(revoked, waiting, route))
}

func TestRevocationOfReplacedCoordinatorOutlastsRestore(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.runCommand("cluster", "backup", "backup")
	c.expectError(1, "expected operator, monitor or a node", "cluster", "revoke", "coordinator-9")
	c.eraseNode(c.cluster.Coordinators[1])
	c.replaceCoordinator(2, c.reserveAddress())
	c.expectError(1, "a quorum may still need coordinator-2", "cluster", "revoke", "coordinator-2")
	require.NoError(t, c.cluster.ReloadDefinition())
	clustertest.StartNodes(t, c.cluster)

	for _, node := range c.cluster.Coordinators {
		c.eraseNode(node)
	}
	reopened, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(t, err)
	require.Contains(t, reopened.Credentials.GetRevocations(), "coordinator-2")
	require.FileExists(t, c.getPath("cluster", provision.OperatorDirectory, identity.RevocationFile))

	definition, err := os.ReadFile(c.getPath("cluster", provision.ClusterFile))
	require.NoError(t, err)
	c.writeFile(filepath.Join("cluster", provision.ClusterFile), strings.ReplaceAll(string(definition), "join = true", ""))
	c.runCommand("cluster", "renew")
	clustertest.StartNodes(t, c.cluster)
	c.runCommand("cluster", "restore", "backup")
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, c.runCommand("cluster", "revocations"), "coordinator-2") })
	require.Contains(t, c.runCommand("cluster", "revoke", "coordinator-2"), "the replaced coordinator-2")
}

func TestRestartStopsAtAggregatorThatDoesNotReturn(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stoppedCount := 0
	_, err := c.cluster.Operator.RestartNodes(ctx, func(node provision.Node) error {
		if node.Role == identity.RoleAggregator {
			c.cluster.Aggregators[stoppedCount].KillProcess()
			stoppedCount++
			time.AfterFunc(2*time.Second, cancel) // only bounds a wait that cannot succeed
		}
		return nil
	})
	require.ErrorContains(t, err, "not healthy after the restart of aggregator-1")
	require.Equal(t, 1, stoppedCount)
}

package operator_test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/health"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
)

func TestRenewalReachesRunningNodes(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1)
	c.attachTrainers(firms)
	renewCertificates := func(dayCount int) {
		definition := c.cluster.Operator.Cluster
		definition.CertificateDays = dayCount
		require.NoError(t, config.WriteTOML(c.getPath("cluster", provision.ClusterFile), definition))
		c.runCommand("cluster", "renew")
		for _, node := range c.cluster.ListNodes() {
			c.waitUntil(func(t *assert.CollectT) {
				connection, err := tls.Dial("tcp", node.Address, c.cluster.Operator.Credentials.GetClientTLS())
				require.NoError(t, err)
				defer connection.Close()
				require.WithinDuration(t, time.Now().Add(time.Duration(dayCount)*24*time.Hour), connection.ConnectionState().PeerCertificates[0].NotAfter, time.Hour)
			})
		}
	}
	renewCertificates(10)
	stdout, _ := c.expectExit(5, "status", "--strict")
	require.Contains(t, stdout, "the certificate of coordinator 2 is valid until")
	require.Contains(t, stdout, "sparsemerge cluster renew")

	renewCertificates(365)
	// The coordinators learn of an aggregator's new certificate from its next heartbeat.
	c.waitUntil(func(t *assert.CollectT) { require.NotContains(t, listWarnings(c.getReport()), "certificate_expiring") })
	c.runCommand("status", "--strict")
	c.trainRound(firms...)
}

func TestRollingRestartKeepsTheRunGoing(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1)
	leader := c.findLeader()
	nodes := map[string]*localcluster.Node{}
	for _, node := range c.cluster.ListNodes() {
		nodes[node.Name] = node
	}
	order, err := c.cluster.Operator.RestartNodes(t.Context(), func(node provision.Node) error {
		require.NoError(t, nodes[node.Name].StopProcess())
		require.True(t, nodes[node.Name].GetExitState().Success())
		c.trainRound(firms...)
		return nodes[node.Name].StartProcess()
	})
	require.NoError(t, err)
	require.Equal(t, leader.Name, order[len(c.cluster.Coordinators)-1].Name)
	require.Equal(t, c.cluster.Aggregators[0].Name, order[len(c.cluster.Coordinators)].Name)
	require.EqualValues(t, 1+len(nodes), c.getRun().Version)

	c.runCommand("cluster", "restart", "--", "touch", "restarted-{role}-{id}-{host}")
	require.FileExists(t, c.getPath("restarted-aggregator-1-127.0.0.1"))
	require.FileExists(t, c.getPath("restarted-coordinator-3-127.0.0.1"))

	leader.KillProcess()
	c.expectError(3, "no node was restarted", "cluster", "restart", "--timeout", "1s", "--", "touch", "unsafe")
	require.NoFileExists(t, c.getPath("unsafe"))
}

func TestAddAndRemoveAggregator(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1, longMergeTimeout)
	c.attachTrainers(firms)
	trainRound := func() protocol.RunStatus { return c.trainRound(firms...) }
	added := runJSON[provision.Node](c.shell, "cluster", "add-aggregator", "--address", c.reserveAddress())
	require.Contains(t, listWarnings(c.getReport()), "aggregator_missing")
	process := c.startProcess(added.Name, "aggregator", "--directory", c.getPath(added.Directory))
	c.runCommand("cluster", "wait")
	require.Positive(t, trainRound().LastPublication.EntryCounts[added.Address])

	c.runCommand("cluster", "remove-aggregator", "2")
	require.NoError(t, process.StopProcess())
	c.runCommand("cluster", "wait")
	require.Zero(t, trainRound().LastPublication.EntryCounts[added.Address])
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, c.getReport().Aggregators, 1) })
	require.Empty(t, c.getReport().Warnings)
}

func TestReplaceCoordinator(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 0)
	c.attachTrainers(firms)
	lost := c.findLeader()
	c.eraseNode(lost)
	require.Contains(t, listWarnings(c.getReport()), fmt.Sprintf("sparsemerge cluster replace-coordinator %d", lost.ID))
	c.expectError(1, "no coordinator with id 9", "cluster", "replace-coordinator", "9", "--address", c.reserveAddress())

	added := runJSON[provision.Node](c.shell, "cluster", "replace-coordinator", fmt.Sprint(lost.ID), "--address", c.reserveAddress())
	require.Equal(t, "coordinator-4", added.Name)
	require.NoError(t, c.cluster.ReloadDefinition())
	clustertest.StartNodes(t, c.cluster)
	require.Empty(t, c.getReport().Warnings, "a healthy cluster has completed the replacement")
	c.trainRound(firms...)

	// The new coordinator is part of the quorum, and the original ones can still rebuild an empty disk.
	for _, node := range c.cluster.Coordinators {
		if node.ID != 4 {
			c.eraseNode(node)
			c.trainRound(firms...)
			clustertest.StartNodes(t, c.cluster)
		}
	}
	require.EqualValues(t, 4, c.getRun().Version)

	// After a total loss, the coordinators form a new cluster once the join lines are deleted.
	c.runCommand("cluster", "backup", "backup")
	for _, node := range c.cluster.Coordinators {
		c.eraseNode(node)
	}
	definition, err := os.ReadFile(c.getPath("cluster", provision.ClusterFile))
	require.NoError(t, err)
	c.writeFile(filepath.Join("cluster", provision.ClusterFile), strings.ReplaceAll(string(definition), "join = true", ""))
	c.runCommand("cluster", "renew")
	clustertest.StartNodes(t, c.cluster)
	c.runCommand("cluster", "restore", "backup")
	require.EqualValues(t, 4, c.getRun().Version)
}

func TestStatusNamesTheRecoveryOverride(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 0)
	lost, rebooted := c.cluster.Coordinators[0], c.cluster.Coordinators[1]
	c.expectExit(4, "cluster", "override-recovery", "2")
	c.eraseNode(lost)
	rebooted.KillProcess()
	require.NoError(t, os.RemoveAll(rebooted.RuntimeDirectory))
	require.NoError(t, rebooted.StartProcess())

	c.waitUntil(func(t *assert.CollectT) {
		stdout, _ := c.expectExit(3, "status", "--timeout", "500ms", "--json")
		var report health.Report
		require.NoError(t, json.Unmarshal([]byte(stdout), &report))
		require.Contains(t, listWarnings(report), "no_quorum")
		require.Contains(t, listWarnings(report), "until coordinators [1] answer")
		require.Contains(t, listWarnings(report), "`sparsemerge cluster override-recovery 2`")
	})
	c.runCommand("cluster", "override-recovery", "2")
	require.EqualValues(t, 2, c.trainRound(firms...).Version)
}

func TestRestoreCannotRollVersionsBack(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1)
	original := c.trainRound(firms...)
	backedUp := c.readVersion(firms[0])
	c.runCommand("cluster", "backup", "backup")
	c.trainRound(firms...)
	c.readVersion(firms[0])
	c.expectError(1, "already holds a backup", "cluster", "backup", "backup")
	c.expectError(4, "only into an empty cluster", "cluster", "restore", "backup")

	foreign := startConsortium(t, 0)
	foreign.expectError(4, "another signing key", "cluster", "restore", c.getPath("backup"))
	require.NoError(t, foreign.cluster.StopNodes())

	for _, node := range c.cluster.Coordinators {
		c.eraseNode(node)
	}
	clustertest.StartNodes(t, c.cluster)
	blobs, err := filepath.Glob(c.getPath("backup", "blobs", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, blobs)
	for _, path := range blobs {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, content[1:], 0o600))
		c.expectError(1, "nothing was restored", "cluster", "restore", "backup")
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	require.Contains(t, c.runCommand("cluster", "restore", "backup"), "sparsemerge run continue", "run create would drop the privacy setting")
	c.rejoinFirms(firms)
	restored := c.getRun()
	require.Equal(t, protocol.RunRestored, restored.State)
	require.Equal(t, original.Version, restored.Version)
	c.expectExit(4, "run", "resume")
	c.expectError(4, "no run", "member", "evidence", "older", "--directory", "first")
	_, err = firms[0].trainer.GetResult(t.Context(), original.ID)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err), "members have seen newer versions than its result")

	c.runCommand("export", "restored-adapter", "--last")
	require.Equal(t, backedUp, c.readAdapter("restored-adapter"))
	require.NotEqual(t, original.ID, runJSON[protocol.RunStatus](c.shell, "run", "continue", "--last").ID)
	require.Equal(t, backedUp, c.readVersion(firms[0]))
	c.trainRound(firms...)
	require.Contains(t, c.runCommand("audit"), protocol.EventRestored)
}

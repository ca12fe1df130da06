package member_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

func (m *testMember) findResidualFile() string {
	paths, err := filepath.Glob(filepath.Join(m.directory, "tensors", "*-residual-*"))
	require.NoError(m.t, err)
	require.Len(m.t, paths, 1)
	return paths[0]
}

func corruptFile(t testing.TB, path string) {
	values := readVector(t, path)
	values[len(values)-1]++
	writeVector(t, path, values)
}

// Invariant: a lost, rolled-back or corrupt disk is reported, and mass that was merged is not sent again.
func TestStateLossIsReportedAndResendsNothing(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(2)
	for index, scenario := range []struct {
		name, expectedReason string
		damage               func()
	}{
		{"old disk", "an old copy", func() {
			oldCopy := m.copyState()
			m.startAgent()
			m.trainRounds(2)
			m.restoreState(oldCopy)
			require.Contains(t, findFinding(t, m.directory, "state").Detail, "an old copy")
		}},
		{"old disk with a delta that was merged since", "an old copy", func() {
			task := m.waitForTask()
			m.writeDelta(task, 0)
			oldCopy := m.copyState()
			m.startAgent()
			m.trainRounds(1)
			m.restoreState(oldCopy)
			m.startAgent()
			m.waitForStatus("the loss is declared", func(status member.Status) bool { return status.LastSavedRound == task.Round })
			require.Equal(t, protocol.CodeConflict, protocol.GetCode(m.trainer.SubmitDelta(t.Context(), task, 1)))
		}},
		{"old disk that builds another update for a saved round", "but the outbox holds", func() {
			task := m.waitForTask()
			m.writeDelta(task, 1)
			oldCopy := m.copyState()
			m.startAgent()
			m.trainRounds(1)
			m.restoreState(oldCopy)
			proxy.dropConnections()
			m.startAgent()
			m.submitDeltaOffline(task)
			proxy.isDisconnected.Store(false)
		}},
		{"empty disk", "state.db was missing", func() {
			m.agent.KillProcess()
			require.NoError(t, os.Remove(filepath.Join(m.directory, "state.db")))
			require.NoError(t, os.RemoveAll(filepath.Join(m.directory, "tensors")))
		}},
		{"corrupt residual", "truncated or altered", func() { corruptFile(t, m.findResidualFile()) }},
		{"residual deleted during training", "no such file", func() {
			m.waitForTask()
			require.NoError(t, os.Remove(m.findResidualFile()))
		}},
	} {
		t.Log(scenario.name)
		scenario.damage()
		if !m.agent.IsRunning() {
			m.startAgent()
		}
		clear(m.deltaSeeds)
		m.trainRounds(2)
		m.checkConservation()
		require.Equal(t, index+1, cluster.countAuditRecords(protocol.EventStateLoss, "firm"))
		var reason string
		for _, record := range m.readLedger().Records {
			if record.Event == member.EventLost {
				reason = record.Reason
			}
		}
		require.Contains(t, reason, scenario.expectedReason)
	}
}

// A power loss can damage every file that is not fsynced. None of them holds anything irreplaceable.
func TestRecomputableFilesAreRebuiltWithoutLoss(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(2)
	waitUntil(t, "a keyframe exists, without which the exact version replaces the preview", func() bool {
		_, err := cluster.Operator.Client.GetPreviewStep(t.Context(), cluster.run, nil)
		return err == nil
	})
	for _, damage := range []func(path string){
		func(path string) { corruptFile(t, path) },
		func(path string) { require.NoError(t, os.Truncate(path, 0)) },
		func(path string) { require.NoError(t, os.Remove(path)) },
	} {
		task := m.waitForTask()
		start := readVector(t, task.StartPath)
		m.agent.KillProcess()
		damage(task.VersionPath + task.PreviewPath)
		damage(task.StartPath)
		m.startAgent()
		require.Equal(t, start, readVector(t, m.waitForTask().StartPath))
		m.trainRounds(1)
	}
	m.checkConservation()
	require.Zero(t, m.countEvents(member.EventLost))
}

// restoreNodes replaces the data of every coordinator, as only an operator's mistake can.
func (c *testCluster) restoreNodes(copies []string) {
	require.NoError(c.t, c.StopNodes())
	for index, node := range c.Coordinators {
		require.NoError(c.t, os.RemoveAll(node.DataDirectory))
		require.NoError(c.t, os.CopyFS(node.DataDirectory, os.DirFS(copies[index])))
	}
	require.NoError(c.t, c.StartNodes(c.t.Context()))
}

func (c *testCluster) copyNodes() (copies []string) {
	require.NoError(c.t, c.StopNodes())
	for _, node := range c.Coordinators {
		copies = append(copies, filepath.Join(c.t.TempDir(), "copy"))
		require.NoError(c.t, os.CopyFS(copies[len(copies)-1], os.DirFS(node.DataDirectory)))
	}
	require.NoError(c.t, c.StartNodes(c.t.Context()))
	return copies
}

// Promise: no member sees an older version after a newer one, even if the whole cluster is rolled back.
func TestAgentRefusesAnOlderVersionAndAnEarlierRun(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	atVersionZero := cluster.copyNodes()
	m.startAgent()
	m.trainRounds(2)
	m.waitForTask()
	checkRefusal := func(expectedError string) {
		m.agent.KillProcess()
		cluster.restoreNodes(atVersionZero)
		m.startAgent()
		status := m.waitForStatus("the agent has a view and an error", func(status member.Status) bool { return status.RunState != "" && status.LastError != "" })
		require.Contains(t, status.LastError, expectedError)
		require.Nil(t, m.pollTask(30*pollInterval))
	}
	checkRefusal("offers version 0")

	cluster.controlRun(protocol.ActionStop)
	cluster.createRun(nil)
	clear(m.deltaSeeds)
	m.trainRounds(1)
	m.checkConservation()
	checkRefusal("has already left")
}

func TestDamagedSpecificationIsDownloadedAgain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	path := m.waitForTask().SpecificationPath
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	m.agent.KillProcess()
	require.NoError(t, os.WriteFile(path, bytes.Replace(expected, []byte("lora_A"), []byte("lora_B"), 1), 0o600))
	m.startAgent()
	actual, err := os.ReadFile(m.waitForTask().SpecificationPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

package member_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

// submitLateDelta submits the delta of task after other has closed its round, so that no update is saved.
func (m *testMember) submitLateDelta(task *member.Task, other *testMember) {
	other.trainRounds(1)
	m.waitForStatus("the round is published", func(status member.Status) bool { return status.Version == task.Round })
	m.submitDelta(task)
}

// Invariant 8, for a copy that knows the last saved update.
func TestRestoreThatLosesOnlyUnsentDeltasIsReported(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m, other := cluster.joinMember("firm", proxy.URL), cluster.joinMember("other firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.TrainingSeconds = 50, 0 })
	other.trainer.Mode = member.ModeLockstep // Otherwise its agent could close a round while m is away.
	other.startAgent()
	m.startAgent()
	submitOnline := func(task *member.Task) {
		m.startAgent()
		m.waitForTask()        // Only a member with a ready trainer returns.
		m.waitUntilAway(false) // The next round's roster must have m.
		m.submitLateDelta(task, other)
		m.waitForTask()
	}
	expectedLossCount := 0
	for _, scenario := range []struct {
		name    string
		isLoss  bool
		restore func(task *member.Task, oldCopy string)
	}{
		{"a current copy", false, func(_ *member.Task, oldCopy string) {
			m.restoreState(oldCopy)
			m.startAgent()
		}},
		{"only the cluster knows the delta", true, func(task *member.Task, oldCopy string) {
			submitOnline(task)
			m.restoreState(oldCopy)
			require.Contains(t, findFinding(t, m.directory, "state").Detail, "lacks accepted deltas")
			m.startAgent()
		}},
		{"the copy reaches the same generation offline", true, func(task *member.Task, oldCopy string) {
			submitOnline(task)
			m.restoreState(oldCopy)
			proxy.dropConnections()
			m.startAgent()
			m.writeDelta(task, 0)
			m.submitDeltaOffline(task)
			m.agent.KillProcess()
			proxy.isDisconnected.Store(false)
			m.startAgent()
		}},
	} {
		t.Log(scenario.name)
		m.trainRounds(1)
		task := m.waitForTask()
		scenario.restore(task, m.copyState())
		if scenario.isLoss {
			expectedLossCount++
			clear(m.deltaSeeds)
		}
		m.trainRounds(1)
		m.checkConservation()
		require.Equal(t, expectedLossCount, m.countEvents(member.EventLost))
		require.Equal(t, expectedLossCount, cluster.countAuditRecords(protocol.EventStateLoss, "firm"))
	}
}

// submitDeltaOffline returns once the agent has stored the file of task. The channel receives the agent's answer.
func (m *testMember) submitDeltaOffline(task *member.Task) <-chan error {
	m.waitForStatus("the agent listens", func(member.Status) bool { return true })
	answer := make(chan error, 1)
	go func() { answer <- m.trainer.SubmitDelta(m.t.Context(), task, 1) }()
	m.waitForStatus("the delta is stored", func(status member.Status) bool { return status.AcceptedSequence == task.Sequence })
	return answer
}

// Invariants 7 and 8 when nothing on the member's machine survives: no rollback loses an accepted delta without a report.
func TestDeltaIsAcceptedOnlyOnceARollbackOfTheMachineWouldBeReported(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	oldCopy := m.copyState()
	m.startAgent()
	m.waitForTask()
	proxy.dropConnections()
	m.writeDelta(task, 0)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(<-m.submitDeltaOffline(task)))

	m.agent.KillProcess()
	m.startAgent()
	answer := m.submitDeltaOffline(task)
	m.waitForStatus("the cluster is unreachable", func(status member.Status) bool { return status.LastError != "" })
	require.NoError(t, m.agent.StopProcess())
	require.Error(t, <-answer, "a repeated request to an agent without a view")

	proxy.dropsUploads.Store(true)
	proxy.isDisconnected.Store(false)
	m.startAgent()
	m.repeatDelta(task)
	m.restoreState(oldCopy)
	proxy.dropsUploads.Store(false)
	m.startAgent()
	clear(m.deltaSeeds)
	m.trainRounds(1)
	m.checkConservation()
	require.Equal(t, 1, cluster.countAuditRecords(protocol.EventStateLoss, "firm"))
}

// Invariant 8 for two losses without a saved update between them.
func TestEachLostResidualIsReported(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m, other := cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.TrainingSeconds = 50, 0 })
	other.startAgent()
	m.startAgent()
	for range 2 {
		m.submitLateDelta(m.waitForTask(), other)
		corruptFile(t, m.findResidualFile())
	}
	m.trainRounds(2)
	require.Equal(t, 2, m.countEvents(member.EventLost))
	require.Equal(t, 2, cluster.countAuditRecords(protocol.EventStateLoss, "firm"))
}

// Invariant 8 for a loss that is declared offline, while the cluster moves to another run.
func TestLossIsReportedBeforeTheAgentEntersTheNextRun(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	proxy.dropConnections()
	corruptFile(t, m.findResidualFile())
	m.writeDelta(task, 0)
	m.submitDeltaOffline(task)
	m.agent.KillProcess()
	require.Equal(t, 1, m.countEvents(member.EventLost))

	cluster.controlRun(protocol.ActionStop)
	cluster.createRun(nil)
	require.Zero(t, cluster.countAuditRecords(protocol.EventStateLoss, "firm"))
	proxy.isDisconnected.Store(false)
	m.startAgent()
	clear(m.deltaSeeds)
	m.trainRounds(1)
	m.checkConservation()
	require.Equal(t, 1, cluster.countAuditRecords(protocol.EventStateLoss, "firm"))
}

// writePrivacyLedger writes a ledger without an entry for any task.
func (m *testMember) writePrivacyLedger(sequence int) {
	m.writePrivacyEntry(sequence, new(member.Task))
}

// trainPrivateRound is trainRounds(1) with the ledger entry of the given sequence.
func (m *testMember) trainPrivateRound(sequence int) {
	m.t.Helper()
	task := m.waitForTask()
	m.writePrivacyEntry(sequence, task)
	m.trainTask(task)
}

func (m *testMember) writePrivacyEntry(sequence int, task *member.Task) {
	fields := fmt.Sprintf(`"format_version": 1, "runs": {"%s": {"last_round": %d}}, "sequence": %d`, task.Run, task.Round, sequence)
	content := fmt.Appendf(nil, `{%s, "checksum": "%x"}`, fields, sha256.Sum256([]byte("{"+fields+"}")))
	require.NoError(m.t, os.WriteFile(filepath.Join(m.directory, "privacy-ledger.json"), content, 0o600))
}

// The releases are from an earlier run, so the current run's saved updates are no evidence.
func TestRestoredPrivacyLedgerRefusesToTrainUntilTheNewestIsBack(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	var oldCopies []string // The first has no ledger.
	for sequence := range 2 {
		m.startAgent()
		m.waitForTask()
		oldCopies = append(oldCopies, m.copyState())
		m.writePrivacyLedger(sequence)
		m.startAgent()
		m.trainPrivateRound(sequence + 1)
		m.agent.KillProcess()
	}
	cluster.controlRun(protocol.ActionStop)
	cluster.createRun(nil)
	for _, oldCopy := range oldCopies {
		m.restoreState(oldCopy)
		for range 2 {
			m.agent.KillProcess()
			m.startAgent()
			m.waitForStatus("the ledger is lost", func(status member.Status) bool { return status.Privacy != nil && status.Privacy.IsLost })
			_, err := m.trainer.GetTask(t.Context(), "")
			require.ErrorContains(t, err, "was lost or rolled back")
			require.Contains(t, m.listFailedChecks(), "privacy")
		}
	}
	m.writePrivacyLedger(2)
	require.NotContains(t, m.listFailedChecks(), "privacy")
	m.trainPrivateRound(3)
}

// The first upload leaves the member but is not saved. Its copy then trains the same round without contact to the cluster.
func TestOneLedgerEntryCoversOnlyOneRelease(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	m.startAgent()
	task := m.waitForTask()
	oldCopy := m.copyState()
	m.startCrashingAgent("upload.before_send")
	m.writePrivacyEntry(1, m.waitForTask())
	m.writeDelta(task, 0)
	_ = m.trainer.SubmitDelta(t.Context(), task, 1) // The agent may crash before its response.
	waitUntil(t, "the upload starts", func() bool { return !m.agent.IsRunning() })

	m.restoreState(oldCopy)
	proxy.dropConnections()
	m.startAgent()
	m.writePrivacyEntry(1, task)
	m.writeDelta(task, 0)
	m.submitDeltaOffline(task)
	proxy.isDisconnected.Store(false)
	status := m.waitForStatus("the outbox is empty", func(status member.Status) bool { return status.OutboxRound == 0 })
	require.Equal(t, 1, status.StateLossCount)
	require.Zero(t, status.LastSavedRound)
}

func TestRunningAgentRepeatsAMarkThatTheClusterHasLost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	withoutMark := cluster.copyNodes()
	cluster.createRun(nil)
	m.startAgent()
	m.waitForTask()
	oldCopy := m.copyState()
	m.startAgent()
	m.trainRounds(1)
	previousRun := m.waitForTask().Run

	cluster.restoreNodes(withoutMark)
	cluster.createRun(nil)
	m.waitForStatus("the agent has entered the next run", func(status member.Status) bool { return status.Run != previousRun })
	m.waitForTask()
	m.restoreState(oldCopy)
	m.startAgent()
	m.waitForTask()
	require.Equal(t, 1, m.countEvents(member.EventLost))
}

package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

// crashSteps lists both sides of every durable step.
var crashSteps = []string{
	"run.before_commit", "run.after_commit",
	"version.before_write", "version.before_commit", "version.after_commit",
	"task.before_commit", "task.after_commit",
	"residual.before_write", "delta.before_commit", "delta.after_commit",
	"upload.before_send", "release.before_commit", "release.after_commit", "upload.after_receipt",
	"saved.before_commit", "saved.after_commit",
	"returned.before_commit", "returned.after_commit",
	"loss.before_commit", "loss.after_commit",
	"loss_report.before_commit", "loss_report.after_commit",
}

// Invariant: gradient mass is conserved, and a delta is accepted exactly once, wherever the agent is killed.
// One member per step takes part in the same run.
func TestAgentKilledAtEveryDurableStepConservesMass(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	members, proxies := map[string]*testMember{}, map[string]*testProxy{}
	for _, step := range crashSteps {
		proxies[step] = startProxy(t)
		members[step] = cluster.joinMember(step, proxies[step].URL)
	}
	cluster.createRun(func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.DeadlineSeconds = 50, 2 })
	var group sync.WaitGroup
	for step, m := range members {
		group.Go(func() {
			t.Run(step, func(t *testing.T) {
				m.t = t
				runCrashScenario(t, m, proxies[step], step)
			})
		})
	}
	group.Wait()
	require.Zero(t, cluster.countAuditRecords(protocol.EventRefused, ""))
}

func runCrashScenario(t *testing.T, m *testMember, proxy *testProxy, step string) {
	trainUntilSaved := func() {
		m.startAgent()
		initialCount := m.countEvents(member.EventSaved)
		m.trainUntil("an update is saved", func() bool { return m.countEvents(member.EventSaved) > initialCount })
	}
	if !strings.HasPrefix(step, "run.") { // Every other step runs with a residual and a saved update in the state.
		trainUntilSaved()
		require.NoError(t, m.agent.StopProcess())
	}
	expectedLossCount := 0
	if strings.HasPrefix(step, "loss") {
		require.NoError(t, os.Remove(filepath.Join(m.directory, "state.db")))
		clear(m.deltaSeeds)
		expectedLossCount = 1
	}
	proxy.dropsUploads.Store(strings.HasPrefix(step, "returned."))
	m.startCrashingAgent(step)
	unconfirmed := m.trainUntil("the agent crashes", func() bool { return !m.agent.IsRunning() })
	require.Equal(t, syscall.SIGKILL, m.agent.GetExitState().Sys().(syscall.WaitStatus).Signal())
	proxy.dropsUploads.Store(false)

	if unconfirmed != nil { // The trainer repeats its request, and the agent needs no cluster to store the delta.
		proxy.dropConnections()
		m.startAgent()
		m.submitDeltaOffline(unconfirmed)
		m.agent.KillProcess()
		proxy.isDisconnected.Store(false)
		m.startAgent()
		m.repeatDelta(unconfirmed)
		m.agent.KillProcess()
	}
	trainUntilSaved()
	m.checkConservation()
	require.Equal(t, len(m.deltaSeeds), m.countEvents(member.EventAccepted))
	require.Equal(t, expectedLossCount, m.countEvents(member.EventLost))
	require.Equal(t, expectedLossCount, m.cluster.countAuditRecords(protocol.EventStateLoss, m.name))
	require.NoError(t, m.agent.StopProcess())
	entries, err := os.ReadDir(filepath.Join(m.directory, "tensors"))
	require.NoError(t, err)
	status, err := member.GetRunStatus(t.Context(), m.directory, "")
	require.NoError(t, err)
	deltaName := fmt.Sprintf("%s-delta-%d.f32", m.cluster.run, status.AcceptedSequence)
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == deltaName })
	// Until a trainer asks for a task, the held version is a checkpoint and the deltas that follow it.
	for version := status.Version; version > 0; version-- {
		if _, err := os.Stat(filepath.Join(m.directory, "tensors", fmt.Sprintf("%s-version-%d.f32", m.cluster.run, version))); err == nil {
			break
		}
		logName := fmt.Sprintf("%s-version_delta-%d.bin", m.cluster.run, version)
		entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == logName })
	}
	// Each update without a delta extends the residual's log, and each delta replaces that by a checkpoint.
	entryCount, logLength := len(entries), 0
	for _, record := range m.readLedger().Records {
		switch record.Event {
		case member.EventAccepted:
			logLength = 0
		case member.EventSelected:
			logLength++
		}
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return strings.Contains(entry.Name(), "-residual_change-") })
	require.LessOrEqual(t, entryCount-len(entries), logLength)
	require.LessOrEqual(t, len(entries), 5,
		"expected, besides the last delta and the logs, at most a specification, a residual, two versions and a start: %v", entries)
}

// A pipelined agent stores its residual and its version as logs. Round 3 appends to both; a checkpoint replaces the
// version's log in round 33, and the residual's in round 34.
func TestPipelinedAgentKilledAtEveryWriteOfItsLogsConservesMass(t *testing.T) {
	t.Parallel()
	const roundCount = 35
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	m.trainer.Mode = member.ModePipelined
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Overlap = true })
	m.startAgent()
	for round := uint32(1); round <= roundCount; round++ {
		crashAtSteps := func(action func(), steps ...string) {
			if round != 3 && round != 33 && round != 34 {
				return
			}
			m.agent.KillProcess()
			for _, step := range steps {
				m.startCrashingAgent(step)
				waitUntil(t, "the agent crashes at "+step, func() bool { action(); return !m.agent.IsRunning() })
				require.Equal(t, syscall.SIGKILL, m.agent.GetExitState().Sys().(syscall.WaitStatus).Signal())
			}
			m.startAgent()
		}
		crashAtSteps(func() { m.pollTask(pollInterval) }, "task.before_commit", "task.after_commit")
		request := m.writeInt8Delta(m.waitForTask())
		crashAtSteps(func() { _ = m.trainer.SubmitDeltaRequest(t.Context(), request) },
			"residual.before_write", "delta.before_commit", "delta.after_commit", "version.before_write", "version.before_commit", "version.after_commit")
		m.waitForStatus("the agent listens", func(member.Status) bool { return true })
		require.NoError(t, m.trainer.SubmitDeltaRequest(t.Context(), request))
		m.checkVector(m.waitForVector(round, false))
	}
	m.waitForTask()
	m.checkInt8Conservation(roundCount)
}

// trainUntil delivers deltas until condition holds. It returns the task whose delta the agent did not confirm, if any.
func (m *testMember) trainUntil(description string, condition func() bool) (unconfirmed *member.Task) {
	m.t.Helper()
	waitUntil(m.t, description, func() bool {
		if condition() {
			return true
		}
		if task := m.pollTask(200 * time.Millisecond); task != nil && unconfirmed == nil {
			m.checkVersion(task)
			m.deltaSeeds[task.Round] = m.writeDelta(task, 0)
			if err := m.trainer.SubmitDelta(m.t.Context(), task, 1); err != nil {
				require.Empty(m.t, protocol.GetCode(err), err)
				unconfirmed = task
			}
		}
		return false
	})
	return unconfirmed
}

// The trainer keeps no state, so a crash of it is the same as abandoning the submission at some step and asking again.
func TestTrainerInterruptedAtEveryStepDeliversOneDelta(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	for _, step := range []struct {
		name      string
		interrupt func(task *member.Task)
	}{
		{"after the task", func(*member.Task) {}},
		{"while writing", func(task *member.Task) { writeVector(t, task.ResultPath, make([]float32, 1000)) }},
		{"before the request", func(task *member.Task) { m.writeDelta(task, 1) }},
		{"together with the agent", func(task *member.Task) {
			m.writeDelta(task, 1)
			m.agent.KillProcess()
			m.startAgent()
		}},
	} {
		task := m.waitForTask()
		start := readVector(t, task.StartPath)
		step.interrupt(task)
		repeated := m.waitForTask()
		require.Equal(t, task.ID, repeated.ID, step.name)
		require.Equal(t, start, readVector(t, repeated.StartPath), step.name)
		m.submitDelta(repeated)
	}

	// The response was lost: the repeated request changes nothing, even after later deltas. Another file is refused.
	task := m.waitForTask()
	m.submitDelta(task)
	for range 2 {
		require.NoError(t, m.trainer.SubmitDelta(t.Context(), task, 1))
		m.writeDelta(task, 1)
		require.Equal(t, protocol.CodeConflict, protocol.GetCode(m.trainer.SubmitDelta(t.Context(), task, 1)))
		m.trainRounds(1)
		require.NoFileExists(t, task.ResultPath)
	}
	m.checkConservation()
	require.Equal(t, 7, m.countEvents(member.EventAccepted))
}

// Invariant: only a receipt or the round's update list resolves the outbox, and the residual changes once.
func TestLostAcknowledgementIsResolvedManyRoundsLater(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(func(settings *protocol.RunSettings) { settings.CheckpointInterval, settings.VersionRetention = 2, 2 })
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	other := cluster.joinMember("other firm", "")
	m.applyAction(protocol.ActionSuspend) // From the next round on, the other member alone is the quorum.

	proxy.dropsReceipts.Store(true)
	m.submitDelta(task)
	cluster.waitForVersion(task.Round)
	m.agent.KillProcess()
	require.NotEqual(t, make([]float32, testParameterCount), m.readLedger().Outbox)
	other.startAgent()
	other.trainRounds(6)

	proxy.dropsReceipts.Store(false)
	m.startAgent()
	m.checkConservation()
	m.waitForStatus("the agent catches up", func(status member.Status) bool { return status.Version == 8 })
	loaded, err := member.LoadConfig(m.directory)
	require.NoError(t, err)
	receipts, _, err := member.ReadReceipts(m.directory)
	require.NoError(t, err)
	require.Len(t, receipts, 2)
	receipt, err := receipts[1].VerifyMessage(loaded.ClusterKey[:])
	require.NoError(t, err)
	saved, _ := m.getManifest(task.Round).FindUpdate(m.id)
	require.Equal(t, protocol.Receipt{Run: cluster.run, Member: m.id, Round: task.Round, Update: saved.Update, Outcome: protocol.OutcomeSaved}, receipt)
}

func TestManifestResolvesAnUpdateWhoseReceiptNeverArrives(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	proxy.dropsReceipts.Store(true)
	m.trainRounds(1)
	m.checkConservation()
	receipts, _, err := member.ReadReceipts(m.directory)
	require.NoError(t, err)
	require.Len(t, receipts, 1)
}

package member_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/wait"
)

func (m *testMember) beginScan() (lock *os.File) {
	lock, err := os.Create(filepath.Join(m.directory, "hold.lock"))
	require.NoError(m.t, err)
	m.t.Cleanup(func() { _ = lock.Close() })
	require.NoError(m.t, syscall.Flock(int(lock.Fd()), syscall.LOCK_SH))
	m.writeMemberFile("scan-pending", "")
	return lock
}

func TestBarrierStopsEveryTransferAndDiscardsOnlyAfterAnAbandonedScan(t *testing.T) {
	t.Parallel()
	for name, isAbandoned := range map[string]bool{"finished scan": false, "abandoned scan": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, proxy := startCluster(t), startProxy(t)
			m, other := cluster.joinMember("firm", proxy.URL), cluster.joinMember("other firm", "")
			m.trainer.Mode, other.trainer.Mode = member.ModePipelined, member.ModeLockstep
			cluster.createRun(setShortPipelinedRounds)
			m.startAgent()
			other.startAgent()
			task := m.waitForTask()
			go m.keepRequestOpen()
			proxy.dropConnections()
			m.writeDelta(task, 0)
			m.submitDeltaOffline(task)
			evaluation := member.EvaluationRequest{Run: task.Run, Evaluation: protocol.Evaluation{Loss: 1, BaseLoss: 1}}
			require.NoError(t, m.trainer.SubmitEvaluation(t.Context(), evaluation))

			lock := m.beginScan() // The agent is repeating the upload and the report.
			waitUntil(t, "the report is cancelled", func() bool { return strings.Contains(m.agent.ReadLogTail(), "evaluation not delivered") })
			require.Equal(t, protocol.CodeConflict, protocol.GetCode(m.trainer.SubmitEvaluation(t.Context(), evaluation)))
			other.trainRounds(1)
			proxy.isDisconnected.Store(false)
			m.waitForStatus("the outbox returns", func(status member.Status) bool { return status.OutboxRound == 0 && status.Version == 1 })
			other.trainRounds(2)
			require.Zero(t, m.countEvents(member.EventSelected))

			if !isAbandoned {
				require.NoError(t, os.Remove(filepath.Join(m.directory, "scan-pending")))
			}
			require.NoError(t, lock.Close())
			if isAbandoned {
				m.waitForTask()
				require.Equal(t, 1, m.countEvents(member.EventDiscarded))
				m.submitDelta(m.waitForTask())
			}
			m.waitForStatus("an update is saved", func(status member.Status) bool { return status.SavedCount > 0 })
			require.Equal(t, isAbandoned, m.countEvents(member.EventDiscarded) > 0)
		})
	}
}

func TestKeyRotationSendsTheOutboxOnlyIfTheAgentWould(t *testing.T) {
	t.Parallel()
	for name, restrictMember := range map[string]func(*testMember){
		"unrestricted":   func(*testMember) {},
		"abandoned scan": func(m *testMember) { m.writeMemberFile("scan-pending", "") },
		"old copy":       func(m *testMember) { require.NoError(m.t, m.storeForeignMark(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, proxy := startCluster(t), startProxy(t)
			m := cluster.joinMember("firm", proxy.URL)
			m.trainer.Mode = member.ModeLockstep
			cluster.createRun(nil)
			m.startAgent()
			task := m.waitForTask()
			proxy.dropConnections()
			m.writeDelta(task, 0)
			m.submitDeltaOffline(task)
			m.waitForStatus("the outbox has the update", func(status member.Status) bool { return status.OutboxRound == task.Round })
			m.agent.KillProcess()
			proxy.isDisconnected.Store(false)
			restrictMember(m)

			_, err := member.RotateKey(t.Context(), m.directory)
			require.NoError(t, err)
			view, err := m.connectClient().GetView(t.Context(), "")
			require.NoError(t, err)
			require.Equal(t, name == "unrestricted", view.Member.LastSavedRound == task.Round)
			if name == "unrestricted" { // The agent must not take the saved update for an unsent one.
				m.writeMemberFile("discard-residual", "")
				m.startAgent()
				status := m.waitForStatus("the outbox is empty", func(status member.Status) bool { return status.OutboxRound == 0 })
				require.Equal(t, 1, status.SavedCount)
			}
		})
	}
}

// submitUnmonitoredDelta submits a delta as a trainer does that exits before the agent has read its request.
// The returned function takes the lock of the restarted trainer, and starts its heartbeat.
func (m *testMember) submitUnmonitoredDelta(task *member.Task) (resumeMonitoring func()) {
	resumeMonitoring = m.createTrainedContracts()
	m.submitDelta(task)
	return resumeMonitoring
}

// createTrainedContracts creates the file of a monitor. The returned function takes its lock, and starts its heartbeat.
func (m *testMember) createTrainedContracts() (startMonitoring func()) {
	contracts, err := os.Create(filepath.Join(m.directory, "trained-contracts.v1.npy"))
	require.NoError(m.t, err)
	m.t.Cleanup(func() { _ = contracts.Close() })
	return func() {
		require.NoError(m.t, os.Chtimes(contracts.Name(), time.Time{}, time.Now()))
		require.NoError(m.t, syscall.Flock(int(contracts.Fd()), syscall.LOCK_SH))
		go func() {
			for wait.SleepForDuration(m.t.Context(), time.Second) {
				_ = os.Chtimes(contracts.Name(), time.Time{}, time.Now()) // The test's cleanup deletes the file.
			}
		}()
	}
}

func TestDeltaOfAnExitedTrainerIsBlockedAndDiscardsNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(setLongDeadline)
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	resumeMonitoring := m.submitUnmonitoredDelta(task)
	m.waitForStatus("the outbox is held", func(status member.Status) bool {
		return status.OutboxRound == task.Round && status.Readiness == protocol.ReadinessIdle
	})

	resumeMonitoring()
	m.checkConservation()
	require.Zero(t, m.countEvents(member.EventDiscarded))
}

func TestKeyRotationReturnsABlockedOutboxAndRepeatsItsRound(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(setLongDeadline)
	m.startAgent()
	m.trainRounds(1)
	heldTask := m.waitForTask()
	resumeMonitoring := m.submitUnmonitoredDelta(heldTask)
	require.NoError(t, m.agent.StopProcess())
	_, err := member.RotateKey(t.Context(), m.directory)
	require.NoError(t, err)
	require.Equal(t, 1, m.countEvents(member.EventReturned))

	resumeMonitoring()
	m.startAgent()
	task := m.waitForTask()
	require.Equal(t, heldTask.Round, task.Round)
	writeVector(t, task.ResultPath, make([]float32, testParameterCount))
	require.NoError(t, m.trainer.SubmitDelta(t.Context(), task, 0))
	m.checkConservation()
	require.Zero(t, m.countEvents(member.EventDiscarded)+m.countEvents(member.EventLost))
	require.Zero(t, cluster.countAuditRecords(protocol.EventRefused, ""))
}

func TestKeyRotationReturnsAPrivateOutboxWithAnUnrecordedMark(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	m.trainer.Mode = member.ModeLockstep
	cluster.createRun(func(settings *protocol.RunSettings) {
		setLongDeadline(settings)
		settings.Privacy.Epsilon = 8
	})
	m.startAgent()
	unsentTask := m.waitForTask()
	proxy.dropConnections()
	m.writeMemberFile("privacy-ledger.json", fmt.Sprintf(`{"format_version":2,"sequence":1,"budget_source":"runs","runs":{"%s":{"last_round":1}}}`, cluster.run))
	m.writeDelta(unsentTask, 0)
	m.submitDeltaOffline(unsentTask)
	m.agent.KillProcess()
	proxy.isDisconnected.Store(false)

	_, err := member.RotateKey(t.Context(), m.directory)
	require.NoError(t, err)
	require.Equal(t, 1, m.countEvents(member.EventReturned))
	require.Zero(t, cluster.getVersion())
	m.startAgent()
	require.Equal(t, unsentTask.Round, m.waitForTask().Round)
	require.Zero(t, m.countEvents(member.EventDiscarded)+m.countEvents(member.EventLost))
}

func TestEachCheckOfTheContractsAllowsOneUpdateFromTheResidual(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	slow, fast := cluster.joinMember("slow firm", ""), cluster.joinMember("fast firm", "")
	slow.trainer.Mode, fast.trainer.Mode = member.ModePipelined, member.ModeLockstep
	cluster.createRun(slow.setRoundsOfLongStep)
	slow.startAgent()
	fast.startAgent()
	slow.createTrainedContracts()()
	slow.submitLateDelta(slow.waitForTask(), fast)
	go slow.keepRequestOpen()
	fast.waitForStatus("round 3 opens", func(status member.Status) bool { return status.Round == 3 })
	fast.trainRounds(1)
	slow.waitForStatus("round 4 waits for the member", func(status member.Status) bool { return status.Round == 4 })
	time.Sleep(time.Second)
	require.Equal(t, 1, slow.countEvents(member.EventSelected))

	require.NoError(t, os.Remove(filepath.Join(slow.directory, "check-required")))
	waitUntil(t, "another update is selected", func() bool { return slow.countEvents(member.EventSelected) == 2 })
}

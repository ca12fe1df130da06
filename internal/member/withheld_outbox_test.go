package member_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

func setLongDeadline(settings *protocol.RunSettings) { settings.DeadlineSeconds = 3600 }

func (m *testMember) requestDiscard() { m.writeMemberFile("discard-residual", "") }

// checkRoundIsRepeated requires that the round of withheldTask saves an update that contains only a new delta.
func (m *testMember) checkRoundIsRepeated(withheldTask *member.Task) {
	m.t.Helper()
	task := m.waitForTask()
	require.Equal(m.t, withheldTask.Round, task.Round)
	require.Equal(m.t, withheldTask.Sequence+1, task.Sequence)
	require.Equal(m.t, make([]float32, testParameterCount), m.readLedger().Residual)
	clear(m.deltaSeeds)
	m.trainRounds(2)
	m.checkConservation()
	require.Equal(m.t, 1, m.countEvents(member.EventReturned))
	require.Equal(m.t, 1, m.countEvents(member.EventDiscarded))
	require.Zero(m.t, m.countEvents(member.EventLost))
	require.Zero(m.t, m.cluster.countAuditRecords(protocol.EventRefused, ""))
}

func TestWithdrawalBeforeTheLastByteOfAnUploadRepeatsTheRound(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		step       string
		storeCount int
	}{{"delta.after_commit", 0}, {"upload.before_send", 0}, {"release.before_commit", 0}, {"release.after_commit", 0}, {"upload.before_send", 1}, {"release.after_commit", 1}} {
		t.Run(fmt.Sprintf("%s with %d stores per replica", test.step, test.storeCount), func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithStores(t, test.storeCount)
			m := cluster.joinMember("firm", "")
			cluster.createRun(setLongDeadline)
			m.startAgent()
			m.trainRounds(1)
			require.NoError(t, m.agent.StopProcess())
			m.startAgentWithStepHook(test.step, m.requestDiscard)
			task := m.waitForTask()
			m.writeDelta(task, 1)
			require.NoError(t, m.trainer.SubmitDelta(t.Context(), task, 1))
			m.checkRoundIsRepeated(task)
		})
	}
}

func TestTaskRequestAfterAnAbandonedScanRepeatsTheRoundOfAnUnsentOutbox(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(setLongDeadline)
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	lock := m.beginScan()
	m.writeDelta(task, 1)
	require.NoError(t, m.trainer.SubmitDelta(t.Context(), task, 1))
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN))
	m.checkRoundIsRepeated(task)
}

func TestAgentKilledWhileItReplacesAnUnsentOutboxRepeatsTheRound(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(setLongDeadline)
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	require.NoError(t, m.agent.StopProcess())
	m.startCrashingAgent("release.before_commit")
	m.writeDelta(task, 1)
	m.waitForTask()
	_ = m.trainer.SubmitDelta(t.Context(), task, 1) // The agent may crash before its response.
	waitUntil(t, "the agent crashes during the upload", func() bool { return !m.agent.IsRunning() })
	m.writeMemberFile("exclusions.txt", "acme\n")
	for _, step := range []string{"returned.before_commit", "returned.after_commit", "discard.before_commit", "discard.after_commit"} {
		m.startCrashingAgent(step)
		waitUntil(t, "the agent crashes at "+step, func() bool { m.pollTask(time.Second); return !m.agent.IsRunning() })
	}
	m.startAgent()
	m.checkRoundIsRepeated(task)
}

// The cluster would log a second update as a replay.
func TestWithdrawalDoesNotReplaceAPendingUpdate(t *testing.T) {
	t.Parallel()
	for storeCount := range 2 {
		t.Run(fmt.Sprintf("%d stores per replica", storeCount), func(t *testing.T) { checkPendingUpdateIsKept(t, storeCount) })
	}
}

func checkPendingUpdateIsKept(t *testing.T, storeCount int) {
	t.Parallel()
	cluster := startClusterWithStores(t, storeCount)
	m, other := cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.MinimumMembers, settings.MinimumUpdates = 2, 2 })
	m.startAgent()
	other.startAgent()
	m.submitDelta(m.waitForTask())
	waitUntil(t, "the update is pending", func() bool {
		run, err := cluster.Operator.FindRun(t.Context(), cluster.run.String())
		return err == nil && run.Round != nil && run.Round.PendingCount == 1
	})
	m.agent.KillProcess()
	m.requestDiscard()
	m.startAgent()
	m.waitForStatus("the agent has a view", func(status member.Status) bool { return status.MemberState != "" })
	require.Nil(t, m.pollTask(time.Second))
	other.submitDelta(other.waitForTask())
	require.EqualValues(t, 2, m.waitForTask().Round)
	require.Equal(t, make([]float32, testParameterCount), m.readLedger().Residual)
	require.Zero(t, m.countEvents(member.EventReturned)+m.countEvents(member.EventLost))
	require.Zero(t, cluster.countAuditRecords(protocol.EventRefused, ""))
}

func TestWithdrawalAfterALostUploadEndsTheRound(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(setLongDeadline)
	isWithheld := m.startAgentWithStepHook("upload.before_last_byte", func() {
		proxy.dropConnections()
		m.requestDiscard()
	})
	task := m.waitForTask()
	m.writeDelta(task, 0)
	m.submitDeltaOffline(task)
	waitUntil(t, "the outbox is withheld", isWithheld)
	m.pollTask(time.Second)
	proxy.isDisconnected.Store(false)
	require.Equal(t, task.Round+1, m.waitForTask().Round, "the round does not wait for its deadline")
	require.Empty(t, m.getManifest(task.Round).Updates)
	clear(m.deltaSeeds)
	m.trainRounds(1)
	m.checkConservation()
}

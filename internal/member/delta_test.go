package member_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

// The first view after the outage is of a round whose upload is overdue.
func TestUnresolvedOutboxIsNotReplacedInALaterRound(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m, other := cluster.joinMember("firm", proxy.URL), cluster.joinMember("other firm", "")
	cluster.parameterCount, m.trainer.Mode, other.trainer.Mode = 2_000_000, member.ModePipelined, member.ModeLockstep
	cluster.createRun(setShortPipelinedRounds)
	isWithheld := m.startAgentWithStepHook("upload.before_last_byte", func() {
		proxy.dropConnections()
		m.writeMemberFile("discard-residual", "") // Only its manifest resolves a withheld outbox that may have been sent.
	})
	other.startAgent()
	task := m.waitForTask()
	go m.keepRequestOpen()
	m.writeDelta(task, 0)
	m.submitDeltaOffline(task)
	waitUntil(t, "the outbox is withheld", isWithheld)
	m.pollTask(10 * pollInterval)
	other.trainRounds(1)
	other.waitForTask()
	proxy.isDisconnected.Store(false)
	waitUntil(t, "the residual is discarded", func() bool { return m.countEvents(member.EventDiscarded)+m.countEvents(member.EventSelected) > 0 })
	require.Equal(t, 1, m.countEvents(member.EventReturned))
	require.Zero(t, m.countEvents(member.EventSelected))
}

// Both trainers have the same task, and the request of the first arrives after the second has got it.
func TestRestartedTrainerIsConfirmedOnlyTheDeltaThatWasApplied(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	task := m.waitForTask()
	m.submitDelta(task)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(m.trainer.SubmitDelta(t.Context(), task, 2)), "the step count differs")

	m.agent.KillProcess()
	m.writeDelta(task, 1)
	m.startAgent()
	m.waitForStatus("the agent listens", func(member.Status) bool { return true })
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(m.trainer.SubmitDelta(t.Context(), task, 1)), "the file differs")
	m.trainRounds(1)
	m.checkConservation()
}

func TestDeltaThatARestoredDirectoryLosesIsNotConfirmed(t *testing.T) {
	t.Parallel()
	cluster, proxy := startCluster(t), startProxy(t)
	m := cluster.joinMember("firm", proxy.URL)
	cluster.createRun(nil)
	m.startAgent()
	task := m.waitForTask()
	oldCopy := m.copyState()
	m.startAgent()
	m.trainRounds(2)
	m.restoreState(oldCopy)
	proxy.dropConnections()
	m.startAgent()
	m.writeDelta(task, 1)
	m.submitDeltaOffline(task)
	proxy.isDisconnected.Store(false)
	m.waitForStatus("the loss is declared", func(status member.Status) bool { return status.StateLossCount > 0 })
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(m.trainer.SubmitDelta(t.Context(), task, 1)))
}

func TestTaskStatesTheGainThatIsApplied(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Rounds = 4 })
	m.startAgent()
	var stated, applied []float64
	for range 4 {
		stated = append(stated, m.waitForTask().Gain)
		m.trainRounds(1)
	}
	for _, record := range m.readLedger().Records {
		if record.Event == member.EventAccepted {
			applied = append(applied, record.Gain)
		}
	}
	require.Equal(t, applied, stated)
	require.Less(t, stated[3], stated[0])
}

func TestLastSavedUpdateOutlastsAMissedRoundAndARestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m, other := cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.TrainingSeconds = 50, 0 })
	m.startAgent()
	other.startAgent()
	m.trainRounds(1)
	var expected, actual member.UpdateEntries
	require.NoError(t, m.getJSON("/v1/update", &expected))
	require.NotEmpty(t, expected.Indices)
	task := m.waitForTask()
	other.waitForStatus("round 2 opens", func(status member.Status) bool { return status.Round == task.Round })
	m.submitLateDelta(task, other)
	m.agent.KillProcess()
	m.startAgent()
	require.Positive(t, m.waitForStatus("the agent listens", func(member.Status) bool { return true }).UpdateBytes)
	require.NoError(t, m.getJSON("/v1/update", &actual))
	require.Equal(t, expected, actual)
}

func TestCorruptResidualWithAnUpdateInFlightIsOneLoss(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m, other := cluster.joinMember("firm", ""), cluster.joinMember("other firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) {
		settings.MinimumMembers, settings.MinimumUpdates, settings.Learning.StepAhead = 2, 2, 0.5
	})
	m.startAgent()
	other.startAgent()
	go other.pollTask(waitTimeout)
	m.submitDelta(m.waitForTask()) // The update is pending until the other member's arrives.
	m.agent.KillProcess()
	paths, err := filepath.Glob(filepath.Join(m.directory, "tensors", "*-residual-*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[0], 1000))
	m.startAgent()
	m.waitForStatus("the agent listens", func(member.Status) bool { return true })
	_, err = m.trainer.GetVector(t.Context(), cluster.run, 0, true)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	other.trainRounds(1)
	require.EqualValues(t, 2, m.waitForTask().Round)
	require.Equal(t, 1, m.countEvents(member.EventSaved))
	require.Equal(t, 1, m.countEvents(member.EventLost))
}

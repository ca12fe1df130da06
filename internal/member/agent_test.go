package member_test

import (
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/durable"
)

func TestAgentFollowsTheLifeCycleOfRunsAndMembership(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	// The directory is too deep for a socket address, and its name contains pattern characters.
	m := cluster.joinMemberAt(filepath.Join(t.TempDir(), strings.Repeat("deep [*] directory/", 8)), "firm", "")
	m.startAgent()
	m.waitForStatus("the agent connects", func(status member.Status) bool { return status.RunState == protocol.RunNone })
	require.ErrorIs(t, member.RunAgent(t.Context(), member.AgentOptions{Directory: m.directory, Logger: slog.Default()}), durable.ErrLocked)

	cluster.createRun(func(settings *protocol.RunSettings) { settings.Rounds, settings.Learning.Decay = 3, 1 })
	m.waitForStatus("round 1 opens", func(status member.Status) bool { return status.RunState == protocol.RunRunning })
	cluster.controlRun(protocol.ActionPause)
	m.trainRounds(1)
	m.waitForStatus("the run pauses", func(status member.Status) bool { return status.Version == 1 && status.RunState == protocol.RunPaused })
	require.Nil(t, m.pollTask(30*pollInterval))
	cluster.controlRun(protocol.ActionResume)
	m.trainRounds(2)
	finished := m.waitForTask()
	require.Equal(t, member.TaskFinished, finished.State)
	require.EqualValues(t, 3, finished.Version)
	m.checkVersion(finished)
	m.checkConservation()
	evaluation := member.EvaluationRequest{Run: cluster.run, Evaluation: protocol.Evaluation{Version: 3, Loss: 2.5, BaseLoss: 4}}
	require.NoError(t, m.trainer.SubmitEvaluation(t.Context(), evaluation))
	waitUntil(t, "the run shows the loss", func() bool {
		run, err := cluster.Operator.FindRun(t.Context(), "")
		return err == nil && len(run.Losses) == 1 && run.Losses[0].Loss == 2.5
	})

	cluster.parameterCount = 1000
	cluster.createRun(nil)
	clear(m.deltaSeeds)
	waitUntil(t, "the agent enters the second run", func() bool { return m.readLedger().Run == cluster.run })
	require.EqualValues(t, 1, m.waitForTask().Sequence)
	m.applyAction(protocol.ActionSuspend)
	m.trainRounds(1)
	m.waitForStatus("the suspension applies", func(status member.Status) bool {
		return status.Version == 1 && status.MemberState == protocol.MemberSuspended
	})
	require.Nil(t, m.pollTask(30*pollInterval))
	require.Contains(t, findFinding(t, m.directory, "membership").Detail, "suspended")
	m.applyAction(protocol.ActionReinstate)
	m.trainRounds(1)
	m.checkConservation()
	require.Equal(t, 1, m.countEvents(member.EventRetired))
	require.Zero(t, m.countEvents(member.EventLost))

	require.NoError(t, filepath.WalkDir(m.directory, func(path string, entry fs.DirEntry, err error) error {
		if info, infoError := entry.Info(); infoError == nil {
			require.Zero(t, info.Mode().Perm()&0o077, path)
		}
		return err
	}))

	m.applyAction(protocol.ActionRevoke)
	waitUntil(t, "the agent exits", func() bool { return !m.agent.IsRunning() })
	require.Equal(t, 4, m.agent.GetExitState().ExitCode())
	require.Contains(t, findFinding(t, m.directory, "membership").Fix, "revoked")
	status, err := member.GetRunStatus(t.Context(), m.directory, "")
	require.NoError(t, err)
	require.False(t, status.AgentRunning)
	require.Equal(t, 2, status.SavedCount)
	require.Greater(t, status.BytesReceived, int64(4*testParameterCount))
}

func TestStartIsTheVersionPlusTheStepAhead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.Learning.StepAhead, settings.Learning.Gain = 0.5, 4 })
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	expected := readVector(t, task.VersionPath+task.PreviewPath)
	for index, value := range m.readLedger().Residual {
		expected[index] += value / 8
	}
	require.Equal(t, expected, readVector(t, task.StartPath))
}

func TestLateDeltaStaysInTheResidual(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	slow, fast := cluster.joinMember("slow firm", ""), cluster.joinMember("fast firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.QuorumPercent = 50 })
	slow.startAgent()
	fast.startAgent()
	task := slow.waitForTask()
	fast.trainRounds(1)
	slow.waitForStatus("the next version is held", func(status member.Status) bool { return status.Version == 1 })
	slow.checkVersion(task) // The trainer's files outlive their round.
	slow.submitDelta(task)
	status := slow.waitForStatus("the agent answers", func(member.Status) bool { return true })
	require.Zero(t, status.OutboxRound)
	require.Equal(t, 1, status.MissedCount)

	// The member that was saved is on standby, and keeps its delta.
	slowTask := slow.waitForTask()
	slow.deltaSeeds[slowTask.Round] = slow.writeDelta(slowTask, 0)
	fast.submitDelta(fast.waitForTask())
	require.Nil(t, fast.pollTask(10*pollInterval), "a second task in one round")
	require.NoError(t, slow.trainer.SubmitDelta(t.Context(), slowTask, 1))
	slow.checkConservation()
	fast.checkConservation()
	require.Equal(t, 1, slow.countEvents(member.EventSaved))
	require.Zero(t, fast.countEvents(member.EventReturned))
}

func TestStandbyMemberSubstitutesForASilentOne(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	silent, m := cluster.joinMember("silent firm", ""), cluster.joinMember("firm", "")
	cluster.createRun(func(settings *protocol.RunSettings) { settings.QuorumPercent, settings.TrainingSeconds = 50, 2 })
	silent.startAgent()
	m.startAgent()
	silent.waitForTask()
	m.trainRounds(2)
	require.Equal(t, 1, m.countEvents(member.EventSelected))
	require.Zero(t, m.waitForStatus("the agent answers", func(member.Status) bool { return true }).MissedCount)
	m.checkConservation()
}

func TestBadTrainerInputIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	checkRefusal := func(task member.Task, expectedCode protocol.Code, expectedMessage string) {
		err := m.trainer.SubmitDelta(t.Context(), &task, 1)
		require.Equal(t, expectedCode, protocol.GetCode(err))
		require.ErrorContains(t, err, expectedMessage)
	}
	checkRefusal(*task, protocol.CodeMalformed, "does not exist")
	writeVector(t, task.ResultPath, make([]float32, testParameterCount+1))
	checkRefusal(*task, protocol.CodeMalformed, "has 600008 bytes, expected 600004")
	values := make([]float32, testParameterCount)
	values[len(values)-1] = float32(math.NaN())
	writeVector(t, task.ResultPath, values)
	checkRefusal(*task, protocol.CodeMalformed, "NaN")
	m.writeDelta(task, 0)
	for _, other := range []member.Task{
		{Run: protocol.NewRunID(), Round: task.Round, Sequence: task.Sequence},
		{Run: task.Run, Round: task.Round + 1, Sequence: task.Sequence},
		{Run: task.Run, Round: task.Round, Sequence: task.Sequence + 1},
		{Run: task.Run, Round: task.Round},
	} {
		checkRefusal(other, protocol.CodeConflict, "get a new task")
	}
	for expectedCode, evaluation := range map[protocol.Code]protocol.Evaluation{protocol.CodeMalformed: {Loss: -1}, protocol.CodeConflict: {Version: 9}} {
		err := m.trainer.SubmitEvaluation(t.Context(), member.EvaluationRequest{Run: cluster.run, Evaluation: evaluation})
		require.Equal(t, expectedCode, protocol.GetCode(err))
	}
	m.trainRounds(1)
	m.checkConservation()
}

func TestFailedWriteOfTheResidualCanBeRetried(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	m := cluster.joinMember("firm", "")
	cluster.parameterCount = 1_200_000 // several extents
	cluster.createRun(nil)
	m.startAgent()
	m.trainRounds(1)
	task := m.waitForTask()
	obstruction := strings.Replace(task.ResultPath, "-delta-", "-residual-", 1)
	require.NoError(t, os.Mkdir(obstruction, 0o700))
	m.writeDelta(task, 1)
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(m.trainer.SubmitDelta(t.Context(), task, 1)))
	require.NoError(t, os.Remove(obstruction))
	m.trainRounds(2)
	m.checkConservation()
}

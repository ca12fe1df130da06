package operator_test

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func (s shell) updateRounds(roundCount int, flags ...string) protocol.RunStatus {
	return runJSON[protocol.RunStatus](s, append([]string{"run", "update", "--rounds", strconv.Itoa(roundCount)}, flags...)...)
}

func TestRunUpdateChangesSettingsAndExtendsAFinishedRun(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 0)
	c.expectError(2, "at least one", "run", "update")
	c.expectError(1, `unknown key "quorum"`, "run", "update", "--set", "quorum=50")
	c.expectError(4, "privacy", "run", "update", "--set", "privacy.epsilon=8")

	run := c.updateRounds(3, "--set", "local_steps=7")
	require.Equal(t, 100, run.Settings.QuorumPercent, "other settings stay")
	require.Zero(t, c.waitForTask(firms[0], run).LocalSteps, "the open round keeps its settings")
	require.Equal(t, 7, c.waitForTask(firms[0], c.trainRound(firms...)).LocalSteps)
	require.Equal(t, protocol.RunFinished, c.trainRound(firms...).State)

	c.updateRounds(4)
	run = c.trainRound(firms...)
	require.Equal(t, []any{protocol.RunFinished, 4}, []any{run.State, run.TrainedRoundCount})
	require.Contains(t, c.runCommand("audit", "--event", protocol.EventRunUpdated), "rounds from 3 to 4")
}

func TestSmallConsortiumIsToldWhatToSetAndWhatThatReveals(t *testing.T) {
	t.Parallel()
	const disclosure = "each of two members' updates to the other"
	c := startConsortium(t, 0)
	firms := c.inviteFirms(2)
	c.writeAdapter("adapter")
	created := c.runCommand("run", "create", "--adapter", "adapter")
	for _, output := range []string{created, c.runCommand("status")} {
		require.Contains(t, output, "not private")
		require.Contains(t, output, disclosure)
	}
	c.runCommand(strings.Fields(regexp.MustCompile("run update[^`]*").FindString(created))...)
	c.trainRound(firms...)
	require.Contains(t, c.runCommand("status", "--strict"), disclosure)

	c.runCommand("run", "stop")
	for _, output := range []string{c.runCommand("run", "create", "--adapter", "adapter", "--set", "privacy.epsilon=8"), c.runCommand("status")} {
		require.Contains(t, output, "epsilon 8 and delta 1e-07")
	}
}

func TestADurationExcludesAPauseAndSurvivesAFailover(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 0)
	c.runCommand("run", "update", "--duration", "8h")
	c.runCommand("run", "pause")
	paused := c.trainRound(firms...)
	require.NoError(t, c.findLeader().StopProcess())
	time.Sleep(time.Second)

	resumeTime := time.Now()
	c.runCommand("run", "resume")
	run := c.trainRound(firms...)
	require.Greater(t, run.TrainedSeconds, paused.TrainedSeconds)
	require.Less(t, run.TrainedSeconds, paused.TrainedSeconds+time.Since(resumeTime).Seconds())
	require.InEpsilon(t, run.TrainedSeconds/(8*3600), run.Round.Descriptor.Progress, 1e-9)
	require.Contains(t, c.runCommand("status"), "of 8h0m0s trained")

	c.expectError(4, "expected more than", "run", "update", "--duration", "1us")
	c.runCommand("run", "update", "--duration", (protocol.ConvertSeconds(run.TrainedSeconds) + time.Millisecond).String())
	require.Equal(t, protocol.RunFinished, c.trainRound(firms...).State)
}

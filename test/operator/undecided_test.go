package operator_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator"
)

// submitLosses reports the newest version for each firm whose loss is not 0.
func (c *consortium) submitLosses(firms []*firm, losses ...float64) {
	run := c.getRun()
	for index, loss := range losses {
		if loss > 0 {
			c.submitLoss(firms[index], c.waitForTask(firms[index], run), loss)
		}
	}
}

func (c *consortium) trainWithoutLosses(firms []*firm) {
	c.completeRound(firms, func(index int, task *member.Task) { c.submitDelta(firms[index], task, index) })
}

func (c *consortium) stopAgents(firms []*firm) {
	for _, stopped := range firms {
		require.NoError(c.t, stopped.agent.StopProcess())
	}
}

func TestContinuedRunWithHalfOfItsTrainersStoppedDeliversNoWorseVersion(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(8)
	c.writeAdapter("initial")
	c.createRun("initial", "rounds=1")
	c.trainWithLosses(firms, slices.Repeat([]float64{4}, 8)...)
	c.submitLosses(firms, slices.Repeat([]float64{3}, 8)...)
	c.runCommand("export", "first")

	c.runCommand("run", "continue", "--rounds=3", "--set=quorum_percent=50", "--set=deadline_seconds=60") // Killed trainers may be awaited until then.
	c.submitLosses(firms, 3, 3, 3)
	c.trainWithoutLosses(firms[4:])
	for _, silent := range firms[4:] { // A clean stop would also halve the quorum.
		silent.agent.KillProcess()
	}
	for range 2 {
		c.submitLosses(firms, 3.2, 3.2, 3.2)
		c.trainWithoutLosses(firms[:4])
	}
	c.submitLosses(firms, 3.2, 3.2, 3.2)
	c.stopAgents(firms[1:4])
	c.expectError(4, "--version 0 is no worse than the start", "export", "second")
	require.Contains(t, listWarnings(c.getReport()), "result_undecided")
	require.Contains(t, c.runCommand("audit"), "undecided")

	require.Contains(t, c.runCommand("run", "continue"), "from version 0")
	require.Equal(t, c.readAdapter("first"), c.readVersion(firms[0]))
}

func TestResultWithoutAMajorityIsUndecided(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ firstLosses, laterLosses []float64 }{
		"damage precedes the first report of most members": {[]float64{3, 3}, []float64{3.5, 3.5, 3.5, 3.5, 3.5}},
		"two accept, one rejects and two are silent":       {[]float64{3, 3, 3}, []float64{2, 2, 9}},
		"one accepts, two reject and two are silent":       {[]float64{3, 3, 3}, []float64{2, 9, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startConsortium(t, 0)
			firms := c.inviteFirms(5)
			c.writeAdapter("initial")
			c.createRun("initial", "rounds=2")
			c.submitLosses(firms, test.firstLosses...)
			for range 2 {
				c.trainWithoutLosses(firms)
				c.submitLosses(firms, test.laterLosses...)
			}
			c.stopAgents(firms[1:])
			c.expectError(4, "undecided", "export", "result")
			c.expectError(4, "does not exist", "run", "continue", "--version=3")
			c.runCommand("export", "last", "--last")
			c.runCommand("run", "continue", "--last")
			require.Equal(t, c.readAdapter("last"), c.readVersion(firms[0]))
		})
	}
}

func TestMembersThatReturnAfterTheTimeoutDecideTheResult(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	c.createRun("initial", "rounds=1")
	c.trainWithLosses(firms, 3)
	c.stopAgents(firms)
	c.expectError(4, "undecided", "export", "result")

	c.submitLosses([]*firm{c.startAgent("firm-0")}, 2)
	require.EqualValues(t, 1, runJSON[operator.Export](c.shell, "export", "result").Version)
	c.findLeader().KillProcess()
	require.EqualValues(t, 1, runJSON[operator.Export](c.shell, "export", "result", "--force").Version)
}

func TestRestoreDeliversNoOtherVersionThanTheOriginalCluster(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	c.createRun("initial", "rounds=2")
	c.trainWithLosses(firms, 3.5)
	c.trainWithLosses(firms, 3)
	c.runCommand("cluster", "backup", "backup")
	c.submitLosses(firms, 2.5)
	require.EqualValues(t, 2, runJSON[operator.Export](c.shell, "export", "original").Version)
	c.runCommand("cluster", "backup", "decided")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	c.expectError(4, "--version 1 is no worse than the start", "export", "restored")

	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "decided")
	c.runCommand("export", "restored")
	require.Contains(t, c.readFile("restored/README.md"), "most members measured it")
}

// The second member's loss is 2.5% above a lucky first report.
func TestFalseReportsOfAMinorityAndNoiseDoNotPauseAPlateau(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(3)
	c.writeAdapter("initial")
	c.createRun("initial")
	c.trainWithLosses(firms, 3, 2.9, 3)
	for version := range 6 {
		require.Equal(t, protocol.RunRunning, c.trainWithLosses(firms, 4+float64(version), 3, 3).State)
	}
}

func TestFinishedRunHasNoWarningWhileItsTrainersEvaluate(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(3)
	c.writeAdapter("initial")
	c.createRun("initial", "rounds=1")
	c.trainWithLosses(firms, 4, 4, 4)
	c.submitLosses(firms, 3)
	require.NotContains(t, listWarnings(c.getReport()), "result_undecided")
	require.Contains(t, c.runCommand("status"), "pending, until most members have compared version 1")

	c.stopAgents(firms)
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, listWarnings(c.getReport()), "result_undecided") })
}

// startUnconfirmedRun trains version 1, which a preview nominates.
func startUnconfirmedRun(t *testing.T) (c *consortium, firms []*firm, run protocol.RunStatus) {
	c = startConsortium(t, 0)
	firms = c.inviteFirms(1)
	c.writeAdapter("initial")
	run = c.createRun("initial")
	c.trainWithLosses(firms, 3)
	preview := protocol.Evaluation{Version: 1, Loss: 2, BaseLoss: 4, IsPreview: true}
	c.waitForTask(firms[0], c.getRun())
	require.NoError(t, firms[0].trainer.SubmitEvaluation(t.Context(), member.EvaluationRequest{Run: run.ID, Evaluation: preview}))
	c.waitUntil(func(t *assert.CollectT) { require.EqualValues(t, 1, c.getRun().UnconfirmedVersion) })
	return c, firms, run
}

func TestRestoredRunWithoutAVoteAsksForAVersion(t *testing.T) {
	t.Parallel()
	c, _, _ := startUnconfirmedRun(t)
	c.runCommand("cluster", "backup", "backup")
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	c.expectError(4, "the backup was taken before the members' vote. Name a version", "run", "continue")
	require.Contains(t, c.runCommand("run", "continue", "--version=1"), "from version 1")
}

func TestUnconfirmedBestVersionIsNeitherExportedNorDiscardedByDefault(t *testing.T) {
	t.Parallel()
	c, firms, run := startUnconfirmedRun(t)
	c.expectError(4, "--version 1 is the best but unverified", "export", "result")
	require.Contains(t, c.runCommand("export", "best", "--best"), "It is unverified")

	c.stopAgents(firms)
	c.expectError(4, "--version 1 is the best but unverified", "run", "continue")
	require.Equal(t, run.ID, c.getRun().ID)
	require.Contains(t, c.runCommand("run", "continue", "--version=1"), "from version 1")
}

func TestContinueAsksForAVersionOfARestoredRunWithoutLosses(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	c.createRun("initial")
	c.trainWithoutLosses(firms)
	c.runCommand("cluster", "backup", "backup")
	c.eraseCoordinators()
	c.runCommand("cluster", "restore", "backup")
	c.expectError(4, "the backup was taken before the members' vote. Name a version", "run", "continue")
	require.Contains(t, c.runCommand("run", "continue", "--last"), "from version 1")
}

func TestRepeatedContinueComparesAndReportsItsStart(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	first := c.createRun("initial", "rounds=1")
	c.trainWithLosses(firms, 3)
	c.submitLosses(firms, 4)
	c.runCommand("run", "continue")
	c.cluster.Operator.RecordContinuation("", first.ID) // as if the command had ended before its report

	c.expectError(4, "run stop", "run", "continue", "--last", "--run", first.ID.String())
	c.expectError(4, "run stop", "run", "continue", "--version=1")
	require.Contains(t, c.runCommand("run", "continue"), "from version 0 of run "+first.ID.String()+" in the previous attempt")
}

func TestMemberGetsItsResultAfterTheNextRunHasOmittedIt(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(2)
	c.writeAdapter("initial")
	run := c.createRun("initial", "rounds=1")
	c.trainWithLosses(firms, 3, 3)
	c.submitLosses(firms, 2, 2)
	c.runCommand("run", "continue", "--members=firm-1")
	result, err := firms[0].trainer.GetResult(t.Context(), run.ID)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Version)
	require.FileExists(t, result.VersionPath)
}

func TestRunContinuesFromAVersionThatItsStopDeletes(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(2)
	c.writeAdapter("initial")
	c.createRun("initial", "version_retention=2", "checkpoint_interval=1", "quorum_percent=100", "minimum_updates=1")
	for range 4 {
		c.trainWithoutLosses(firms)
	}
	c.submitDelta(firms[0], c.waitForTask(firms[0], c.getRun()), 0)
	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, 1, c.getRun().Round.SavedCount) })
	c.runCommand("export", "oldest", "--version=2")
	c.stopAgents(firms[:1])
	c.runCommand("run", "continue", "--version=2")
	require.Equal(t, c.readAdapter("oldest"), c.readVersion(firms[1]))
}

func TestVoterThatLosesContactAtTheEndIsAwaited(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(2)
	c.writeAdapter("initial")
	run := c.createRun("initial", "rounds=1")
	c.trainWithLosses(firms, 3, 3)
	c.submitLosses(firms, 2)
	firms[1].agent.KillProcess()
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	_, err := c.cluster.Operator.Client.WaitForResult(ctx, run.ID)
	require.Error(t, err)

	c.submitLosses([]*firm{c.startAgent("firm-1")}, 2)
	require.EqualValues(t, 1, runJSON[operator.Export](c.shell, "export", "result").Version)
}

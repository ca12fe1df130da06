package operator_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/adapter"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func TestResultIsTheBestVersionIfOnlyTheLastRoundRegresses(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(3)
	c.writeAdapter("initial")
	run := c.createRun("initial", "rounds=3")
	for _, loss := range []float64{4, 3.5, 3} {
		run = c.trainWithLosses(firms, loss, loss, loss)
	}
	require.Equal(t, protocol.RunFinished, run.State)

	// The first firm requests the result before the others have evaluated the last version.
	c.submitLoss(firms[0], c.waitForTask(firms[0], run), 1)
	results := make(chan member.Result)
	go func() {
		result, err := firms[0].trainer.GetResult(t.Context(), run.ID)
		assert.NoError(t, err)
		results <- result
	}()
	require.True(t, c.getRun().IsResultUndecided)
	for _, trained := range firms[1:] {
		c.submitLoss(trained, c.waitForTask(trained, run), 5)
	}
	result := <-results
	require.Equal(t, protocol.RunResult{Version: 2, LastVersion: 3}, result.RunResult)

	require.Contains(t, c.runCommand("export", "result"), "Exported version 2")
	label, err := os.ReadFile(c.getPath("result", "training.json"))
	require.NoError(t, err)
	require.JSONEq(t, fmt.Sprintf(`{"run_id": %q, "version": 2, "format_version": 1}`, run.ID), string(label))
	delivered, err := os.ReadFile(result.VersionPath)
	require.NoError(t, err)
	require.Equal(t, weights.ViewBytes(c.readAdapter("result")), delivered)
	require.EqualValues(t, 3, runJSON[operator.Export](c.shell, "export", "last", "--last").Version)
	require.Equal(t, c.readAdapter("last"), c.readVersion(firms[0]), "the held version must not decrease")
}

func TestRunContinuesFromTheBestVersion(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	run := c.createRun("initial", "version_retention=2", "checkpoint_interval=1")
	for _, loss := range []float64{4, 3, 5, 5, 5} {
		run = c.trainWithLosses(firms, loss)
	}
	c.expectError(1, "invalid run settings", "run", "continue", "--set", "quorum_percent=0")
	require.Equal(t, protocol.RunPaused, c.getRun().State)
	c.runCommand("export", "best", "--version=1")

	next := runJSON[protocol.RunStatus](c.shell, "run", "continue", "--rounds=7")
	run.Settings.Rounds, run.Settings.DurationSeconds = 7, 0
	require.Equal(t, run.Settings, next.Settings)
	require.NotEqual(t, run.ID, next.ID)
	require.Equal(t, c.readAdapter("best"), c.readVersion(firms[0]))
	result, err := firms[0].trainer.GetResult(t.Context(), run.ID)
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Version, "the previous run's result must remain available")
	require.EqualValues(t, 1, c.trainRound(firms...).Version)
}

func TestContinuedRunsTakeSmallerStepsUntilTheObjectiveChanges(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	c.createRun("initial", "rounds=4")
	fullGain := c.waitForTask(firms[0], c.getRun()).Gain
	c.trainRound(firms...)
	c.trainRound(firms...)
	continueRun := func() (gainRatio float64) {
		next := runJSON[protocol.RunStatus](c.shell, "run", "continue", "--last", "--objective", "text")
		return c.waitForTask(firms[0], next).Gain / fullGain
	}
	for range 2 { // The second run trains nothing, and the third inherits the rounds of the first.
		require.InDelta(t, 0.753, continueRun(), 0.001, "(4 / (2 + 4))^0.7")
	}
	c.trainRound(firms...)
	c.trainRound(firms...)
	require.InDelta(t, 0.616, continueRun(), 0.001, "(4 / (2 + 2 + 4))^0.7")
	next := runJSON[protocol.RunStatus](c.shell, "run", "continue", "--last", "--objective", "completion")
	specification, _, err := c.cluster.Operator.Client.GetSpecification(t.Context(), next.ID)
	require.NoError(t, err)
	require.Zero(t, specification.EarlierRoundCount)
}

func TestLastVersionIsTheResultWithinATolerance(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		setting  string
		losses   []float64
		expected string
	}{
		"small rise":               {"screening=false", []float64{4, 3, 3.01}, "version 2\n"},
		"larger rise":              {"screening=false", []float64{4, 3, 3.03}, "version 1, because the members have rejected version 2\n"},
		"private, small rise":      {"privacy.epsilon=8", []float64{4, 3, 3.05}, "version 2; it is unverified on contracts"},
		"private, larger rise":     {"privacy.epsilon=8", []float64{4, 3, 3.1}, "version 1, because the members have rejected version 2; it is unverified"},
		"private, above the start": {"privacy.epsilon=8", []float64{4, 4.001, 4.001}, "version 0, because"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startConsortium(t, 0)
			firms := c.inviteFirms(1)
			c.writeAdapter("initial")
			c.createRun("initial", "rounds=2", test.setting)
			c.trainWithLosses(firms, test.losses[0])
			c.trainWithLosses(firms, test.losses[1])
			c.submitLosses(firms, test.losses[2])
			require.Equal(t, strings.Contains(name, "private"), strings.Contains(c.runCommand("export", "result"), "public text"))
			require.Regexp(t, "Result +"+test.expected, c.runCommand("status"))
		})
	}
}

func TestStrictStatusFailsWithTooFewTrainers(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(4)
	c.writeAdapter("initial")
	c.createRun("initial", "minimum_members=4", "minimum_updates=3", "deadline_seconds=600")
	c.waitUntil(func(t *assert.CollectT) {
		for _, trained := range firms[:2] {
			c.waitForTask(trained, c.getRun())
		}
		require.Contains(t, listWarnings(c.getReport()), "too_few_trainers")
	})
	output, _ := c.expectExit(5, "status", "--strict")
	require.Regexp(t, `critical: 2 of 4 members are training.*"firm-2", "firm-3"`, output)
}

func TestNextRunDoesNotChangeTheResult(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	run := c.createRun("initial", "rounds=6", "version_retention=2", "checkpoint_interval=1")
	for _, loss := range []float64{4, 3, 3.03, 3.03, 3.03, 3.03} {
		c.trainWithLosses(firms, loss)
	}
	c.submitLosses(firms, 3.03)
	c.createRun("initial")
	require.EqualValues(t, 1, runJSON[operator.Export](c.shell, "export", "result", "--run", run.ID.String()).Version)
}

// The trainer's first report is that of the last version.
func TestNextRunWaitsForTheEvaluationOfTheLastVersion(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	c.createRun("initial", "rounds=1")
	run := c.completeRound(firms, func(index int, task *member.Task) { c.submitDelta(firms[index], task, index) })
	task := c.waitForTask(firms[0], run)
	_, err := firms[0].trainer.GetRun(t.Context(), protocol.RunID{})
	require.NoError(t, err)
	initial, err := adapter.ReadVersion(c.getPath("initial"))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = c.cluster.Operator.CreateRun(ctx, "next", run.Settings, initial.Specification, initial.Values)
	require.Error(t, err)
	require.Equal(t, run.ID, c.getRun().ID)

	c.submitLoss(firms[0], task, 9)
	c.submitLoss(firms[0], &member.Task{Run: run.ID}, 4)
	c.createRun("initial")
	require.Zero(t, runJSON[operator.Export](c.shell, "export", "result", "--run", run.ID.String()).Version)
}

func TestForcedExportRemovesTheSettingsOfTheReplacedAdapter(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	c.createRun("initial")
	c.runCommand("export", "result")
	path := c.getPath("result", adapter.TrainerFileName)
	require.NoError(t, os.WriteFile(path, []byte(`{"objective": "text"}`), 0o600))
	c.runCommand("export", "result", "--force")
	require.NoFileExists(t, path)
}

func TestEarlyDivergenceDeliversTheInitialAdapter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		offlineCount, initialReportCount int
		initialLoss                      float64
	}{
		"a minority is offline":                    {offlineCount: 2, initialReportCount: 3, initialLoss: 4},
		"a majority evaluates a trained version 0": {initialReportCount: 2, initialLoss: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startConsortium(t, 0)
			firms := c.inviteFirms(3 + test.offlineCount)[:3]
			c.writeAdapter("initial")
			run := c.createRun("initial", fmt.Sprint("quorum_percent=", 300/(3+test.offlineCount)), "minimum_updates=3", "version_retention=2", "checkpoint_interval=1")
			for _, trained := range firms[:test.initialReportCount] {
				c.submitLoss(trained, c.waitForTask(trained, run), test.initialLoss)
			}
			c.completeRound(firms, func(index int, task *member.Task) { c.submitDelta(firms[index], task, index) })
			for run.State != protocol.RunPaused {
				require.Less(t, int(run.Version), 30, "the run has not paused")
				run = c.trainWithLosses(firms, slices.Repeat([]float64{test.initialLoss + 0.5}, len(firms))...)
			}
			c.runCommand("export", "result")
			require.Equal(t, c.readAdapter("initial"), c.readAdapter("result"))
		})
	}
}

func TestLossesOfAMinorityNeitherPauseARunNorGiveItAResult(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(7)[:3]
	c.writeAdapter("initial")
	c.createRun("initial", "quorum_percent=42", "minimum_updates=3")
	for _, loss := range []float64{4, 4.5, 4.5, 4.5, 4.5, 4.5, 4.5} {
		require.NotEqual(t, protocol.RunPaused, c.trainWithLosses(firms, loss, loss, loss).State)
	}
	c.expectError(4, "undecided", "export", "result")
}

func TestRefusedContinuationDoesNotStopTheRun(t *testing.T) {
	t.Parallel()
	previousBinary, cluster := buildRelease(t, "62ecff2"), clustertest.CreateCluster(t, 3, 0)
	for _, node := range cluster.Coordinators {
		node.Binary = previousBinary
	}
	clustertest.StartNodes(t, cluster)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	c.writeAdapter("initial")
	shell{t: t, directory: c.directory, binary: previousBinary}.runCommand("run", "create", "--adapter", "initial")
	upgraded := cluster.Coordinators[0]
	require.NoError(t, upgraded.StopProcess())
	upgraded.Binary = clustertest.GetBinary(t)
	require.NoError(t, upgraded.StartProcess())
	c.runCommand("cluster", "wait")

	c.expectError(4, "needs every coordinator to run the new release", "run", "continue")
	require.Equal(t, protocol.RunWaiting, c.getRun().State)
}

func TestExportDescribesTheReportsThatItHasAwaited(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(1)
	c.writeAdapter("initial")
	c.createRun("initial", "rounds=1")
	task := c.waitForTask(firms[0], c.trainWithLosses(firms, 3))
	outputs := make(chan string, 1)
	go func() {
		defer close(outputs)
		outputs <- c.runCommand("export", "result")
	}()
	time.Sleep(2 * time.Second) // The command reads the run before the report.
	c.submitLoss(firms[0], task, 2)
	require.Regexp(t, `^Exported version 1 .*\n$`, <-outputs)
}

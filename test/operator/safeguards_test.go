package operator_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
)

// trainWithLosses completes a round once the cluster has the given loss of the newest version from each firm.
func (c *consortium) trainWithLosses(firms []*firm, losses ...float64) protocol.RunStatus {
	run := c.getRun()
	for index, trained := range firms {
		c.submitLoss(trained, c.waitForTask(trained, run), losses[index])
	}
	c.waitUntil(func(t *assert.CollectT) {
		require.True(t, slices.ContainsFunc(c.getRun().Losses, func(point protocol.LossPoint) bool {
			return point.Version == run.Version && point.ReportCount == len(firms)
		}))
	})
	return c.completeRound(firms, func(index int, task *member.Task) { c.submitDelta(firms[index], task, index) })
}

// No unnoticed damage: under default settings a run does not damage the model unnoticed.
func TestRunPausesWhenTheMajoritysLossRegresses(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(3)
	c.writeAdapter("initial")
	c.createRun("initial")
	for version := range 5 {
		honest, hostile := 6.5-0.1*float64(version), 6.5+10*float64(version)
		require.Equal(t, protocol.RunRunning, c.trainWithLosses(firms, hostile, honest, honest).State)
	}
	c.runCommand("status", "--strict")

	for _, expected := range []protocol.RunState{protocol.RunRunning, protocol.RunRunning, protocol.RunPaused} {
		require.Equal(t, expected, c.trainWithLosses(firms, 1, 7.7, 7.8).State, "a minority cannot hide a regression")
		output, _ := c.expectExit(5, "status", "--strict")
		require.Contains(t, output, "median loss has regressed by 1.6 from version 4")
	}
	require.Contains(t, c.runCommand("status"), "the run has paused itself")
	require.Contains(t, c.runCommand("audit"), protocol.EventRunPausedByLoss)
	require.Contains(t, c.runCommand("export", "newest", "--last"), "The best is version 4")
	require.NotContains(t, c.runCommand("export", "lowest", "--best"), "The best is")

	c.runCommand("run", "resume")
	require.Equal(t, protocol.RunRunning, c.trainWithLosses(firms, 7.7, 7.7, 7.7).State, "a resumed run does not pause again at once")
	c.trainWithLosses(firms, 6, 6, 6)
	c.runCommand("status", "--strict")
}

// completeScreenedRound is completeRound, and also waits for the screening that follows the publication.
func (c *consortium) completeScreenedRound(firms []*firm, submit func(index int, task *member.Task)) protocol.RunStatus {
	published := c.completeRound(firms, submit)
	c.waitUntil(func(t *assert.CollectT) {
		backup, err := c.cluster.Operator.Client.GetBackup(c.t.Context())
		require.NoError(t, err)
		var state legacy.State // The cluster may run any release.
		require.NoError(t, json.Unmarshal(backup.State, &state))
		if run := state.GetLastRun(); state.HasFormat(legacy.PolicyFormatVersion) && run.Ending == "" {
			require.Equal(t, published.Version, run.Screening.Version)
		}
	})
	return published
}

// trainWithCommonDirection completes a round in which the firms share a direction, which flipper negates.
func (c *consortium) trainWithCommonDirection(firms []*firm, flipper *firm) protocol.RunStatus {
	return c.completeScreenedRound(firms, func(index int, task *member.Task) {
		values := generateValues(uint64(task.Round)<<8+uint64(index), parameterCount)
		for position, common := range generateValues(1, parameterCount) {
			if values[position] += common / 2; firms[index] == flipper {
				values[position] = -values[position]
			}
		}
		c.submitValues(firms[index], task, values)
	})
}

func TestEmptyRoundIsAWarningUnlessTheRunWasStopped(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	silent := c.inviteFirm("silent")
	c.writeAdapter("initial")
	c.createRun("initial", "training_seconds=0", "deadline_seconds=0.5")
	c.waitForTask(silent, c.getRun())
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, listWarnings(c.getReport()), "empty_rounds") })
	c.expectExit(5, "status", "--strict")
	c.runCommand("run", "stop")
	c.runCommand("status", "--strict")
}

func TestPrivateRunHasNoBestVersion(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.writeAdapter("initial")
	c.createRun("initial", "privacy.epsilon=8")
	c.expectError(4, "is private", "export", "exported", "--best")
}

func TestDeltasFarBelowTheFirstStepAreSavedInTheSecondRound(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(3)
	c.writeAdapter("initial")
	run := c.createRun("initial", "minimum_members=3", "minimum_updates=3")
	for _, expected := range []int{0, len(firms)} {
		for index, trained := range firms {
			task := c.waitForTask(trained, run)
			values := generateValues(uint64(task.Round)<<8+uint64(index), parameterCount)
			for position := range values {
				values[position] *= 1e-4
			}
			c.submitValues(trained, task, values)
		}
		run.Version++
		c.waitForTask(firms[0], run)
		require.Equal(t, expected, c.getRun().LastPublication.SavedCount)
	}
}

package operator_test

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/weights"
)

// submitScaledDeltas submits a delta with each scale, and returns the number of updates that the round saves.
func (c *consortium) submitScaledDeltas(firms []*firm, scales ...float32) int {
	run := c.getRun()
	for index, trained := range firms {
		task := c.waitForTask(trained, run)
		values := generateValues(uint64(task.Round)<<8+uint64(index), parameterCount)
		for position := range values {
			values[position] *= scales[index]
		}
		require.NoError(c.t, os.WriteFile(task.ResultPath, weights.ViewBytes(values), 0o600))
		stepCount := int(math.Ceil(float64(scales[index])))
		require.NoError(c.t, trained.trainer.SubmitDelta(c.t.Context(), task, stepCount))
	}
	run.Version++
	c.waitForTask(firms[0], run)
	return c.getRun().LastPublication.SavedCount
}

// After an empty round, private members submit zeros without steps.
func TestResentUpdateFarBelowTheOthersIsSaved(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(3)
	c.writeAdapter("initial")
	c.createRun("initial", "minimum_members=3", "minimum_updates=3")
	require.Zero(t, c.submitScaledDeltas(firms, 1, 1, 1e-5))
	require.Equal(t, 3, c.submitScaledDeltas(firms, 0, 0, 0))
}

func TestEmptyRoundsDoNotDecayAResentResidual(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	firms := c.inviteFirms(2)
	c.writeAdapter("initial")
	c.createRun("initial", "minimum_members=2", "minimum_updates=2", "learning.decay=0")
	require.Zero(t, c.submitScaledDeltas(firms, 1, 0))
	require.Equal(t, 2, c.submitScaledDeltas(firms, 0, 1))
}

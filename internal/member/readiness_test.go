package member

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentTrainerCountsAsTrainingForTheDurationOfItsPreviousTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trainer trainerActivity
		runLongStep := func() {
			trainer.beginTaskRequest(ModeBlocking)
			trainer.endTaskRequest(&Task{TrainingSeconds: 1})
			time.Sleep(time.Minute)
		}
		runLongStep()
		trainer.recordRequest(true)
		runLongStep()
		require.True(t, trainer.isTraining())
		time.Sleep(trainerTimeout)
		require.False(t, trainer.isTraining())
	})
}

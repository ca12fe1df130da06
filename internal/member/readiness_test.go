package member

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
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

func TestRestartNeitherShortensNorExtendsTheTimeoutOfASilentTrainer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := &runState{Trainer: trainerProfile{TaskDuration: time.Minute}, Task: &issuedTask{Sequence: 1, IssueTime: time.Now()}}
		time.Sleep(30 * time.Second)
		var trainer trainerActivity
		trainer.restoreActivity(stored)
		time.Sleep(30 * time.Second)
		require.True(t, trainer.isTraining())
		time.Sleep(trainerTimeout)
		require.False(t, trainer.isTraining())

		trainer.recordRequest(true)
		require.Equal(t, time.Minute, trainer.getProfile().TaskDuration, "the process has seen only a part of that task")
	})
}

// A paused run or a stopped trainer causes such a gap.
func TestTrainerCountsAsTrainingFromItsFirstTaskAfterALongGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trainer trainerActivity
		trainer.recordRequest(true)
		time.Sleep(2 * deltaTimeout)
		trainer.beginTaskRequest(ModePipelined)
		trainer.endTaskRequest(&Task{TrainingSeconds: 1})
		trainer.countStartRequests(1)
		time.Sleep(deltaTimeout - time.Second)
		require.True(t, trainer.isTraining())
		time.Sleep(time.Second)
		require.Equal(t, protocol.ReadinessReady, trainer.getReadiness())
		require.False(t, trainer.isTraining(), "the trainer hangs")
	})
}

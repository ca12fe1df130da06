package member

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/sparsify"
)

// TaskState says what the trainer does with a Task.
type TaskState string

// Task states.
const (
	TaskTrain    TaskState = "train"
	TaskFinished TaskState = "finished" // the run is over; VersionPath holds its last version
)

// Task is one round's work for the trainer. Tensor files are raw little-endian float32 in the run's flat layout.
type Task struct {
	ID      string         `json:"id"`
	State   TaskState      `json:"state"`
	Run     protocol.RunID `json:"run_id"`
	Round   uint32         `json:"round"`
	Version uint32         `json:"version"`
	// Sequence identifies the task's delta. It increases by one with each accepted delta.
	Sequence uint64 `json:"sequence"`

	RunTerms
	// Progress and RemainingRounds are those of the round's descriptor. Neither changes in a round that saves no update.
	Progress        float64 `json:"progress"`
	RemainingRounds int     `json:"remaining_rounds"`
	// Weight is the member's weight in the round.
	Weight uint32 `json:"weight"`

	// CoordinateMapPath is empty for a run without a coordinate map.
	CoordinateMapPath string `json:"coordinate_map_path"`
	VersionPath       string `json:"version_path"`
	StartPath         string `json:"start_path"`
	// ResultPath is where the trainer writes its trained weights minus the start.
	ResultPath string `json:"result_path"`

	// TrainingSeconds is the time until the hand-over, and OverlapSeconds the longest that training may continue after it.
	TrainingSeconds float64 `json:"training_seconds"`
	OverlapSeconds  float64 `json:"overlap_seconds"`
	LocalSteps      int     `json:"local_steps"`
	LearningRate    float64 `json:"learning_rate"`
	// LocalDivergence is 0 for a fixed learning rate, and VersionDivergence is 0 if the round needs no such report.
	LocalDivergence   float64 `json:"local_divergence"`
	VersionDivergence float64 `json:"version_divergence"`
	// DivergencePerToken limits LocalDivergence by the tokens that the member has trained on; 0 means no limit.
	DivergencePerToken float64 `json:"divergence_per_token"`
	Gain               float64 `json:"gain"`
}

func formatTaskID(run protocol.RunID, round uint32, sequence uint64) string {
	return fmt.Sprintf("%s-%d-%d", run, round, sequence)
}

// waitForTask returns a task whose id differs from previousID, or nil when ctx ends.
func (a *agent) waitForTask(ctx context.Context, previousID string, trainerLevel int) (task *Task, err error) {
	a.trainer.beginTaskRequest()
	a.changes.NotifySubscribers()
	a.waitUntil(ctx, func() bool {
		task, err = a.issueTask(previousID, trainerLevel)
		return task != nil || err != nil
	})
	a.trainer.endTaskRequest(task)
	return task, err
}

// describeTask returns the task that view and current allow, without its start and schedule, or nil.
func (a *agent) describeTask(view *timedView, current *state) *Task {
	run, held := &current.Run, a.verifiedVersion.Load()
	if view.Run != run.ID || view.Member.ID != run.Member || held == nil || held != run.Version || held.Manifest != view.Manifest ||
		run.getOutbox() != nil || a.describeLoss(view) != "" || !a.hasCoordinateMap(run) {
		return nil
	}
	task := &Task{
		ID: fmt.Sprintf("%s-%d-finished", run.ID, held.Number), State: TaskFinished, Run: run.ID, Round: held.Number, Version: held.Number, Sequence: run.AcceptedSequence + 1,
		RunTerms: a.getRunTerms(run, view), Weight: view.Member.Weight,
		VersionPath: a.getPath(run, kindVersion, uint64(held.Number)), CoordinateMapPath: a.getCoordinateMapPath(run),
	}
	if view.RunState != protocol.RunFinished {
		// With at most one delta after the recorded mark, an old copy cannot overtake the original's generation.
		if !isTrainable(run, view) || a.isMarkUnrecorded(current) {
			return nil
		}
		task.ID, task.State, task.Round = formatTaskID(run.ID, view.Round.Round, task.Sequence), TaskTrain, view.Round.Round
	}
	return task
}

// issueTask returns the task of the current round, or nil if the state is not ready for one or its id is previousID.
//
//nolint:nilnil // No task is a regular result.
func (a *agent) issueTask(previousID string, trainerLevel int) (*Task, error) {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	view, current := a.view.Load(), a.state.Load()
	if view == nil {
		return nil, nil
	}
	run := &current.Run
	if err := checkTrainerLevel(view, run, trainerLevel); err != nil {
		return nil, err
	}
	task := a.describeTask(view, current)
	if task == nil || task.ID == previousID {
		return nil, nil
	}
	if task.State == TaskFinished {
		task.StartPath = task.VersionPath
		return task, nil
	}
	if err := readPrivacyStatus(a.directory, current).checkCompleteness(); err != nil {
		return nil, err
	}
	if err := a.applyRestrictions(); err != nil || a.isMarkUnrecorded(a.state.Load()) {
		return nil, err
	}
	if err := a.prepareTask(view, task); err != nil {
		return nil, fmt.Errorf("prepare the task of round %d: %w", task.Round, err)
	}
	task.StartPath, task.ResultPath = a.startPath, a.getPath(run, kindDelta, task.Sequence)
	trainingTime := a.planner.PlanTraining(view.View, time.Since(view.receiveTime))
	a.trainingEnd.Store(new(time.Now().Add(trainingTime)))
	task.TrainingSeconds, task.LocalSteps, task.LearningRate = trainingTime.Seconds(), view.Round.LocalSteps, view.Round.Plan.LearningRate
	task.LocalDivergence, task.VersionDivergence = view.Round.Plan.LocalDivergence, view.Round.Plan.VersionDivergence
	task.DivergencePerToken, task.Gain = view.Round.Plan.DivergencePerToken, view.Round.Plan.Gain
	task.Progress, task.RemainingRounds = view.Round.Progress, cmp.Or(view.Round.RemainingRounds, max(1, task.Rounds-int(task.Version)))
	task.OverlapSeconds = schedule.GetOverlapLimit(view.Round).Seconds()
	return task, nil
}

// isTrainable reports whether the view's round is open to this member and has not received its delta yet.
func isTrainable(run *runState, view *timedView) bool {
	if view.Round == nil || !view.RoundOpen || view.Member.Weight == 0 || run.LastSavedRound >= view.Round.Round {
		return false
	}
	return run.Task == nil || run.Task.Descriptor.Round < view.Round.Round || run.getOpenTask() != nil
}

// prepareTask records the task, so that its delta can be accepted after a restart without the cluster, and writes its
// start file once per process. The caller holds transitionMutex.
func (a *agent) prepareTask(view *timedView, task *Task) error {
	next := *a.state.Load()
	if issued := next.Run.getOpenTask(); issued == nil || issued.Descriptor.Round != task.Round {
		next.Run.Task = &issuedTask{Sequence: task.Sequence, Descriptor: *view.Round, Weight: view.Member.Weight}
		if err := a.commitState("task", next); err != nil {
			return err
		}
	}
	if a.preparedTask == next.Run.Task {
		return nil
	}
	startTime := time.Now()
	err := a.useResidual(func(run *runState, residual *residualReader) error {
		if a.startPath = task.VersionPath; run.Residual == nil || run.Task.Descriptor.Plan.StepAhead == 0 {
			return nil
		}
		a.startPath = a.getPath(run, kindStart, uint64(task.Round))
		return a.writeStart(run, residual, task.VersionPath)
	})
	if err == nil {
		a.preparedTask, a.taskTime = next.Run.Task, startTime
	}
	return err
}

func (a *agent) writeStart(run *runState, residual *residualReader, versionPath string) error {
	version, err := os.Open(versionPath)
	if err != nil {
		a.setVerifiedVersion(nil)
		return err
	}
	defer func() { _ = version.Close() }()
	return writeRecomputable(a.tensorDirectory, a.startPath, func(file *os.File) error {
		return processChunks(run.ParameterCount, func(start int, values, residualValues []float32) error {
			if err := readValues(version, values, start); err != nil {
				return err
			}
			if err := residual.readChunk(residualValues, start); err != nil {
				return err
			}
			sparsify.AddStepAhead(values, residualValues, run.Task.Descriptor.Plan)
			return writeValues(file, values, start)
		})
	})
}

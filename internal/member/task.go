package member

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/protocol"
)

// TaskState says what the trainer does with a Task.
type TaskState string

// Task states.
const (
	TaskTrain    TaskState = "train"
	TaskFinished TaskState = "finished" // the run is over; VersionPath holds its last version
)

// TrainerMode is the query parameter by which a trainer says how it takes part in rounds.
type TrainerMode string

// Trainer modes.
const (
	ModeBlocking  TrainerMode = ""          // each task has its version and start point in files
	ModeLockstep  TrainerMode = "lockstep"  // as ModeBlocking, and only a delta causes an update
	ModePipelined TrainerMode = "pipelined" // the trainer requests start points separately, and may get a task before its version
)

// Task is one round's work for the trainer. Tensor files are raw little-endian float32 in the run's flat layout.
type Task struct {
	ID      string         `json:"id"`
	State   TaskState      `json:"state"`
	Run     protocol.RunID `json:"run_id"`
	Round   uint32         `json:"round"`
	Version uint32         `json:"version"`
	// IsPreview is true if the agent holds only the preview of its version.
	IsPreview bool `json:"is_preview"`
	// IsStandby is true if the round will probably take no update from the task's delta, and a substitute's could do without it.
	IsStandby bool `json:"standby"`
	// Sequence identifies the task's delta. It increases by one with each accepted delta.
	Sequence uint64 `json:"sequence"`

	RunTerms
	// Progress and RemainingRounds are those of the round's descriptor. Neither changes in a round that saves no update.
	Progress        float64 `json:"progress"`
	RemainingRounds int     `json:"remaining_rounds"`
	// Weight is the member's weight in the round, and RosterCount the number of members that have one.
	Weight      uint32 `json:"weight"`
	RosterCount int    `json:"roster_count"`

	// CoordinateMapPath is empty for a run without a coordinate map. It changes when the preconditioner arrives.
	CoordinateMapPath string `json:"coordinate_map_path"`
	// PreviewPath replaces VersionPath in a task with IsPreview.
	VersionPath string `json:"version_path"`
	PreviewPath string `json:"preview_path"`
	StartPath   string `json:"start_path"`
	// ResultPath is where the trainer writes its trained weights minus the start.
	ResultPath string `json:"result_path"`

	// TrainingSeconds is the time until the submission, and OverlapSeconds the longest that training may continue after it.
	TrainingSeconds float64 `json:"training_seconds"`
	OverlapSeconds  float64 `json:"overlap_seconds"`
	LocalSteps      int     `json:"local_steps"`
	LearningRate    float64 `json:"learning_rate"`
	// LocalDivergence, RoundChange and NoiseTokens are those of the round's plan.
	LocalDivergence float64 `json:"local_divergence"`
	RoundChange     float64 `json:"round_change"`
	NoiseTokens     float64 `json:"noise_tokens"`
	// VersionDivergence and DivergencePerToken are released fields. They are always 0, which turns their rules off.
	VersionDivergence  float64 `json:"version_divergence"`
	DivergencePerToken float64 `json:"divergence_per_token"`
	// Gain is the factor that the agent applies to the delta, including the annealing.
	Gain float64 `json:"gain"`
	// ChangeAnneal is that of the round's plan.
	ChangeAnneal float64 `json:"change_anneal,omitzero"`
}

func formatTaskID(run protocol.RunID, round uint32, sequence uint64) string {
	return fmt.Sprintf("%s-%d-%d", run, round, sequence)
}

// waitForTask returns a task whose id differs from previousID, or nil when ctx ends.
func (a *agent) waitForTask(ctx context.Context, previousID string, mode TrainerMode) (task *Task, err error) {
	a.trainer.beginTaskRequest(mode)
	a.planner.AllowSmallerUpdates(mode != ModeLockstep) // A simulation must not depend on its machine.
	a.changes.NotifySubscribers()
	a.waitUntil(ctx, func() bool {
		task, err = a.issueTask(previousID, mode)
		return task != nil || err != nil
	})
	a.trainer.endTaskRequest(task)
	return task, err
}

// isCurrent reports whether the state is the member's newest, with the map and a verified version at most lag behind view.
func (a *agent) isCurrent(run *runState, view *timedView, lag uint32) bool {
	held := a.verifiedVersion.Load()
	return view.Run == run.ID && view.Member.ID == run.Member && held != nil && held == run.Version && a.coordinateMaps.isUsable(run) && a.describeLoss(view) == "" &&
		(held.Manifest == view.Manifest || (held.Number < view.Version && held.Number+lag >= view.Version))
}

// describeTask returns the task that view and current allow, without its start and schedule, or nil.
func (a *agent) describeTask(view *timedView, current *state, mode TrainerMode) *Task {
	run, lag := &current.Run, uint32(0)
	if mode == ModePipelined && view.Round != nil && schedule.IsPipelined(view.Round) {
		lag = run.getTaskLagLimit(view.Round.Round)
	}
	if a.isOutsideWindow() || !a.isCurrent(run, view, lag) || !a.hasSpecification(run) || run.GetOutbox() != nil {
		return nil
	}
	task := &Task{
		ID: fmt.Sprintf("%s-%d-finished", run.ID, view.Version), State: TaskFinished, Run: run.ID, Round: view.Version, Version: view.Version, Sequence: run.AcceptedSequence + 1,
		RunTerms: a.getRunTerms(run, view), Weight: view.Member.Weight, CoordinateMapPath: a.coordinateMaps.getFile(run).path, IsPreview: run.Version.IsPreview,
	}
	if run.Version.IsPreview && a.needsExactVersion(view) {
		return nil
	}
	if mode != ModePipelined {
		task.StartPath = a.getPath(run, run.Version.getCheckpointKind(), uint64(view.Version))
		if run.Version.getLogLength() > 0 || !isFilePresent(task.StartPath) { // synchronizeVersion is writing the checkpoint.
			return nil
		}
		if task.VersionPath = task.StartPath; run.Version.IsPreview {
			task.VersionPath, task.PreviewPath = "", task.StartPath
		}
	}
	if view.RunState != protocol.RunFinished {
		// With at most one delta after the recorded mark, an old copy cannot overtake the original's generation.
		if !isRoundAvailable(run, view) || run.StandbyRound == view.Round.Round || a.isMarkUnrecorded(current) {
			return nil
		}
		task.ID, task.State, task.Round = formatTaskID(run.ID, view.Round.Round, task.Sequence), TaskTrain, view.Round.Round
		if task.IsStandby = view.Member.IsStandby && run.Residual != nil; run.Version.Number+schedule.MaximumVersionLag < view.Version {
			task.Version = run.Version.Number
		}
		if floor := a.taskFloor.Load(); floor != nil && floor.run == run.ID {
			if task.Version = max(task.Version, floor.version); task.Version > run.Version.Number+schedule.MaximumVersionLag {
				return nil
			}
		}
	}
	return task
}

type runVersion struct {
	run     protocol.RunID
	version uint32
}

// getTaskLagLimit returns how many versions a pipelined member may be behind to get the task of round. One that cannot
// download every version gets a task for each that it does.
func (r *runState) getTaskLagLimit(round uint32) uint32 {
	if r.Task == nil || r.Task.Descriptor.Round == round || (r.Version != nil && r.Version.Number > r.Task.HeldVersion) {
		return schedule.MaximumSlowLag
	}
	return schedule.MaximumVersionLag
}

// refuseCarriedChange keeps a pipelined trainer that has submitted no delta for its previous task from carrying that
// training across a discard.
func (r *runState) refuseCarriedChange(previousID string) error {
	var round uint32
	var sequence uint64
	_, _ = fmt.Sscanf(previousID, r.ID.String()+"-%d-%d", &round, &sequence) // Any other id leaves sequence at 0.
	if sequence > r.AcceptedSequence && round <= r.DiscardedTaskRound {
		return protocol.NewRefusal(protocol.CodeConflict, "task %s was discarded; drop the unsubmitted change, and get a task without `after`", previousID)
	}
	return nil
}

// issueTask returns the task of the current round, or nil if the state is not ready for one or its id is previousID.
//
//nolint:nilnil // No task is a regular result.
func (a *agent) issueTask(previousID string, mode TrainerMode) (*Task, error) {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	view, current := a.view.Load(), a.state.Load()
	if view == nil {
		return nil, nil
	}
	if refusal, err := a.admitTrainer(view); refusal != nil || err != nil {
		return nil, cmp.Or(err, refusal.convertToError())
	}
	run := &current.Run
	if run.GetOutbox() != nil && run.IsOutboxUnsent { // After an abandoned scan, only a discard request returns it.
		return nil, a.convertAbandonedScan()
	}
	task := a.describeTask(view, current, mode)
	// A pipelined trainer that has submitted no delta for the round must learn of a discard, and then gets the task again.
	if task == nil || (task.ID == previousID && (mode != ModePipelined || task.State == TaskFinished)) {
		return nil, nil
	}
	if task.State == TaskFinished {
		a.finishedTask.Store(task)
		return task, nil
	}
	if err := readPrivacyStatus(a.directory, current).checkCompleteness(); err != nil {
		return nil, err
	}
	if err := a.convertAbandonedScan(); err != nil {
		return nil, err
	}
	if err := a.applyRestrictions(); err != nil || a.isMarkUnrecorded(a.state.Load()) {
		return nil, err
	}
	if err := a.state.Load().Run.refuseCarriedChange(previousID); err != nil && mode == ModePipelined {
		return nil, err
	}
	if task.ID == previousID {
		return nil, nil
	}
	if err := a.prepareTask(view, task); err != nil {
		return nil, fmt.Errorf("prepare the task of round %d: %w", task.Round, err)
	}
	a.taskFloor.Store(&runVersion{task.Run, task.Version})
	task.ResultPath = a.getPath(run, kindDelta, task.Sequence)
	trainingTime := a.planner.PlanTraining(view.View, time.Since(view.receiveTime))
	a.trainingEnd.Store(new(time.Now().Add(trainingTime)))
	task.TrainingSeconds, task.LocalSteps, task.LearningRate = trainingTime.Seconds(), view.Round.LocalSteps, view.Round.Plan.LearningRate
	task.LocalDivergence, task.RoundChange = view.Round.Plan.LocalDivergence, view.Round.Plan.RoundChange
	task.NoiseTokens, task.Gain = view.Round.Plan.NoiseTokens, view.Round.Plan.Gain*view.Round.Plan.Anneal
	task.Progress, task.RemainingRounds = view.Round.Progress, cmp.Or(view.Round.RemainingRounds, max(1, task.Rounds-int(task.Version)))
	task.ChangeAnneal = view.Round.Plan.ChangeAnneal
	task.RosterCount = view.Round.RosterCount
	task.OverlapSeconds = schedule.GetOverlapLimit(view.Round).Seconds()
	return task, nil
}

// isRoundAvailable reports whether the view's round is open to this member and has not had an update of it.
func isRoundAvailable(run *runState, view *timedView) bool {
	return view.Round != nil && view.RoundOpen && view.Member.Weight > 0 && max(run.LastSavedRound, run.LastUpdateRound) < view.Round.Round
}

// prepareTask records the task, so that its delta can be accepted after a restart without the cluster. If the task has
// files, it writes the start point once per process. The caller holds transitionMutex.
func (a *agent) prepareTask(view *timedView, task *Task) error {
	next := *a.state.Load()
	if issued := next.Run.getOpenTask(); issued == nil || issued.Descriptor.Round != task.Round {
		next.Run.Task = &issuedTask{Sequence: task.Sequence, Descriptor: *view.Round, Weight: view.Member.Weight, IssueTime: time.Now()}
		next.Run.Task.HeldVersion, next.Run.Task.IsStandby = next.Run.Version.Number, task.IsStandby
		if err := a.commitState("task", next); err != nil {
			return err
		}
	}
	if task.StartPath == "" || !next.Run.hasStepAhead() {
		return nil
	}
	if task.StartPath = a.getPath(&next.Run, kindStart, uint64(task.Round)); a.preparedTask == next.Run.Task && isFilePresent(task.StartPath) {
		return nil
	}
	err := a.writeStartFile(task.Version, task.Round)
	if err == nil {
		a.preparedTask = next.Run.Task
	}
	return err
}

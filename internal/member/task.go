package member

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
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

// taskIssuer gives the trainer of a run its tasks.
type taskIssuer struct {
	store          *runStore
	marks          *markTracker
	losses         *lossDetector
	guard          *sendGuard
	versions       *versionStore
	coordinateMaps *coordinateMapStore
	startPoints    *startPointSource
	config         *liveConfig
	planner        *schedule.Planner

	// preparedTask is the task whose start point this process has written. transitionMutex guards it.
	preparedTask *issuedTask
	// versionFloor is the newest version that a task may have had, also before a restart or the loss of the disk.
	versionFloor atomic.Pointer[runVersion]
	// finishedTask is the last task of a finished run that this process has issued.
	finishedTask atomic.Pointer[Task]
	// trainingEnd is when the trainer should submit the delta of the task that this process issued last.
	trainingEnd atomic.Pointer[time.Time]
}

// waitForTask returns a task whose id differs from previousID, or nil when ctx ends.
func (t *taskIssuer) waitForTask(ctx context.Context, previousID string, mode TrainerMode) (task *Task, err error) {
	t.store.trainer.beginTaskRequest(mode)
	t.planner.AllowSmallerUpdates(mode != ModeLockstep) // A simulation must not depend on its machine.
	t.store.changes.NotifySubscribers()
	t.store.waitUntil(ctx, func() bool {
		task, err = t.issueTask(previousID, mode)
		return task != nil || err != nil
	})
	t.store.trainer.endTaskRequest(task)
	return task, err
}

// isCurrent reports whether the state is the member's newest, with the map and a verified version at most lag behind view.
func (t *taskIssuer) isCurrent(run *runState, view *timedView, lag uint32) bool {
	local := t.versions.verified.Load()
	return view.Run == run.ID && view.Member.ID == run.Member && local != nil && local == run.Version && t.coordinateMaps.isUsable(run) && t.losses.describeLoss(view) == "" &&
		(local.Manifest == view.Manifest || (local.Number < view.Version && local.Number+lag >= view.Version))
}

// describeTask returns the task that view and current allow, without its start and schedule, or nil.
func (t *taskIssuer) describeTask(view *timedView, current *state, mode TrainerMode) *Task {
	run, lag := &current.Run, uint32(0)
	if mode == ModePipelined && view.Round != nil && schedule.IsPipelined(view.Round) {
		lag = run.getTaskLagLimit(view.Round.Round)
	}
	isUpdateFirst := run.isUpdateFirst(view)
	if t.config.isOutsideWindow() || !t.isCurrent(run, view, lag) || !t.store.hasSpecification(run) || (run.GetOutbox() != nil && !isUpdateFirst) {
		return nil
	}
	task := &Task{
		ID: fmt.Sprintf("%s-%d-finished", run.ID, view.Version), State: TaskFinished, Run: run.ID, Round: view.Version, Version: view.Version, Sequence: run.AcceptedSequence + 1,
		RunTerms: t.store.getRunTerms(run, view), Weight: view.Member.Weight, CoordinateMapPath: t.coordinateMaps.getFile(run).path, IsPreview: run.Version.IsPreview,
	}
	if run.Version.IsPreview && t.store.needsExactVersion(view) {
		return nil
	}
	if mode != ModePipelined {
		task.StartPath = t.store.getPath(run, run.Version.getCheckpointKind(), uint64(view.Version))
		if run.Version.getLogLength() > 0 || !isFilePresent(task.StartPath) { // synchronizeVersion is writing the checkpoint.
			return nil
		}
		if task.VersionPath = task.StartPath; run.Version.IsPreview {
			task.VersionPath, task.PreviewPath = "", task.StartPath
		}
	}
	if view.RunState != protocol.RunFinished {
		// With at most one delta after the recorded mark, an old copy cannot overtake the original's generation.
		if (!isRoundAvailable(run, view) && !isUpdateFirst) || run.StandbyRound == view.Round.Round || !t.marks.isMarkRecorded(current) {
			return nil
		}
		task.ID, task.State, task.Round = formatTaskID(run.ID, view.Round.Round, task.Sequence), TaskTrain, view.Round.Round
		if task.IsStandby = view.Member.IsStandby && run.Residual != nil && !t.isDeltaForNextRound(run, view, mode); run.Version.Number+schedule.MaximumVersionLag < view.Version {
			task.Version = run.Version.Number
		}
		if floor := t.versionFloor.Load(); floor != nil && floor.run == run.ID {
			if task.Version = max(task.Version, floor.version); task.Version > run.Version.Number+schedule.MaximumVersionLag {
				return nil
			}
		}
	}
	return task
}

// isUpdateFirst reports whether the open pipelined round has taken its update from the residual, and still awaits its delta.
func (r *runState) isUpdateFirst(view *timedView) bool {
	round := view.Round
	return view.RoundOpen && view.Member.Weight > 0 && schedule.IsPipelined(round) && r.LastUpdateRound == round.Round && r.AcceptedDelta != nil && r.AcceptedDelta.Round < round.Round
}

// isDeltaForNextRound reports whether the update of the view's round, if it needs one, is taken before a delta can arrive.
func (t *taskIssuer) isDeltaForNextRound(run *runState, view *timedView, mode TrainerMode) bool {
	return mode != ModeLockstep && (run.isUpdateFirst(view) || ((view.Member.IsStandby || run.isDeltaUnsent()) && t.planner.IsUploadFirst(view.View)))
}

type runVersion struct {
	run     protocol.RunID
	version uint32
}

// getTaskLagLimit returns how many versions a pipelined member may be behind to get the task of round. One that cannot
// download every version gets a task for each that it does.
func (r *runState) getTaskLagLimit(round uint32) uint32 {
	if r.Task == nil || r.Task.Descriptor.Round == round || (r.Version != nil && r.Version.Number > r.Task.LocalVersion) {
		return schedule.MaximumSlowLag
	}
	return schedule.MaximumVersionLag
}

// parseTaskID returns zeros for anything but the id of a task to train in this run.
func (r *runState) parseTaskID(id string) (round uint32, sequence uint64) {
	_, _ = fmt.Sscanf(id, r.ID.String()+"-%d-%d", &round, &sequence)
	return round, sequence
}

// dropTask makes the delta of the open task, and a request for the task after it, fail with CodeConflict.
func (r *runState) dropTask() {
	if task := r.getOpenTask(); task != nil {
		r.DiscardedTaskRound = task.Descriptor.Round
	}
	r.Task = nil
}

// refuseCarriedChange keeps a pipelined trainer that has submitted no delta for its previous task from carrying that
// training across a discard.
func (r *runState) refuseCarriedChange(previousID string) error {
	if round, sequence := r.parseTaskID(previousID); sequence > r.AcceptedSequence && round <= r.DiscardedTaskRound {
		return protocol.NewRefusal(protocol.CodeConflict, "task %s was discarded; drop the unsubmitted change, and get a task without `after`", previousID)
	}
	return nil
}

// issueTask returns the task of the current round, or nil if the state is not ready for one or its id is previousID.
//
//nolint:nilnil // No task is a regular result.
func (t *taskIssuer) issueTask(previousID string, mode TrainerMode) (*Task, error) {
	t.store.transitionMutex.Lock()
	defer t.store.transitionMutex.Unlock()
	view, current := t.store.view.Load(), t.store.getState()
	if view == nil {
		return nil, nil
	}
	if refusal, err := t.guard.policy.admitTrainer(view); refusal != nil || err != nil {
		return nil, cmp.Or(err, refusal.convertToError())
	}
	run := &current.Run
	if run.GetOutbox() != nil && t.guard.isSendingBlocked() { // No discard can precede a task until the outbox is resolved.
		if !run.IsOutboxUnsent {
			return nil, nil
		}
		return nil, t.guard.barrier.convertAbandonedScan() // After an abandoned scan, only a discard request returns it.
	}
	task := t.describeTask(view, current, mode)
	// A pipelined trainer that has submitted no delta for the round must learn of a discard, and then gets the task again.
	if task == nil || (task.ID == previousID && (mode != ModePipelined || task.State == TaskFinished)) {
		return nil, nil
	}
	if task.State == TaskFinished {
		t.finishedTask.Store(task)
		return task, nil
	}
	if err := readPrivacyStatus(t.store.directory, current).checkCompleteness(); err != nil {
		return nil, err
	}
	if err := t.guard.barrier.convertAbandonedScan(); err != nil {
		return nil, err
	}
	if err := t.guard.applyRestrictions(); err != nil || !t.marks.isMarkRecorded(t.store.getState()) {
		return nil, err
	}
	if err := t.store.getState().Run.refuseCarriedChange(previousID); err != nil && mode == ModePipelined {
		return nil, err
	}
	if task.ID == previousID {
		return nil, nil
	}
	if err := t.prepareTask(view, task); err != nil {
		return nil, fmt.Errorf("prepare the task of round %d: %w", task.Round, err)
	}
	// A pipelined trainer has trained on since its last delta, and would submit that with this task.
	if _, sequence := run.parseTaskID(previousID); mode == ModePipelined && sequence > 0 && sequence <= t.store.getState().Run.DiscardedSequence {
		next := *t.store.getState()
		next.Run.dropTask()
		if err := t.store.commitState("task", next); err != nil {
			return nil, err
		}
	}
	t.versionFloor.Store(&runVersion{task.Run, task.Version})
	task.ResultPath = t.store.getPath(run, kindDelta, task.Sequence)
	trainingTime := t.planner.PlanTraining(view.View, time.Since(view.receiveTime))
	if t.isDeltaForNextRound(&t.store.getState().Run, view, mode) {
		trainingTime = t.planner.PlanNextDelta(view.View, time.Since(view.receiveTime))
	}
	t.trainingEnd.Store(new(time.Now().Add(trainingTime)))
	task.TrainingSeconds, task.LocalSteps, task.LearningRate = trainingTime.Seconds(), view.Round.LocalSteps, view.Round.Plan.LearningRate
	task.LocalDivergence, task.RoundChange = view.Round.Plan.LocalDivergence, view.Round.Plan.RoundChange
	task.NoiseTokens, task.Gain = view.Round.Plan.NoiseTokens, view.Round.Plan.Gain*view.Round.Plan.Anneal
	task.Progress, task.RemainingRounds = view.Round.Progress, cmp.Or(view.Round.RemainingRounds, max(1, task.Rounds-int(task.Version)))
	task.ChangeAnneal = view.Round.Plan.ChangeAnneal
	task.RosterCount = view.Round.RosterCount
	task.OverlapSeconds = schedule.GetOverlapLimit(view.Round).Seconds()
	t.store.logger.Info("task issued", "round", task.Round, "version", run.Version.Number, "training_seconds", task.TrainingSeconds)
	return task, nil
}

// isRoundAvailable reports whether the view's round is open to this member and has not had an update of it.
func isRoundAvailable(run *runState, view *timedView) bool {
	return view.Round != nil && view.RoundOpen && view.Member.Weight > 0 && max(run.LastSavedRound, run.LastUpdateRound) < view.Round.Round
}

// prepareTask records the task, so that its delta can be accepted after a restart without the cluster. If the task has
// files, it writes the start point once per process. The caller holds transitionMutex.
func (t *taskIssuer) prepareTask(view *timedView, task *Task) error {
	next := *t.store.getState()
	issued := issuedTask{
		Sequence: task.Sequence, Descriptor: *view.Round, Weight: view.Member.Weight, IssueTime: time.Now(),
		LocalVersion: next.Run.Version.Number, IsStandby: task.IsStandby,
	}
	open := next.Run.getOpenTask()
	isRepeated := open != nil && open.Descriptor.Round == task.Round
	if isRepeated {
		issued = *open
	}
	if issued.Ledger = readPrivacyStatus(t.store.directory, &next).getPosition(task.Run); !isRepeated || issued.Ledger != open.Ledger {
		next.Run.Task = &issued
		if err := t.store.commitState("task", next); err != nil {
			return err
		}
	}
	if task.StartPath == "" || !next.Run.hasStepAhead() {
		return nil
	}
	if task.StartPath = t.store.getPath(&next.Run, kindStart, uint64(task.Round)); t.preparedTask == next.Run.Task && isFilePresent(task.StartPath) {
		return nil
	}
	err := t.startPoints.writeStartFile(task.Version, task.Round)
	if err == nil {
		t.preparedTask = next.Run.Task
	}
	return err
}

// getTrainingRemainder plans the task again if another process issued it.
func (t *taskIssuer) getTrainingRemainder(task *issuedTask, view *timedView) time.Duration {
	if view == nil {
		return protocol.ConvertSeconds(task.Descriptor.TrainingSeconds)
	}
	if view.Round == nil || view.Round.Round != task.Descriptor.Round || !view.RoundOpen {
		return 0
	}
	trainingEnd := t.trainingEnd.Load()
	if trainingEnd == nil {
		trainingEnd = new(time.Now().Add(t.planner.PlanTraining(view.View, time.Since(view.receiveTime))))
		t.trainingEnd.CompareAndSwap(nil, trainingEnd)
	}
	return max(0, time.Until(*trainingEnd))
}

// describeRun returns nil until the agent has the specification of a current run other than previousID, and its status
// shows any loss.
func (t *taskIssuer) describeRun(previousID string) (*RunDescription, error) {
	t.store.transitionMutex.Lock()
	defer t.store.transitionMutex.Unlock()
	view, run := t.store.view.Load(), &t.store.getState().Run
	if view == nil || view.Run != run.ID || run.ID.String() == previousID || !t.store.hasSpecification(run) || t.losses.describeLoss(view) != "" {
		return nil, nil //nolint:nilnil // No run is a regular result.
	}
	refusal, err := t.guard.policy.admitTrainer(view)
	return &RunDescription{Run: run.ID, RunState: view.RunState, PolicyRefusal: refusal, RunTerms: t.store.getRunTerms(run, view)}, err
}

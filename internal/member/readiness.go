package member

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

const (
	// trainerTimeout is how long a trainer counts as attached after its last request or the end of its training time.
	trainerTimeout         = 10 * time.Second
	readinessCheckInterval = time.Second
	// deltaTimeout is how long an attached trainer counts as training after its last task or delta.
	deltaTimeout = 10 * time.Minute
)

// trainerProfile is stored with the state, because a trainer's step outlasts a restart of the agent.
type trainerProfile struct {
	// Mode is that of the last request for a task.
	Mode TrainerMode `json:"mode"`
	// NeedsVersions is true for a trainer that has not declared that it takes previews.
	NeedsVersions bool `json:"needs_versions,omitzero"`
	// TaskDuration is the time from the previous task to its delta. A trainer with long steps is silent for that long.
	TaskDuration time.Duration `json:"task_nanoseconds"`
	// HasStopped holds from routeAbsence until the next request for a run or a task.
	HasStopped bool   `json:"has_stopped,omitzero"`
	StopCause  string `json:"stop_cause,omitzero"`
}

// trainerActivity infers the trainer's readiness from its requests.
type trainerActivity struct {
	mutex sync.Mutex
	// isPreparing holds from a request for the run until a request for a task.
	isPreparing                         bool
	taskRequestCount, startRequestCount int // in progress
	// lastActive is in the future during training.
	lastActive, lastDelta, lastTask time.Time
	profile                         trainerProfile
	// previousTaskID is the parameter `after` of the last request for a task, unless one for the run has followed.
	previousTaskID string
	// previousRunID is the parameter `after` of the last request for the run.
	previousRunID string
	// readsFiles is false before the first request for a task.
	readsFiles atomic.Bool
}

// restoreActivity continues from the previous agent process. A silent trainer stays attached no longer than it would have
// there, because the member may have withdrawn a contract since.
func (t *trainerActivity) restoreActivity(run *runState) {
	t.profile, t.lastDelta = run.Trainer, time.Now()
	if task := run.getOpenTask(); task != nil && !task.IssueTime.After(t.lastDelta) {
		t.lastActive = task.IssueTime.Add(max(protocol.ConvertSeconds(task.Descriptor.TrainingSeconds), t.profile.TaskDuration))
	}
}

func (t *trainerActivity) recordRunRequest(previousRunID string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isPreparing, t.previousTaskID, t.previousRunID, t.profile.HasStopped = true, "", previousRunID, false
}

func (t *trainerActivity) recordStop(cause string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.profile.HasStopped, t.profile.StopCause = true, cause
}

// resetReadiness makes a trainer that asks for a result idle: no result awaits its evaluation, and no round 1 opens for it.
func (t *trainerActivity) resetReadiness() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isPreparing, t.lastActive = false, time.Time{}
}

func (t *trainerActivity) recordPreviousTask(id string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.previousTaskID, t.previousRunID = id, ""
}

// isPastTask reports whether the trainer waits for the successor of task, which may be nil, or of run.
func (t *trainerActivity) isPastTask(task *Task, run protocol.RunID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return (task != nil && task.ID == t.previousTaskID) || run.String() == t.previousRunID
}

func (t *trainerActivity) beginTaskRequest(mode TrainerMode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isPreparing, t.profile.Mode, t.profile.HasStopped = false, mode, false
	t.readsFiles.Store(mode != ModePipelined)
	t.taskRequestCount++
}

func (t *trainerActivity) setNeedsVersions(needsVersions bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.profile.NeedsVersions = needsVersions
}

func (t *trainerActivity) countStartRequests(change int) {
	t.recordRequest(false)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startRequestCount += change
}

func (t *trainerActivity) getProfile() trainerProfile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.profile
}

// isTraining is false for a trainer that hangs, although its requests in the background go on.
func (t *trainerActivity) isTraining() bool {
	isReady := t.getReadiness() == protocol.ReadinessReady
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return isReady && min(time.Since(t.lastDelta), time.Since(t.lastTask)) < deltaTimeout
}

func (t *trainerActivity) endTaskRequest(task *Task) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.taskRequestCount--
	if t.lastActive = time.Now(); task != nil {
		t.lastTask = t.lastActive
		t.lastActive = t.lastActive.Add(max(protocol.ConvertSeconds(task.TrainingSeconds), t.profile.TaskDuration))
	}
}

// recordRequest keeps a trainer attached. A delta also ends its training time.
func (t *trainerActivity) recordRequest(isDelta bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); isDelta {
		if t.lastTask.After(t.lastDelta) {
			t.profile.TaskDuration = min(now.Sub(t.lastTask), deltaTimeout)
		}
		t.lastActive, t.lastDelta = now, now
	} else if now.After(t.lastActive) {
		t.lastActive = now
	}
}

func (t *trainerActivity) getReadiness() protocol.Readiness {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.profile.HasStopped: // Its last long polls may still be open.
	case t.taskRequestCount > 0:
		return protocol.ReadinessReady
	case t.isPreparing:
		return protocol.ReadinessPreparing
	case t.startRequestCount > 0 || time.Since(t.lastActive) < trainerTimeout:
		return protocol.ReadinessReady
	}
	return protocol.ReadinessIdle
}

// activity is what the cluster should wait for, and why the member does not train.
type activity struct {
	readiness  protocol.Readiness
	idleReason string
}

func (a *runAgent) getActivity() activity {
	view, run := a.store.view.Load(), &a.store.getState().Run
	switch refusal, err := a.policy.findRefusal(view); {
	case refusal != nil && view != nil && view.Run == run.ID:
		return activity{protocol.ReadinessIdle, refusal.Reason}
	case err != nil && a.store.hasSpecification(run):
		return activity{protocol.ReadinessIdle, protocol.ReasonInvalidConfiguration}
	}
	if outbox := run.GetOutbox(); outbox != nil {
		if isSignedWith(outbox, a.key) && !a.barrier.isScanPending() { // A scan can take hours.
			return activity{readiness: protocol.ReadinessReady}
		}
		return activity{protocol.ReadinessIdle, "it cannot send its update"}
	}
	isFinished := view != nil && view.RunState == protocol.RunFinished
	switch readiness := a.store.trainer.getReadiness(); {
	// A report of an idle member would let the result become final without its loss.
	case isFinished && a.evaluations.pendingCount.Load() > 0:
		return activity{readiness: protocol.ReadinessPreparing}
	// The result, and so the next run, waits for a preparing trainer. One that is past the finished task does not evaluate.
	case isFinished && a.store.trainer.isPastTask(a.tasks.finishedTask.Load(), view.Run):
		return activity{readiness: protocol.ReadinessIdle}
	case readiness == protocol.ReadinessIdle || a.config.isOutsideWindow():
		return activity{protocol.ReadinessIdle, cmp.Or(a.getAbsenceReason(), "no trainer is running")}
	case isFinished || view == nil || view.Run.IsZero():
		return activity{readiness: protocol.ReadinessPreparing}
	case readiness == protocol.ReadinessPreparing:
		return activity{readiness, "its trainer is reading its data or loading the model"}
	case view.Run != run.ID || !a.downloads.coordinateMaps.isUsable(run) || !a.downloads.hasCaughtUp(run, view):
		return activity{protocol.ReadinessPreparing, "it is downloading the adapter"}
	}
	return activity{readiness: protocol.ReadinessReady}
}

// pollView is one long poll, which it repeats whenever the activity that it reports changes.
func (a *runAgent) pollView(ctx context.Context, tag string) (client.View, error) {
	for {
		reported := a.getActivity()
		a.cluster.SetIdleReason(reported.idleReason)
		pollContext, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			for changed := a.store.changes.GetChannel(); pollContext.Err() == nil && a.getActivity() == reported; changed = a.store.changes.GetChannel() {
				select {
				case <-changed:
				case <-a.evaluations.completions.GetChannel():
				case <-time.After(readinessCheckInterval):
				case <-pollContext.Done():
				}
			}
		}()
		view, err := a.cluster.PollView(pollContext, tag, reported.readiness)
		isInterrupted := err != nil && pollContext.Err() != nil && ctx.Err() == nil
		if cancel(); !isInterrupted {
			return view, err
		}
	}
}

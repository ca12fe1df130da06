package member

import (
	"time"

	"sparsemerge/internal/client/schedule"
)

// blockingMissLimit is the number of rounds in a row that a blocking trainer may miss before the agent stops waiting for it.
const blockingMissLimit = 2

// maximumUpdateLag lets a member on a slow link send from its residual during its next download.
const maximumUpdateLag = 2 * schedule.MaximumSlowLag

// shortestDeltaWait lets a fast trainer's delta precede the update also in a round that is shorter than the lead time.
const shortestDeltaWait = 100 * time.Millisecond

// recentDeltaRoundCount is the number of rounds that the step of a supported member spans.
const recentDeltaRoundCount = 4

// isUpdateUseful reports whether the open round should get an update even if the trainer's delta is late. A member without
// a recent delta sends only after a miss, and such members are fewer than a quorum, so a run cannot advance without training.
func (a *agent) isUpdateUseful(current *state, view *timedView) bool {
	run := &current.Run
	if run.GetOutbox() != nil || run.Residual == nil || !isRoundAvailable(run, view) || view.Member.IsStandby || !a.isCurrent(run, view, maximumUpdateLag) {
		return false
	}
	if run.StandbyRound == view.Round.Round {
		return true
	}
	if !a.trainer.isTraining() || a.isOutsideWindow() {
		return false
	}
	mode := a.trainer.getProfile().Mode
	// A round that has an update gives no task, so a waiting trainer goes first. One that also waits for the version does
	// so only if the last round's update has cost it that round's task.
	if round := view.Round.Round; run.Task != nil && run.Task.Descriptor.Round < round && a.trainer.isWaitingForTask() {
		hasLostTask := mode == ModeBlocking && run.LastUpdateRound == round-1 && run.Task.Descriptor.Round < round-1
		if hasLostTask || a.describeTask(view, current, mode) != nil {
			return false
		}
	}
	// In a blocking round, only a timeout tells a step that outlasts the round from a quorum that ends it early.
	if !schedule.IsPipelined(view.Round) {
		return mode != ModeLockstep && run.getOpenTask() != nil && view.Member.TimeoutCount > 0
	}
	missedCount := view.Version - run.LastSavedRound
	if mode == ModePipelined {
		return run.isDeltaUnsent() || missedCount > 0 || a.isUpdateExpected(run, view)
	}
	return mode == ModeBlocking && missedCount >= blockingMissLimit
}

// isUpdateExpected reports whether a pipelined round counts on the member although its trainer may submit no delta for it.
func (a *agent) isUpdateExpected(run *runState, view *timedView) bool {
	task, round := run.Task, view.Round
	if task == nil {
		return false
	}
	isSubstitute := task.IsStandby && task.Descriptor.Round == round.Round
	hasSlowLink := task.HeldVersion > 0 && task.HeldVersion+schedule.MaximumVersionLag < task.Descriptor.BaseVersion
	hasRecentDelta := run.AcceptedDelta != nil && round.Round <= run.AcceptedDelta.Round+recentDeltaRoundCount
	isInLongStep := run.getOpenTask() != nil && 2*float64(a.stepSeconds) > round.RoundSeconds
	isTooFarBehind := run.Version.Number+run.getTaskLagLimit(round.Round) < view.Version // The round gives it no task.
	return isSubstitute || (view.TargetSeconds > 0 && hasSlowLink) || (hasRecentDelta && (isInLongStep || isTooFarBehind))
}

// fillOutbox takes an update from the residual when the upload must start and no delta has come, so that a member's
// inclusion does not depend on when its steps end. A substitute that has the round's delta takes it at once.
func (a *agent) fillOutbox(view *timedView) error {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	current := a.state.Load()
	if !a.isUpdateUseful(current, view) {
		return nil
	}
	delay := a.planner.PlanUpload(view.View, time.Since(view.receiveTime))
	if task := current.Run.getOpenTask(); task != nil && task.Descriptor.Round == view.Round.Round {
		delay = max(delay, shortestDeltaWait-time.Since(task.IssueTime).Abs())
	}
	if delay > 0 && current.Run.StandbyRound != view.Round.Round {
		a.updateTimer.Reset(delay)
		return nil
	}
	if a.isHeld() {
		a.updateTimer.Reset(holdRetryInterval)
		return nil
	}
	if err := a.applyRestrictions(); err != nil {
		return err
	}
	residual, err := a.recoverResidual()
	next := *a.state.Load()
	if err != nil || next.Run.Residual == nil {
		return err
	}
	if err := a.changeResidual(&next.Run, residual, newResidualChange(next.Run.TakeSavedUpdate(), nil, 0), &updateRequest{view.Round, view.Member.Weight}); err != nil {
		return err
	}
	update := next.Run.Update
	return a.commitState("selected", next,
		LedgerRecord{Event: EventSelected, Run: next.Run.ID, Round: update.Round, Update: update.Digest, LevelValue: update.LevelValue})
}

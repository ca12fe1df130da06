package member

import (
	"time"

	"sparsemerge/internal/client/schedule"
)

// blockingMissLimit is the number of rounds in a row that a blocking trainer may miss before the agent stops waiting for it.
const blockingMissLimit = 2

// maximumUpdateLag lets a member on a slow link send from its residual during its next download.
const maximumUpdateLag = 2 * schedule.MaximumSlowLag

// recentDeltaRoundCount is the number of rounds that the step of a supported member spans.
const recentDeltaRoundCount = 4

// updateScheduler decides when a run gets an update without a delta.
type updateScheduler struct {
	store     *runStore
	guard     *sendGuard
	residuals *residualStore
	tasks     *taskIssuer
	config    *liveConfig
	planner   *schedule.Planner
	// updateTimer announces a change when an update is due.
	updateTimer *time.Timer
}

// isUpdateUseful reports whether the open round should get an update even if the trainer's delta is late. A member without
// a recent delta sends only after a miss, and such members are fewer than a quorum, so a run cannot advance without training.
func (u *updateScheduler) isUpdateUseful(current *state, view *timedView) bool {
	run := &current.Run
	if run.GetOutbox() != nil || run.Residual == nil || !isRoundAvailable(run, view) || view.Member.IsStandby || !u.tasks.isCurrent(run, view, maximumUpdateLag) {
		return false
	}
	if run.StandbyRound == view.Round.Round {
		return true
	}
	if !u.store.trainer.isTraining() || u.config.isOutsideWindow() {
		return false
	}
	mode := u.store.trainer.getProfile().Mode
	// In a blocking round, only a timeout tells a step that outlasts the round from a quorum that ends it early.
	if !schedule.IsPipelined(view.Round) {
		return mode != ModeLockstep && run.getOpenTask() != nil && view.Member.TimeoutCount > 0
	}
	missedCount := view.Version - run.LastSavedRound
	if mode == ModePipelined {
		return run.isDeltaUnsent() || missedCount > 0 || u.isUpdateExpected(run, view)
	}
	return mode == ModeBlocking && (missedCount >= blockingMissLimit || (run.isDeltaUnsent() && run.Version.Number < view.Version))
}

// isUpdateExpected reports whether a pipelined round counts on the member although its trainer may submit no delta for it.
func (u *updateScheduler) isUpdateExpected(run *runState, view *timedView) bool {
	task, round := run.Task, view.Round
	if task == nil {
		return false
	}
	hadStandbyTask := task.IsStandby && task.Descriptor.Round == round.Round
	hasSlowLink := task.LocalVersion > 0 && task.LocalVersion+schedule.MaximumVersionLag < task.Descriptor.BaseVersion
	hasRecentDelta := run.AcceptedDelta != nil && round.Round <= max(run.AcceptedDelta.Round, run.AcceptanceRound)+recentDeltaRoundCount
	isInLongStep := hasRecentDelta && run.getOpenTask() != nil && 2*float64(u.planner.GetStepSeconds()) > round.RoundSeconds
	getsNoTask := hasRecentDelta && run.Version.Number+run.getTaskLagLimit(round.Round) < view.Version
	return hadStandbyTask || (view.Member.IsSubstitute && (isInLongStep || getsNoTask)) || (view.TargetSeconds > 0 && (hasSlowLink || isInLongStep))
}

// fillOutbox takes an update from the residual when the upload must start and no delta has come, so that a member's
// inclusion does not depend on when its steps end. A substitute that has the round's delta takes it at once.
func (u *updateScheduler) fillOutbox(view *timedView) error {
	u.store.transitionMutex.Lock()
	defer u.store.transitionMutex.Unlock()
	current := u.store.getState()
	if !u.isUpdateUseful(current, view) {
		return nil
	}
	if delay := u.planner.PlanUpload(view.View, time.Since(view.receiveTime)); delay > 0 && current.Run.StandbyRound != view.Round.Round {
		u.updateTimer.Reset(delay)
		return nil
	}
	if u.guard.barrier.isActive() {
		u.updateTimer.Reset(blockedRetryInterval)
		return nil
	}
	if err := u.guard.applyRestrictions(); err != nil {
		return err
	}
	if isChecked, err := u.guard.barrier.takeCheck(); !isChecked {
		u.updateTimer.Reset(restrictionPollInterval)
		return err
	}
	startTime := time.Now()
	residual, err := u.residuals.recoverResidual()
	next := *u.store.getState()
	if err != nil || next.Run.Residual == nil {
		return err
	}
	change := next.Run.PrepareSelection(view.Round)
	if err := u.residuals.changeResidual(&next.Run, residual, newResidualChange(change, nil, 0), &updateRequest{view.Round, view.Member.Weight}); err != nil {
		return err
	}
	update := next.Run.Update
	u.planner.RecordSubmission(time.Since(startTime))
	u.store.logger.Info("update selected", "round", update.Round, "seconds", time.Since(startTime).Seconds())
	return u.store.commitState("selected", next,
		LedgerRecord{Event: EventSelected, Run: next.Run.ID, Round: update.Round, Decay: change.Decay, Update: update.Digest, LevelValue: update.LevelValue})
}

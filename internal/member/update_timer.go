package member

import (
	"time"

	"sparsemerge/internal/client/schedule"
)

// blockingMissLimit is the number of rounds in a row that a blocking trainer may miss before the agent stops waiting for it.
const blockingMissLimit = 2

// recentDeltaRoundCount is the number of rounds that the step of a supported member spans.
const recentDeltaRoundCount = 4

// maximumUpdateLag exceeds the lag of a task, because a download that ends late in a round leaves no time for the upload.
const maximumUpdateLag = schedule.MaximumVersionLag + 1

// isUpdateUseful reports whether the open round should get an update even if the trainer's delta is late. A member without
// a recent delta sends only after a miss, and such members are fewer than a quorum, so a run cannot advance without training.
func (a *agent) isUpdateUseful(current *state, view *timedView) bool {
	run := &current.Run
	if run.getOutbox() != nil || run.Residual == nil || !isRoundAvailable(run, view) || view.Member.IsStandby || !a.isCurrent(run, view, maximumUpdateLag) {
		return false
	}
	if run.hasStandbyDelta(view.Round.Round) {
		return true
	}
	if !a.trainer.isTraining() {
		return false
	}
	missedCount := view.Version - run.LastSavedRound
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
		return mode != ModeLockstep && run.getOpenTask() != nil && view.Member.ExpiredReservations > 0
	}
	// The round counts on a member that it has selected, also if none of its steps ends in time.
	isExpected := view.TargetSeconds > 0 && run.getOpenTask() != nil && 2*float64(a.stepSeconds) > view.Round.RoundSeconds &&
		view.Round.Round <= run.AcceptedDelta.Round+recentDeltaRoundCount
	return (mode == ModePipelined && (run.isDeltaUnsent() || missedCount > 0 || isExpected)) || (mode == ModeBlocking && missedCount >= blockingMissLimit)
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
	if delay := a.planner.PlanUpload(view.View, time.Since(view.receiveTime)); delay > 0 && !current.Run.hasStandbyDelta(view.Round.Round) {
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
	if err := a.changeResidual(&next.Run, residual, residualChange{}, &updateRequest{descriptor: view.Round, weight: view.Member.Weight}); err != nil {
		return err
	}
	update := next.Run.Update
	return a.commitState("selected", next,
		LedgerRecord{Event: EventSelected, Run: next.Run.ID, Round: update.Round, Update: update.Digest, LevelValue: update.LevelValue})
}

package member

import (
	"context"
	"time"

	"sparsemerge/internal/format/protocol"
)

// A member that knows that it will not train withdraws temporarily, so that the quorum is that of the others. It keeps
// its residual, and rejoins once it can train again. See journal/announced-absence.md.

// routeAbsence announces that the trainer stops.
const routeAbsence protocol.Route = "POST /v1/absence"

// stopAnnouncementTimeout bounds the delay of a stop during an outage.
const stopAnnouncementTimeout = 2 * time.Second

// isOutsideWindow reports whether training_windows forbids tasks and downloads now.
func (a *agent) isOutsideWindow() bool {
	settings := a.newestConfig.Load()
	return settings != nil && isOutsideWindows(settings.TrainingWindows, time.Now())
}

// getAbsenceReason returns why the member does not train, or "".
func (a *agent) getAbsenceReason() string {
	switch {
	case a.isOutsideWindow():
		return "it is outside its training windows"
	case a.isStopping.Load():
		return "its agent has stopped"
	case a.trainer.getProfile().HasStopped:
		return "its trainer has stopped"
	}
	return ""
}

func (a *agent) handleAbsence() error {
	a.trainer.recordStop()
	return a.changeState("absence", func(*state) []LedgerRecord { return nil }) // Each commit stores the trainer's profile.
}

// publishAbsence withdraws the member while it has a reason, and otherwise rejoins the run once a round could count on it.
func (a *agent) publishAbsence(ctx context.Context, view *timedView, reason string) error {
	if reason != "" {
		if view.Member.Declining && !a.isStopping.Load() { // The view of a stopping agent may predate its return.
			return nil
		}
		a.logger.Info("announcing the member's absence", "reason", reason)
		return a.cluster.WithdrawFromRun(ctx, view.Run, protocol.Withdrawal{Reason: reason, IsTemporary: true, IsAway: true})
	}
	// The cluster may or may not have this update, so the member can send no other. The round must close without it.
	if a.isReleasedOutboxWithheld() {
		if (view.Member.Declining && !view.Member.Away) || !view.RoundOpen || view.Member.LastSavedRound > view.Version {
			return nil
		}
		return a.cluster.WithdrawFromRun(ctx, view.Run, protocol.Withdrawal{Reason: "it gives up the open round", IsTemporary: true})
	}
	isReady := a.trainer.getReadiness() == protocol.ReadinessReady && a.getReadiness() == protocol.ReadinessReady
	if view.Member.Declining && (isReady || !view.Member.Away) {
		return a.cluster.RejoinRun(ctx, view.Run)
	}
	return nil
}

// isReleasedOutboxWithheld takes transitionMutex, because releaseOutbox may undo its commit before it unlocks.
func (a *agent) isReleasedOutboxWithheld() bool {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	current := a.state.Load()
	return current.Run.GetOutbox() != nil && !current.Run.IsOutboxUnsent && isOutboxWithheld(a.directory, current)
}

// announceStop also publishes a refusal, because a refused trainer stops its agent at once.
func (a *agent) announceStop(ctx context.Context) {
	a.isStopping.Store(true)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopAnnouncementTimeout)
	defer cancel()
	_ = a.publishDecision(ctx)
}

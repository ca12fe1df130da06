package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
)

// A member that knows that it will not train withdraws temporarily, so that the quorum is that of the others. It keeps
// its residual, and rejoins once it can train again. See journal/announced-absence.md.

// routeAbsence announces that the trainer stops.
const routeAbsence protocol.Route = "POST /v1/absence"

// The causes of routeAbsence are fixed, so that no message with a path or a text reaches the operator.
const stopCauseNoData, stopCauseFailure = "no_data", "failure"

// stopAnnouncementTimeout bounds the delay of a stop during an outage.
const stopAnnouncementTimeout = 2 * time.Second

// getAbsenceReason returns why the member does not train, or "".
func (a *runAgent) getAbsenceReason() string {
	switch profile := a.store.trainer.getProfile(); {
	case a.config.isOutsideWindow():
		return protocol.ReasonOutsideWindows
	case profile.HasStopped && profile.StopCause == stopCauseNoData && !a.store.isPrivate():
		return "its trainer has found no data" // Differential privacy does not cover that fact.
	case profile.HasStopped && profile.StopCause != "":
		return "its trainer has failed"
	case a.isStopping.Load():
		return "its agent has stopped"
	case profile.HasStopped:
		return "its trainer has stopped"
	}
	return ""
}

func (a *runAgent) handleAbsence(cause string) error {
	if cause != "" && cause != stopCauseNoData && cause != stopCauseFailure {
		return protocol.NewRefusal(protocol.CodeMalformed, "cause is %.40q, expected %q, %q or none", cause, stopCauseNoData, stopCauseFailure)
	}
	a.store.trainer.recordStop(cause)
	return a.store.changeState("absence", func(*state) []LedgerRecord { return nil }) // Each commit stores the trainer's profile.
}

// publishAbsence withdraws the member while it has a reason, and otherwise rejoins the run once a round could count on it.
func (a *runAgent) publishAbsence(ctx context.Context, view *timedView, reason string) error {
	if reason != "" {
		if view.Member.Declining && !a.isStopping.Load() { // The view of a stopping agent may predate its return.
			return nil
		}
		a.store.logger.Info("announcing the member's absence", "reason", reason)
		return a.cluster.WithdrawFromRun(ctx, view.Run, protocol.Withdrawal{Reason: reason, IsTemporary: true, IsAway: true})
	}
	// The cluster may or may not have this update, so the member can send no other. The round must close without it.
	outbox := a.store.getState().Run.GetOutbox()
	if hasEarlierKey := outbox != nil && outbox.Round == view.Version+1 && !isSignedWith(outbox, a.key); hasEarlierKey || a.uploads.isReleasedOutboxWithheld() {
		if (view.Member.Declining && !view.Member.Away) || !view.RoundOpen || view.Member.LastSavedRound > view.Version {
			return nil
		}
		return a.cluster.WithdrawFromRun(ctx, view.Run, protocol.Withdrawal{Reason: "it gives up the open round", IsTemporary: true})
	}
	isReady := a.store.trainer.getReadiness() == protocol.ReadinessReady && a.getActivity().readiness == protocol.ReadinessReady
	if view.Member.Declining && (isReady || !view.Member.Away) {
		return a.cluster.RejoinRun(ctx, view.Run)
	}
	return nil
}

// announceStop also publishes a refusal, because a refused trainer stops its agent at once.
func (a *runAgent) announceStop(ctx context.Context) {
	a.isStopping.Store(true)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopAnnouncementTimeout)
	defer cancel()
	_ = a.publishDecision(ctx)
}

// watchPolicy publishes each change of the policy's decision and of the member's absence until ctx ends.
func (a *runAgent) watchPolicy(ctx context.Context) {
	var previous string
	a.store.repeatOnChange(ctx, policyPollInterval, func() {
		if loaded, err := readConfigFile(a.store.directory, a.config.Load()); err == nil { // checkPolicy reports an error.
			a.config.Store(&loaded)
		}
		if decision := fmt.Sprint(a.policy.checkPolicy(), a.getAbsenceReason()); decision != previous {
			previous = decision
			a.store.changes.NotifySubscribers()
		}
		if err := a.publishDecision(ctx); err != nil && ctx.Err() == nil {
			a.retries.reportError(err)
		}
	})
}

// publishDecision stores a refusal for `member status`, and keeps the member out of the roster while that or an absence lasts.
func (a *runAgent) publishDecision(ctx context.Context) error {
	view, run := a.store.view.Load(), &a.store.getState().Run
	if view == nil || view.Run != run.ID || !a.store.hasSpecification(run) {
		return nil
	}
	refusal, err := a.policy.findRefusal(view)
	if err != nil {
		return err
	}
	var refused []protocol.Disclosure
	if refusal != nil {
		refused = listCheckedDisclosures(view.View)
	}
	if !slices.Equal(refused, run.RefusedDisclosures) {
		err = a.store.changeState("policy", func(next *state) []LedgerRecord {
			if next.Run.ID == run.ID {
				next.Run.RefusedDisclosures = refused
			}
			return nil
		})
	}
	// The vote on a finished run awaits a member that falls silent, so one that stops before the result announces that.
	isIrrelevant := view.RunState == protocol.RunFinished && (!a.isStopping.Load() || a.results.hasServedResult(view.Run, view.Version))
	// A coordinator that signs no offer would withdraw the member for good.
	if view.Offer == nil || isIrrelevant || view.Member.Withdrawn || (refusal != nil && view.Member.Declining && !view.Member.Away) {
		return err
	}
	if refusal == nil {
		return errors.Join(err, a.publishAbsence(ctx, view, a.getAbsenceReason()))
	}
	a.store.logger.Warn(refusal.Cause, "fix", refusal.Fix)
	return errors.Join(err, a.cluster.WithdrawFromRun(ctx, run.ID, protocol.Withdrawal{Reason: refusal.Reason, IsTemporary: true}))
}

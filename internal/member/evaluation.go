package member

import (
	"context"
	"errors"
	"time"

	"sparsemerge/internal/format/protocol"
)

// evaluationReplyTimeout is how long the trainer waits for the delivery of its evaluation.
const evaluationReplyTimeout = 2 * time.Second

var errHeldOutLossRefused = protocol.NewRefusal(protocol.CodeConflict, "this member has a privacy budget, so it reports only losses on public text, with is_public")

// forwardEvaluation reports an evaluation to the cluster, and repeats that through an outage of any length. Evaluations are
// recomputable, so they are not stored, and neither an outage nor a refusal by the cluster stops the trainer.
func (a *agent) forwardEvaluation(ctx context.Context, request EvaluationRequest) error {
	if err := request.ValidateFields(); err != nil {
		return err
	}
	if run := &a.state.Load().Run; request.Run != run.ID || run.Version == nil || request.Version > run.Version.Number {
		return protocol.NewRefusal(protocol.CodeConflict, "the agent has not issued version %d of run %s", request.Version, request.Run)
	}
	guardedContext, endGuard := a.guardTransfer(ctx)
	needsPrivateRun := !request.IsPublic && readPrivacyStatus(a.directory, a.state.Load()).isAlwaysRequired()
	if err := a.checkEvaluation(needsPrivateRun); err != nil {
		endGuard(nil)
		return err
	}
	done := make(chan error, 1)
	a.isEvaluationCanceled.Store(false)
	a.pendingEvaluationCount.Add(1)
	go func() {
		err := a.sendEvaluation(guardedContext, request, needsPrivateRun)
		if err != nil {
			a.logger.Warn("evaluation not delivered", "version", request.Version, "error", err)
			if guardedContext.Err() != nil {
				a.isEvaluationCanceled.Store(true)
			}
		}
		endGuard(nil)
		a.pendingEvaluationCount.Add(-1)
		a.readinessChanges.NotifySubscribers()
		done <- err
	}()
	select {
	case err := <-done:
		if errors.Is(err, errHeldOutLossRefused) {
			return err
		}
	case <-time.After(evaluationReplyTimeout):
	}
	return nil
}

// checkEvaluation refuses a loss that a restriction or a hold keeps from being sent.
func (a *agent) checkEvaluation(needsPrivateRun bool) error {
	if view := a.view.Load(); needsPrivateRun && view != nil && !view.Privacy.IsRequired() {
		return errHeldOutLossRefused
	}
	if err := a.checkPolicy(); err != nil {
		return protocol.NewRefusal(protocol.CodeConflict, "the loss is not sent: %v", err)
	}
	if _, err := checkExclusions(a.directory, a.state.Load()); err != nil {
		return protocol.NewRefusal(protocol.CodeConflict, "the loss may cover withheld contracts: %v", err)
	}
	if a.isHeld() {
		a.isEvaluationCanceled.Store(a.isHoldLocked() || !a.isScanPending()) // No process ends an abandoned scan, so a repetition would fail too.
		return protocol.NewRefusal(protocol.CodeConflict, "the loss may cover withdrawn contracts, because the trainer has not finished its scan")
	}
	return nil
}

// sendEvaluation first waits for a view if needsPrivateRun, because an agent that has started during an outage has none.
func (a *agent) sendEvaluation(ctx context.Context, request EvaluationRequest, needsPrivateRun bool) error {
	if needsPrivateRun {
		if !a.waitUntil(ctx, func() bool { return a.view.Load() != nil }) {
			return context.Cause(ctx)
		}
		if view := a.view.Load(); view.Run != request.Run || !view.Privacy.IsRequired() {
			return errHeldOutLossRefused
		}
	}
	return a.cluster.ReportEvaluation(ctx, request.Run, request.Evaluation)
}

// waitForEvaluations returns once no evaluation is being delivered.
func (a *agent) waitForEvaluations(ctx context.Context) error {
	for changed := a.readinessChanges.GetChannel(); a.pendingEvaluationCount.Load() > 0; changed = a.readinessChanges.GetChannel() {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// checkDelivery precedes a request for a result. It fails once after a report was canceled or met a hold, so that the
// trainer can check its contracts and submit the loss again.
func (a *agent) checkDelivery(ctx context.Context) error {
	if err := a.waitForEvaluations(ctx); err != nil {
		return err
	}
	if a.isEvaluationCanceled.Swap(false) {
		a.trainer.recordRunRequest() // The result waits for the trainer until it repeats this request.
		return protocol.NewRefusal(protocol.CodeUnavailable, "the last loss was not delivered; submit it again unless a contract was withdrawn, and repeat this request")
	}
	return nil
}

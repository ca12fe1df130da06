package member

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

// evaluationReplyTimeout is how long the trainer waits for the delivery of its evaluation.
const evaluationReplyTimeout = 2 * time.Second

var errHeldOutLossRefused = protocol.NewRefusal(protocol.CodeConflict, "this member has a privacy budget, so it reports only losses on public text, with is_public")

// evaluationReporter delivers the trainer's losses to the cluster.
type evaluationReporter struct {
	store   *runStore
	guard   *sendGuard
	cluster *client.Client

	// pendingCount counts the losses that are being sent to the cluster.
	pendingCount atomic.Int64
	// isCanceled holds from a report that was canceled or blocked until the next loss or request for a result.
	isCanceled atomic.Bool
	// completions wakes only pollView and waitForEvaluations, so a failing catch-up does not cut its own retry interval short.
	completions wait.Broadcaster
}

// forwardEvaluation reports an evaluation to the cluster, and repeats that through an outage of any length. Evaluations are
// recomputable, so they are not stored, and neither an outage nor a refusal by the cluster stops the trainer.
func (e *evaluationReporter) forwardEvaluation(ctx context.Context, request EvaluationRequest) error {
	if err := request.ValidateFields(); err != nil {
		return err
	}
	if run := &e.store.getState().Run; request.Run != run.ID || run.Version == nil || request.Version > run.Version.Number {
		return protocol.NewRefusal(protocol.CodeConflict, "the agent has not issued version %d of run %s", request.Version, request.Run)
	}
	guardedContext, endGuard := e.guard.guardTransfer(ctx)
	needsPrivateRun := !request.IsPublic && readPrivacyStatus(e.store.directory, e.store.getState()).isAlwaysRequired()
	if err := e.checkEvaluation(needsPrivateRun); err != nil {
		endGuard(nil)
		return err
	}
	// A count of private steps' tokens depends on the sampled contracts.
	if request.TokenCount = 0; !e.store.isPrivate() {
		request.TokenCount = e.store.getState().Run.TokenCount
	}
	done := make(chan error, 1)
	e.isCanceled.Store(false)
	e.pendingCount.Add(1)
	go func() {
		err := e.sendEvaluation(guardedContext, request, needsPrivateRun)
		if err != nil {
			e.store.logger.Warn("evaluation not delivered", "version", request.Version, "error", err)
			if guardedContext.Err() != nil {
				e.isCanceled.Store(true)
			}
		}
		endGuard(nil)
		e.pendingCount.Add(-1)
		e.completions.NotifySubscribers()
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

// checkEvaluation refuses a loss that a restriction or a barrier keeps from being sent.
func (e *evaluationReporter) checkEvaluation(needsPrivateRun bool) error {
	if view := e.store.view.Load(); needsPrivateRun && view != nil && !view.Privacy.IsRequired() {
		return errHeldOutLossRefused
	}
	if err := e.guard.policy.checkPolicy(); err != nil {
		return protocol.NewRefusal(protocol.CodeConflict, "the loss is not sent: %v", err)
	}
	if _, err := checkExclusions(e.store.directory, e.store.getState()); err != nil {
		return protocol.NewRefusal(protocol.CodeConflict, "the loss may cover withheld contracts: %v", err)
	}
	if e.guard.barrier.isActive() {
		e.isCanceled.Store(e.guard.barrier.isLocked() || !e.guard.barrier.isScanPending()) // No process ends an abandoned scan, so a repetition would fail too.
		return protocol.NewRefusal(protocol.CodeConflict, "the loss may cover withdrawn contracts, because the trainer has not finished its scan")
	}
	return nil
}

// sendEvaluation first waits for a view if needsPrivateRun, because an agent that has started during an outage has none.
func (e *evaluationReporter) sendEvaluation(ctx context.Context, request EvaluationRequest, needsPrivateRun bool) error {
	if needsPrivateRun {
		if !e.store.waitUntil(ctx, func() bool { return e.store.view.Load() != nil }) {
			return context.Cause(ctx)
		}
		if view := e.store.view.Load(); view.Run != request.Run || !view.Privacy.IsRequired() {
			return errHeldOutLossRefused
		}
	}
	return e.cluster.ReportEvaluation(ctx, request.Run, request.Evaluation)
}

// waitForEvaluations returns once no evaluation is being delivered.
func (e *evaluationReporter) waitForEvaluations(ctx context.Context) error {
	if !e.completions.WaitUntil(ctx, func() bool { return e.pendingCount.Load() == 0 }) {
		return ctx.Err()
	}
	return nil
}

// checkDelivery precedes a request for a result. It fails once after a report was canceled or met a barrier, so that the
// trainer can check its contracts and submit the loss again.
func (e *evaluationReporter) checkDelivery(ctx context.Context) error {
	if err := e.waitForEvaluations(ctx); err != nil {
		return err
	}
	if e.isCanceled.Swap(false) {
		e.store.trainer.recordRunRequest("") // The result waits for the trainer until it repeats this request.
		return protocol.NewRefusal(protocol.CodeUnavailable, "the last loss was not delivered; submit it again unless a contract was withdrawn, and repeat this request")
	}
	return nil
}

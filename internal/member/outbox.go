package member

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member/outbox"
	"sparsemerge/internal/platform/wait"
)

// receiptTimeout bounds the wait for the receipt of an update whose round is already published.
const receiptTimeout = 10 * time.Second

var errReleaseNotStored = errors.New("the upload cannot be recorded")

// getDueUpdate returns the outbox if the cluster would answer it with a receipt, or nil. An update that the view shows
// as saved is sent again for its receipt. One that an earlier key signed would be logged as a bad signature.
func (r *runState) getDueUpdate(view protocol.View, key ed25519.PrivateKey) *outbox.Update {
	update, savedRound := r.GetOutbox(), view.Member.LastSavedRound
	if update == nil || view.Run != r.ID {
		return nil
	}
	if savedRound == update.Round || (view.Version+1 == update.Round && view.RoundOpen && savedRound <= r.LastSavedRound && isSignedWith(update, key)) {
		return update
	}
	return nil
}

func isSignedWith(update *outbox.Update, key ed25519.PrivateKey) bool {
	header, err := protocol.ParseUpdateHeader(update.Content)
	return err == nil && bytes.Equal(header.PublicKey[:], key[ed25519.SeedSize:])
}

// selectUpload returns the due update if the marks allow its upload, or nil. The caller checks isSendingBlocked.
func (a *agent) selectUpload(view *timedView) *outbox.Update {
	current := a.state.Load()
	// A private update leaves only once no restore can hide its ledger entry. An old copy's may have been withheld since.
	if (current.PrivacySequence > 0 && a.isMarkUnrecorded(current)) || a.listMissingMarks() != nil {
		return nil
	}
	return current.Run.getDueUpdate(view.View.View, a.key)
}

// uploadOutbox sends the outbox at once. The replica answers once the update is saved or stale.
func (a *agent) uploadOutbox(ctx context.Context, view *timedView) error {
	update := a.selectUpload(view)
	if update == nil {
		return nil
	}
	uploadContext, cancel := a.guardTransfer(ctx)
	defer cancel(nil)
	if a.isSendingBlocked() {
		a.updateTimer.Reset(holdRetryInterval)
		return a.returnUnsentOutbox(update)
	}
	go func() {
		defer cancel(nil)
		a.waitForPublication(uploadContext, view.Run, update.Round)
	}()

	startTime := time.Now()
	a.onStep("upload.before_send")
	gatedContext := withUploadGate(uploadContext, func() error {
		err := a.releaseOutbox(uploadContext, update)
		if err != nil { // Another coordinator is no remedy.
			cancel(err)
		}
		return err
	})
	result, err := a.cluster.SubmitTimedUpdate(gatedContext, view.Run, update.Content)
	if cause := context.Cause(uploadContext); err != nil && errors.Is(cause, errReleaseNotStored) {
		return cause
	}
	if err != nil && uploadContext.Err() != nil {
		if errors.Is(context.Cause(uploadContext), errSendingBlocked) {
			a.updateTimer.Reset(holdRetryInterval)
		} else if view.Round != nil {
			a.planner.RecordInterruptedUpload(view.View, time.Since(startTime))
		}
		return ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("upload the update of round %d: %w", update.Round, err)
	}
	a.onStep("upload.after_receipt")
	if view.Round != nil {
		a.planner.RecordCommit(time.Since(startTime) - result.TransferTime)
		a.planner.RecordUpload(view.View, result.TransferTime)
	}
	receipt := result.Receipt
	if receipt.Outcome != protocol.OutcomeSaved && receipt.Outcome != protocol.OutcomeStale {
		return fmt.Errorf("the receipt of round %d has the unknown outcome %q", update.Round, receipt.Outcome)
	}
	return a.recordOutcome(update, receipt.Outcome == protocol.OutcomeSaved, &result.Signed)
}

// releaseOutbox returns nil if an upload may send the last byte of outbox, from which on the cluster may save it.
func (a *agent) releaseOutbox(ctx context.Context, update *outbox.Update) error {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	previous := *a.state.Load()
	if ctx.Err() != nil || previous.Run.Update != update {
		return context.Canceled
	}
	if a.isSendingBlocked() {
		return errSendingBlocked
	}
	if !previous.Run.IsOutboxUnsent {
		return nil
	}
	next := previous
	next.Run.ReleaseOutbox()
	if err := a.commitState("release", next); err != nil {
		return fmt.Errorf("%w: %w", errReleaseNotStored, err)
	}
	if ctx.Err() != nil || a.isSendingBlocked() { // It began during the commit, and the last byte is still unsent.
		return errors.Join(errSendingBlocked, a.commitState("release", previous))
	}
	a.onStep("upload.before_last_byte")
	return nil
}

// returnUnsentOutbox makes the round available again if a restriction applies to an outbox that no coordinator can have.
// The next task, delta or update discards the residual. After any other outbox, a second update could be logged as a replay.
func (a *agent) returnUnsentOutbox(update *outbox.Update) error {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	next := *a.state.Load()
	run := &next.Run
	if run.Update != update || !run.IsOutboxUnsent {
		return nil
	}
	if discardReason, err := getDiscardReason(a.directory, next.Exclusions); err != nil || discardReason == "" {
		return err
	}
	record := run.retractOutbox()
	return a.commitState(string(EventReturned), next, record)
}

// retractOutbox returns an outbox with IsOutboxUnsent to the residual, so that its round gives another task.
func (r *runState) retractOutbox() LedgerRecord {
	update := r.Update
	r.RetractOutbox()
	return LedgerRecord{Event: EventReturned, Run: r.ID, Round: update.Round, Update: update.Digest, LevelValue: update.LevelValue}
}

// waitForPublication returns once the round's manifest gives the outcome of an upload.
func (a *agent) waitForPublication(ctx context.Context, run protocol.RunID, round uint32) {
	var view *timedView
	a.waitUntil(ctx, func() bool {
		view = a.view.Load()
		return view.Run != run || view.Version >= round
	})
	if view.Run == run && view.Member.LastSavedRound == round {
		wait.SleepForDuration(ctx, receiptTimeout)
	}
}

// resolveOutbox resolves an outbox without a receipt once its round is published.
func (a *agent) resolveOutbox(ctx context.Context, view *timedView) error {
	if update := a.state.Load().Run.GetOutbox(); update != nil && view.Version >= update.Round {
		return a.resolveByManifest(ctx, update)
	}
	return nil
}

func (a *agent) resolveByManifest(ctx context.Context, update *outbox.Update) error {
	run := &a.state.Load().Run
	manifest, _, err := a.cluster.GetManifest(ctx, run.ID, update.Round)
	if err = cmp.Or(err, manifest.CheckCoverage(run.Member)); err != nil {
		return fmt.Errorf("resolve the update of round %d: %w", update.Round, err)
	}
	saved, isListed := manifest.FindUpdate(run.Member)
	if !isListed || saved.Update == update.Digest {
		return a.recordOutcome(update, isListed, nil)
	}
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	return a.declareLoss(*a.state.Load(), update.Round,
		fmt.Sprintf("the member directory is a copy: round %d saved update %s, but the outbox holds %s", update.Round, saved.Update, update.Digest))
}

// recordOutcome empties the outbox. An update that was not saved returns to the residual.
func (a *agent) recordOutcome(update *outbox.Update, isSaved bool, receipt *protocol.Signed[protocol.Receipt]) error {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	next := *a.state.Load()
	run := &next.Run
	if run.Update != update {
		return errors.New("the outbox changed while it was being resolved")
	}
	record := LedgerRecord{Event: EventReturned, Run: run.ID, Round: update.Round, Update: update.Digest, LevelValue: update.LevelValue, Receipt: receipt}
	if run.ResolveOutbox(isSaved); isSaved {
		record.Event, record.Terms = EventSaved, update.Terms
	}
	if err := a.commitState(string(record.Event), next, record); err != nil {
		return err
	}
	a.logger.Info("update resolved", "round", update.Round, "outcome", record.Event, "bytes", len(update.Content))
	return nil
}

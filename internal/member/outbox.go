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
	"sparsemerge/internal/platform/wait"
)

// receiptTimeout bounds the wait for the receipt of an update whose round is already published.
const receiptTimeout = 10 * time.Second

var errReleaseNotStored = errors.New("the upload cannot be recorded")

// getDueUpdate returns the outbox if the cluster would answer it with a receipt, or nil. An update that the view shows
// as saved is sent again for its receipt. One that an earlier key signed would be logged as a bad signature.
func (r *runState) getDueUpdate(view protocol.View, key ed25519.PrivateKey) *createdUpdate {
	outbox, savedRound := r.getOutbox(), view.Member.LastSavedRound
	if outbox == nil || view.Run != r.ID {
		return nil
	}
	if savedRound == outbox.Round || (view.Version+1 == outbox.Round && view.RoundOpen && savedRound <= r.LastSavedRound && outbox.isSignedWith(key)) {
		return outbox
	}
	return nil
}

func (u *createdUpdate) isSignedWith(key ed25519.PrivateKey) bool {
	header, err := protocol.ParseUpdateHeader(u.content)
	return err == nil && bytes.Equal(header.PublicKey[:], key[ed25519.SeedSize:])
}

// selectUpload returns the due update if the marks allow its upload, or nil. The caller checks isSendingBlocked.
func (a *agent) selectUpload(view *timedView) *createdUpdate {
	current := a.state.Load()
	// A private update leaves only once no restore can hide its ledger entry. An old copy's may have been withheld since.
	if (current.PrivacySequence > 0 && a.isMarkUnrecorded(current)) || a.listMissingMarks() != nil {
		return nil
	}
	return current.Run.getDueUpdate(view.View.View, a.key)
}

// uploadOutbox sends the outbox at once. The replica answers once the update is saved or stale.
func (a *agent) uploadOutbox(ctx context.Context, view *timedView) error {
	outbox := a.selectUpload(view)
	if outbox == nil {
		return nil
	}
	uploadContext, cancel := a.guardTransfer(ctx)
	defer cancel(nil)
	if a.isSendingBlocked() {
		a.updateTimer.Reset(holdRetryInterval)
		return a.returnUnsentOutbox(outbox)
	}
	go func() {
		defer cancel(nil)
		a.waitForPublication(uploadContext, view.Run, outbox.Round)
	}()

	startTime := time.Now()
	a.onStep("upload.before_send")
	gatedContext := withUploadGate(uploadContext, func() error {
		err := a.releaseOutbox(uploadContext, outbox)
		if err != nil { // Another coordinator is no remedy.
			cancel(err)
		}
		return err
	})
	result, err := a.cluster.SubmitTimedUpdate(gatedContext, view.Run, outbox.content)
	if cause := context.Cause(uploadContext); err != nil && errors.Is(cause, errReleaseNotStored) {
		return cause
	}
	if err != nil && uploadContext.Err() != nil {
		if errors.Is(context.Cause(uploadContext), errSendingBlocked) {
			a.updateTimer.Reset(holdRetryInterval)
		} else if view.Round != nil {
			a.cluster.SetLeadTime(a.planner.RecordInterruptedUpload(view.View, time.Since(startTime)))
		}
		return ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("upload the update of round %d: %w", outbox.Round, err)
	}
	a.onStep("upload.after_receipt")
	if view.Round != nil {
		a.cluster.SetLeadTime(a.planner.RecordUpload(view.View, result.TransferTime))
	}
	receipt := result.Receipt
	if receipt.Outcome != protocol.OutcomeSaved && receipt.Outcome != protocol.OutcomeStale {
		return fmt.Errorf("the receipt of round %d has the unknown outcome %q", outbox.Round, receipt.Outcome)
	}
	return a.recordOutcome(outbox, receipt.Outcome == protocol.OutcomeSaved, &result.Signed)
}

// releaseOutbox returns nil if an upload may send the last byte of outbox, from which on the cluster may save it.
func (a *agent) releaseOutbox(ctx context.Context, outbox *createdUpdate) error {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	previous := *a.state.Load()
	if ctx.Err() != nil || previous.Run.Update != outbox {
		return context.Canceled
	}
	if a.isSendingBlocked() {
		return errSendingBlocked
	}
	if !previous.Run.IsOutboxUnsent {
		return nil
	}
	next := previous
	next.Run.IsOutboxUnsent = false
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
func (a *agent) returnUnsentOutbox(outbox *createdUpdate) error {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	next := *a.state.Load()
	run := &next.Run
	if run.Update != outbox || !run.IsOutboxUnsent {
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
	outbox := r.Update
	r.Update, r.LastUpdateRound = nil, outbox.Round-1
	return LedgerRecord{Event: EventReturned, Run: r.ID, Round: outbox.Round, Update: outbox.Digest, LevelValue: outbox.LevelValue}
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
	if outbox := a.state.Load().Run.getOutbox(); outbox != nil && view.Version >= outbox.Round {
		return a.resolveByManifest(ctx, outbox)
	}
	return nil
}

func (a *agent) resolveByManifest(ctx context.Context, outbox *createdUpdate) error {
	run := &a.state.Load().Run
	manifest, _, err := a.cluster.GetManifest(ctx, run.ID, outbox.Round)
	if err = cmp.Or(err, manifest.CheckCoverage(run.Member)); err != nil {
		return fmt.Errorf("resolve the update of round %d: %w", outbox.Round, err)
	}
	saved, isListed := manifest.FindUpdate(run.Member)
	if !isListed || saved.Update == outbox.Digest {
		return a.recordOutcome(outbox, isListed, nil)
	}
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	return a.declareLoss(*a.state.Load(), outbox.Round,
		fmt.Sprintf("the member directory is a copy: round %d saved update %s, but the outbox holds %s", outbox.Round, saved.Update, outbox.Digest))
}

// recordOutcome empties the outbox. An update that was not saved returns to the residual.
func (a *agent) recordOutcome(outbox *createdUpdate, isSaved bool, receipt *protocol.Signed[protocol.Receipt]) error {
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	next := *a.state.Load()
	run := &next.Run
	if run.Update != outbox {
		return errors.New("the outbox changed while it was being resolved")
	}
	record := LedgerRecord{Event: EventReturned, Run: run.ID, Round: outbox.Round, Update: outbox.Digest, LevelValue: outbox.LevelValue, Receipt: receipt}
	if isSaved {
		saved := *outbox
		saved.IsSaved = true
		run.Update, run.LastSavedRound, record.Event = &saved, outbox.Round, EventSaved
		run.SavedSequence, run.IsDecayDue = outbox.Sequence, true
		run.SavedCount++
		record.Terms = outbox.Terms
	} else {
		run.Update = nil
		run.MissedCount++
	}
	if err := a.commitState(string(record.Event), next, record); err != nil {
		return err
	}
	a.logger.Info("update resolved", "round", outbox.Round, "outcome", record.Event, "bytes", len(outbox.content))
	return nil
}

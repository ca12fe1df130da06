package member

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/schedule"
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

// uploader sends the outbox of a run, and records its outcome.
type uploader struct {
	store       *runStore
	marks       *markTracker
	guard       *sendGuard
	losses      *lossDetector
	cluster     *client.Client
	key         ed25519.PrivateKey
	planner     *schedule.Planner
	updateTimer *time.Timer
}

// selectUpload returns the due update if the marks allow its upload, or nil. The caller checks isSendingBlocked.
func (u *uploader) selectUpload(view *timedView) *outbox.Update {
	current := u.store.getState()
	// A private update leaves only once no restore can hide its ledger entry. An old copy's may have been withheld since.
	if (current.PrivacySequence > 0 && !u.marks.isMarkRecorded(current)) || u.marks.listMissingMarks() != nil {
		return nil
	}
	return current.Run.getDueUpdate(view.View.View, u.key)
}

// uploadOutbox sends the outbox at once. The replica answers once the update is saved or stale.
func (u *uploader) uploadOutbox(ctx context.Context, view *timedView) error {
	update := u.selectUpload(view)
	if update == nil {
		return nil
	}
	uploadContext, cancel := u.guard.guardTransfer(ctx)
	defer cancel(nil)
	if u.guard.isSendingBlocked() {
		u.updateTimer.Reset(blockedRetryInterval)
		return u.returnUnsentOutbox(update)
	}
	go func() {
		defer cancel(nil)
		u.waitForPublication(uploadContext, view.Run, update.Round)
	}()

	startTime, startBytes := time.Now(), u.store.link.bytesReceived.Load()
	u.store.onStep("upload.before_send")
	gatedContext := client.WithSendGate(uploadContext, func() error {
		err := u.releaseOutbox(uploadContext, update)
		if err != nil { // Another coordinator is no remedy.
			cancel(err)
		}
		return err
	})
	result, err := u.cluster.SubmitTimedUpdate(gatedContext, view.Run, update.Content)
	u.store.logger.Info("upload ended", "round", update.Round, "bytes", len(update.Content), "outcome", result.Receipt.Outcome,
		"seconds", time.Since(startTime).Seconds(), "transfer_seconds", result.TransferTime.Seconds())
	if cause := context.Cause(uploadContext); err != nil && errors.Is(cause, errReleaseNotStored) {
		return cause
	}
	if err != nil && uploadContext.Err() != nil {
		if errors.Is(context.Cause(uploadContext), errSendingBlocked) {
			u.updateTimer.Reset(blockedRetryInterval)
		} else if view.Round != nil {
			u.planner.RecordInterruptedUpload(view.View, time.Since(startTime)-result.QueueTime)
		}
		return ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("upload the update of round %d: %w", update.Round, err)
	}
	u.store.onStep("upload.after_receipt")
	if view.Round != nil {
		receivedBytes := u.store.link.bytesReceived.Load() - startBytes
		if result.Receipt.Outcome != protocol.OutcomeSaved { // The whole time counts, so that the next upload is earlier or smaller.
			receivedBytes = 0
		}
		u.planner.RecordCommit(time.Since(startTime) - result.TransferTime)
		u.planner.RecordUpload(view.View, result.TransferTime, len(update.Content), receivedBytes)
	}
	receipt := result.Receipt
	if receipt.Outcome != protocol.OutcomeSaved && receipt.Outcome != protocol.OutcomeStale {
		return fmt.Errorf("the receipt of round %d has the unknown outcome %q", update.Round, receipt.Outcome)
	}
	return u.recordOutcome(update, receipt.Outcome == protocol.OutcomeSaved, &result.Signed)
}

// releaseOutbox returns nil if an upload may send the last byte of outbox, from which on the cluster may save it.
func (u *uploader) releaseOutbox(ctx context.Context, update *outbox.Update) error {
	u.store.transitionMutex.Lock()
	defer u.store.transitionMutex.Unlock()
	previous := *u.store.getState()
	if ctx.Err() != nil || previous.Run.Update != update {
		return context.Canceled
	}
	if u.guard.isSendingBlocked() {
		return errSendingBlocked
	}
	if !previous.Run.IsOutboxUnsent {
		return nil
	}
	next := previous
	next.Run.ReleaseOutbox()
	if err := u.store.commitState("release", next); err != nil {
		return fmt.Errorf("%w: %w", errReleaseNotStored, err)
	}
	if ctx.Err() != nil || u.guard.isSendingBlocked() { // It began during the commit, and the last byte is still unsent.
		return errors.Join(errSendingBlocked, u.store.commitState("release", previous))
	}
	u.store.onStep("upload.before_last_byte")
	return nil
}

// returnUnsentOutbox makes the round available again if a restriction applies to an outbox that no coordinator can have.
// The next task, delta or update discards the residual. After any other outbox, a second update could be logged as a replay.
func (u *uploader) returnUnsentOutbox(update *outbox.Update) error {
	u.store.transitionMutex.Lock()
	defer u.store.transitionMutex.Unlock()
	next := *u.store.getState()
	run := &next.Run
	if run.Update != update || !run.IsOutboxUnsent {
		return nil
	}
	if discardReason, err := u.guard.getDiscardReason(next.Exclusions); err != nil || discardReason == "" {
		return err
	}
	record := run.retractOutbox()
	return u.store.commitState(string(EventReturned), next, record)
}

// retractOutbox returns an outbox with IsOutboxUnsent to the residual, so that its round gives another task.
func (r *runState) retractOutbox() LedgerRecord {
	update := r.Update
	r.RetractOutbox()
	return LedgerRecord{Event: EventReturned, Run: r.ID, Round: update.Round, Update: update.Digest, LevelValue: update.LevelValue}
}

// waitForPublication returns once the round's manifest gives the outcome of an upload.
func (u *uploader) waitForPublication(ctx context.Context, run protocol.RunID, round uint32) {
	var view *timedView
	u.store.waitUntil(ctx, func() bool {
		view = u.store.view.Load()
		return view.Run != run || view.Version >= round
	})
	if view.Run == run && view.Member.LastSavedRound == round {
		wait.SleepForDuration(ctx, receiptTimeout)
	}
}

// resolveOutbox resolves an outbox without a receipt once its round is published.
func (u *uploader) resolveOutbox(ctx context.Context, view *timedView) error {
	if update := u.store.getState().Run.GetOutbox(); update != nil && view.Version >= update.Round {
		return u.resolveByManifest(ctx, update)
	}
	return nil
}

func (u *uploader) resolveByManifest(ctx context.Context, update *outbox.Update) error {
	run := &u.store.getState().Run
	manifest, _, err := u.cluster.GetManifest(ctx, run.ID, update.Round)
	if err = cmp.Or(err, manifest.CheckCoverage(run.Member)); err != nil {
		return fmt.Errorf("resolve the update of round %d: %w", update.Round, err)
	}
	saved, isListed := manifest.FindUpdate(run.Member)
	if !isListed || saved.Update == update.Digest {
		return u.recordOutcome(update, isListed, nil)
	}
	u.store.transitionMutex.Lock()
	defer u.store.transitionMutex.Unlock()
	return u.losses.declareLoss(*u.store.getState(), update.Round,
		fmt.Sprintf("the member directory is a copy: round %d saved update %s, but the outbox holds %s", update.Round, saved.Update, update.Digest))
}

// recordOutcome empties the outbox. An update that was not saved returns to the residual.
func (u *uploader) recordOutcome(update *outbox.Update, isSaved bool, receipt *protocol.Signed[protocol.Receipt]) error {
	u.store.transitionMutex.Lock()
	defer u.store.transitionMutex.Unlock()
	next := *u.store.getState()
	run := &next.Run
	if run.Update != update {
		return errors.New("the outbox changed while it was being resolved")
	}
	record := LedgerRecord{Event: EventReturned, Run: run.ID, Round: update.Round, Update: update.Digest, LevelValue: update.LevelValue, Receipt: receipt}
	if run.ResolveOutbox(isSaved); isSaved {
		record.Event, record.Terms = EventSaved, update.Terms
	}
	if err := u.store.commitState(string(record.Event), next, record); err != nil {
		return err
	}
	u.store.logger.Info("update resolved", "round", update.Round, "outcome", record.Event, "bytes", len(update.Content))
	return nil
}

// isReleasedOutboxWithheld takes transitionMutex, because releaseOutbox may undo its commit before it unlocks.
func (u *uploader) isReleasedOutboxWithheld() bool {
	u.store.transitionMutex.Lock()
	defer u.store.transitionMutex.Unlock()
	current := u.store.getState()
	return current.Run.GetOutbox() != nil && !current.Run.IsOutboxUnsent && u.guard.isOutboxWithheld()
}

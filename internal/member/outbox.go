package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/protocol"
)

// receiptTimeout bounds the wait for the receipt of an update whose round is already published.
const receiptTimeout = 10 * time.Second

// uploadOutbox sends the outbox once its advisory hold has passed, unless its round has closed. An update that the view
// shows as saved is sent again for its receipt.
func (a *agent) uploadOutbox(ctx context.Context, view *timedView) error {
	run := &a.state.Load().Run
	outbox := run.getOutbox()
	if outbox == nil {
		return nil
	}
	isDue := view.Version+1 == outbox.Round && view.RoundOpen && view.getRemainder(view.Member.HoldSeconds) == 0
	if savedRound := view.Member.LastSavedRound; savedRound != outbox.Round && (!isDue || savedRound > run.LastSavedRound) {
		return nil
	}
	uploadContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go a.cancelAfterPublication(uploadContext, cancel, run.ID, outbox.Round)

	startTime := time.Now()
	a.onStep("upload.before_send")
	receipt, signed, err := a.cluster.SubmitUpdate(uploadContext, run.ID, outbox.content)
	if err != nil {
		if uploadContext.Err() != nil {
			return ctx.Err()
		}
		return fmt.Errorf("upload the update of round %d: %w", outbox.Round, err)
	}
	a.onStep("upload.after_receipt")
	a.uploadDuration.Store(int64(time.Since(startTime)))
	if receipt.Outcome != protocol.OutcomeSaved && receipt.Outcome != protocol.OutcomeStale {
		return fmt.Errorf("the receipt of round %d has the unknown outcome %q", outbox.Round, receipt.Outcome)
	}
	return a.recordOutcome(outbox, receipt.Outcome == protocol.OutcomeSaved, &signed)
}

// cancelAfterPublication ends an upload whose outcome the round's manifest now gives.
func (a *agent) cancelAfterPublication(ctx context.Context, cancel context.CancelFunc, run protocol.RunID, round uint32) {
	defer cancel()
	var timeout <-chan time.Time
	for {
		changed := a.changes.Subscribe()
		if view := a.view.Load(); timeout == nil && (view.Run != run || view.Version >= round) {
			if view.Run != run || view.Member.LastSavedRound != round {
				return
			}
			timeout = time.After(receiptTimeout)
		}
		select {
		case <-changed:
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// resolveOutbox resolves an outbox without a receipt once its round is published.
func (a *agent) resolveOutbox(ctx context.Context, source model.Source, view *timedView) error {
	if outbox := a.state.Load().Run.getOutbox(); outbox != nil && view.Version >= outbox.Round {
		return a.resolveByManifest(ctx, source, outbox)
	}
	return nil
}

func (a *agent) resolveByManifest(ctx context.Context, source model.Source, outbox *createdUpdate) error {
	run := &a.state.Load().Run
	manifest, _, err := source.GetManifest(ctx, run.ID, outbox.Round)
	if err != nil {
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
		run.SavedCount++
	} else {
		run.Update = nil
		run.MissedCount++
	}
	if err := a.commit(string(record.Event), next, record); err != nil {
		return err
	}
	a.logger.Info("update resolved", "round", outbox.Round, "outcome", record.Event, "bytes", len(outbox.content))
	return nil
}

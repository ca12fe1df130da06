package member

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/platform/durable"
)

const (
	// restrictionPollInterval is how soon a barrier or a restriction ends a transfer.
	restrictionPollInterval = 50 * time.Millisecond
	// blockedRetryInterval is how soon a blocked update is tried again.
	blockedRetryInterval = 250 * time.Millisecond
)

var errSendingBlocked = errors.New("a contract may have been withdrawn")

// sendGuard decides whether what a run has trained may leave the member, and discards it after a restriction.
type sendGuard struct {
	store        *runStore
	restrictions *restrictionRecorder
	barrier      *sendBarrier
	policy       *policyChecker
	// discardCount counts the discards of this process.
	discardCount atomic.Int64
}

// isSendingBlocked reports whether a barrier, a restriction or the policy applies to what was trained so far.
func (g *sendGuard) isSendingBlocked() bool {
	return g.barrier.isActive() || g.isOutboxWithheld() || g.policy.checkPolicy() != nil
}

// restrictionState changes with each new restriction, also while the discard for an earlier one is due.
type restrictionState struct {
	addedCount                          uint64
	discardCount, discardRequestTime    int64
	isLost, isDeclined, requiresPrivacy bool
}

func (g *sendGuard) readRestrictionState() restrictionState {
	current := g.store.getState()
	history, err := checkExclusions(g.store.directory, current)
	result := restrictionState{
		addedCount: history.AddedCount, isLost: err != nil, requiresPrivacy: readPrivacyStatus(g.store.directory, current).isAlwaysRequired(),
		isDeclined: g.policy.checkPolicy() != nil,
	}
	if info, err := os.Stat(filepath.Join(g.store.runDirectory, discardRequestFileName)); err == nil {
		result.discardRequestTime = info.ModTime().UnixNano()
	} else if !errors.Is(err, fs.ErrNotExist) {
		result.isLost = true
	}
	result.discardCount = g.discardCount.Load() // A discard increments it before it deletes the request.
	return result
}

// guardTransfer returns a context that ends at a barrier or a new restriction, also one that begins just before the
// last byte of a request. A transfer is repeated through an outage, so a check at its start is not enough. Call it before that check.
func (g *sendGuard) guardTransfer(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	guarded, cancel := context.WithCancelCause(ctx)
	initial := g.readRestrictionState()
	checkRestrictions := func() error {
		if g.barrier.isActive() || g.readRestrictionState() != initial {
			cancel(errSendingBlocked)
		}
		return context.Cause(guarded)
	}
	go g.store.repeatOnChange(guarded, restrictionPollInterval, func() { _ = checkRestrictions() })
	return client.WithSendGate(guarded, checkRestrictions), cancel
}

// getDiscardReason returns why the residual must be discarded, or "".
func (g *sendGuard) getDiscardReason(history exclusionHistory) (string, error) {
	if history.DiscardEpoch != g.store.getState().Run.DiscardEpoch {
		return "an exclusion pattern or a privacy budget was added", nil
	}
	_, err := os.Stat(filepath.Join(g.store.runDirectory, discardRequestFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return "a contract was withdrawn", err
}

// isOutboxWithheld reports whether the outbox may predate a restriction. The cluster may have saved it already, so it
// is not dropped: returnUnsentOutbox or its round's manifest resolves it, and the next task discards the residual.
func (g *sendGuard) isOutboxWithheld() bool {
	history, err := checkExclusions(g.store.directory, g.store.getState())
	if err != nil {
		return true
	}
	discardReason, _ := g.getDiscardReason(history) // It has a reason with each error.
	return discardReason != ""
}

// applyRestrictions precedes each task and delta. After a new restriction it discards the residual, and the task, whose
// start point contains that residual. The caller holds transitionMutex.
func (g *sendGuard) applyRestrictions() error {
	if err := g.restrictions.recordRestrictions(); err != nil {
		return err
	}
	next := *g.store.getState()
	discardReason, err := g.getDiscardReason(next.Exclusions)
	if err != nil || discardReason == "" || next.Run.GetOutbox() != nil {
		return err
	}
	var records []LedgerRecord
	if next.Run.Residual != nil {
		g.store.logger.Warn("the residual is discarded; saved updates are not affected", "reason", discardReason)
		records = append(records, LedgerRecord{Event: EventDiscarded, Run: next.Run.ID, Reason: discardReason})
	}
	// Only a trainer without privacy, in a round with overlap, trains on after its delta.
	if task := next.Run.Task; task != nil && schedule.IsPipelined(&task.Descriptor) && !readPrivacyStatus(g.store.directory, &next).isPrivateIn(&task.Descriptor) {
		next.Run.DiscardedSequence = next.Run.AcceptedSequence
	}
	next.Run.dropTask()
	next.Run.ClearMass()
	next.Run.Residual, next.Run.DiscardEpoch = nil, next.Exclusions.DiscardEpoch
	next.advanceMark() // A restore cannot bring the residual back.
	g.discardCount.Add(1)
	if err := g.store.commitState("discard", next, records...); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(g.store.runDirectory, discardRequestFileName)); err != nil {
		return err
	}
	return durable.SyncDirectory(g.store.runDirectory)
}

package member

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

// A member restricts what it shares by adding an exclusion pattern, asking for privacy or withdrawing a contract. From
// then on, nothing that was trained earlier may be sent. Restrictions are files and not requests, because they must
// apply before a starting agent uploads its outbox.

// The trainer creates this file when a contract is withdrawn. Its content is ignored.
const discardRequestFileName = "discard-residual"

// readRestrictions returns the current exclusions, and why the residual must be discarded, or "".
func readRestrictions(directory string, current *state) (history exclusionHistory, discardReason string, err error) {
	if history, err = checkExclusions(directory, current); err != nil {
		return history, "", err
	}
	if history.AddedCount > current.Exclusions.AddedCount {
		return history, "an exclusion pattern or a privacy budget was added", nil
	}
	if _, err = os.Stat(filepath.Join(directory, discardRequestFileName)); errors.Is(err, fs.ErrNotExist) {
		return history, "", nil
	}
	return history, "a contract was withdrawn", err
}

// isOutboxWithheld reports whether the outbox may predate a restriction. The cluster may have saved it already, so it
// is not dropped: its round's manifest resolves it, and the next task discards what has returned to the residual.
func isOutboxWithheld(directory string, current *state) bool {
	_, discardReason, err := readRestrictions(directory, current)
	return discardReason != "" || err != nil
}

// applyRestrictions precedes each task and delta. After a new restriction it discards the residual, and the task, whose
// start point contains that residual. The caller holds transitionMutex.
func (a *agent) applyRestrictions() error {
	next := *a.state.Load()
	history, discardReason, err := readRestrictions(a.directory, &next)
	isUnchanged := discardReason == "" && slices.Equal(history.PatternDigests, next.Exclusions.PatternDigests)
	if err != nil || isUnchanged || next.Run.getOutbox() != nil {
		return err
	}
	next.Exclusions = history
	if discardReason == "" {
		return a.commitState("exclusions", next)
	}
	var records []LedgerRecord
	if next.Run.Residual != nil {
		a.logger.Warn("the residual is discarded; saved updates are not affected", "reason", discardReason)
		records = append(records, LedgerRecord{Event: EventDiscarded, Run: next.Run.ID, Reason: discardReason})
	}
	next.Run.Residual, next.Run.Update, next.Run.Task = nil, nil, nil
	next.advanceMark(protocol.StateMark{ExclusionCount: history.AddedCount}) // A restore cannot bring the residual back.
	a.discardCount.Add(1)
	if err := a.commitState("discard", next, records...); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(a.directory, discardRequestFileName)); err != nil {
		return err
	}
	return durable.SyncDirectory(a.directory)
}

package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

// A member restricts what it shares by adding an exclusion pattern, asking for privacy or withdrawing a contract. From
// then on, nothing that was trained earlier may be sent. Restrictions are files and not requests, because they must
// apply before a starting agent uploads its outbox.

// The trainer creates this file when a contract is withdrawn. Its content is ignored.
const discardRequestFileName = "discard-residual"

const restrictionRecordInterval = time.Second

// getDiscardReason returns why the residual must be discarded, or "".
func getDiscardReason(directory string, history exclusionHistory) (string, error) {
	if history.IsDiscardDue {
		return "an exclusion pattern or a privacy budget was added", nil
	}
	_, err := os.Stat(filepath.Join(directory, discardRequestFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return "a contract was withdrawn", err
}

// isOutboxWithheld reports whether the outbox may predate a restriction. The cluster may have saved it already, so it
// is not dropped: returnUnsentOutbox or its round's manifest resolves it, and the next task discards the residual.
func isOutboxWithheld(directory string, current *state) bool {
	history, err := checkExclusions(directory, current)
	if err != nil {
		return true
	}
	discardReason, _ := getDiscardReason(directory, history) // It has a reason with each error.
	return discardReason != ""
}

// watchRestrictions records each restriction until ctx ends, also while there is no run or task.
func (a *agent) watchRestrictions(ctx context.Context) {
	for {
		changed := a.changes.GetChannel()
		a.transitionMutex.Lock()
		err := a.recordRestrictions()
		a.transitionMutex.Unlock()
		if err != nil && protocol.GetCode(err) == "" { // The trainer gets a refusal with its next request.
			a.reportError(fmt.Errorf("record the restrictions: %w", err))
		}
		select {
		case <-changed:
		case <-time.After(restrictionRecordInterval):
		case <-ctx.Done():
			return
		}
	}
}

// recordRestrictions stores the restrictions in the state and its mark, so that a later loss of their files is
// detected. It refuses a directory that has lost one. The caller holds transitionMutex.
func (a *agent) recordRestrictions() error {
	current := a.state.Load()
	found, err := compareRestrictions(a.directory, current, a.key)
	if err != nil {
		return err
	}
	next := *current
	next.Exclusions = found.history
	// Only a mark that the cluster has recorded may advance, or an old copy could overtake the original's generation.
	if found.tag != found.history.Tag || (!found.history.IsTagUnverified && found.history.AddedCount > current.ExclusionCount) {
		if a.view.Load() != nil && !a.isMarkUnrecorded(current) && a.listMissingMarks() == nil {
			next.advanceMark(protocol.StateMark{ExclusionCount: found.history.AddedCount})
			next.Exclusions.Tag = found.tag
		}
	}
	if next.Generation != current.Generation || !reflect.DeepEqual(next.Exclusions, current.Exclusions) {
		if err := a.commitState("exclusions", next); err != nil {
			return err
		}
	}
	return found.loss
}

// applyRestrictions precedes each task and delta. After a new restriction it discards the residual, and the task, whose
// start point contains that residual. The caller holds transitionMutex.
func (a *agent) applyRestrictions() error {
	if err := a.recordRestrictions(); err != nil {
		return err
	}
	next := *a.state.Load()
	discardReason, err := getDiscardReason(a.directory, next.Exclusions)
	if err != nil || discardReason == "" || next.Run.GetOutbox() != nil {
		return err
	}
	var records []LedgerRecord
	if next.Run.Residual != nil {
		a.logger.Warn("the residual is discarded; saved updates are not affected", "reason", discardReason)
		records = append(records, LedgerRecord{Event: EventDiscarded, Run: next.Run.ID, Reason: discardReason})
	}
	if task := next.Run.getOpenTask(); task != nil {
		next.Run.DiscardedTaskRound = task.Descriptor.Round
	}
	next.Run.ClearMass()
	next.Run.Residual, next.Run.Task, next.Exclusions.IsDiscardDue = nil, nil, false
	next.advanceMark() // A restore cannot bring the residual back.
	a.discardCount.Add(1)
	if err := a.commitState("discard", next, records...); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(a.directory, discardRequestFileName)); err != nil {
		return err
	}
	return durable.SyncDirectory(a.directory)
}

package member

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"time"

	"sparsemerge/internal/format/protocol"
)

// A member restricts what it shares by adding an exclusion pattern, asking for privacy or withdrawing a contract. From
// then on, nothing that was trained earlier may be sent. Restrictions are files and not requests, because they must
// apply before a starting agent uploads its outbox.

// The trainer creates this file when a contract is withdrawn. Its content is ignored.
const discardRequestFileName = "discard-residual"

const restrictionRecordInterval = time.Second

// restrictionRecorder stores the restrictions of a member directory in its state.
type restrictionRecorder struct {
	store *stateStore
	marks *markTracker
	key   ed25519.PrivateKey
}

// watchRestrictions records each restriction until ctx ends, also while there is no run or task.
func (r *restrictionRecorder) watchRestrictions(ctx context.Context, reportError func(error)) {
	r.store.repeatOnChange(ctx, restrictionRecordInterval, func() {
		r.store.transitionMutex.Lock()
		err := r.recordRestrictions()
		r.store.transitionMutex.Unlock()
		if err != nil && protocol.GetCode(err) == "" { // The trainer gets a refusal with its next request.
			reportError(fmt.Errorf("record the restrictions: %w", err))
		}
	})
}

// recordRestrictions stores the restrictions in the state and its mark, so that a later loss of their files is
// detected. It refuses a directory that has lost one. The caller holds transitionMutex.
func (r *restrictionRecorder) recordRestrictions() error {
	current := r.store.current.Load()
	found, err := compareRestrictions(r.store.directory, current, r.key)
	if err != nil {
		return err
	}
	next := *current
	next.Exclusions = found.history
	// Only a mark that the cluster has recorded may advance, or an old copy could overtake the original's generation.
	if found.tag != found.history.Tag || (!found.history.IsTagUnverified && found.history.AddedCount > current.ExclusionCount) {
		if r.marks.isMarkRecorded(current) && r.marks.listMissingMarks() == nil {
			next.advanceMark(protocol.StateMark{ExclusionCount: found.history.AddedCount})
			next.Exclusions.Tag = found.tag
		}
	}
	if next.Generation != current.Generation || !reflect.DeepEqual(next.Exclusions, current.Exclusions) {
		if err := r.store.commitDirectory("exclusions", next); err != nil {
			return err
		}
	}
	return found.loss
}

package member

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

// Nothing on a restored machine can reveal the restore, so the cluster keeps each member directory's newest mark, and a
// delta is accepted only once its mark is there. See journal/state-marks.md.

func (s *state) getMark() protocol.StateMark {
	return protocol.StateMark{
		Generation: s.Generation, Nonce: s.Nonce, PrivacySequence: s.PrivacySequence, ExclusionCount: s.ExclusionCount, RestrictionTag: s.Exclusions.Tag,
	}
}

// advanceMark gives the state a new mark that includes its current one and others. It adopts the tag of the newest
// of those that have a generation, which only the cluster's marks do.
func (s *state) advanceMark(others ...protocol.StateMark) {
	var newest protocol.StateMark
	for _, other := range others {
		if other.Generation > newest.Generation {
			newest = other
		}
		s.Generation, s.PrivacySequence = max(s.Generation, other.Generation), max(s.PrivacySequence, other.PrivacySequence)
		s.ExclusionCount = max(s.ExclusionCount, other.ExclusionCount)
	}
	if newest.Generation > 0 {
		s.Exclusions.Tag, s.Exclusions.IsTagUnverified = newest.RestrictionTag, !newest.RestrictionTag.IsZero()
	}
	s.Generation, s.Nonce = s.Generation+1, rand.Uint32()
}

// adoptMarks is advanceMark for the cluster's marks, which the holder of a stolen key may have stored.
func (s *state) adoptMarks(missing []protocol.StateMark) {
	previous := s.PrivacySequence
	s.advanceMark(missing...)
	s.AdoptedPrivacyCount += s.PrivacySequence - previous
}

// listMissingMarks returns the witnessed marks that the state does not include.
func (s *state) listMissingMarks(witnessed ...*protocol.StateMark) (missing []protocol.StateMark) {
	for _, mark := range witnessed {
		if mark != nil && !s.getMark().IncludesMark(*mark) {
			missing = append(missing, *mark)
		}
	}
	return missing
}

// listClusterMarks returns what the cluster has reported. An element is nil without a current report.
func (a *agent) listClusterMarks() []*protocol.StateMark {
	recorded := a.recordedMark.Load() // Loaded first, because publishView forgets it after it has stored a later view.
	if view := a.view.Load(); view != nil {
		return []*protocol.StateMark{view.Member.StateMark, recorded}
	}
	return nil
}

// listMissingMarks returns the evidence that the directory is an old copy.
func (a *agent) listMissingMarks() []protocol.StateMark {
	witnessed := a.listClusterMarks()
	return a.state.Load().listMissingMarks(witnessed...) // Loaded last, so that a concurrent commit is no evidence.
}

// isMarkUnrecorded reports whether the cluster stores marks, but is not known to have that of current.
func (a *agent) isMarkUnrecorded(current *state) bool {
	marks := a.listClusterMarks()
	return marks != nil && marks[0] != nil &&
		!slices.ContainsFunc(marks, func(mark *protocol.StateMark) bool { return mark != nil && mark.IsSameState(current.getMark()) })
}

// recordMarks sends each new mark to the cluster until ctx ends. It runs beside the upload, which it would otherwise delay.
func (a *agent) recordMarks(ctx context.Context) {
	for a.waitUntil(ctx, func() bool { return a.isMarkUnrecorded(a.state.Load()) && a.listMissingMarks() == nil }) {
		startTime := time.Now()
		recorded, err := a.cluster.RecordStateMark(ctx, a.state.Load().getMark())
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			a.reportError(fmt.Errorf("record the state mark: %w", err))
			wait.SleepForDuration(ctx, viewRetryInterval)
			continue
		}
		a.planner.RecordRoundTrip(time.Since(startTime))
		a.recordedMark.Store(&recorded)
		a.changes.NotifySubscribers()
	}
}

// waitForRecordedMark returns nil once the cluster would reveal a rollback of the state.
func (a *agent) waitForRecordedMark(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if a.waitUntil(ctx, func() bool { return a.view.Load() != nil && !a.isMarkUnrecorded(a.state.Load()) }) {
		return nil
	}
	if cause := context.Cause(ctx); protocol.GetCode(cause) == protocol.CodeRevoked {
		return cause
	}
	return protocol.NewRefusal(protocol.CodeUnavailable, "the delta is stored, but the cluster has not recorded its mark; repeat the request")
}

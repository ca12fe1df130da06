package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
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

// markTracker compares the directory's state with the marks that the cluster has reported.
type markTracker struct {
	store *stateStore
	// viewedMark is that of the last view. recordedMark is the last answer to recordMarks, until a later view supersedes it.
	viewedMark, recordedMark atomic.Pointer[protocol.StateMark]
}

// observeView forgets earlierMark, which was recorded before the request for view, because a restore may have lost it.
func (m *markTracker) observeView(view client.View, earlierMark *protocol.StateMark) {
	m.viewedMark.Store(view.Member.StateMark)
	m.recordedMark.CompareAndSwap(earlierMark, nil)
}

// listClusterMarks returns what the cluster has reported. An element is nil without a current report.
func (m *markTracker) listClusterMarks() []*protocol.StateMark {
	recorded := m.recordedMark.Load() // Loaded first, because observeView forgets it last.
	return []*protocol.StateMark{m.viewedMark.Load(), recorded}
}

// listMissingMarks returns the evidence that the directory is an old copy.
func (m *markTracker) listMissingMarks() []protocol.StateMark {
	witnessed := m.listClusterMarks()
	return m.store.current.Load().listMissingMarks(witnessed...) // Loaded last, so that a concurrent commit is no evidence.
}

// isMarkRecorded reports whether the cluster is known to have the mark of current.
func (m *markTracker) isMarkRecorded(current *state) bool {
	return slices.ContainsFunc(m.listClusterMarks(), func(mark *protocol.StateMark) bool { return mark != nil && mark.IsSameState(current.getMark()) })
}

// needsRecording reports whether the state is the member's newest, and the cluster lacks its mark.
func (m *markTracker) needsRecording() bool {
	return m.viewedMark.Load() != nil && !m.isMarkRecorded(m.store.current.Load()) && m.listMissingMarks() == nil
}

// waitForRecordedMark returns nil once the cluster would reveal a rollback of the state.
func (m *markTracker) waitForRecordedMark(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if m.store.waitUntil(ctx, func() bool { return m.isMarkRecorded(m.store.current.Load()) }) {
		return nil
	}
	if cause := context.Cause(ctx); protocol.GetCode(cause) == protocol.CodeRevoked {
		return cause
	}
	return protocol.NewRefusal(protocol.CodeUnavailable, "the cluster has not recorded the mark of the last delta; repeat the request")
}

package legacy

import (
	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/digest"
)

// RecordStateMark advances Member.StateMark, unless Mark is from an older copy of the member's disk.
type RecordStateMark format6.RecordStateMark

func (c *RecordStateMark) applyTo(s *State, _ auditor) {
	const countLimit, valueLimit, stepLimit = 32, 1 << 53, 1 << 16
	member, mark := s.GetMember(c.Member), c.Mark
	stored, isTooLarge := member.StateMark, mark.Generation > valueLimit
	if s.HasFormat(ResultFormatVersion) {
		isTooLarge = mark.Generation > max(valueLimit, stored.Generation+stepLimit) ||
			mark.PrivacySequence > max(valueLimit, stored.PrivacySequence+stepLimit, stored.PrivacySequence)
	} else {
		mark.RestrictionTag = digest.Digest{}
	}
	if !isTooLarge && mark != stored && mark.IncludesMark(stored) && member.Logged.StateMarks < countLimit {
		member.StateMark = mark
		member.Logged.StateMarks++
	}
}

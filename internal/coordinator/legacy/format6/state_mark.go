package format6

import (
	"sparsemerge/internal/format/protocol"
)

const (
	// stateMarkLimit bounds the log entries that one member's marks add per round. An agent sends one.
	stateMarkLimit = 32
	// generationLimit keeps the successor of a stored generation from overflowing.
	generationLimit = 1 << 53
	// generationStepLimit is the largest increase above generationLimit. With it, every stored mark has a valid successor.
	generationStepLimit = 1 << 16
)

// RecordStateMark advances Member.StateMark, unless Mark is from an older copy of the member's disk.
type RecordStateMark struct {
	Member uint32             `json:"member"`
	Mark   protocol.StateMark `json:"mark"`
}

func (c *RecordStateMark) computeDecision(s *State, _ *Command) (decision, error) {
	member, mark := s.GetMember(c.Member), c.Mark
	switch {
	case mark.Generation > max(generationLimit, member.StateMark.Generation+generationStepLimit):
		return decision{}, protocol.NewRefusal(protocol.CodeMalformed, "generation is %d, above the limit of 2^53", mark.Generation)
	case mark.PrivacySequence > max(generationLimit, member.StateMark.PrivacySequence+generationStepLimit, member.StateMark.PrivacySequence):
		return decision{}, protocol.NewRefusal(protocol.CodeMalformed, "privacy_sequence is %d, above the limit of 2^53", mark.PrivacySequence)
	case mark == member.StateMark || !mark.IncludesMark(member.StateMark):
		return decision{}, nil
	case member.Logged.StateMarks >= stateMarkLimit:
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "the state mark changed %d times since the last version; wait for the next", stateMarkLimit)
	}
	return newEffect(func(auditor) {
		member.StateMark = mark
		member.Logged.StateMarks++
	}), nil
}

package legacy

import (
	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/protocol"
)

// Withdraw removes a member, at its own request, from the roster of every later round of a run.
type Withdraw format6.Withdraw

func (c *Withdraw) applyTo(s *State, log auditor) {
	if run := s.GetLastRun(); run != nil && run.ID == c.Run && !run.Participants[c.Member].IsWithdrawn {
		run.changeParticipant(c.Member, func(participant *Participant) {
			participant.IsWithdrawn, participant.WithdrawalReason = true, format6.TruncateDetail(c.Reason)
		})
		log(protocol.AuditRecord{Event: protocol.EventWithdrawn, Run: run.ID, Round: run.GetVersion() + 1, Member: c.Member, Detail: c.Reason})
	}
}

// cancelWithdrawal follows a new invitation, because a thief may have withdrawn the member with its earlier key.
func (s *State) cancelWithdrawal(member uint32) {
	if run := s.GetLastRun(); run != nil && run.Participants[member].IsWithdrawn && s.HasFormat(ResultFormatVersion) {
		run.changeParticipant(member, func(participant *Participant) { participant.IsWithdrawn, participant.WithdrawalReason = false, "" })
	}
}

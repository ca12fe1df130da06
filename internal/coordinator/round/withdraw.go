package round

import "sparsemerge/internal/format/protocol"

// A member may announce an absence until it has rejoined absenceLimit times since the run's last version, and decline until
// declineLimit. That bounds its log entries and audit records. A return is never refused, because the run may need the member.
const absenceLimit, declineLimit = 16, 32

// Withdraw removes a member, at its own request, from the roster of every later round of a run.
type Withdraw struct {
	Run    protocol.RunID `json:"run"`
	Member uint32         `json:"member"`
	Reason string         `json:"reason"`
	// IsDecline makes the withdrawal temporary. It also covers the open round, to which the member sends nothing.
	IsDecline bool `json:"is_decline,omitzero"`
	// IsAway marks a temporary withdrawal as an ordinary absence.
	IsAway bool `json:"is_away,omitzero"`
	// IsRejoin ends a temporary withdrawal instead.
	IsRejoin bool `json:"is_rejoin,omitzero"`
}

func (c *Withdraw) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err == nil && run.IsArchived && c.IsAway { // The announcement has crossed the creation of the next run.
		run = s.GetCurrentRun(run.Experiment)
	}
	if run == nil || run.IsArchived {
		return decision{}, err
	}
	participant := run.Participants[c.Member]
	if c.IsRejoin {
		return c.decideRejoin(run), nil
	}
	if isStronger := (participant.IsDeclining && !c.IsDecline) || (participant.IsAway && !c.IsAway); participant.IsWithdrawn && !isStronger {
		return decision{}, nil
	}
	if count := participant.Logged.Rejoins; (c.IsAway && count >= absenceLimit) || (c.IsDecline && count >= declineLimit) {
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "the member has rejoined %d times since the last version; wait for the next", count)
	}
	return newEffect(func(log auditor) {
		run.changeParticipant(c.Member, func(participant *Participant) {
			participant.IsWithdrawn, participant.IsDeclining, participant.WithdrawalReason = true, c.IsDecline, TruncateDetail(c.Reason)
			participant.IsAway, participant.IsJoining = c.IsAway, false
		})
		if c.IsDecline && run.Round != nil {
			run.deselectMember(c.Member)
			run.settleUpdates()
			s.closeWithoutDecliners(run)
		}
		log(protocol.AuditRecord{Event: protocol.EventWithdrawn, Run: run.ID, Round: run.GetVersion() + 1, Member: c.Member, Detail: c.Reason})
	}), nil
}

func (c *Withdraw) decideRejoin(run *Run) decision {
	if !run.Participants[c.Member].IsDeclining {
		return decision{}
	}
	return newEffect(func(log auditor) {
		run.changeParticipant(c.Member, func(participant *Participant) { participant.Logged.Rejoins++ })
		run.cancelWithdrawal(c.Member)
		log(protocol.AuditRecord{Event: protocol.EventRejoined, Run: run.ID, Round: run.GetVersion() + 1, Member: c.Member})
	})
}

// cancelWithdrawal also follows a new invitation, because a thief may have withdrawn the member with its earlier key.
func (r *Run) cancelWithdrawal(member uint32) {
	if r.Participants[member].IsWithdrawn {
		r.changeParticipant(member, func(participant *Participant) {
			participant.IsWithdrawn, participant.IsDeclining, participant.IsAway, participant.WithdrawalReason = false, false, false, ""
			participant.HasLegacyDecline = false
		})
	}
}

// closeWithoutDecliners closes the open round if it has the quorum of the present members that have neither left it nor been
// suspended or revoked, or its roster has too few left to save an update. It would otherwise last until its deadline. The minimum
// is never lowered. Members that are only away may return to the round, so it does not close empty unless another could open.
func (s *State) closeWithoutDecliners(run *Run) {
	round, remainingCount, presentCount, awayCount := run.Round, 0, 0, 0
	for member := range round.Roster {
		participant, memberState := run.Participants[member], s.GetMember(member).State
		isRemoved := memberState == protocol.MemberSuspended || memberState == protocol.MemberRevoked
		if round.HasArrived(member) || (!participant.IsDeclining && !round.Withdrawn.HasMember(member) && !isRemoved) {
			if remainingCount++; round.Present.HasMember(member) {
				presentCount++
			}
		} else if participant.IsAway {
			awayCount++
		}
	}
	if round.Closed || remainingCount == len(round.Roster) {
		return
	}
	minimumCount := max(1, round.Descriptor.MinimumUpdates)
	quorumCount, _ := protocol.RunSettings{QuorumPercent: round.QuorumPercent, MinimumUpdates: minimumCount}.ComputeQuorum(presentCount)
	if round.HasTimedOut() && round.CountArrivedUpdates() >= quorumCount {
		run.endPriority()
		run.settleUpdates()
	}
	if len(round.Saved) > 0 {
		round.Closed = round.Closed || (len(round.Saved) >= quorumCount && round.Uploaders.countPrioritySlots(0) == 0)
		return
	}
	round.Closed = remainingCount+awayCount < minimumCount || (remainingCount < minimumCount && run.CanOpenRound(s.ListRunMembers(run), false))
}

// getDisclosure returns the disclosure that run offers to member.
func (s *State) getDisclosure(run *Run, member *Member) *protocol.Disclosure {
	var members MemberSet
	if run.Round != nil {
		members = run.Round.Members
	} else {
		members = NewMemberSet(s.ListRunMembers(run))
	}
	memberCount := members.CountMembers()
	if !members.HasMember(member.ID) {
		memberCount++
	}
	return new(run.Settings.GetDisclosure(run.ID, memberCount))
}

package format6

import "sparsemerge/internal/format/protocol"

// rejoinLimit bounds the log entries and audit records that one member's temporary withdrawals add per version.
const rejoinLimit = 16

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
	if err != nil || run.IsArchived {
		return decision{}, err
	}
	participant := run.Participants[c.Member]
	if c.IsRejoin {
		return c.decideRejoin(s, run)
	}
	if isStronger := (participant.IsDeclining && !c.IsDecline) || (participant.IsAway && !c.IsAway); participant.IsWithdrawn && !isStronger {
		return decision{}, nil
	}
	// The limit applies here and not to the return, without which a run might never publish another version.
	if c.IsAway && s.GetMember(c.Member).Logged.Rejoins >= rejoinLimit {
		return decision{}, refuseRejoinLimit()
	}
	return newEffect(func(log auditor) {
		run.changeParticipant(c.Member, func(participant *Participant) {
			participant.IsWithdrawn, participant.IsDeclining, participant.WithdrawalReason = true, c.IsDecline, TruncateDetail(c.Reason)
			participant.IsAway = c.IsAway
		})
		if c.IsDecline && run.Round != nil {
			run.deselectMember(c.Member)
			run.settleUpdates()
			s.closeWithoutDecliners(run)
		}
		log(protocol.AuditRecord{Event: protocol.EventWithdrawn, Run: run.ID, Round: run.GetVersion() + 1, Member: c.Member, Detail: c.Reason})
	}), nil
}

func (c *Withdraw) decideRejoin(s *State, run *Run) (decision, error) {
	member := s.GetMember(c.Member)
	if !run.Participants[c.Member].IsDeclining {
		return decision{}, nil
	}
	if member.Logged.Rejoins >= rejoinLimit && !run.Participants[c.Member].IsAway {
		return decision{}, refuseRejoinLimit()
	}
	return newEffect(func(log auditor) {
		member.Logged.Rejoins++
		run.cancelWithdrawal(c.Member)
		log(protocol.AuditRecord{Event: protocol.EventRejoined, Run: run.ID, Round: run.GetVersion() + 1, Member: c.Member})
	}), nil
}

func refuseRejoinLimit() error {
	return protocol.NewRefusal(protocol.CodeConflict, "the member has rejoined %d times since the last version; wait for the next", rejoinLimit)
}

// cancelWithdrawal also follows a new invitation, because a thief may have withdrawn the member with its earlier key.
func (r *Run) cancelWithdrawal(member uint32) {
	if r.Participants[member].IsWithdrawn {
		r.changeParticipant(member, func(participant *Participant) {
			participant.IsWithdrawn, participant.IsDeclining, participant.IsAway, participant.WithdrawalReason = false, false, false, ""
		})
	}
}

// closeWithoutDecliners closes the open round if it has the quorum of the members that have not declined it, or those are
// too few to save an update. It would otherwise last until its deadline. The minimum is never lowered. Members that are
// only away may return to the round, so it does not close empty unless another could open.
func (s *State) closeWithoutDecliners(run *Run) {
	round, remainingCount, awayCount := run.Round, 0, 0
	for member := range round.Roster {
		if participant := run.Participants[member]; round.hasArrived(member) || !participant.IsDeclining {
			remainingCount++
		} else if participant.IsAway {
			awayCount++
		}
	}
	if round.Closed || remainingCount == len(round.Roster) {
		return
	}
	quorumCount, _ := run.Settings.ComputeQuorum(remainingCount)
	if round.HasTimedOut() && round.CountArrivedUpdates() >= quorumCount {
		run.endPriority()
		run.settleUpdates()
	}
	if len(round.Saved) > 0 {
		round.Closed = round.Closed || (len(round.Saved) >= quorumCount && round.Uploaders.countPrioritySlots(0) == 0)
		return
	}
	minimumCount := max(1, round.Descriptor.MinimumUpdates)
	rosterCount, availableCount, _ := s.CountRunMembers(run)
	round.Closed = remainingCount+awayCount < minimumCount || (remainingCount < minimumCount && rosterCount >= run.Settings.CountRequiredMembers(availableCount, false))
}

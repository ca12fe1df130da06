package round

import "sparsemerge/internal/format/protocol"

// Each rule that counts members uses one of two sets. See journal/two-sets-of-members.md.
//
//   - Safety counts the run's members, present or not: ListRunMembers, fixed for a round in Round.Members.
//   - Pace counts those that are present and ready: ListPresentMembers, fixed for a round in Round.Present.
//
// Between them lies the roster, which only grants the right to send an update.

// offlineRoundCount is the number of rounds that a member must miss without any contact to be offline. The loss of a server
// makes members absent for a moment, and must not lower the quorum.
const offlineRoundCount = 3

// silentDeadlineCount is the number of rounds that a member in contact must let reach their deadline to be silent. One such
// round can be the servers' fault.
const silentDeadlineCount = 2

// HasMember reports whether member belongs to the run. One that is away, silent or declining does. One that is suspended,
// has withdrawn for good, has a legacy decline, or has enrolled during the run and not caught up yet does not.
func (r *Run) HasMember(member *Member) bool {
	participant := r.Participants[member.ID]
	return member.State == protocol.MemberActive && r.IncludesMember(member.ID) && !participant.IsJoining && !participant.HasLegacyDecline && !r.hasDeparted(member.ID)
}

// AdmitsMember reports whether member belongs to the roster of the round that follows the newest version.
func (r *Run) AdmitsMember(member *Member) bool {
	return r.HasMember(member) && !r.Participants[member.ID].IsWithdrawn
}

// ListRunMembers returns the ids of the members of run, in ascending order.
func (s *State) ListRunMembers(run *Run) (members []uint32) {
	for _, member := range s.Members {
		if run.HasMember(member) {
			members = append(members, member.ID)
		}
	}
	return members
}

// ListRoster returns those of the run's members that AdmitsMember accepts.
func (r *Run) ListRoster(runMembers []uint32) (roster []uint32) {
	for _, member := range runMembers {
		if !r.Participants[member].IsWithdrawn {
			roster = append(roster, member)
		}
	}
	return roster
}

// ListPresentMembers returns the members of roster that are neither offline nor silent. It returns the whole roster on the planned
// clock, if those members cannot reach minimumUpdates, as after an outage, and with a quorum of 100%, which asks for every member.
func (r *Run) ListPresentMembers(roster []uint32, minimumUpdates int) (present []uint32) {
	fullWeightCount := 0
	for _, member := range roster {
		if participant := r.Participants[member]; participant.AbsentRoundCount < offlineRoundCount && participant.MissedDeadlineCount < silentDeadlineCount {
			if present = append(present, member); !r.Screening.State.IsWeightLimited(member) {
				fullWeightCount++
			}
		}
	}
	if r.Settings.PlannedClock || r.Settings.QuorumPercent == 100 || fullWeightCount < minimumUpdates {
		return roster
	}
	return present
}

// countAbsentRound follows a round that the participant has missed. One that waited until its deadline makes an absent member
// offline at once. It counts against a member in contact only if it has saved others' updates, which shows that the servers worked.
func (p *Participant) countAbsentRound(missed *Round) {
	switch hasReachedDeadline := missed.Elapsed >= missed.GetDeadline(); {
	case p.IsAbsent && hasReachedDeadline:
		p.AbsentRoundCount = offlineRoundCount
	case p.IsAbsent:
		p.AbsentRoundCount = min(p.AbsentRoundCount+1, offlineRoundCount)
	case hasReachedDeadline && len(missed.Saved) > 0:
		p.MissedDeadlineCount = min(p.MissedDeadlineCount+1, silentDeadlineCount)
	}
}

// CanOpenRound reports whether the next roster reaches minimum_updates. The further members that the first round needs may be away.
func (r *Run) CanOpenRound(runMembers []uint32, isFirstRound bool) bool {
	rosterCount, awayCount := len(r.ListRoster(runMembers)), 0
	for _, member := range runMembers {
		if r.Participants[member].IsAway {
			awayCount++
		}
	}
	return r.Settings.CountMissingMembers(len(runMembers), rosterCount, awayCount, isFirstRound) <= 0
}

// markJoining keeps a member that has just enrolled out of each run that has begun without it, until it is first ready.
func (s *State) markJoining(member uint32) {
	for _, run := range s.ListCurrentRuns() {
		isEligible := run.Participants[member].EligibleCount > 0 || (run.Round != nil && run.Round.Roster[member] > 0)
		if hasBegun := run.Round != nil || run.GetVersion() > 0; hasBegun && !isEligible && run.IncludesMember(member) {
			run.changeParticipant(member, func(participant *Participant) {
				participant.IsJoining, participant.IsAbsent = true, true
				if run.Ending != protocol.RunFinished { // A member that enrols between two runs has missed no round.
					participant.AbsentRoundCount = offlineRoundCount
				}
			})
		}
	}
}

// copyAbsences returns the participants of a run that replaces previous, which may be nil. A stopped agent could not
// announce its absence again. Offline members and newcomers that have not caught up are offline until they are ready.
// Silent members are present again, because they may meet the new run's deadline.
func copyAbsences(previous *Run) map[uint32]Participant {
	participants := map[uint32]Participant{}
	if previous == nil {
		return participants
	}
	for member, participant := range previous.Participants {
		switch {
		case participant.IsAway:
			participants[member] = Participant{IsAbsent: true, IsWithdrawn: true, IsDeclining: true, IsAway: true, WithdrawalReason: participant.WithdrawalReason}
		case participant.AbsentRoundCount >= offlineRoundCount:
			participants[member] = Participant{IsAbsent: true, AbsentRoundCount: offlineRoundCount}
		}
	}
	return participants
}

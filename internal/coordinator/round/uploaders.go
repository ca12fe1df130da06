package round

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Uploaders are the members that the leader has selected for a round, and whose updates have not arrived yet. The other
// members are on standby. See journal/selected-uploaders.md.
type Uploaders struct {
	// Selected includes Behind, which missed the last round, and that includes Overdue, which must not miss this one.
	Selected MemberSet `json:"selected,omitempty"`
	Behind   MemberSet `json:"behind,omitempty"`
	Overdue  MemberSet `json:"overdue,omitempty"`
	// SpareCount members of Behind may miss the quorum, so that a few late updates delay no round.
	SpareCount int `json:"spare_count,omitzero"`
	// Timeout is the elapsed time from which any quorum of updates closes the round.
	Timeout time.Duration `json:"timeout,omitzero"`
	// TargetSpread is the time before Round.Target over which the members' own targets are spread.
	TargetSpread time.Duration `json:"target_spread,omitzero"`
	// CallsSubstitutes ends every standby. CheckedCount updates had arrived at CheckTime, when the leader last considered that.
	CallsSubstitutes bool          `json:"calls_substitutes,omitzero"`
	CheckTime        time.Duration `json:"check_time,omitzero"`
	CheckedCount     int           `json:"checked_count,omitzero"`
	// MissingCount updates of the quorum were missing at the call, and substitutes have sent SubstituteCount of them. Both
	// are 0 if most were missing, which more selected members would not have prevented.
	MissingCount    int `json:"missing_count,omitzero"`
	SubstituteCount int `json:"substitute_count,omitzero"`
}

func (u *Uploaders) removeMember(member uint32) {
	u.Selected.removeMember(member)
	u.Behind.removeMember(member)
	u.Overdue.removeMember(member)
}

// countPrioritySlots returns the slots of the quorum that remain for Behind and Overdue once the update of member has arrived.
func (u *Uploaders) countPrioritySlots(member uint32) int {
	countOthers := func(set MemberSet) int {
		if set.HasMember(member) {
			return set.CountMembers() - 1
		}
		return set.CountMembers()
	}
	return max(countOthers(u.Overdue), countOthers(u.Behind)-u.SpareCount)
}

// getMemberTarget differs between members and rounds, so that the servers get a steady flow of updates. Overdue members go first.
func (r *Round) getMemberTarget(member uint32) time.Duration {
	if r.Uploaders.Overdue.HasMember(member) {
		return r.Target - r.Uploaders.TargetSpread
	}
	hash := digest.ComputeSHA256(binary.LittleEndian.AppendUint32(slices.Clone(r.ChecksumKey[:]), member))
	return r.Target - r.Uploaders.TargetSpread*time.Duration(hash[0])/math.MaxUint8
}

// HasTimedOut reports whether the committed time has reached Uploaders.Timeout.
func (r *Round) HasTimedOut() bool { return r.Elapsed >= r.Uploaders.Timeout }

// CountArrivedUpdates returns the number of saved and pending updates.
func (r *Round) CountArrivedUpdates() int { return len(r.Saved) + len(r.Pending) }

// HasArrived reports whether the update of member is saved or pending.
func (r *Round) HasArrived(member uint32) bool {
	_, isSaved := r.Saved[member]
	_, isPending := r.Pending[member]
	return isSaved || isPending
}

// needsSubstitutes reports whether the selected members are late, or too few to complete the round.
func (r *Round) needsSubstitutes() bool {
	selectedCount := r.Uploaders.Selected.CountMembers()
	return r.Uploaders.CallsSubstitutes || r.CountArrivedUpdates()+selectedCount < r.Descriptor.QuorumCount || selectedCount < r.countMissingUpdates()
}

// isOnStandby reports whether the open round does not need the update of member.
func (r *Round) isOnStandby(member uint32) bool {
	return r.isUnselected(member) && !r.needsSubstitutes()
}

// isUnselected reports whether a member of the roster is neither selected nor has sent its update.
func (r *Round) isUnselected(member uint32) bool {
	return r.Roster[member] > 0 && !r.Uploaders.Selected.HasMember(member) && !r.HasArrived(member)
}

// deselectMember ends the turn of a member that will not upload in the unpublished round.
func (r *Run) deselectMember(member uint32) {
	if r.Round == nil || r.Round.Closed {
		return
	}
	if r.Round.Uploaders.Behind.HasMember(member) {
		r.changeParticipant(member, func(participant *Participant) { participant.LastTurnRound = r.Round.Descriptor.Round })
	}
	r.Round.Uploaders.removeMember(member)
}

// endPriority ends the turn of each member that is behind, and counts its timeout. If the quorum was late too and needed no
// substitutes, the servers were slow, and a timeout counts only from the third missed round on.
func (r *Run) endPriority() {
	uploaders, quorumCount := &r.Round.Uploaders, r.Round.Descriptor.QuorumCount
	wasCongested := uploaders.SpareCount > 0 && !uploaders.CallsSubstitutes && uploaders.CheckedCount < quorumCount && r.Round.CountArrivedUpdates() >= quorumCount
	for _, member := range uploaders.Behind.ListMembers() {
		if !wasCongested || r.Participants[member].MissedStreak > 1 {
			r.changeParticipant(member, func(participant *Participant) { participant.TimeoutCount++ })
		}
		r.deselectMember(member)
	}
}

// CountExtraUploaders returns how many further members two of the recent rounds have needed. A single failure adds none.
func (r *Run) CountExtraUploaders() int {
	counts := r.RecentExtraCounts
	slices.Sort(counts[:])
	return counts[len(counts)-2]
}

func (r *Run) recordSubstitutes(round *Round) {
	count := round.Uploaders.SubstituteCount
	if count > 0 {
		count += r.CountExtraUploaders()
	}
	r.RecentExtraCounts[int(round.Descriptor.Round)%len(r.RecentExtraCounts)] = count
}

// LeadTimes summarize how long the members in contact report that they need from the end of training to the end of an upload.
type LeadTimes struct {
	Median  time.Duration `json:"median"`
	Longest time.Duration `json:"longest"`
}

// RecordContacts commits which members have lost or regained contact. An absent member is not selected.
type RecordContacts struct {
	Run       protocol.RunID `json:"run"`
	Present   []uint32       `json:"present,omitempty"`
	Absent    []uint32       `json:"absent,omitempty"`
	LeadTimes *LeadTimes     `json:"lead_times,omitempty"`
}

func (c *RecordContacts) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.Ending != "" || (len(c.Present)+len(c.Absent) == 0 && c.LeadTimes == nil) {
		return decision{}, err
	}
	return newEffect(func(auditor) {
		if c.LeadTimes != nil {
			run.LeadTimes = *c.LeadTimes
		}
		for _, member := range c.Present {
			run.changeParticipant(member, func(participant *Participant) {
				participant.IsAbsent, participant.AbsentRoundCount, participant.IsJoining = false, 0, false
			})
			if run.IsAwaitingTrainers() && run.AdmitsMember(s.GetMember(member)) {
				run.Round.AwaitsTrainers = false
			}
		}
		for _, member := range c.Absent {
			run.changeParticipant(member, func(participant *Participant) { participant.IsAbsent = true })
			run.deselectMember(member)
		}
		run.settleUpdates()
	}), nil
}

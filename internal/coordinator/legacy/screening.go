package legacy

import (
	"cmp"
	"math"

	"sparsemerge/internal/format/protocol"
)

// Screening is the replicated state of the screening of updates.
type Screening struct {
	State ScreeningState `json:"state"`
	// Version is the newest version whose updates have been screened.
	Version uint32 `json:"version"`
	// Revision counts the changes of State, so that a result computed before a reinstatement is discarded.
	Revision uint64 `json:"revision"`
}

func (s *Screening) clearEvidence(member uint32) {
	delete(s.State.EvidenceSums, member)
	delete(s.State.NoiseSums, member)
	s.Revision++
}

// Screen commits the screening of a published round. Weight limits apply to rosters that are formed later.
type Screen struct {
	Run         protocol.RunID `json:"run"`
	Version     uint32         `json:"version"`
	Revision    uint64         `json:"revision"`
	State       ScreeningState `json:"state"`
	Suspensions []Suspension   `json:"suspensions,omitempty"`
	// SuspensionEnd is the version whose publication ends Suspensions.
	SuspensionEnd uint32 `json:"suspension_end,omitzero"`
}

func (c *Screen) applyTo(s *State, log auditor) {
	run := s.GetLastRun()
	if run == nil || run.ID != c.Run || run.Screening.Revision != c.Revision {
		return
	}
	c.logWeightLimits(s, run, log)
	run.Screening = Screening{State: c.State, Version: c.Version, Revision: c.Revision + 1}
	for _, suspension := range c.Suspensions {
		if member := s.GetMember(suspension.Member); member.State == protocol.MemberActive {
			member.State, member.StateReason = protocol.MemberSuspended, suspension.Reason
			s.limitSuspension(member, cmp.Or(c.SuspensionEnd, c.Version+legacySuspensionLength))
			s.removeFromOpenRound(run, member.ID)
			if s.HasFormat(ResultFormatVersion) {
				run.changeParticipant(member.ID, func(participant *Participant) { participant.LastSuspensionRound = c.Version })
			}
			log(protocol.AuditRecord{Event: protocol.EventScreened, Run: run.ID, Round: c.Version, Member: member.ID, Detail: suspension.Reason})
		}
	}
	s.removeInactiveVoters()
}

// logWeightLimits records the members whose weight limit the command starts or ends.
func (c *Screen) logWeightLimits(s *State, run *Run, log auditor) {
	for _, member := range s.Members {
		if isLimited := c.State.IsWeightLimited(member.ID); isLimited != run.Screening.State.IsWeightLimited(member.ID) {
			event := protocol.EventWeightRestored
			if isLimited {
				event = protocol.EventWeightLimited
			}
			log(protocol.AuditRecord{Event: event, Run: run.ID, Round: c.Version, Member: member.ID})
		}
	}
}

// removeFromOpenRound applies a suspension to the round that opened while the previous one was screened. It does nothing
// if that round has already stored an update of member, or if the other members in contact cannot reach its quorum.
func (s *State) removeFromOpenRound(run *Run, member uint32) {
	round := run.Round
	if !s.HasFormat(StateMarkFormatVersion) || round == nil || round.Closed {
		return
	}
	presentCount := 0
	for other := range round.Roster {
		if other != member && !run.Participants[other].IsAbsent {
			presentCount++
		}
	}
	if !round.hasStoredUpdate(member) && presentCount >= round.Descriptor.QuorumCount {
		run.releaseReservation(member)
		delete(round.Reservations.Deferred, member)
		if s.HasFormat(PolicyFormatVersion) {
			round.RemovedWeight += uint64(round.Roster[member])
		}
		delete(round.Roster, member)
	}
}

// limitSuspension makes the suspension of member end with the publication of version.
func (s *State) limitSuspension(member *Member, version uint32) {
	if !s.HasFormat(ReservationFormatVersion) {
		return
	}
	member.SuspensionEnd = version
	s.updateActivity(member.ID, func(activity *MemberActivity) {
		activity.SuspensionCount++
		activity.LastSuspensionReason = member.StateReason
	})
}

// hasSuspensionEnded reports whether the publication of version ends an automatic suspension of the member.
func (m *Member) hasSuspensionEnded(version uint32) bool {
	return m.SuspensionEnd > 0 && m.SuspensionEnd <= version
}

func (s *State) endSuspensions(log auditor, version uint32) {
	for _, member := range s.Members {
		if member.hasSuspensionEnded(version) {
			member.endSuspension(log)
		}
	}
}

func (m *Member) endSuspension(log auditor) {
	m.setSuspended(false)
	m.StateReason, m.SuspensionEnd = "", 0
	log(protocol.AuditRecord{Event: protocol.EventSuspensionEnded, Member: m.ID})
}

// endScreening ends every weight limit and automatic suspension, and discards a screening that is in progress.
func (s *State) endScreening(run *Run, log auditor) {
	(&Screen{Version: run.GetVersion()}).logWeightLimits(s, run, log)
	run.Screening = Screening{Version: run.GetVersion(), Revision: run.Screening.Revision + 1}
	s.endSuspensions(log, math.MaxUint32)
}

package legacy

import (
	"time"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/protocol"
)

// Reservations are the slots of a round's quorum that only the Awaited members may take. Without them the same slow
// members would miss every quorum. A Tick ends them, at the elapsed time Until or later.
type Reservations struct {
	Awaited map[uint32]bool `json:"awaited"`
	Until   time.Duration   `json:"until"`
	// IsEnforced is false in a round of BaseFormatVersion, where the order is only advice.
	IsEnforced bool `json:"is_enforced,omitzero"`
	// UploadTime is the duration of one upload on the slowest supported link.
	UploadTime time.Duration `json:"upload_time,omitzero"`
	// Deferred has the members whose valid update waits for a slot.
	Deferred map[uint32]bool `json:"held,omitempty"`
	// QuorumTime is the elapsed time of the first Tick after a quorum of updates had arrived, or 0.
	QuorumTime time.Duration `json:"quorum_time,omitzero"`
	legacyExpiry
}

// expireReservations frees every reserved slot, and records which members were too late.
func (r *Run) expireReservations() {
	for member := range r.Round.Reservations.Awaited {
		r.changeParticipant(member, func(participant *Participant) {
			participant.LastExpiredRound = r.Round.Descriptor.Round
			participant.ExpiredCount++
		})
	}
	clear(r.Round.Reservations.Awaited)
}

// releaseReservation frees the slot of a member that will not use it.
func (r *Run) releaseReservation(member uint32) {
	if r.Round != nil && r.Round.Reservations.IsEnforced {
		delete(r.Round.Reservations.Awaited, member)
	}
}

// CountReservedSlots returns the number of slots that only awaited members may take.
func (r *Round) CountReservedSlots() int {
	if !r.Reservations.IsEnforced {
		return 0
	}
	return len(r.Reservations.Awaited)
}

// countFreeSlots returns the slots of the quorum that are neither taken nor reserved.
func (r *Round) countFreeSlots() int {
	count := r.Descriptor.QuorumCount - len(r.Saved) - r.CountReservedSlots()
	for _, pending := range r.Pending {
		if pending.HasSlot {
			count--
		}
	}
	return count
}

// hasSlotFor reports whether the update of member need not wait.
func (r *Round) hasSlotFor(member uint32) bool {
	if r.CountReservedSlots() == 0 || r.Reservations.Awaited[member] {
		// Pending updates do not count here, so nearly empty ones cannot keep out those that minimum_updates needs.
		return r.Descriptor.QuorumCount != len(r.Saved)
	}
	return r.countFreeSlots() > 0
}

// RecordDeferral records that a member's valid update has arrived and found no slot. It does not replicate the update.
type RecordDeferral struct {
	Run    protocol.RunID `json:"run"`
	Round  uint32         `json:"round"`
	Member uint32         `json:"member"`
}

func (c *RecordDeferral) applyTo(s *State, _ auditor) {
	_, round := s.findRound(c.Run, c.Round)
	if round == nil || round.Closed || round.CountReservedSlots() == 0 || round.HasQuorumArrived() {
		return
	}
	if !round.hasStoredUpdate(c.Member) {
		round.markDeferred(c.Member)
	}
}

func (r *Round) markDeferred(member uint32) {
	if r.Reservations.Deferred == nil {
		r.Reservations.Deferred = map[uint32]bool{}
	}
	r.Reservations.Deferred[member] = true
}

// HasQuorumArrived reports whether the round would have its quorum without reservations.
func (r *Round) HasQuorumArrived() bool {
	return len(r.Saved)+len(r.Pending)+len(r.Reservations.Deferred) >= r.Descriptor.QuorumCount
}

// RecordContacts commits which members have lost or regained contact. An absent member gets no reservation.
type RecordContacts format6.RecordContacts

func (c *RecordContacts) applyTo(s *State, _ auditor) {
	run := s.findRun(c.Run)
	if run == nil || run.Ending != "" {
		return
	}
	for _, member := range c.Present {
		run.changeParticipant(member, func(participant *Participant) { participant.IsAbsent = false })
		if run.Round != nil && !run.Round.Closed {
			run.Round.AwaitsTrainers = false
		}
	}
	for _, member := range c.Absent {
		run.changeParticipant(member, func(participant *Participant) {
			if participant.IsAbsent = true; s.HasFormat(ResultFormatVersion) && run.Round != nil && run.Round.Reservations.Awaited[member] {
				participant.LastReservedRound = run.Round.Descriptor.Round
			}
		})
		run.releaseReservation(member)
	}
}

package round

import (
	"time"

	"sparsemerge/internal/format/protocol"
)

// Reservations are the slots of a round's quorum that only the Awaited members may take. Without them the same slow
// members would miss every quorum. A Tick ends them, at the elapsed time Until or later.
type Reservations struct {
	Awaited map[uint32]bool `json:"awaited"`
	Until   time.Duration   `json:"until"`
	// UploadTime is the duration of one upload on the slowest supported link.
	UploadTime time.Duration `json:"upload_time,omitzero"`
	// Held has the members whose valid update waits for a slot.
	Held map[uint32]bool `json:"held,omitempty"`
	// QuorumTime is the elapsed time of the first Tick after a quorum of updates had arrived, or 0.
	QuorumTime time.Duration `json:"quorum_time,omitzero"`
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
	if r.Round != nil {
		delete(r.Round.Reservations.Awaited, member)
	}
}

// CountReservedSlots returns the number of slots that only awaited members may take.
func (r *Round) CountReservedSlots() int {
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

// CountAvailableSlots returns how many slots of an open round the member competes for. With 0 its update must wait.
func (s *State) CountAvailableSlots(id protocol.RunID, number, member uint32) int {
	_, round := s.findRound(id, number)
	switch {
	case round == nil || round.Closed:
		return 0
	case round.CountReservedSlots() == 0 || round.Reservations.Awaited[member]:
		// Pending updates do not count here, so nearly empty ones cannot keep out those that minimum_updates needs.
		return round.Descriptor.QuorumCount - len(round.Saved)
	}
	return max(0, round.countFreeSlots())
}

// RecordDeferral records that a member's valid update has arrived and found no slot. It does not replicate the update.
type RecordDeferral struct {
	Run    protocol.RunID `json:"run"`
	Round  uint32         `json:"round"`
	Member uint32         `json:"member"`
}

func (c *RecordDeferral) computeDecision(s *State, _ *Command) (decision, error) {
	_, round := s.findRound(c.Run, c.Round)
	if round == nil || round.Closed || round.CountReservedSlots() == 0 || round.HasQuorumArrived() {
		return decision{}, nil
	}
	_, isSaved := round.Saved[c.Member]
	if _, isPending := round.Pending[c.Member]; isSaved || isPending || round.Reservations.Held[c.Member] {
		return decision{}, nil
	}
	return newEffect(func(auditor) { round.markHeld(c.Member) }), nil
}

func (r *Round) markHeld(member uint32) {
	if r.Reservations.Held == nil {
		r.Reservations.Held = map[uint32]bool{}
	}
	r.Reservations.Held[member] = true
}

// HasQuorumArrived reports whether the round would have its quorum without reservations.
func (r *Round) HasQuorumArrived() bool {
	return len(r.Saved)+len(r.Pending)+len(r.Reservations.Held) >= r.Descriptor.QuorumCount
}

// RecordContacts commits which members have lost or regained contact. An absent member gets no reservation.
type RecordContacts struct {
	Run     protocol.RunID `json:"run"`
	Present []uint32       `json:"present,omitempty"`
	Absent  []uint32       `json:"absent,omitempty"`
}

func (c *RecordContacts) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.Ending != "" || len(c.Present)+len(c.Absent) == 0 {
		return decision{}, err
	}
	return newEffect(func(auditor) {
		for _, member := range c.Present {
			run.changeParticipant(member, func(participant *Participant) { participant.IsAbsent = false })
			if run.IsAwaitingTrainers() {
				run.Round.AwaitsTrainers = false
			}
		}
		for _, member := range c.Absent {
			run.changeParticipant(member, func(participant *Participant) {
				if participant.IsAbsent = true; run.Round != nil && run.Round.Reservations.Awaited[member] {
					participant.LastReservedRound = run.Round.Descriptor.Round
				}
			})
			run.releaseReservation(member)
		}
	}), nil
}

package round

import (
	"time"

	"sparsemerge/internal/format/protocol"
)

// RecordDeferral records that a member's valid update has arrived and found no slot. It does not replicate the update.
type RecordDeferral struct {
	Run    protocol.RunID `json:"run"`
	Round  uint32         `json:"round"`
	Member uint32         `json:"member"`
}

func (c *RecordDeferral) computeDecision(s *State, _ *Command) (decision, error) {
	_, round := s.findRound(c.Run, c.Round)
	if round == nil || round.Closed || round.countReservedSlots() == 0 || round.hasQuorumArrived() {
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

// hasQuorumArrived reports whether the round would have its quorum without reservations.
func (r *Round) hasQuorumArrived() bool {
	return len(r.Saved)+len(r.Pending)+len(r.Reservations.Held) >= r.Descriptor.QuorumCount
}

func (r *Round) getLatestExpiry() time.Duration {
	return r.GetDeadline() * reservationDeadlinePercent / 100
}

// GetNextExpiry returns the elapsed time from which a Tick changes the reservations or, if there are none, closes the round.
func (r *Round) GetNextExpiry() time.Duration {
	switch {
	case r.countReservedSlots() == 0:
		return r.GetDeadline()
	case r.Reservations.ExtendedUntil > 0:
		return r.Reservations.ExtendedUntil
	case r.Reservations.IsOverdue && !r.hasQuorumArrived():
		return r.getLatestExpiry()
	}
	return r.Reservations.Until
}

// expireReservations frees the reserved slots once their time has passed. If the quorum itself is late, the servers or
// most members are slower than the settings imply. Unless IsStrict, the awaited members may then be twice as late as the quorum.
func (r *Run) expireReservations() {
	round, reservations := r.Round, &r.Round.Reservations
	if round.countReservedSlots() == 0 || round.Elapsed < reservations.Until {
		return
	}
	switch {
	case !round.hasQuorumArrived():
		reservations.IsOverdue = true
	case reservations.IsStrict || reservations.ExtendedUntil > 0:
	case reservations.IsOverdue:
		reservations.ExtendedUntil = min(2*round.Elapsed-reservations.Until+reservations.Slack, round.getLatestExpiry())
	case reservations.Slack > 0:
		reservations.ExtendedUntil = min(reservations.Until+reservations.Slack, round.getLatestExpiry())
	}
	if round.Elapsed < round.GetNextExpiry() {
		return
	}
	for member := range reservations.Awaited {
		r.changeParticipant(member, func(participant *Participant) {
			participant.LastExpiredRound = round.Descriptor.Round
			participant.ExpiredCount++
		})
	}
	clear(reservations.Awaited)
}

package legacy

import (
	"time"

	"sparsemerge/internal/format/protocol"
)

// Tick commits the monotonic time that has elapsed in a round. It closes the round at its deadline, or once its quorum
// cannot be saved.
type Tick struct {
	Run                 protocol.RunID `json:"run"`
	Round               uint32         `json:"round"`
	Elapsed             time.Duration  `json:"elapsed"`
	ExpiresReservations bool           `json:"expires_reservations,omitzero"`
	// IsIdle adds the time since the previous tick to Round.IdleTime.
	IsIdle bool `json:"is_idle,omitzero"`
}

func (c *Tick) applyTo(s *State, _ auditor) {
	run, round := s.findRound(c.Run, c.Round)
	if round == nil || round.Closed || c.Elapsed <= round.Elapsed {
		return
	}
	interval := c.Elapsed - round.Elapsed
	// This uses the state before the tick, so held updates have one tick interval after the expiry to become pending.
	closesEmpty := s.HasFormat(StateMarkFormatVersion) && run.isMinimumUnreachable() && (!s.HasFormat(ResultFormatVersion) || !run.hasOutstandingUpdate())
	round.Elapsed, round.Closed = c.Elapsed, c.Elapsed >= round.GetDeadline() || closesEmpty
	if !s.HasFormat(PolicyFormatVersion) {
		run.expireLegacyReservations()
		return
	}
	if c.IsIdle {
		round.IdleTime += interval
	}
	if round.Reservations.QuorumTime == 0 && round.HasQuorumArrived() {
		round.Reservations.QuorumTime = c.Elapsed
	}
	if c.ExpiresReservations {
		run.expireReservations()
	}
}

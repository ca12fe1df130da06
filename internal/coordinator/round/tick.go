package round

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

func (c *Tick) computeDecision(s *State, _ *Command) (decision, error) {
	run, round := s.findRound(c.Run, c.Round)
	if round == nil || round.Closed || c.Elapsed <= round.Elapsed {
		return decision{}, nil
	}
	return newEffect(func(auditor) {
		interval := c.Elapsed - round.Elapsed
		// This uses the state before the tick, so held updates have one tick interval after the expiry to become pending.
		closesEmpty := run.isMinimumUnreachable() && !run.hasOutstandingUpdate()
		round.Elapsed, round.Closed = c.Elapsed, c.Elapsed >= round.GetDeadline() || closesEmpty || run.isCompleteWithoutDecliners()
		if c.IsIdle {
			round.IdleTime += interval
		}
		if round.Reservations.QuorumTime == 0 && round.HasQuorumArrived() {
			round.Reservations.QuorumTime = c.Elapsed
		}
		if c.ExpiresReservations {
			run.expireReservations()
		}
	}), nil
}

package round

import (
	"time"

	"sparsemerge/internal/format/protocol"
)

// Tick commits the monotonic time that has elapsed in a round. It closes the round at its deadline, or once its quorum
// cannot be saved.
type Tick struct {
	Run     protocol.RunID `json:"run"`
	Round   uint32         `json:"round"`
	Elapsed time.Duration  `json:"elapsed"`
	// IsIdle adds the time since the previous tick to Round.IdleTime.
	IsIdle bool `json:"is_idle,omitzero"`
}

func (c *Tick) computeDecision(s *State, _ *Command) (decision, error) {
	run, round := s.findRound(c.Run, c.Round)
	if round == nil || round.Closed || c.Elapsed <= round.Elapsed {
		return decision{}, nil
	}
	return newEffect(func(auditor) {
		if c.IsIdle {
			round.IdleTime += c.Elapsed - round.Elapsed
		}
		// This uses the state before the tick, so that an update that was sent at the timeout still counts.
		closesEmpty := run.isMinimumUnreachable()
		missingCount := round.Descriptor.QuorumCount - round.countArrivedUpdates()
		if !round.HasTimedOut() && c.Elapsed >= round.Uploaders.Timeout && 2*missingCount <= round.Descriptor.QuorumCount {
			round.Uploaders.MissingCount = max(0, missingCount)
		}
		round.Elapsed = c.Elapsed
		run.settleUpdates()
		round.Closed = round.Closed || c.Elapsed >= round.GetDeadline() || closesEmpty
		s.closeWithoutDecliners(run)
	}), nil
}

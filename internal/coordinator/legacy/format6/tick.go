package format6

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
	// ChecksProgress records the count of updates, from which the leader decides on a later CallsSubstitutes.
	ChecksProgress   bool `json:"checks_progress,omitzero"`
	CallsSubstitutes bool `json:"calls_substitutes,omitzero"`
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
		uploaders, missingCount := &round.Uploaders, round.Descriptor.QuorumCount-round.CountArrivedUpdates()
		if c.ChecksProgress {
			uploaders.CheckTime, uploaders.CheckedCount = c.Elapsed, round.CountArrivedUpdates()
		}
		if c.CallsSubstitutes && !uploaders.CallsSubstitutes {
			if uploaders.CallsSubstitutes = true; 2*missingCount <= round.Descriptor.QuorumCount {
				uploaders.MissingCount = max(0, missingCount)
			}
		}
		round.Elapsed = c.Elapsed
		run.settleUpdates()
		round.Closed = round.Closed || c.Elapsed >= round.GetDeadline() || closesEmpty
		s.closeWithoutDecliners(run)
	}), nil
}

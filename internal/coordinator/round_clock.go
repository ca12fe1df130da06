package coordinator

import (
	"time"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
)

// isOutage reports whether the cluster had no quorum from the last tick of current until the elapsed time. No member was
// then in contact, and nothing could record that.
func isOutage(current *round.Round, elapsed time.Duration) bool {
	return elapsed-current.Elapsed > policy.OutageTimeout
}

// roundClock counts the monotonic time of the current round on every replica, so that a new leader continues it.
// A replica applies a tick only after the leader measured it, so the clock never runs ahead and never shortens a round.
type roundClock struct {
	phase roundPhase
	start time.Time
	// closeTime is the elapsed time at which the closed round closed.
	closeTime time.Duration
}

type roundPhase struct {
	round    uint32
	isClosed bool
	// isStopped is true while the round awaits trainers.
	isStopped bool
}

func (c *roundClock) getElapsedTime() time.Duration {
	if c.phase.isStopped {
		return 0
	}
	return time.Since(c.start)
}

func (c *roundClock) observeRound(run *round.Run, now time.Time) {
	if run.Round == nil {
		return
	}
	phase := roundPhase{round: run.Round.Descriptor.Round, isClosed: run.Round.Closed, isStopped: run.IsAwaitingTrainers()}
	start := now
	if !phase.isClosed {
		start = now.Add(-run.Round.Elapsed)
	} else if phase != c.phase {
		if c.closeTime = run.Round.Elapsed; c.phase == (roundPhase{round: phase.round}) && !isOutage(run.Round, now.Sub(c.start)) {
			c.closeTime = max(c.closeTime, now.Sub(c.start))
		}
	}
	if phase != c.phase || start.Before(c.start) {
		c.phase, c.start = phase, start
	}
}

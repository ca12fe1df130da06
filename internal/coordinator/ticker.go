package coordinator

import (
	"context"
	"time"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
)

// ticker is the task that commits the elapsed time of a run's open round.
type ticker struct {
	run *runMachine
	log *commandLog
	// opening describes the servers when this replica first saw the open round.
	opening serverSummary
}

type serverSummary struct {
	round     uint32
	term      uint64
	slowCount int
}

// hasLostServer reports whether the leader has changed or a store has been dropped since the round opened.
func (t *ticker) hasLostServer(state *round.State, current *round.Round) bool {
	summary := serverSummary{current.Descriptor.Round, t.log.node.GetStatus().Term, len(state.Stores.ListSlowAddresses())}
	if summary.round != t.opening.round {
		t.opening = summary
	}
	return summary.term != t.opening.term || summary.slowCount > t.opening.slowCount
}

// planTick returns the open round's next tick and the time until it is due: once per tickInterval, and at each expiry.
// A follower's tick is due one interval later. It is needed only if the follower has counted an outage that a restarted
// leader has not.
func (t *ticker) planTick() (tick *round.Tick, delay time.Duration) {
	delay = tickInterval
	t.run.readRun(func(state *round.State, run *round.Run) {
		if elapsed := t.run.clock.getElapsedTime(); run.Round != nil && !run.Round.Closed {
			tick = policy.PlanTick(run, elapsed)
			tick.IsIdle = tick.IsIdle || isOutage(run.Round, elapsed)
			delay = min(run.Round.Elapsed+tickInterval, policy.GetNextEvent(run)) - elapsed
			if t.hasLostServer(state, run.Round) && !run.Round.Uploaders.CallsSubstitutes && run.Round.Target > 0 {
				// The uploads that are missing at the target time were lost with that server.
				delay, tick.CallsSubstitutes = min(delay, run.Round.Target-elapsed), elapsed >= run.Round.Target
			}
		}
	})
	if !t.log.node.IsLeader() {
		delay += tickInterval
	}
	return tick, delay
}

func (t *ticker) getTickDelay() time.Duration {
	_, delay := t.planTick()
	return delay
}

func (t *ticker) commitElapsedTime(ctx context.Context) error {
	tick, delay := t.planTick()
	if delay <= 0 && !t.log.node.IsLeader() {
		// On a follower that is behind, the tick stays due however often it is committed.
		if err := t.log.waitForBarrier(ctx); err != nil {
			return err
		}
		tick, delay = t.planTick()
	}
	if delay > 0 {
		return nil
	}
	_, err := t.log.executeCommand(ctx, &round.Command{Tick: tick})
	return err
}

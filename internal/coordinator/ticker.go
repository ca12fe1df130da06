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
}

// planTick returns the open round's next tick and the time until it is due: once per tickInterval, and at each expiry.
// A follower's tick is due one interval later. It is needed only if the follower has counted an outage that a restarted
// leader has not.
func (t *ticker) planTick() (tick *round.Tick, delay time.Duration) {
	delay = tickInterval
	t.run.readRun(func(_ *round.State, run *round.Run) {
		if elapsed := t.run.clock.getElapsedTime(); run.Round != nil && !run.Round.Closed {
			tick = policy.PlanTick(run, elapsed)
			tick.IsIdle = tick.IsIdle || isOutage(run.Round, elapsed)
			delay = min(run.Round.Elapsed+tickInterval, policy.GetNextEvent(run)) - elapsed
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

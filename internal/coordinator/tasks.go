package coordinator

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/round"
)

const (
	tickInterval         = time.Second
	quorumProbeInterval  = 500 * time.Millisecond
	failureRetryInterval = 100 * time.Millisecond
	failureLogInterval   = 10 * time.Second
)

// task is background work. Each step derives what is due from the state, so a failed step is simply repeated.
type task struct {
	name         string
	isLeaderOnly bool
	// interval is the longest time between steps. With followsProgress, a change of round also starts one.
	interval        time.Duration
	followsProgress bool
	step            func(context.Context) error
}

func (c *coordinator) startTasks(ctx context.Context, group *errgroup.Group) {
	publisher := &publisher{coordinator: c}
	for _, work := range []task{
		{name: "probe quorum", interval: quorumProbeInterval, step: c.probeQuorum},
		{name: "count refusals", interval: time.Second, step: c.flushCounts},
		{name: "follow versions", interval: pollInterval, followsProgress: true, step: c.followVersions},
		{name: "commit elapsed time", isLeaderOnly: true, interval: pollInterval, step: c.commitElapsedTime},
		{name: "advance round", isLeaderOnly: true, interval: pollInterval, followsProgress: true, step: publisher.advanceRound},
		{name: "screen members", isLeaderOnly: true, interval: time.Second, followsProgress: true, step: c.screenMembers},
		{name: "archive audit log", isLeaderOnly: true, interval: time.Second, step: c.archiveAudit},
	} {
		group.Go(func() error {
			c.runTask(ctx, work)
			return nil
		})
	}
}

func (c *coordinator) runTask(ctx context.Context, work task) {
	var lastLogged time.Time
	for ctx.Err() == nil {
		interval := work.interval
		var progress <-chan struct{}
		if work.followsProgress {
			progress = c.machine.watchProgress()
		}
		if !work.isLeaderOnly || c.node.IsLeader() {
			if err := work.step(ctx); err != nil && ctx.Err() == nil {
				interval, progress = failureRetryInterval, nil
				if time.Since(lastLogged) > failureLogInterval {
					lastLogged = time.Now()
					c.Logger.Warn("background task failed and will be repeated", "task", work.name, "error", err)
				}
			}
		}
		select {
		case <-ctx.Done():
		case <-progress:
		case <-time.After(interval):
		}
	}
}

// probeQuorum maintains isConnected, and releases the waiting members of a replica that has lost its quorum.
func (c *coordinator) probeQuorum(ctx context.Context) error {
	err := c.waitForBarrier(ctx)
	if wasConnected := c.isConnected.Swap(err == nil); wasConnected && err != nil {
		c.machine.wakeWatchers()
	}
	return err
}

// commitElapsedTime replicates the open round's clock once per tickInterval, and at its deadline.
func (c *coordinator) commitElapsedTime(ctx context.Context) error {
	var tick *round.Tick
	c.machine.readWithClock(func(state *round.State, elapsed time.Duration) {
		run := state.GetLastRun()
		if run == nil || run.Round == nil || run.Round.Closed {
			return
		}
		if elapsed-run.Round.Elapsed >= tickInterval || elapsed.Seconds() >= run.Settings.DeadlineSeconds {
			tick = &round.Tick{Run: run.ID, Round: run.Round.Descriptor.Round, Elapsed: elapsed}
		}
	})
	if tick == nil {
		return nil
	}
	_, err := c.execute(ctx, &round.Command{Tick: tick})
	return err
}

package coordinator

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
)

const (
	tickInterval         = time.Second
	quorumProbeInterval  = 500 * time.Millisecond
	failureRetryInterval = 100 * time.Millisecond
	failureLogInterval   = 10 * time.Second
	// eventDelay lets a task handle a burst of events in one step.
	eventDelay = 15 * time.Millisecond
)

// task is background work. Each step derives what is due from the state, so a failed step is simply repeated.
type task struct {
	name         string
	isLeaderOnly bool
	step         func(context.Context) error
	// getInterval returns the longest time until the next step; nil means one second.
	getInterval func() time.Duration
	// With followsProgress, a change of the round or of the leader starts a step at once.
	followsProgress bool
	// events, if set, starts a step after eventDelay.
	events <-chan struct{}
}

func (c *coordinator) startTasks(ctx context.Context, group *errgroup.Group) {
	publisher := &publisher{service: c, machine: c.machine, node: c.node, pool: c.pool, weights: &c.weights, logger: c.Logger}
	follower := c.newVersionFollower()
	opener := &roundOpener{machine: c.machine, collectReadiness: c.collectReadiness, executeCommand: c.executeCommand}
	contacts := &contactRecorder{machine: c.machine, queryPeers: c.queryPeers, executeCommand: c.executeCommand}
	for _, work := range []task{
		{name: "probe quorum", step: c.probeQuorum, getInterval: func() time.Duration { return quorumProbeInterval }},
		{name: "count refusals", step: c.flushCounts, getInterval: func() time.Duration { return countFlushInterval }},
		c.newMembershipTask(),
		c.newStoreTask(),
		{name: "request signing key", step: c.requestSigningKey, followsProgress: true},
		{name: "follow versions", step: follower.followVersions, getInterval: follower.getInterval, followsProgress: true},
		{name: "commit elapsed time", step: c.commitElapsedTime, getInterval: c.getTickDelay, followsProgress: true},
		{name: "open round", isLeaderOnly: true, step: opener.openRound, getInterval: opener.getInterval, followsProgress: true, events: c.machine.enrolments},
		{name: "record contacts", isLeaderOnly: true, step: contacts.recordContacts},
		{name: "advance round", isLeaderOnly: true, step: publisher.advanceRound, followsProgress: true, events: c.machine.admissions},
		{name: "screen members", isLeaderOnly: true, step: newScreener(c).screenMembers, followsProgress: true},
		{name: "record selection", isLeaderOnly: true, step: c.recordSelection, followsProgress: true, events: c.machine.evaluations},
		{name: "upgrade state", isLeaderOnly: true, step: c.upgradeState, followsProgress: true},
		{name: "revoke retired replicas", isLeaderOnly: true, step: c.revokeRetiredReplicas, followsProgress: true},
		{name: "archive audit log", isLeaderOnly: true, step: c.archiveAudit},
		{name: "archive manifests", isLeaderOnly: true, step: c.archiveManifests},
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
		interval := time.Second
		var progress, events <-chan struct{}
		if work.followsProgress {
			progress = c.machine.watchProgress()
		}
		if !work.isLeaderOnly || c.node.IsLeader() {
			err := work.step(ctx)
			if events = work.events; work.getInterval != nil {
				interval = work.getInterval()
			}
			if err != nil && ctx.Err() == nil {
				interval, progress, events = failureRetryInterval, nil, nil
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
		case <-events:
			select {
			case <-progress:
			case <-time.After(eventDelay):
			}
		}
	}
}

// probeQuorum maintains isConnected. It releases the waiting members of a replica that has lost its quorum, and starts
// the tasks of a new leader: an election outlasts the probe interval, so a probe is pending when one ends.
func (c *coordinator) probeQuorum(ctx context.Context) error {
	err := c.waitForReadIndex(ctx, barrierTimeout)
	isConnected, isLeader := err == nil, c.node.IsLeader()
	wasConnected, wasLeader := c.isConnected.Swap(isConnected), c.wasLeader.Swap(isLeader)
	if isConnected != wasConnected || isLeader != wasLeader {
		c.machine.wakeWatchers()
	}
	return err
}

// planTick returns the open round's next tick and the time until it is due: once per tickInterval, and at each expiry.
// A follower's tick is due one interval later. It is needed only if the follower has counted an outage that a restarted
// leader has not.
func (c *coordinator) planTick() (tick *round.Tick, delay time.Duration) {
	delay = tickInterval
	c.machine.readWithClock(func(state *round.State, elapsed time.Duration) {
		if run := state.GetLastRun(); run != nil && run.Round != nil && !run.Round.Closed {
			tick = policy.PlanTick(run, elapsed)
			tick.IsIdle = tick.IsIdle || isOutage(run.Round, elapsed)
			delay = min(run.Round.Elapsed+tickInterval, policy.GetNextEvent(run)) - elapsed
		}
	})
	if !c.node.IsLeader() {
		delay += tickInterval
	}
	return tick, delay
}

func (c *coordinator) getTickDelay() time.Duration {
	_, delay := c.planTick()
	return delay
}

func (c *coordinator) commitElapsedTime(ctx context.Context) error {
	tick, delay := c.planTick()
	if delay <= 0 && !c.node.IsLeader() {
		// On a follower that is behind, the tick stays due however often it is committed.
		if err := c.waitForBarrier(ctx); err != nil {
			return err
		}
		tick, delay = c.planTick()
	}
	if delay > 0 {
		return nil
	}
	_, err := c.executeCommand(ctx, &round.Command{Tick: tick})
	return err
}

package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"time"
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

// runTasks returns once ctx has ended, and with it every task.
func runTasks(ctx context.Context, log *commandLog, logger *slog.Logger, tasks []task) {
	var group sync.WaitGroup
	for _, work := range tasks {
		group.Go(func() { work.repeatSteps(ctx, log, logger) })
	}
	group.Wait()
}

func (t task) repeatSteps(ctx context.Context, log *commandLog, logger *slog.Logger) {
	var lastLogged time.Time
	for ctx.Err() == nil {
		interval := time.Second
		var progress, events <-chan struct{}
		if t.followsProgress {
			progress = log.machine.watchProgress()
		}
		if !t.isLeaderOnly || log.node.IsLeader() {
			err := t.step(ctx)
			if events = t.events; t.getInterval != nil {
				interval = t.getInterval()
			}
			if err != nil && ctx.Err() == nil {
				interval, progress, events = failureRetryInterval, nil, nil
				if time.Since(lastLogged) > failureLogInterval {
					lastLogged = time.Now()
					logger.Warn("background task failed and will be repeated", "task", t.name, "error", err)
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

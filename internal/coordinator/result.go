package coordinator

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

const (
	// minorityEvaluationTimeout is how long a minority of the trainers can delay a run's result. A majority can until the
	// run's deadline, because damage in the last version would go unnoticed without it.
	minorityEvaluationTimeout = time.Minute
	evaluationPollInterval    = 200 * time.Millisecond
)

// newResultHandler records a result at its first request, so that every evaluation until then counts.
func (c *coordinator) newResultHandler() handler {
	var recordings singleflight.Group
	return func(call *apiCall) (any, error) {
		id, err := call.parseRun()
		if err != nil {
			return nil, err
		}
		if result, err := c.readResult(id); !result.IsPending {
			return result, err
		}
		ctx, cancel := context.WithTimeout(call.request.Context(), viewTimeout)
		defer cancel()
		select {
		case outcome := <-recordings.DoChan(id.String(), func() (any, error) { return c.recordResult(context.WithoutCancel(ctx), id) }):
			if outcome.Err != nil {
				return nil, outcome.Err
			}
		case <-ctx.Done():
		}
		return c.readResult(id)
	}
}

func (c *coordinator) readResult(id protocol.RunID) (result protocol.RunResult, err error) {
	c.machine.readState(func(state *round.State) {
		var run *round.Run
		if run, err = state.FindRun(id); err == nil {
			result = run.GetResult()
			result.IsPending = state.IsResultPending(run)
		}
	})
	return result, err
}

// recordResult first waits for the running trainers to evaluate the last version.
func (c *coordinator) recordResult(ctx context.Context, id protocol.RunID) (round.Result, error) {
	for start := time.Now(); ; time.Sleep(evaluationPollInterval) {
		readiness, command := c.collectReadiness(ctx), round.RecordResult{Run: id}
		var timeout time.Duration
		c.machine.readState(func(state *round.State) {
			run, _ := state.FindRun(id) // Runs are never deleted.
			awaited, reportCount := run.ListAwaitedEvaluators()
			running := slices.DeleteFunc(slices.Clone(awaited), func(member uint32) bool { _, hasTrainer := readiness[member]; return !hasTrainer })
			switch command.RunResult = run.GetResult(); {
			case len(awaited) == 0 || !state.IsResultPending(run):
			case len(running) == 0: // A restarted replica has lost its contacts.
				timeout = absenceDelay
			case len(running) < reportCount:
				timeout = minorityEvaluationTimeout
			default:
				timeout = max(minorityEvaluationTimeout, run.GetDeadline())
			}
		})
		if time.Since(start) >= timeout {
			return c.executeCommand(ctx, &round.Command{RecordResult: &command})
		}
	}
}

package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	// lastEvaluationTimeout is how long members that do not evaluate the last version can delay a run's result.
	lastEvaluationTimeout  = time.Minute
	evaluationPollInterval = 200 * time.Millisecond
)

// resultServer holds one replica's wait for the evaluations of a run's last version, which all its requests share.
type resultServer struct {
	*coordinator
	mutex   sync.Mutex
	run     protocol.RunID
	version uint32
	done    <-chan struct{}
}

func (c *coordinator) newResultHandler() handler {
	return (&resultServer{coordinator: c}).handleResult
}

func (c *resultServer) readResult(id protocol.RunID) (result protocol.RunResult, awaited []uint32, err error) {
	err = c.machine.readRun(id, func(run *round.Run) error {
		result, awaited = run.GetResult(), run.ListAwaitedEvaluators()
		return nil
	})
	return result, awaited, err
}

func (c *resultServer) handleResult(call *apiCall) (any, error) {
	id, err := call.parseRun()
	if err != nil {
		return nil, err
	}
	result, awaited, err := c.readResult(id)
	if len(awaited) == 0 {
		return result, err
	}
	ctx, cancel := context.WithTimeout(call.request.Context(), viewTimeout)
	defer cancel()
	select {
	case <-c.watchEvaluations(ctx, id, result.LastVersion):
		result, _, err = c.readResult(id)
	case <-ctx.Done():
		result.IsPending = true
	}
	return result, err
}

// watchEvaluations returns a channel that is closed once no awaited member has a trainer, or after lastEvaluationTimeout.
func (c *resultServer) watchEvaluations(ctx context.Context, id protocol.RunID, version uint32) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.run == id && c.version == version {
		return c.done
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastEvaluationTimeout)
	c.run, c.version, c.done = id, version, ctx.Done()
	go func() {
		defer cancel()
		for wait.SleepForDuration(ctx, evaluationPollInterval) {
			readiness := c.collectReadiness(ctx)
			_, awaited, _ := c.readResult(id) // Runs are never deleted.
			if !slices.ContainsFunc(awaited, func(member uint32) bool { _, hasTrainer := readiness[member]; return hasTrainer }) {
				return
			}
		}
	}()
	return c.done
}

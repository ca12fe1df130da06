package coordinator

import (
	"context"
	"maps"
	"time"

	"golang.org/x/sync/singleflight"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

const (
	// minimumEvaluationTimeout bounds the wait for running trainers if the run's deadline is shorter, and always for those
	// that have skipped evaluation. Their readiness is the same whether they evaluate or only wait for the next run.
	minimumEvaluationTimeout = time.Minute
	// evaluatorAbsenceDelay is how long an awaited trainer may be idle. It outlasts a restart of its agent.
	evaluatorAbsenceDelay  = 15 * time.Second
	evaluationPollInterval = 200 * time.Millisecond
)

// newResultHandler records a result at its first request, so that every evaluation until then counts. The recording
// outlasts the request, so that a repeated request does not restart its timeouts. It serves all callers, and so does
// not depend on the first one's key.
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
		if err := c.recordAbstention(ctx, id, call.member); err != nil {
			return nil, err
		}
		select {
		case outcome := <-recordings.DoChan(id.String(), func() (any, error) { return nil, c.recordResult(context.Background(), id) }):
			if outcome.Err != nil {
				return nil, outcome.Err
			}
		case <-ctx.Done():
		}
		return c.readResult(id)
	}
}

// recordAbstention does nothing for the operator, whose member is 0.
func (c *coordinator) recordAbstention(ctx context.Context, id protocol.RunID, member uint32) (err error) {
	if member != 0 {
		_, err = c.executeCommand(ctx, &round.Command{RecordAbstention: &round.RecordAbstention{Run: id, Member: member}})
	}
	return err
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

// recordResult is the only way in which the result of a finished run becomes final. It first waits for the trainers to
// evaluate the last version. It fails if this replica has no quorum, and therefore does not know who is in contact.
func (c *coordinator) recordResult(ctx context.Context, id protocol.RunID) error {
	var wait evaluationWait
	for lastPoll := time.Now(); ; time.Sleep(evaluationPollInterval) {
		peers := c.queryPeers(ctx)
		readiness := mergeReadiness(peers)
		if err := c.waitForBarrier(ctx); err != nil {
			return err
		}
		command, interval := round.RecordResult{Run: id}, time.Since(lastPoll)
		if lastPoll = time.Now(); areMembersReconnecting(peers) { // No timeout of the wait runs meanwhile.
			interval = 0
		}
		var isPending, isOver bool
		c.machine.readState(func(state *round.State) {
			run, _ := state.FindRun(id) // Runs are never deleted.
			if isPending = state.IsResultPending(run); !isPending {
				return
			}
			if wait.deadlines == nil || wait.version != run.GetVersion() {
				wait = newEvaluationWait(run.GetVersion(), run.GetDeadline())
			}
			awaited, requiredCount := run.ListAwaitedVoters()
			wait.removeNonEvaluators(awaited, run.HasSkippedEvaluation)
			wait.addSilentMembers(readiness, awaited, mergeLastPolls(peers), max(c.machine.estimateFinishAge(), getShortestUptime(peers)))
			if !hasAllContacts(peers) { // An awaited member may be evaluating, in contact with a replica that has not answered.
				for member := range awaited {
					readiness[member] = protocol.ReadinessPreparing
				}
			}
			if isOver = wait.addPoll(interval, readiness, awaited, requiredCount); isOver {
				command.RunResult = run.GetResult()
			}
		})
		if !isPending {
			return nil
		}
		if isOver {
			if _, err := c.executeCommand(ctx, &round.Command{RecordResult: &command}); err != nil {
				return err
			}
			return c.waitForBarrier(ctx) // A follower gets the answer before it applies the command.
		}
	}
}

// evaluationWait decides how long the reports of version are awaited. Its times are those that this replica has observed.
type evaluationWait struct {
	version          uint32
	elapsed, timeout time.Duration
	// deadlines has the elapsed time until which each member that was in contact is awaited.
	deadlines map[uint32]time.Duration
}

func newEvaluationWait(version uint32, roundDeadline time.Duration) evaluationWait {
	return evaluationWait{version: version, timeout: max(minimumEvaluationTimeout, roundDeadline), deadlines: map[uint32]time.Duration{}}
}

// removeNonEvaluators deletes the members that have skipped evaluation from awaited after minimumEvaluationTimeout.
func (w *evaluationWait) removeNonEvaluators(awaited map[uint32]bool, hasSkippedEvaluation func(member uint32) bool) {
	if w.elapsed >= minimumEvaluationTimeout {
		maps.DeleteFunc(awaited, func(member uint32, _ bool) bool { return hasSkippedEvaluation(member) })
	}
}

// addSilentMembers gives each awaited member that is out of contact the readiness of its last poll, because silence does
// not show that a trainer has stopped. That readiness expires after the timeout. If no replica has a poll of an evaluator,
// they have lost it, and it counts as preparing unknownAge ago.
func (w *evaluationWait) addSilentMembers(readiness map[uint32]protocol.Readiness, awaited map[uint32]bool, polls map[uint32]lastPoll, unknownAge time.Duration) {
	for member, isEvaluator := range awaited {
		poll, isKnown := polls[member]
		if !isKnown {
			poll = lastPoll{Readiness: protocol.ReadinessPreparing, Age: unknownAge}
		}
		isActive := (isKnown || isEvaluator) && poll.Readiness != protocol.ReadinessIdle
		if _, isInContact := readiness[member]; !isInContact && isActive && poll.Age < viewTimeout+w.timeout {
			readiness[member] = poll.Readiness
		}
	}
}

// addPoll takes the results of round.Run.ListAwaitedVoters, and returns whether the wait is over.
func (w *evaluationWait) addPoll(interval time.Duration, readiness map[uint32]protocol.Readiness, awaited map[uint32]bool, requiredCount int) bool {
	w.elapsed += min(interval, absenceDelay/2) // A longer interval is a pause of this process.
	expectedCount := 0
	for member, isEvaluator := range awaited {
		initialDeadline := absenceDelay // A restarted replica has lost its contacts.
		if isEvaluator {
			initialDeadline = evaluatorAbsenceDelay
		}
		// A client that reports no readiness counts as ready even if it has no trainer.
		if current, isInContact := readiness[member]; current == protocol.ReadinessPreparing || (isInContact && isEvaluator) {
			w.deadlines[member] = w.elapsed + evaluatorAbsenceDelay
		}
		if w.elapsed < max(initialDeadline, w.deadlines[member]) {
			expectedCount++
		}
	}
	return expectedCount < max(1, requiredCount) || w.elapsed >= w.timeout
}

package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

const (
	// minimumEvaluationTimeout bounds the wait for running trainers if the run's deadline is shorter, or they have never reported.
	minimumEvaluationTimeout = time.Minute
	// evaluatorAbsenceDelay is how long a voter that evaluates may have no trainer. It outlasts a failover or a restart.
	evaluatorAbsenceDelay  = 15 * time.Second
	evaluationPollInterval = 200 * time.Millisecond
)

// resultService selects the runs' results from the members' reports, and serves them.
type resultService struct {
	machine *machine
	log     *commandLog
	peers   *peerSet
	waits   singleflight.Group
}

// recordSelections is the leader's task that commits what the members' reports support.
func (r *resultService) recordSelections(ctx context.Context) (err error) {
	var commands []*round.Command
	r.machine.readState(func(state *round.State) {
		for _, run := range slices.DeleteFunc(state.ListCurrentRuns(), (*round.Run).HasResult) {
			planned := &round.Command{RecordSelection: policy.PlanSelection(run)}
			if _, changesState := state.PreviewCommand(planned); changesState {
				commands = append(commands, planned)
			}
		}
	})
	for _, command := range commands {
		_, commandError := r.log.executeCommand(ctx, command)
		err = errors.Join(err, commandError)
	}
	return err
}

func (r *resultService) handleCandidate(call *apiCall) (any, error) {
	var candidate protocol.Candidate
	err := r.machine.readRun(call.run, func(run *round.Run) error {
		var finalVersion *uint32
		if run.Ending == protocol.RunFinished {
			finalVersion = new(run.GetVersion())
		}
		if version, isMissing := run.GetComparison().FindMissingVersion(call.member, finalVersion); isMissing && !run.HasResult() {
			candidate.Version = &version
		}
		return nil
	})
	return candidate, err
}

// handleResult starts the timeouts of a pending result at its first request. The wait outlasts the request, so that a
// repeated one does not restart them. It serves all callers, and so does not depend on the first one's key.
func (r *resultService) handleResult(call *apiCall) (any, error) {
	id := call.run
	if result, err := r.readResult(id); !result.IsPending {
		return result, err
	}
	ctx, cancel := context.WithTimeout(call.request.Context(), viewTimeout)
	defer cancel()
	select {
	case outcome := <-r.waits.DoChan(id.String(), func() (any, error) { return nil, r.waitForResult(context.Background(), id) }):
		if outcome.Err != nil {
			return nil, outcome.Err
		}
	case <-ctx.Done():
	}
	return r.readResult(id)
}

// isResultPending is also true for an undecided result that the leader is about to replace.
func isResultPending(run *round.Run) bool {
	return run.IsResultPending() || (!run.IsArchived && !run.HasResult() && policy.PlanSelection(run).Result != nil)
}

func (r *resultService) readResult(id protocol.RunID) (result protocol.RunResult, err error) {
	err = r.machine.readRun(id, func(run *round.Run) error {
		result = run.GetResult()
		result.IsPending = isResultPending(run)
		return nil
	})
	return result, err
}

// waitForResult returns once the result is not pending, and records it as undecided if no further vote is expected. It
// fails if this replica has no quorum, and therefore does not know who is in contact.
func (r *resultService) waitForResult(ctx context.Context, id protocol.RunID) error {
	var wait evaluationWait
	var experiment string
	if err := r.machine.readRun(id, func(run *round.Run) error { experiment = run.Experiment; return nil }); err != nil {
		return err
	}
	for lastPoll := time.Now(); ; time.Sleep(evaluationPollInterval) {
		readiness := mergeReadiness(r.peers.queryContacts(ctx, experiment))
		if err := r.log.waitForBarrier(ctx); err != nil {
			return err
		}
		var isPending bool
		var undecided *protocol.RunResult
		r.machine.readState(func(state *round.State) {
			run, _ := state.FindRun(id) // Runs are never deleted.
			if isPending = isResultPending(run); isPending && wait.addPoll(time.Since(lastPoll), run, readiness) && policy.PlanSelection(run).Result == nil {
				undecided = new(run.GetResult())
			}
		})
		if lastPoll = time.Now(); !isPending {
			return nil
		}
		if undecided != nil {
			if _, err := r.log.executeCommand(ctx, &round.Command{RecordSelection: &round.RecordSelection{Run: id, Result: undecided}}); err != nil {
				return err
			}
		}
	}
}

// evaluationWait decides how long the votes on a finished run are awaited. Its times are those that this replica has observed.
type evaluationWait struct {
	elapsed time.Duration
	// lastAttached has the elapsed time at which each voter's trainer was last attached.
	lastAttached map[uint32]time.Duration
}

// addPoll takes the time since the last poll and the members with a trainer, and returns whether the wait is over.
func (w *evaluationWait) addPoll(interval time.Duration, run *round.Run, readiness map[uint32]protocol.Readiness) (isOver bool) {
	if w.elapsed += min(interval, absenceDelay/2); w.lastAttached == nil { // A longer interval is a pause of this process.
		w.lastAttached = map[uint32]time.Duration{}
	}
	isOver, reports := true, run.GetComparison()
	for member, report := range reports.Reports {
		current, isAttached := readiness[member]
		delay := evaluatorAbsenceDelay
		if report.Scores == nil { // It may never evaluate, and a client without a readiness is always ready.
			isAttached, delay = current == protocol.ReadinessPreparing && w.elapsed < minimumEvaluationTimeout, absenceDelay
		}
		if isAttached {
			w.lastAttached[member] = w.elapsed
		}
		isOver = isOver && (reports.HasVoted(member, run.GetVersion()) || w.elapsed >= w.lastAttached[member]+delay)
	}
	return isOver || w.elapsed >= max(minimumEvaluationTimeout, run.GetDeadline())+computeExactDownloadTime(run)
}

// computeExactDownloadTime returns what a voter on the slowest link needs to replace its previews: the last version, and the
// best one as a checkpoint and as many bytes of deltas.
func computeExactDownloadTime(run *round.Run) time.Duration {
	const checkpointCount, bitsPerParameter = 3, 32
	if len(run.Retained.Previews) == 0 {
		return 0
	}
	return protocol.ConvertSeconds(checkpointCount * bitsPerParameter * float64(run.ParameterCount) / (1e6 * run.Settings.SlowestLinkMbit))
}

package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
)

const (
	// minimumEvaluationTimeout bounds the wait for running trainers if the run's deadline is shorter.
	minimumEvaluationTimeout = time.Minute
	// evaluatorAbsenceDelay is how long a voter may have no trainer. It outlasts a failover or a restart.
	evaluatorAbsenceDelay  = 15 * time.Second
	evaluationPollInterval = 200 * time.Millisecond
	// waitCommitInterval is the most that an outage adds to the wait for the votes, beyond its own duration.
	waitCommitInterval = 2 * time.Second
)

// resultService selects the runs' results from the members' reports, and serves them.
type resultService struct {
	machine *machine
	log     *commandLog
	peers   *peerSet
	waits   singleflight.Group
	// requests has an entry for each *apiCall that waits for a result at this replica.
	requests sync.Map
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

// handleCandidate first closes the nomination if that is due, because a voter asks for the candidates of a finished run only once.
func (r *resultService) handleCandidate(call *apiCall) (any, error) {
	for {
		var candidate protocol.Candidate
		var closure *round.RecordSelection
		err := r.machine.readRun(call.run, func(run *round.Run) error {
			if version, isMissing := run.FindCandidate(call.member); isMissing {
				candidate.Version = &version
			}
			if policy.IsNominationClosing(run) {
				closure = policy.PlanSelection(run)
			}
			return nil
		})
		if err != nil || closure == nil {
			return candidate, err
		}
		if _, err := r.log.executeCommand(call.request.Context(), &round.Command{RecordSelection: closure}); err != nil {
			return nil, err
		}
	}
}

// handleResult starts the timeouts of a pending result at its first request. The wait outlasts the request, so that a
// repeated one does not restart them. It serves all callers, and so does not depend on the first one's key.
func (r *resultService) handleResult(call *apiCall) (any, error) {
	id := call.run
	if result, err := r.readResult(id); !result.IsPending {
		return result, err
	}
	r.requests.Store(call, nil)
	defer r.requests.Delete(call)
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
	return run.IsResultPending() || (!run.IsArchived && !run.HasResult() && policy.PlanSelection(run).IsDecided)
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
// fails if this replica has no quorum.
func (r *resultService) waitForResult(ctx context.Context, id protocol.RunID) error {
	var wait round.VoteWait
	var settingsRevision uint32
	var experiment string
	if err := r.machine.readRun(id, func(run *round.Run) error { experiment = run.Experiment; return nil }); err != nil {
		return err
	}
	for lastPoll := time.Now(); ; time.Sleep(evaluationPollInterval) {
		contacts := r.collectContacts(ctx, id, experiment)
		if err := r.log.waitForBarrier(ctx); err != nil {
			return err
		}
		var isPending bool
		var command *round.RecordSelection
		r.machine.readState(func(state *round.State) {
			run, _ := state.FindRun(id) // Runs are never deleted.
			if isPending = isResultPending(run); !isPending {
				return
			}
			if run.SettingsRevision != settingsRevision { // An extension has ended since the last poll.
				wait, settingsRevision = round.VoteWait{}, run.SettingsRevision
			}
			isOver := advanceWait(&wait, time.Since(lastPoll), run, contacts)
			if isOver || wait.Elapsed >= run.Evaluation.FinalVote.Wait.Elapsed+waitCommitInterval {
				command = policy.PlanSelection(run)
				command.Wait, command.IsUndecided = wait, isOver && !command.IsDecided
			}
		})
		if lastPoll = time.Now(); !isPending {
			return nil
		}
		if command != nil {
			if _, err := r.log.executeCommand(ctx, &round.Command{RecordSelection: command}); err != nil {
				return err
			}
		}
	}
}

// voterContacts is what one poll shows of the members of a run.
type voterContacts struct {
	// readiness has each member that is in contact with a replica that has answered. isPartial is true if one has not.
	readiness map[uint32]protocol.Readiness
	isPartial bool
	// requesters wait for the result at this replica.
	requesters map[uint32]bool
}

func (r *resultService) collectContacts(ctx context.Context, id protocol.RunID, experiment string) voterContacts {
	peers := r.peers.queryContacts(ctx, experiment)
	contacts := voterContacts{readiness: mergeReadiness(peers), requesters: map[uint32]bool{}}
	for _, peer := range peers {
		contacts.isPartial = contacts.isPartial || peer.err != nil
		for _, member := range peer.Idle {
			contacts.readiness[member] = cmp.Or(contacts.readiness[member], protocol.ReadinessIdle)
		}
	}
	for key := range r.requests.Range {
		if call, isCall := key.(*apiCall); isCall && call.run == id {
			contacts.requesters[call.member] = true
		}
	}
	return contacts
}

// isVoteExpected reports whether the trainer of member is running, or was at the run's end and has not been seen to stop.
func (c voterContacts) isVoteExpected(run *round.Run, member uint32) bool {
	hasReported, participant := run.Evaluation.Reports[member].Scores != nil, run.Participants[member]
	readiness, isInContact := c.readiness[member]
	if !isInContact {
		return !participant.IsAbsent && !participant.IsWithdrawn && (hasReported || c.isPartial)
	}
	// A client that states no readiness is always ready, and may never evaluate.
	return readiness == protocol.ReadinessPreparing || (readiness == protocol.ReadinessReady && hasReported)
}

// advanceWait takes the time since the last poll, and returns whether the wait for the votes is over.
func advanceWait(wait *round.VoteWait, interval time.Duration, run *round.Run, contacts voterContacts) (isOver bool) {
	committed, reports := run.Evaluation.FinalVote.Wait, run.GetComparison()
	wait.Elapsed = max(wait.Elapsed+min(interval, absenceDelay/2), committed.Elapsed) // A longer interval is a pause of this process.
	wait.LastExpected = max(wait.LastExpected, committed.LastExpected)
	wait.IsExpired = wait.Elapsed >= max(minimumEvaluationTimeout, run.GetDeadline())+computeExactDownloadTime(run)
	var delay time.Duration
	for member, report := range reports.Reports {
		if reports.HasVoted(member) {
			continue
		}
		if contacts.isVoteExpected(run, member) {
			wait.LastExpected = wait.Elapsed
		}
		if contacts.requesters[member] && report.Scores == nil { // It does not evaluate.
			delay = max(delay, absenceDelay)
		} else {
			delay = evaluatorAbsenceDelay
		}
	}
	return wait.IsExpired || wait.Elapsed >= wait.LastExpected+delay
}

// computeExactDownloadTime returns what a voter on the slowest link needs for the last version, and for the
// best one as a checkpoint and as many bytes of deltas.
func computeExactDownloadTime(run *round.Run) time.Duration {
	const checkpointCount, bitsPerParameter = 3, 32
	return protocol.ConvertSeconds(checkpointCount * bitsPerParameter * float64(run.ParameterCount) / (1e6 * run.Settings.SlowestLinkMbit))
}

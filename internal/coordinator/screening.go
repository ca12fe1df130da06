package coordinator

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"sparsemerge/internal/coordinator/mergepool"
	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/learning/screening"
	"sparsemerge/internal/merging"
)

// screener is the leader's task that screens published rounds.
type screener struct {
	run  *runMachine
	log  *commandLog
	pool *mergepool.Pool
	// scorer has seen the rounds up to scoredVersion.
	scorer        *screening.Scorer
	scoredVersion uint32
}

// screenMembers screens the oldest published round that is not yet screened and whose updates are retained.
func (s *screener) screenMembers(ctx context.Context) error {
	var command *round.Screen
	var population screening.Population
	var minimumUpdates int
	var senders []uint32
	var updates []screening.Update
	var request merging.MeasureRequest
	s.run.readRun(func(state *round.State, run *round.Run) {
		if !run.Settings.Screening || run.Ending != "" || run.Screening.Version == run.GetVersion() {
			return
		}
		oldest := run.GetVersion() - uint32(len(run.Retained.Payloads)) + 1
		command = &round.Screen{Run: run.ID, Version: max(run.Screening.Version+1, oldest), Revision: run.Screening.Revision, State: run.Screening.State}
		population = policy.CountScreenedMembers(state, run)
		senders, minimumUpdates = policy.ListExpectedSenders(state, run)
		request.ParameterCount, request.Directory = run.ParameterCount, state.Stores
		request.Updates = slices.DeleteFunc(run.ListPayloads(command.Version), func(payload placement.Payload) bool { return payload.Round != command.Version })
		for _, payload := range request.Updates {
			updates = append(updates, screening.Update{Member: payload.Member, SavedCount: run.Participants[payload.Member].SavedCount})
		}
	})
	if command == nil {
		return nil
	}
	// A round whose result was not committed is scored again, and its updates must not be compared with themselves.
	if s.scorer == nil || s.scoredVersion >= command.Version {
		partitioning, err := codec.GetPartitioning(request.ParameterCount)
		if err != nil {
			return err
		}
		s.scorer = screening.NewScorer(partitioning, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	}
	scores, err := s.scorer.ScoreRound(command.State, updates, population, func(sample screening.Sample, candidates []int) (screening.Report, error) {
		request.Sample = sample
		for _, index := range candidates {
			request.Candidates = append(request.Candidates, request.Updates[index])
		}
		return s.pool.MeasureUpdates(ctx, request)
	})
	if err != nil {
		return fmt.Errorf("screen round %d: %w", command.Version, err)
	}
	s.scoredVersion = command.Version
	previous := command.State
	command.State, command.Reasons = screening.AccumulateEvidence(previous, scores), map[uint32]string{}
	for _, score := range scores {
		if command.State.IsWeightLimited(score.Member) && !previous.IsWeightLimited(score.Member) {
			command.Reasons[score.Member] = score.FormatReason()
		}
	}
	if len(command.Reasons) > 0 { // A limit that leaves fewer than minimumUpdates full weights would only empty rounds.
		command.State = command.State.KeepFullWeights(senders, minimumUpdates)
		maps.DeleteFunc(command.Reasons, func(member uint32, _ string) bool { return !command.State.IsWeightLimited(member) })
	}
	_, err = s.log.executeCommand(ctx, &round.Command{Screen: command})
	return err
}

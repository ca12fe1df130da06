package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/screening"
)

// screener is the leader's task that screens published rounds.
type screener struct {
	*coordinator
	// scorer has seen the rounds of scoredRun up to scoredVersion.
	scorer        *screening.Scorer
	scoredRun     protocol.RunID
	scoredVersion uint32
}

// screenMembers screens the oldest published round that is not yet screened and whose updates are retained.
func (s *screener) screenMembers(ctx context.Context) error {
	var command *round.Screen
	var parameterCount, memberCount int
	var updates []screening.Update
	s.machine.readState(func(state *round.State) {
		run := state.GetLastRun()
		if run == nil || !run.Settings.Screening || run.Ending != "" || run.Screening.Version == run.GetVersion() {
			return
		}
		oldest := run.GetVersion() - uint32(len(run.Retained.Payloads)) + 1
		command = &round.Screen{Run: run.ID, Version: max(run.Screening.Version+1, oldest), Revision: run.Screening.Revision, State: run.Screening.State}
		parameterCount = run.ParameterCount
		for _, member := range state.Members {
			if run.AdmitsMember(member) && !command.State.IsWeightLimited(member.ID) {
				memberCount++
			}
		}
		for _, saved := range run.Retained.Payloads[command.Version] {
			updates = append(updates, screening.Update{
				Member: saved.Member, SavedCount: run.Participants[saved.Member].SavedCount,
				ReadPayload: func() ([]byte, error) { return s.payloads.readPayload(ctx, saved.Update) },
			})
		}
	})
	if command == nil {
		return nil
	}
	// A round whose result was not committed is scored again, and its updates must not be compared with themselves.
	if s.scorer == nil || s.scoredRun != command.Run || s.scoredVersion >= command.Version {
		partitioning, err := s.getPartitioning(parameterCount)
		if err != nil {
			return err
		}
		s.scorer = screening.NewScorer(partitioning, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	}
	s.scoredRun, s.scoredVersion = command.Run, command.Version
	scores, err := s.scorer.ScoreRound(command.State, updates, memberCount)
	if err != nil {
		return fmt.Errorf("screen round %d: %w", command.Version, err)
	}
	previous := command.State
	command.State, command.Reasons = screening.AccumulateEvidence(previous, scores), map[uint32]string{}
	for _, score := range scores {
		if command.State.IsWeightLimited(score.Member) && !previous.IsWeightLimited(score.Member) {
			command.Reasons[score.Member] = score.FormatReason()
		}
	}
	_, err = s.executeCommand(ctx, &round.Command{Screen: command})
	return err
}

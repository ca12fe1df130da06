package coordinator

import (
	"context"
	"fmt"
	"math/rand/v2"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/learning/screening"
)

// screenMembers screens the oldest published round that is not yet screened and whose updates are retained.
func (c *coordinator) screenMembers(ctx context.Context) error {
	var command *round.Screen
	var parameterCount int
	var updates []screening.Update
	c.machine.readState(func(state *round.State) {
		run := state.GetLastRun()
		if run == nil || !state.HasFormat(round.PolicyFormatVersion) || !run.Settings.Screening || run.Ending != "" || run.Screening.Version == run.GetVersion() {
			return
		}
		oldest := run.GetVersion() - uint32(len(run.Retained.Payloads)) + 1
		command = &round.Screen{Run: run.ID, Version: max(run.Screening.Version+1, oldest), Revision: run.Screening.Revision, State: run.Screening.State}
		parameterCount = run.ParameterCount
		// A minority can be most of one round, where its false small norms would make the honest ones oversized.
		minimumNorm := state.ComputeMedianNorm(run)
		for _, saved := range run.Retained.Payloads[command.Version] {
			participant := run.Participants[saved.Member]
			updates = append(updates, screening.Update{
				Member: saved.Member, Weight: saved.Weight, IsFirst: participant.SavedCount == 1, Norm: float64(max(participant.Statistics.Norm, minimumNorm)),
				ReadPayload: func() ([]byte, error) { return c.readPayload(ctx, saved.Update) },
			})
		}
	})
	if command == nil {
		return nil
	}
	partitioning, err := c.getPartitioning(parameterCount)
	if err != nil {
		return err
	}
	// The seed is drawn after the round has closed, so no member can know which coordinates are examined.
	scores, err := screening.ScoreUpdates(partitioning, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), updates)
	if err != nil {
		return fmt.Errorf("screen round %d: %w", command.Version, err)
	}
	command.State, command.Suspensions = screening.AccumulateEvidence(command.State, scores)
	command.SuspensionEnd = command.Version + screening.SuspensionLength
	_, err = c.executeCommand(ctx, &round.Command{Screen: command})
	return err
}

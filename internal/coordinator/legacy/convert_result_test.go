package legacy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/legacy"
	"sparsemerge/internal/coordinator/legacy/regression"
	"sparsemerge/internal/coordinator/policy"
	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

func TestUpgradedRunComparesLaterReportsWithItsBaselines(t *testing.T) {
	for lastLoss, expected := range map[float64]uint32{2.4: 40, 2.6: 7} {
		state, err := legacy.ParseState([]byte(`{"format_version": 5, "members": [{"id": 1, "state": "active"}], "runs": [{"trained_round_count": 40}]}`))
		require.NoError(t, err)
		stored := state.GetLastRun()
		stored.Manifests = make([]digest.Digest, 41)
		stored.Losses.Votes = &legacy.Votes{Voters: regression.Voters{1: 0}, FirstOpenVersion: 25, Tally: regression.Tally{
			BestVersion: new(uint32(7)), Baselines: map[uint32]regression.Baseline{1: {Change: -0.5, BaseLoss: 3}},
		}}
		converted, err := state.ConvertState()
		require.NoError(t, err)
		run := converted.GetCurrentRun("")
		require.Equal(t, protocol.RunResult{Version: 40, LastVersion: 40}, run.GetResult())

		converted.ApplyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionStop}})
		require.True(t, run.IsResultPending())
		converted.ApplyCommand(&round.Command{Evaluate: &round.Evaluate{Member: 1, Evaluation: protocol.Evaluation{Version: 40, Loss: lastLoss, BaseLoss: 3}}})
		require.Equal(t, expected, policy.PlanSelection(run).Result.Version)
	}
}

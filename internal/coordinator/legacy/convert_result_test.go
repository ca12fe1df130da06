package legacy_test

import (
	"fmt"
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
		require.Equal(t, protocol.RunResult{Version: 7, LastVersion: 40, IsInherited: true, IsLastUnconfirmed: true}, run.GetResult())

		converted.ApplyCommand(&round.Command{ControlRun: &round.ControlRun{Action: protocol.ActionStop}})
		require.True(t, run.IsResultPending())
		converted.ApplyCommand(&round.Command{Evaluate: &round.Evaluate{Member: 1, Evaluation: protocol.Evaluation{Version: 40, Loss: lastLoss, BaseLoss: 3}}})
		require.Equal(t, expected, policy.PlanSelection(run).Selection.ConfirmedVersion)
		require.True(t, policy.PlanSelection(run).IsDecided)
	}
}

func TestResultOfAnEarlierReleaseIsKeptOnlyIfItsStoredScoresConfirmIt(t *testing.T) {
	const exact, preview, damaged = `{"loss": 2}`, `{"loss": 2, "is_preview": true}`, `{"loss": 2, "damage": 1.5}`
	for name, test := range map[string]struct {
		fields, score string
		expected      protocol.RunResult
	}{
		"confirmed":   {`"ending": "finished"`, exact, protocol.RunResult{Version: 1}},
		"unconfirmed": {`"ending": "finished"`, preview, protocol.RunResult{IsUndecided: true, UnconfirmedVersion: 1, IsLastUnconfirmed: true}},
		"refuted":     {`"ending": "restored"`, damaged, protocol.RunResult{IsUndecided: true, IsLastUnconfirmed: true}},
		"active":      {`"paused": true`, damaged, protocol.RunResult{IsLastUnconfirmed: true}},
		"archived":    {`"ending": "finished", "is_archived": true`, exact, protocol.RunResult{Version: 1, IsInherited: true}},
	} {
		manifest := fmt.Sprintf("%q", digest.Digest{1})
		converted, err := legacy.ParseBackup(fmt.Appendf(nil, `{"format_version": 6, "members": [{"id": 1, "state": "active"}], "runs": [{
			%s, "trained_round_count": 2, "manifests": [%s, %[2]s, %[2]s], "evaluation": {"voters": {"1": true}, "best_version": 1,
			"reports": {"1": {"base_loss": 3, "scores": {"0": {"loss": 3}, "1": %s}}}, "result": {"version": 1, "last_version": 2}}}]}`, test.fields, manifest, test.score))
		require.NoError(t, err)
		test.expected.LastVersion = 2
		require.Equal(t, test.expected, converted.Runs[0].GetResult(), name)
	}
}

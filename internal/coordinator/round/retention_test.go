package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/comparison"
)

func TestEmptyRoundsDoNotGrowTheRetainedEntriesWithoutBound(t *testing.T) {
	settings := protocol.GetDefaultRunSettings()
	retained := NewRetained(protocol.BlobReference{Size: 1}, protocol.BlobReference{})
	retained.Deltas[1], retained.Payloads[1] = protocol.BlobReference{Digest: digest.Digest{1}}, make([]RetainedUpdate, 1)
	for version := uint32(2); version <= 3*emptyRoundLimit; version++ {
		if retained.Deltas[version], retained.Payloads[version] = (protocol.BlobReference{}), nil; version%settings.CheckpointInterval == 0 {
			retained.Checkpoints[version] = protocol.BlobReference{Size: 1}
			retained.ApplyRetention(version, settings)
			require.Equal(t, version <= emptyRoundLimit, retained.Payloads[1] != nil)
			require.LessOrEqual(t, max(len(retained.Deltas), len(retained.Payloads)), int(emptyRoundLimit+settings.VersionRetention+settings.CheckpointInterval))
		}
	}
}

// createNextRun replaces the current run of experiment, if there is one, after recording resultVersion as its result.
func createNextRun(t *testing.T, state *State, experiment string, resultVersion uint32) *Run {
	t.Helper()
	if previous := state.GetCurrentRun(experiment); previous != nil {
		previous.Ending, previous.Evaluation.Result = protocol.RunFinished, &protocol.RunResult{Version: resultVersion}
	}
	number := byte(1 + len(state.Runs))
	request := protocol.RunRequest{Run: protocol.RunID{number}, Name: experiment, IsExperiment: experiment != "", Checkpoint: digest.Digest{number}}
	require.Nil(t, state.ApplyCommand(&Command{CreateRun: &CreateRun{Request: request, CheckpointSize: 1, CoordinateMap: digest.Digest{number, 1}}}).Refusal)
	return state.GetCurrentRun(experiment)
}

func TestOnlyTheDisposableRunsThatWereReplacedLastKeepTheirWeights(t *testing.T) {
	state := NewState()
	production, oldest, first := createNextRun(t, state, "", 0), createNextRun(t, state, "oldest", 0), createNextRun(t, state, "trial", 0)
	createNextRun(t, state, "", 0)
	for range 40 {
		createNextRun(t, state, "trial", 0)
	}
	createNextRun(t, state, "oldest", 0)
	for _, run := range []*Run{production, oldest} {
		_, err := run.PlanDownload(0, nil)
		require.NoError(t, err)
	}
	_, err := first.PlanDownload(0, nil)
	require.ErrorContains(t, err, "has no weights")
	require.Len(t, state.ListBlobs(), 2*(len(state.ListCurrentRuns())+1+replacedRunLimit))
}

func TestOnlyTheOperatorDeletesAResult(t *testing.T) {
	state := NewState()
	upgraded := createNextRun(t, state, "upgraded", 0)
	upgraded.IsUpgraded = true
	createNextRun(t, state, "upgraded", 0)
	unconfirmed := createNextRun(t, state, "trial", 0)
	unconfirmed.Evaluation.Selection = &comparison.Selection{BestVersion: 1}
	kept := []*Run{upgraded, unconfirmed}
	for range 3 * replacedRunLimit {
		kept = append(kept, createNextRun(t, state, "", 0), createNextRun(t, state, "improved", 1))
		createNextRun(t, state, "trial", 0)
	}
	for _, run := range kept {
		require.True(t, run.IsRetained(0), "run %s", run.ID)
		for range 2 {
			refusal := state.ApplyCommand(&Command{ControlRun: &ControlRun{Run: run.ID, Action: protocol.ActionDeleteWeights}}).Refusal
			require.Equal(t, run.IsArchived, refusal == nil)
			require.Equal(t, !run.IsArchived, run.IsRetained(0))
		}
	}
	require.Len(t, state.ListBlobs(), 2*(len(state.ListCurrentRuns())+replacedRunLimit))
}

func TestLowerRetentionAppliesWithoutAPublication(t *testing.T) {
	for _, ending := range []protocol.RunState{"", protocol.RunStopping, protocol.RunFinished, protocol.RunRestored} {
		run := &Run{Settings: protocol.GetDefaultRunSettings(), Manifests: make([]digest.Digest, 10), Retained: NewRetained(protocol.BlobReference{}, protocol.BlobReference{})}
		for version := uint32(1); version <= run.GetVersion(); version++ {
			run.Retained.Deltas[version], run.Retained.Payloads[version] = protocol.BlobReference{Digest: digest.Digest{1}}, make([]RetainedUpdate, 1)
			run.Retained.Checkpoints[version] = protocol.BlobReference{}
		}
		if run.Ending, run.IsStopped = ending, ending == protocol.RunStopping; ending == protocol.RunFinished {
			run.Evaluation.Result = &protocol.RunResult{Version: 2}
		}
		result, update := run.GetResult(), protocol.RunUpdate{Previous: run.Settings, Settings: run.Settings}
		update.Settings.PayloadRetention, update.Settings.VersionRetention = 1, 2
		state := NewState()
		state.Runs = []*Run{run}
		require.Nil(t, state.ApplyCommand(&Command{UpdateRun: &UpdateRun{Update: update}}).Refusal, ending)
		require.Len(t, run.ListPayloads(0), 1)
		require.False(t, run.IsRetained(3))
		require.True(t, run.IsRetained(result.Version))
		require.Equal(t, result, run.GetResult())
		require.Equal(t, ending, run.Ending)
	}
}

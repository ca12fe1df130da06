package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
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

func TestOnlyTheOperatorDeletesTheWeightsOfAReplacedRun(t *testing.T) {
	state := NewState()
	for number := byte(1); number <= 40; number++ {
		experiment := []string{"", "trial"}[number%2]
		if previous := state.GetCurrentRun(experiment); previous != nil {
			previous.Ending, previous.Evaluation.Result = protocol.RunFinished, new(protocol.RunResult)
		}
		request := protocol.RunRequest{Run: protocol.RunID{number}, Name: experiment, IsExperiment: experiment != "", Checkpoint: digest.Digest{number}}
		require.Nil(t, state.ApplyCommand(&Command{CreateRun: &CreateRun{Request: request, CheckpointSize: 1, CoordinateMap: digest.Digest{number, 1}}}).Refusal)
	}
	for _, run := range state.Runs {
		require.True(t, run.IsRetained(0), "run %s", run.ID)
		for range 2 {
			refusal := state.ApplyCommand(&Command{ControlRun: &ControlRun{Run: run.ID, Action: protocol.ActionDeleteWeights}}).Refusal
			require.Equal(t, run.IsArchived, refusal == nil)
			require.Equal(t, !run.IsArchived, run.IsRetained(0))
		}
	}
	require.Len(t, state.ListBlobs(), 2*len(state.ListCurrentRuns()))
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

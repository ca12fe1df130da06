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

func TestOnlyTheRunsThatWereReplacedLastKeepTheirWeights(t *testing.T) {
	state := NewState()
	createRun := func(experiment string) *Run {
		if previous := state.GetCurrentRun(experiment); previous != nil {
			previous.Ending, previous.Evaluation.Result = protocol.RunFinished, new(protocol.RunResult)
		}
		number := byte(1 + len(state.Runs))
		request := protocol.RunRequest{Run: protocol.RunID{number}, Name: experiment, IsExperiment: experiment != "", Checkpoint: digest.Digest{number}}
		require.Nil(t, state.ApplyCommand(&Command{CreateRun: &CreateRun{Request: request, CheckpointSize: 1, CoordinateMap: digest.Digest{number, 1}}}).Refusal)
		return state.GetCurrentRun(experiment)
	}
	production, oldest, first := createRun(""), createRun("oldest"), createRun("trial")
	createRun("")
	for range 40 {
		createRun("trial")
	}
	createRun("oldest")
	for _, run := range []*Run{production, oldest} {
		_, err := run.PlanDownload(0, nil)
		require.NoError(t, err)
	}
	_, err := first.PlanDownload(0, nil)
	require.ErrorContains(t, err, "has no weights")
	require.Len(t, state.ListBlobs(), 2*(len(state.ListCurrentRuns())+1+replacedRunLimit))
}

func TestLowerRetentionAppliesWithoutAPublication(t *testing.T) {
	run := &Run{Settings: protocol.GetDefaultRunSettings(), Manifests: make([]digest.Digest, 4), Retained: NewRetained(protocol.BlobReference{}, protocol.BlobReference{})}
	for version := uint32(1); version <= 3; version++ {
		run.Retained.Deltas[version], run.Retained.Payloads[version] = protocol.BlobReference{Digest: digest.Digest{1}}, make([]RetainedUpdate, 1)
	}
	update := protocol.RunUpdate{Previous: run.Settings, Settings: run.Settings}
	update.Settings.PayloadRetention = 1
	state := NewState()
	state.Runs = []*Run{run}
	require.Nil(t, state.ApplyCommand(&Command{UpdateRun: &UpdateRun{Update: update}}).Refusal)
	require.Len(t, run.ListPayloads(0), 1)
}

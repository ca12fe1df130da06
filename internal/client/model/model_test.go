package model

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/testbed/knownbug"
)

// checkpointRun serves each version as the checkpoint of version 0 and the retained deltas.
type checkpointRun struct {
	*simulatedRun
	checkpoint bytes.Buffer
}

func (*checkpointRun) GetPlan(context.Context, protocol.RunID, uint32, *uint32) (protocol.DownloadPlan, error) {
	return protocol.DownloadPlan{Checkpoint: protocol.BlobReference{Digest: digest.Digest{1}}}, nil
}

func (r *checkpointRun) OpenCheckpoint(context.Context, protocol.RunID, protocol.DownloadPlan) (io.ReadCloser, error) {
	return &linkReader{run: r.simulatedRun, getPart: func() []byte { return r.checkpoint.Next(r.checkpoint.Len()) }}, nil
}

func (r *checkpointRun) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	return r.OpenDeltaPrefix(ctx, protocol.RunID{}, manifest.Version, parameterCount)
}

func TestDownloadOfAVersionOutlastsTheRetentionOfItsDeltas(t *testing.T) {
	downloadVersion := func(deltaShare float64) error {
		run := &checkpointRun{simulatedRun: newSimulatedRun(t, deltaShare)}
		require.NoError(t, weights.WriteCheckpoint(&run.checkpoint, run.newest.Values))
		run.publishVersions(1)
		exported, err := NewModel(protocol.RunID{}, parameterCount)
		require.NoError(t, err)
		return exported.SynchronizeVersion(t.Context(), run, 1)
	}
	require.NoError(t, downloadVersion(0.5))
	knownbug.ExpectFailure(t, "`export` and `evidence` of a running run fail if their download outlasts `version_retention`", downloadVersion(3))
}

package model_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// refinementSource has version 1 as a checkpoint, and offers refinement in both directions.
type refinementSource struct {
	model.Source
	manifest               protocol.Manifest
	checkpoint, refinement []byte
	refinementError        error
	isCheckpointOpened     bool
}

func (s *refinementSource) GetManifest(context.Context, protocol.RunID, uint32) (protocol.Manifest, digest.Digest, error) {
	return s.manifest, digest.Digest{}, nil
}

func (s *refinementSource) GetPlan(context.Context, protocol.RunID, uint32, *uint32) (protocol.DownloadPlan, error) {
	blob := protocol.BlobReference{Digest: digest.Digest{1}, Size: 1}
	return protocol.DownloadPlan{BaseVersion: 1, Checkpoint: blob, Refinement: blob, BackwardRefinement: blob}, nil
}

func (s *refinementSource) OpenCheckpoint(_ context.Context, _ protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error) {
	if s.isCheckpointOpened = !plan.IsCompressed; s.isCheckpointOpened {
		return io.NopCloser(bytes.NewReader(s.checkpoint)), nil
	}
	return io.NopCloser(bytes.NewReader(s.refinement)), s.refinementError
}

func TestCheckpointReplacesOnlyAnUnusableRefinement(t *testing.T) {
	expected, heldValues, errTimeout := []float32{1.25, -2, 3}, []float32{1, -2, 4}, errors.New("timeout")
	for _, test := range []struct {
		refinedValues                  []float32
		refinementError, expectedError error
		isCheckpointOpened             bool
	}{
		{expected, nil, nil, false},
		{[]float32{1.5, -2, 3}, nil, nil, true},
		{expected, protocol.NewRefusal(protocol.CodeGone, "request a plan"), nil, true},
		{expected, errTimeout, errTimeout, false},
	} {
		for heldVersion, isPreview := range map[uint32]bool{1: true, 5: false} {
			held, err := model.NewModel(protocol.RunID{}, len(expected))
			require.NoError(t, err)
			copy(held.Values, heldValues)
			held.Valid, held.Version, held.IsPreview = true, heldVersion, isPreview
			var checkpoint, refinement bytes.Buffer
			require.NoError(t, weights.WriteCheckpoint(&checkpoint, expected))
			require.NoError(t, weights.WriteBackwardRefinement(held.Partitioning, &refinement, test.refinedValues, heldValues))
			source := &refinementSource{checkpoint: checkpoint.Bytes(), refinement: refinement.Bytes(), refinementError: test.refinementError}
			source.manifest = protocol.Manifest{Version: 1, Weights: weights.ComputeDigest(held.Partitioning, expected)}
			require.ErrorIs(t, held.SynchronizeVersion(t.Context(), source, 1), test.expectedError)
			require.Equal(t, test.isCheckpointOpened, source.isCheckpointOpened)
			if test.expectedError == nil {
				require.Equal(t, expected, held.Values)
			}
		}
	}
}

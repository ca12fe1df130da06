package model_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// A keyframe's digest comes from an unsigned plan, so only the manifest's digest of the weights reveals a forged one.
func TestPreviewIsValidOnlyWithTheWeightsOfItsManifest(t *testing.T) {
	partitioning, err := codec.NewPartitioning(3)
	require.NoError(t, err)
	grids := weights.Grids{1}
	preview := protocol.Preview{Grids: grids, Weights: weights.RoundVersion(partitioning, nil, []float32{1, 2, 3}, grids)}
	for lastValue, isValid := range map[float32]bool{3: true, 4: false} {
		parts, err := weights.EncodeDifference(partitioning, []float32{1, 2, lastValue}, grids, nil, nil)
		require.NoError(t, err)
		content := slices.Concat(parts...)
		step := model.Step{Manifest: protocol.Manifest{Preview: preview}}
		step.IsKeyframe, step.Blob.Size = true, int64(len(content))
		held := &model.Model{Partitioning: partitioning, Values: make([]float32, 3)}
		err = held.ApplyStep(t.Context(), nil, step, bytes.NewReader(content))
		if require.Equal(t, isValid, held.Valid); isValid {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "but its manifest states")
		}
	}
}

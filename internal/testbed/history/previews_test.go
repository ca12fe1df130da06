package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

func TestCheckerAcceptsOnlyAFineRoundingOfTheVersion(t *testing.T) {
	partitioning, err := codec.NewPartitioning(testParameterCount)
	require.NoError(t, err)
	for _, test := range []struct {
		statedGrids, usedGrids weights.Grids
		expected               string
	}{
		{weights.Grids{1e-9}, weights.Grids{1e-9}, ""},
		{weights.Grids{1e-9}, weights.Grids{10}, "the rounding of version 1 has digest"},
		{weights.Grids{10}, weights.Grids{10}, "rounds partition 0 to 10"},
		{nil, nil, "has no preview"},
	} {
		h := newTestHistory(t)
		saved := h.saveUpdates(1, 2, 3)
		version := h.buildVersion(saved, saved)
		version.Manifest.Plan.PreviewRatio = 1.5
		version.Manifest.Preview = protocol.Preview{Grids: test.statedGrids, Weights: weights.RoundVersion(partitioning, nil, version.Values, test.usedGrids)}
		h.getRound(1).descriptor.Plan.PreviewRatio = 1.5
		h.publishVersion(version)
		if violations, _ := h.GetViolations(); test.expected == "" {
			require.Empty(t, violations)
		} else {
			require.Len(t, violations, 1)
			require.Contains(t, fmt.Sprint(violations[0]), test.expected)
		}
	}
}

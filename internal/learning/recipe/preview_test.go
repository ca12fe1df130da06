package recipe

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheGridsOfAdmittedPartitionsFollowTheChange(t *testing.T) {
	const parameterCount = 1200
	for name, test := range map[string]struct {
		period, phase      int
		change             float64
		previous, expected []float32
	}{
		"first preview":          {2, 1, 2, nil, []float32{3, 3}},
		"within the tolerance":   {2, 1, 2.2, []float32{9, 3}, []float32{9, 3}},
		"larger change":          {2, 1, 40, []float32{9, 3}, []float32{9, 60}},
		"smaller change":         {2, 0, 4, []float32{9, 3}, []float32{6, 3}},
		"one very small round":   {2, 0, 1e-3, []float32{9, 3}, []float32{3, 3}},
		"sums of zero":           {2, 0, 0, []float32{9, 3}, []float32{9, 3}},
		"no change so far":       {2, 0, 0, nil, nil},
		"another period":         {3, 0, 4, []float32{9, 3}, []float32{6, 3, 9, 6, 9, 3}},
		"no period":              {0, 0, 4, []float32{9, 3}, []float32{6, 6}},
		"large common multiple":  {5, 0, 4, []float32{1, 2, 3, 4, 5, 6}, []float32{6, 6, 6, 6, 6}},
		"change below the floor": {0, 0, 1e-40, nil, []float32{minimumGrid}},
	} {
		plan := Plan{PreviewRatio: 1.5, PartitionPeriod: test.period, PartitionPhase: test.phase}
		deltaNorm := test.change * math.Sqrt(parameterCount/float64(max(1, test.period)))
		require.Equal(t, test.expected, ChoosePreviewGrids(plan, test.previous, deltaNorm, parameterCount), name)
	}
	require.Empty(t, ChoosePreviewGrids(Plan{}, []float32{1}, 1, parameterCount))
}

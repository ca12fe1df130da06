package sparsify_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/sparsify"
)

func TestStatisticsOfRepeatedDataRiseOnlyToThoseOfFreshData(t *testing.T) {
	plan := recipe.Plan{Gain: 5, Anneal: 1, RoundChange: 2}
	for name, test := range map[string]struct{ magnitude, dataWeight, expected float32 }{
		"fresh data":               {1, 1, 1},
		"square root":              {1, 0.25, 2},
		"largest factor":           {1, 0.001, 8},
		"typical magnitude":        {10, 0.01, 30},
		"above typical magnitude":  {50, 0.01, 50},
		"residual without entries": {0, 0.01, 0},
	} {
		magnitude, norm := sparsify.Update{Magnitude: test.magnitude, Norm: 7 * test.magnitude}.EstimateFullStatistics(plan, test.dataWeight)
		require.Equal(t, []float32{test.expected, 7 * test.expected}, []float32{magnitude, norm}, name)
	}
}

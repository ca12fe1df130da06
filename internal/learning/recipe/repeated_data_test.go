package recipe_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/sparsify"
)

// runWithDataWeights trains on noise, which each member multiplies by its data weight. It returns the last plan, and the
// entry count of each member's last update.
func runWithDataWeights(t *testing.T, dataWeights []float32) (plan recipe.Plan, entryCounts []int) {
	random := rand.New(rand.NewPCG(1, 2))
	partitioning, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	settings, delta := protocol.GetDefaultLearningSettings(), make([]float32, parameterCount)
	settings.AnnealFraction, settings.PartitionPeriod = 0, 4
	state := recipe.CreateState(delta, nil, true)
	input := recipe.RoundInput{ParameterCount: parameterCount, TotalRoundCount: 100, Members: make([]recipe.Statistics, len(dataWeights))}
	residuals := slices.Collect(slices.Chunk(make([]float32, len(dataWeights)*parameterCount), parameterCount))
	entryCounts = make([]int, len(dataWeights))
	for ; input.TrainedRoundCount < input.TotalRoundCount; input.TrainedRoundCount++ {
		plan = recipe.PlanRound(settings, state, input)
		for member, residual := range residuals {
			for index := range delta {
				delta[index] = dataWeights[member] * float32(plan.RoundChange*random.NormFloat64())
			}
			require.NoError(t, sparsify.AccumulateDelta(residual, delta, plan))
			if (member+2*input.TrainedRoundCount)%5 < 2 {
				continue // This member misses the round.
			}
			update, err := sparsify.BuildUpdate(partitioning, residual, plan, 1, random)
			require.NoError(t, err)
			sparsify.SubtractEntries(residual, 0, update.Entries, sparsify.GetLevelValue(plan, 1))
			magnitude, norm := update.EstimateFullStatistics(plan, dataWeights[member])
			input.Members[member] = recipe.Statistics{Weight: 1, Reported: true, Magnitude: float64(magnitude), Norm: float64(norm)}
			entryCounts[member] = len(update.Entries.Indices)
		}
	}
	return plan, entryCounts
}

// Noise is the worst case, because it does not add up in a residual as the gradient of repeated data does.
func TestMembersThatRepeatTheirDataDoNotSetTheStepOrTheBounds(t *testing.T) {
	expected, _ := runWithDataWeights(t, []float32{1, 1, 1, 1, 1})
	for _, dataWeight := range []float32{0.5, 0.1, 0.02} {
		plan, _ := runWithDataWeights(t, []float32{1, dataWeight, dataWeight, dataWeight, dataWeight})
		require.InDelta(t, 1, plan.NormBound/expected.NormBound, 0.4, "data weight %g", dataWeight)
		if dataWeight >= 0.1 {
			require.InDelta(t, 1, plan.Step/expected.Step, 0.5, "data weight %g", dataWeight)
		}
	}
}

// Nearly empty updates would not count towards minimum_updates, and would not mask the update of the first member.
func TestMembersThatRepeatTheirDataStillSendEntries(t *testing.T) {
	for _, dataWeight := range []float32{0.02, 0.001} {
		plan, entryCounts := runWithDataWeights(t, []float32{1, dataWeight, dataWeight, dataWeight, dataWeight})
		require.Greater(t, slices.Min(entryCounts), plan.EntryLimit/20, "data weight %g", dataWeight)
	}
}

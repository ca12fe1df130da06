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

// trainSlowCohort returns the share of the loss that is removed from parameters which only the slowest quarter of the
// members trains. They finish a delta in every fourth round, and are saved in every second, which could alias with the
// partitions' turns. The dense arm averages all deltas in every round, with the same gain and annealing.
func trainSlowCohort(t *testing.T, isDense bool) float64 {
	const length, count, slowInterval, distance, curvature = 320 << 10, 16, 4, 0.05, 10
	random := rand.New(rand.NewPCG(1, 2))
	partitioning, err := codec.NewPartitioning(length)
	require.NoError(t, err)
	version := slices.Repeat([]float32{distance}, length) // relative to the optimum
	state := recipe.CreateState(version, nil, true)
	input := recipe.RoundInput{ParameterCount: length, TotalRoundCount: 120, Members: slices.Repeat([]recipe.Statistics{{Weight: 1}}, count)}
	residuals := slices.Collect(slices.Chunk(make([]float32, count*length), length))
	for ; input.TrainedRoundCount < input.TotalRoundCount; input.TrainedRoundCount++ {
		input.Progress = float64(input.TrainedRoundCount) / float64(input.TotalRoundCount)
		plan := recipe.PlanRound(protocol.GetDefaultLearningSettings(), state, input)
		require.Equal(t, 4, plan.PartitionPeriod)
		sum, savedCount := make([]float32, length), float32(0)
		for member, residual := range residuals {
			isSlow := member < count/slowInterval
			delta := make([]float32, length)
			if !isSlow || (input.TrainedRoundCount+member)%slowInterval == 0 {
				copy(delta, version)
				sparsify.AddStepAhead(delta, residual, plan)
				for index, value := range delta {
					if delta[index] = 0; isSlow || index%slowInterval != 0 {
						delta[index] = -float32(plan.RoundChange) * (curvature*value + 3*(random.Float32()-0.5))
					}
				}
			}
			require.NoError(t, sparsify.AccumulateDelta(residual, delta, plan))
			switch {
			case isDense:
				require.NoError(t, sparsify.AccumulateDelta(sum, residual, recipe.Plan{Decay: 1, Gain: 1, Anneal: 1}))
				clear(residual)
			case isSlow && input.TrainedRoundCount%2 == 0, !isSlow && (input.TrainedRoundCount+member)%3 == 0:
				continue
			default:
				update, err := sparsify.BuildUpdate(partitioning, residual, plan, 1, random)
				require.NoError(t, err)
				sparsify.SubtractEntries(residual, 0, update.Entries, sparsify.GetLevelValue(plan, 1))
				sparsify.SubtractEntries(sum, 0, update.Entries, -sparsify.GetLevelValue(plan, 1))
				input.Members[member] = recipe.Statistics{Weight: 1, Reported: true, Magnitude: float64(update.Magnitude), Norm: float64(update.Norm)}
			}
			savedCount++
		}
		for index, value := range sum {
			version[index] += value / savedCount
		}
	}
	var loss float64
	for index := 0; index < length; index += slowInterval {
		loss += float64(version[index]*version[index]) / (distance * distance * length / slowInterval)
	}
	return 1 - loss
}

func TestParametersOfASlowCohortAreLearnedAsByDenseAveraging(t *testing.T) {
	denseShare := trainSlowCohort(t, true)
	require.Greater(t, denseShare, 0.5)
	require.Greater(t, trainSlowCohort(t, false), 0.97*denseShare)
}

package recipe_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/sparsify"
	"sparsemerge/internal/testbed/knownbug"
)

const (
	parameterCount = 16_384
	memberCount    = 20
	roundCount     = 60
	// Every noisyInterval-th parameter has a gradient noise that is larger than the others' whole gradient, like a hot
	// layer. There are more of them than fit into an update, so top-k without error feedback selects little else.
	noisyInterval = 10
	gradientNoise = 3
	localRate     = 0.02
)

// trainQuadratic minimizes the squared distance to a random optimum with the recipe, the agent's error feedback and a
// 60% quorum. It returns the final loss over the initial loss, on the parameters without gradient noise.
func trainQuadratic(t *testing.T, settings recipe.Settings) float64 {
	random := rand.New(rand.NewPCG(1, 2))
	partitioning, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	version := make([]float32, parameterCount) // relative to the optimum
	for index := range version {
		version[index] = float32(2*random.IntN(2) - 1)
	}
	state := recipe.CreateState(version, nil, false)
	input := recipe.RoundInput{ParameterCount: parameterCount, TotalRoundCount: roundCount}
	residuals := make([][]float32, memberCount)
	for member := range residuals {
		residuals[member] = make([]float32, parameterCount)
		input.Members = append(input.Members, recipe.Statistics{Weight: uint32(100 + 50*member)})
	}

	for ; input.TrainedRoundCount < roundCount; input.TrainedRoundCount++ {
		input.Progress = float64(input.TrainedRoundCount) / roundCount
		plan := recipe.PlanRound(settings, state, input)
		sums, savedWeight := make([]int32, parameterCount), 0.0
		for member, residual := range residuals {
			require.NoError(t, sparsify.AccumulateDelta(residual, computeLocalDelta(version, residual, plan, random), plan))
			if (member+2*input.TrainedRoundCount)%5 < 2 {
				continue // This member misses the round.
			}
			weight := input.Members[member].Weight
			update, err := sparsify.BuildUpdate(partitioning, residual, plan, weight, random)
			require.NoError(t, err)
			sparsify.SubtractEntries(residual, 0, update.Entries, sparsify.GetLevelValue(plan, weight))
			for position, index := range update.Entries.Indices {
				sums[index] += update.Entries.Levels[position]
			}
			savedWeight += float64(weight)
			input.Members[member] = recipe.Statistics{
				Weight: weight, Reported: true, Magnitude: float64(update.Magnitude), Norm: float64(update.Norm),
			}
		}
		for index, sum := range sums {
			version[index] += float32(plan.Step / savedWeight * float64(sum))
		}
	}
	return computeLoss(version)
}

func computeLocalDelta(version, residual []float32, plan recipe.Plan, random *rand.Rand) []float32 {
	values := slices.Clone(version)
	sparsify.AddStepAhead(values, residual, plan)
	for index, gradient := range values {
		if index%noisyInterval == 0 {
			gradient += float32(gradientNoise * random.NormFloat64())
		}
		values[index] = -localRate * gradient
	}
	return values
}

func computeLoss(version []float32) float64 {
	var sum, count float64
	for index, value := range version {
		if index%noisyInterval != 0 {
			sum, count = sum+float64(value*value), count+1
		}
	}
	return sum / count
}

// The loss stays at 1 if the residual is lost.
func TestErrorFeedbackLearnsWhatTopKAloneMisses(t *testing.T) {
	settings := protocol.GetDefaultLearningSettings()
	settings.Density = 0.03
	require.Less(t, trainQuadratic(t, settings), 0.4, "default decay")
	settings.Decay, settings.AnnealFraction = 0.85, 0
	require.Less(t, trainQuadratic(t, settings), 0.4, "decay 0.85")
	settings.Decay = 1
	require.Less(t, trainQuadratic(t, settings), 0.3, "decay 1 keeps all gradient mass")
	settings.Decay = 0
	require.Greater(t, trainQuadratic(t, settings), 0.9, "the problem must be unsolvable without error feedback")
}

func TestErrorFeedbackWithoutDecayLearnsDuringAnnealing(t *testing.T) {
	settings := protocol.GetDefaultLearningSettings()
	settings.Density, settings.Decay = 0.03, 1
	var err error
	if loss := trainQuadratic(t, settings); loss >= 0.2 {
		err = fmt.Errorf("the loss is %.2f, expected less than 0.2", loss)
	}
	knownbug.ExpectFailure(t, "learning.decay=1 learns slowly beside noisy parameters", err)
}

func TestDefaultDecaySendsAPersistentEntryThatIsNeverTheLargest(t *testing.T) {
	partitioning, err := codec.NewPartitioning(2)
	require.NoError(t, err)
	for decay, isSent := range map[float64]bool{protocol.GetDefaultLearningSettings().Decay: true, 0: false} {
		plan := recipe.Plan{Step: 1, NormBound: 100, EntryBound: 100, Gain: 1, Anneal: 1, Decay: decay, EntryLimit: 1, ByteLimit: 2048}
		var sentIndices []uint32
		residual := make([]float32, 2)
		for range 4 {
			require.NoError(t, sparsify.AccumulateDelta(residual, []float32{10, 6}, plan))
			update, err := sparsify.BuildUpdate(partitioning, residual, plan, 1, rand.New(rand.NewPCG(1, 2)))
			require.NoError(t, err)
			sparsify.SubtractEntries(residual, 0, update.Entries, sparsify.GetLevelValue(plan, 1))
			sentIndices = append(sentIndices, update.Entries.Indices...)
		}
		require.Equal(t, isSent, slices.Contains(sentIndices, 1), "decay %g", decay)
	}
}

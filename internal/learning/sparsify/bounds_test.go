package sparsify

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

const medianWeight = 100_000

// planGaussianRound returns a standard normal residual, and the default plan of a roster whose members all have it.
func planGaussianRound(t *testing.T) ([]float32, recipe.Plan) {
	random := rand.New(rand.NewPCG(4, 4))
	residual := generateValues(1_000_000, func(int) float64 { return random.NormFloat64() })
	input := recipe.RoundInput{ParameterCount: len(residual), Members: slices.Repeat([]recipe.Statistics{{Weight: medianWeight}}, 20)}
	state := recipe.CreateState(residual, nil, false)
	update, err := BuildUpdate(newPartitioning(t, len(residual)), residual, recipe.PlanRound(protocol.GetDefaultLearningSettings(), state, input), medianWeight, random)
	require.NoError(t, err)
	input.Members = slices.Repeat([]recipe.Statistics{
		{Weight: medianWeight, Reported: true, Magnitude: float64(update.Magnitude), Norm: float64(update.Norm)},
	}, 20)
	return residual, recipe.PlanRound(protocol.GetDefaultLearningSettings(), state, input)
}

// Admission: the published bound is the enforced one.
func TestAdmissionEnforcesThePublishedNormBound(t *testing.T) {
	residual, plan := planGaussianRound(t)
	partitioning := newPartitioning(t, len(residual))
	require.InEpsilon(t, plan.NormBound, plan.GetNormBound(medianWeight), 1e-12)
	plan.EntryLimit, plan.ByteLimit = len(residual), math.MaxInt32
	for _, weight := range []uint32{1, medianWeight / 100, medianWeight, 2 * medianWeight} {
		largestCount := int(math.Pow(plan.GetNormBound(weight)/GetLevelValue(plan, weight), 2))
		for count, isAdmitted := range map[int]bool{largestCount: true, largestCount + 1: false} {
			entries := codec.Entries{Indices: newWholeRegion(residual).findLargest(count), Levels: slices.Repeat([]int32{1}, count)}
			payload, err := codec.EncodeUpdate(partitioning, entries)
			require.NoError(t, err)
			_, err = protocol.CheckBounds(partitioning, plan, weight, payload)
			require.Equal(t, isAdmitted, err == nil, "weight %d, %d entries: %v", weight, count, err)
		}
	}
}

func TestLightMembersCountInProportionToTheirWeight(t *testing.T) {
	residual, plan := planGaussianRound(t)
	computeProjection := func(weight uint32) (projection float64) {
		update, err := BuildUpdate(newPartitioning(t, len(residual)), residual, plan, weight, rand.New(rand.NewPCG(5, 5)))
		require.NoError(t, err)
		for position, index := range update.Entries.Indices {
			projection += float64(update.Entries.Levels[position]) * GetLevelValue(plan, weight) * float64(residual[index])
		}
		return projection
	}
	expected := math.Pow(computeNorm(newWholeRegion(residual).selectLargest(plan.EntryLimit).values, math.Inf(1)), 2)
	for _, weight := range []uint32{medianWeight / 100, medianWeight / 6} {
		require.InEpsilon(t, expected, computeProjection(weight), 0.2, "weight %d", weight)
	}
}

func TestUpdateHasTheLargestEntriesOfTheAdmittedPartitions(t *testing.T) {
	residual, _ := planGaussianRound(t)
	partitioning, plan := newPartitioning(t, len(residual)), newUnboundedPlan(5000)
	// With a period of 2, the admitted partitions are long enough to be sampled.
	for _, periodAndPhase := range [][2]int{{4, 0}, {4, 1}, {4, 2}, {4, 3}, {2, 0}, {2, 1}} {
		plan.PartitionPeriod, plan.PartitionPhase = periodAndPhase[0], periodAndPhase[1]
		update, err := BuildUpdate(partitioning, residual, plan, 1, rand.New(rand.NewPCG(6, 6)))
		require.NoError(t, err)
		masked := make([]float32, len(residual))
		for partition := plan.PartitionPhase; partition < partitioning.GetPartitionCount(); partition += plan.PartitionPeriod {
			for localIndex := range uint32(partitioning.GetPartitionLength(partition)) {
				index := partitioning.GetFlatIndex(partition, localIndex)
				masked[index] = residual[index]
			}
		}
		require.Equal(t, newWholeRegion(masked).findLargest(plan.EntryLimit), update.Entries.Indices)

		nextPlan := plan
		nextPlan.PartitionPhase = (plan.PartitionPhase + 1) % plan.PartitionPeriod
		_, err = protocol.CheckBounds(partitioning, nextPlan, 1, update.Payload)
		require.ErrorContains(t, err, "admits only partitions")
	}
}

package round_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/sparsify"
)

const exposureParameterCount = 200_000

// measureExposure merges a quorum of independent Gaussian residuals, in which member 1 has 40 times the contracts of
// each other member. It returns the fraction of that member's n indices among the delta's n largest entries.
func measureExposure(t *testing.T, memberCount int, weightCapRatio float64) float64 {
	state, run := round.NewState(), &round.Run{Settings: protocol.GetDefaultRunSettings(), ParameterCount: exposureParameterCount}
	run.Settings.WeightCapRatio = weightCapRatio
	for index := range memberCount {
		state.Members = append(state.Members, &round.Member{ID: uint32(index + 1), State: protocol.MemberActive, ContractCount: 50_000})
	}
	state.Members[0].ContractCount *= 40
	partitioning, err := codec.NewPartitioning(exposureParameterCount)
	require.NoError(t, err)
	random, residual := rand.New(rand.NewPCG(1, 0)), make([]float32, exposureParameterCount)
	input, _ := state.GetNextRoundInput(run)
	buildUpdate := func(memberIndex int) sparsify.Update {
		for index := range residual {
			residual[index] = float32(random.NormFloat64())
		}
		plan := recipe.PlanRound(run.Settings.Learning, run.Recipe, input)
		update, err := sparsify.BuildUpdate(partitioning, residual, plan, input.Members[memberIndex].Weight, random)
		require.NoError(t, err)
		return update
	}
	reported := buildUpdate(1)
	for index := range input.Members {
		member := &input.Members[index]
		member.Reported, member.Magnitude, member.Norm = true, float64(reported.Magnitude), float64(reported.Norm)
	}

	sums := make([]int32, exposureParameterCount)
	var entries codec.Entries
	for memberIndex := run.ComputeQuorumCount(memberCount) - 1; memberIndex >= 0; memberIndex-- {
		entries = buildUpdate(memberIndex).Entries
		for position, index := range entries.Indices {
			sums[index] += entries.Levels[position]
		}
	}
	order := random.Perm(exposureParameterCount)
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(sums[b]*sums[b], sums[a]*sums[a]) })
	exposedCount := 0
	for _, index := range order[:len(entries.Indices)] {
		if _, isSelected := slices.BinarySearch(entries.Indices, uint32(index)); isSelected {
			exposedCount++
		}
	}
	return float64(exposedCount) / float64(len(entries.Indices))
}

// With -v, the test prints the table in docs/architecture.md.
func TestTheDefaultWeightCapConcealsMostIndicesOfAHeavyMember(t *testing.T) {
	for _, memberCount := range []int{4, 12, 100} {
		for _, ratio := range []float64{0.5, 1, 1.5, 2, 2.5, 3, 4, 8, 0} {
			t.Logf("%d members, weight_cap_ratio %g: %.2f", memberCount, ratio, measureExposure(t, memberCount, ratio))
		}
		require.Less(t, measureExposure(t, memberCount, protocol.GetDefaultRunSettings().WeightCapRatio), 0.5)
	}
}

// No version shows one member's update with uneven weights, in rounds that reach their quorum and in rounds that end at the deadline.
func TestEverySavedUpdateHasTwoOthersOfThreeQuartersOfItsWeight(t *testing.T) {
	for seed := range uint64(300) {
		s := newSimulation(seed)
		for _, member := range s.state.Members {
			member.ContractCount = []uint32{50_000, 100_000, 1_000_000, 2_000_000}[s.random.IntN(4)]
		}
		for range 10 {
			current, entryCounts := s.run.Round, map[uint32]int{}
			var members []uint32
			for _, index := range s.random.Perm(len(s.behaviours))[:3+s.random.IntN(len(s.behaviours)-2)] {
				members, entryCounts[uint32(index+1)] = append(members, uint32(index+1)), simulatedPlan.EntryLimit
			}
			for _, elapsed := range []time.Duration{time.Millisecond, 2 * simulatedCycle, 3 * simulatedCycle} {
				s.submitAt(elapsed, members, entryCounts)
			}
			require.Equal(t, len(members) >= current.Descriptor.QuorumCount, current.Closed, "seed %d", seed)
			s.submitAt(current.GetDeadline(), nil, nil)
			if updates := current.ListUpdates(); len(updates) > 0 {
				slices.SortFunc(updates, func(a, b protocol.SavedUpdate) int { return cmp.Compare(b.Weight, a.Weight) })
				require.GreaterOrEqual(t, updates[2].Weight, updates[0].Weight*3/4, "seed %d", seed)
			}
			s.state.ApplyCommand(&round.Command{Publish: &round.Publish{Round: current.Descriptor.Round, NextPlan: &simulatedPlan}})
		}
	}
}

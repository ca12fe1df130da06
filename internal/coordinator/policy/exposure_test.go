package policy_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/learning/sparsify"
)

// measureExposure sums the updates of otherCount members, which is what one more member can compute from their version.
// It returns the first member's share of that sum's squared norm, and the share of its entries that the sum shows exactly.
func measureExposure(t *testing.T, otherCount int, density float64) (normShare, exactShare float64) {
	const parameterCount = 50_000
	partitioning, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	random, residual, sums := rand.New(rand.NewPCG(1, 0)), make([]float32, parameterCount), make([]int32, parameterCount)
	plan := testPlan
	plan.EntryLimit, plan.Step, plan.NormBound, plan.EntryBound = int(density*parameterCount), 1, 1e9, 100
	var entries codec.Entries
	for member := range otherCount + 1 {
		for index := range residual {
			residual[index] = float32(random.NormFloat64())
		}
		update, err := sparsify.BuildUpdate(partitioning, residual, plan, 1, random)
		require.NoError(t, err)
		if entries = update.Entries; member == 0 {
			plan.Step = float64(update.Magnitude)
			continue
		}
		for position, index := range entries.Indices {
			sums[index] += entries.Levels[position]
		}
	}
	var squaredNorm float64
	for _, sum := range sums {
		squaredNorm += float64(sum * sum)
	}
	for position, level := range entries.Levels {
		if normShare += float64(level*level) / squaredNorm; sums[entries.Indices[position]] == level {
			exactShare += 1 / float64(len(entries.Levels))
		}
	}
	return normShare, exactShare
}

// The densities within a round's partitions, at a compression of 100 and partition periods of 1 and 4.
const smallRosterDensity, largeRosterDensity = 0.045, 0.29

// With -v, the test prints the table in docs/architecture.md.
func TestNoMemberIsHalfOfWhatADefaultVersionShows(t *testing.T) {
	for _, updateCount := range []int{2, 3, 4, 5, 10, 20, 40, 120} {
		normShare, sparseShare := measureExposure(t, updateCount-1, smallRosterDensity)
		_, denseShare := measureExposure(t, updateCount-1, largeRosterDensity)
		t.Logf("%d updates: share of the squared norm %.2f, exact entries %.2f and %.2f", updateCount, normShare, sparseShare, denseShare)
	}
	for memberCount, limit := range map[int]float64{6: 0.4, 12: 0.4, 30: 0.15, 400: 0.06} {
		descriptor := newConsortium(t, memberCount).openRound().Descriptor
		require.Equal(t, (memberCount*60+99)/100, descriptor.QuorumCount)
		normShare, _ := measureExposure(t, descriptor.MinimumUpdates-1, smallRosterDensity)
		require.Less(t, normShare, limit, "%d members", memberCount)
	}
}

package loadgen

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

func TestComposedUpdatesAreFullDistinctAdmissibleAndAgreeAsTheModelSays(t *testing.T) {
	const memberCount, weight = 40, 1000
	config := Config{MemberCount: 400, ParameterCount: pooledParameterCount + 1, Seed: 1, Compression: 100, HasCoordinateMap: true}
	partitioning, err := codec.NewPartitioning(config.ParameterCount)
	require.NoError(t, err)
	g := newGenerator(config, partitioning)
	input := recipe.RoundInput{ParameterCount: config.ParameterCount, TotalRoundCount: 1000, Members: slices.Repeat([]recipe.Statistics{{Weight: weight}}, 400)}
	plan := recipe.PlanRound(g.settings, recipe.CreateState(nil, nil, true), input)
	for round, expectedPeak := range map[uint32]float64{1: 1, 2: 2.5} {
		sums, layerCounts := make([]float64, config.ParameterCount), make([]int, layerCount)
		var ownSquares, sumSquares float64
		var entryCount int
		for member := range uint32(memberCount) {
			update, err := g.drawUpdate(updateSubject{plan: plan, round: round, member: member, weight: weight}, true)
			require.NoError(t, err)
			summary, err := protocol.CheckBounds(partitioning, plan, weight, update.Payload)
			require.NoError(t, err)
			require.Greater(t, len(update.Payload), plan.ByteLimit*85/100, "round %d", round)
			require.Equal(t, summary.EntryCount, update.segments.CountEntries())
			entries, err := codec.DecodeUpdate(partitioning, update.Payload)
			require.NoError(t, err)
			for position, index := range entries.Indices {
				sums[index] += float64(entries.Levels[position])
				layerCounts[int(index)*layerCount/config.ParameterCount]++
			}
			ownSquares, entryCount = ownSquares+float64(summary.SquaredNorm), entryCount+summary.EntryCount
		}
		for _, sum := range sums {
			sumSquares += sum * sum
		}
		peak, cosine := float64(slices.Max(layerCounts)*layerCount)/float64(entryCount), (sumSquares/ownSquares-1)/(memberCount-1)
		require.InEpsilon(t, expectedPeak, peak, 0.3, "busiest layer over the mean in round %d", round)
		density := float64(plan.EntryLimit*max(1, plan.PartitionPeriod)) / float64(config.ParameterCount)
		require.InEpsilon(t, g.model.computeCosine(density), cosine, 0.6, "mean cosine in round %d", round)
	}
}

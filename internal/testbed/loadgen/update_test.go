package loadgen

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

// generateRound returns the sums of the updates of 60% of a roster, each of which has passed admission.
func generateRound(t *testing.T, partitioning *codec.Partitioning, memberCount int, round uint32) (sums []int32, entryCounts []int) {
	t.Helper()
	settings := recipe.GetDefaultSettings()
	settings.Compression = 300
	input := recipe.RoundInput{ParameterCount: partitioning.GetParameterCount()}
	for rank := range memberCount {
		input.Members = append(input.Members, recipe.Statistics{Weight: computeContractCount(rank, memberCount)})
	}
	plan, random := recipe.PlanRound(settings, recipe.State{}, input), rand.New(rand.NewPCG(1, 2))
	shared := buildProfile(buildLayout(input.ParameterCount), 1, round)
	sums, entryCounts = make([]int32, input.ParameterCount), make([]int, input.ParameterCount)
	for rank, statistics := range input.Members {
		if rank%5%2 == 1 {
			continue
		}
		magnitude := plan.EntryBound / settings.EntryBoundRatio * drawMagnitudeRatio(statistics.Weight, random)
		update, err := generateUpdate(updateRequest{partitioning, shared, plan, statistics.Weight, magnitude}, random)
		require.NoError(t, err)
		_, err = protocol.CheckBounds(partitioning, plan, statistics.Weight, update.Payload)
		require.NoError(t, err)
		for position, index := range update.Entries.Indices {
			sums[index] += update.Entries.Levels[position]
			entryCounts[index]++
		}
	}
	return sums, entryCounts
}

// The expected values are from distilgpt2 with 240 unequal senders; see journal/load-generator.md.
func TestDeltaIsAsLargeAsInRealTraining(t *testing.T) {
	partitioning, err := codec.NewPartitioning(2_359_296)
	require.NoError(t, err)
	sums, _ := generateRound(t, partitioning, 400, 1)
	frequencies, entropy := map[int32]float64{}, 0.0
	for _, sum := range sums {
		frequencies[sum] += 1 / float64(len(sums))
	}
	for _, frequency := range frequencies {
		entropy -= frequency * math.Log2(frequency)
	}
	require.InDelta(t, 2.67, entropy, 0.15, "order-0 entropy in bits; real deltas have 2.58 to 2.76")
	require.InDelta(t, 0.4, frequencies[0], 0.03)
}

func TestLayoutHasExactParameterCount(t *testing.T) {
	for _, parameterCount := range []int{MinimumParameterCount, 65_537, 2_359_296, 40_000_000, 400_000_000} {
		require.Equal(t, parameterCount, buildSpecification(buildLayout(parameterCount)).ParameterCount)
	}
	require.Contains(t, buildLayout(40_000_000), tensor{"base_model.model.model.layers.31.mlp.down_proj.lora_A.weight", 31, 16, 11008})
}

func TestTwoHotLayersHoldMostEntriesAndMove(t *testing.T) {
	const parameterCount = 500_000
	partitioning, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	var hottestLayers []int
	for _, round := range []uint32{2, 6} {
		_, entryCounts := generateRound(t, partitioning, 20, round)
		layerTotals, total := make([]int, layerCount+1), 0
		for _, matrix := range buildLayout(parameterCount) {
			size := matrix.rowCount * matrix.columnCount
			for _, count := range entryCounts[:size] {
				layerTotals[matrix.layer] += count
				total += count
			}
			entryCounts = entryCounts[size:]
		}
		sorted := slices.Sorted(slices.Values(layerTotals))
		require.GreaterOrEqual(t, float64(sorted[layerCount]+sorted[layerCount-1])/float64(total), 0.9)
		hottestLayers = append(hottestLayers, slices.Index(layerTotals, sorted[layerCount]))
	}
	require.NotEqual(t, hottestLayers[0], hottestLayers[1])
}

func TestLinkRangeParsing(t *testing.T) {
	var links LinkRange
	for text, expected := range map[string]LinkRange{"5-50": {5, 50}, "2.5": {2.5, 2.5}} {
		require.NoError(t, links.Set(text))
		require.Equal(t, expected, links)
	}
	for _, text := range []string{"", "50-5", "0-5", "5-", "NaN", "5-Inf", "5Mbit"} {
		require.ErrorContains(t, links.Set(text), "such as 5-50")
	}
}

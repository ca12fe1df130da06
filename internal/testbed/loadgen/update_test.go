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
func generateRound(t *testing.T, partitioning *codec.Partitioning, config Config, round uint32) (sums []int32, entryCounts []int) {
	t.Helper()
	settings := protocol.GetDefaultLearningSettings()
	memberCount, model, weightCap := config.MemberCount, config.getUpdateModel(), computeContractCount(config.MemberCount/2, config.MemberCount)
	// The settings of the real training to which the models are calibrated.
	if config.HasCoordinateMap {
		settings.StepRatio, settings.PartitionPeriod = 1, map[int]int{20: 2, 200: 4}[memberCount]
	} else {
		settings.Compression, settings.StepRatio, weightCap = 300, 2, maximumContractCount
	}
	input := recipe.RoundInput{ParameterCount: partitioning.GetParameterCount()}
	for rank := range memberCount {
		input.Members = append(input.Members, recipe.Statistics{Weight: min(weightCap, computeContractCount(rank, memberCount))})
	}
	plan, random := recipe.PlanRound(settings, recipe.CreateState(nil, nil, config.HasCoordinateMap), input), rand.New(rand.NewPCG(1, 2))
	shared := model.buildRoundProfile(partitioning, plan, 1, round)
	sums, entryCounts = make([]int32, input.ParameterCount), make([]int, input.ParameterCount)
	for rank, statistics := range input.Members {
		if rank%5%2 == 1 {
			continue
		}
		magnitude := getAssumedMagnitude(plan, settings) * model.drawMagnitudeRatio(statistics.Weight, random)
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

// measureDelta returns the order-0 entropy in bits per parameter and the share of zeros, given the round's partitions.
func measureDelta(t *testing.T, config Config) (bits, zeroShare float64) {
	t.Helper()
	partitioning, err := codec.NewPartitioning(2_359_296)
	require.NoError(t, err)
	sums, _ := generateRound(t, partitioning, config, 1)
	counts, admittedCount := map[int32]float64{}, 0.0
	for stripe := range slices.Chunk(sums, codec.StripeLength) {
		if slices.ContainsFunc(stripe, func(sum int32) bool { return sum != 0 }) {
			for _, sum := range stripe {
				counts[sum]++
				admittedCount++
			}
		}
	}
	for _, count := range counts {
		bits -= count * math.Log2(count/admittedCount) / float64(len(sums))
	}
	t.Logf("%d members: %.2f bits per parameter, zero share %.3f", config.MemberCount, bits, counts[0]/admittedCount)
	return bits, counts[0] / admittedCount
}

// The expected values are from distilgpt2; see journal/load-generator.md.
func TestDeltaIsAsLargeAsInRealTraining(t *testing.T) {
	bits, zeroShare := measureDelta(t, Config{MemberCount: 400})
	require.InDelta(t, 2.67, bits, 0.15, "real deltas have 2.58 to 2.76")
	require.InDelta(t, 0.4, zeroShare, 0.03)
	for memberCount, expectedBits := range map[int]float64{20: 0.93, 200: 1.17} {
		bits, _ = measureDelta(t, Config{MemberCount: memberCount, HasCoordinateMap: true})
		require.InDelta(t, expectedBits, bits, 0.2)
	}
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
		_, entryCounts := generateRound(t, partitioning, Config{MemberCount: 20}, round)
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

func TestRoundTripAndLossParsing(t *testing.T) {
	var roundTrips RoundTripRange
	var loss LossRate
	for _, text := range []string{"50-150", "50-150ms", "50ms-150ms"} {
		require.NoError(t, roundTrips.Set(text))
		require.Equal(t, LinkRange{50, 150}, roundTrips.LinkRange)
	}
	for _, text := range []string{"0.5%", "0.005"} {
		require.NoError(t, loss.Set(text))
		require.InEpsilon(t, 0.005, float64(loss), 1e-9)
	}
	for _, text := range []string{"", "-1", "NaN", "2001", "1s"} {
		require.ErrorContains(t, roundTrips.Set(text), "such as 50-150ms")
		require.ErrorContains(t, loss.Set(text), "such as 0.5%")
	}
}

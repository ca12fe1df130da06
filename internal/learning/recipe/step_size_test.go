package recipe

import (
	"maps"
	"math"
	"slices"
	"testing"

	"sparsemerge/internal/format/protocol"

	"github.com/stretchr/testify/require"
)

func TestExplicitStepSizesAreNotSteered(t *testing.T) {
	settings, input := protocol.GetDefaultLearningSettings(), createInput(100, 0.1)
	plan := PlanRound(settings, calibrated, input)
	require.Positive(t, plan.LocalDivergence*plan.RoundChange)
	settings.Gain, settings.LearningRate = 2, 1e-4
	plan = PlanRound(settings, calibrated, input)
	require.Equal(t, []float64{2, 1e-4, 0, 0}, []float64{plan.Gain, plan.LearningRate, plan.LocalDivergence, plan.RoundChange})
}

func TestTheWarmupMovesStepSizeFromTheMembersToTheGain(t *testing.T) {
	input := createInput(gainMemberCount, 0.1)
	first := PlanRound(protocol.GetDefaultLearningSettings(), calibrated, input)
	input.TrainedRoundCount = maximumWarmupRoundCount
	later := PlanRound(protocol.GetDefaultLearningSettings(), calibrated, input)
	require.InEpsilon(t, initialGain/fullGain, first.Gain/later.Gain, 1e-9)
	require.InEpsilon(t, first.Gain*first.RoundChange, later.Gain*later.RoundChange, 1e-9)
}

func TestTheChangeGrowsWithTheMembersAndFallsWithTheRounds(t *testing.T) {
	planChange := func(memberCount, roundCount int) float64 {
		input := createInput(memberCount, 0.1)
		input.TotalRoundCount = roundCount
		return PlanRound(protocol.GetDefaultLearningSettings(), calibrated, input).RoundChange
	}
	require.Greater(t, planChange(400, 100), 1.2*planChange(100, 100))
	require.Less(t, planChange(100, 1000), planChange(100, 100)/1.2)
}

func TestContinuedRunTakesSmallerStepsTheShorterItIs(t *testing.T) {
	for _, state := range []State{calibrated, {InitialRMS: 0.01}} {
		settings, input := protocol.GetDefaultLearningSettings(), createInput(100, 0.1)
		computeStepRatio := func(earlierMultiple int) float64 {
			continued := state
			continued.EarlierRoundCount = uint32(earlierMultiple * input.TotalRoundCount)
			first, plan := PlanRound(settings, state, input), PlanRound(settings, continued, input)
			require.InDelta(t, first.Decay, plan.Decay, 0)
			return EstimateInitialMagnitude(plan) / EstimateInitialMagnitude(first)
		}
		require.InDeltaSlice(t, []float64{1, 0.62, 0.32, 0.1}, []float64{computeStepRatio(0), computeStepRatio(1), computeStepRatio(4), computeStepRatio(1000)}, 0.01)
		settings.LearningRate = 1e-3
		require.InDelta(t, 1, computeStepRatio(4), 0)
		settings.LearningRate, input.IsPrivate = 0, true
		require.InDelta(t, 1, computeStepRatio(4), 0)
	}
}

func TestAnnealingDiscardsResidualOnlyIfTheDecayIsBelow1(t *testing.T) {
	settings, input := protocol.GetDefaultLearningSettings(), createInput(100, 0.1)
	input.TrainedRoundCount, input.Progress = 54, 0.9
	require.Less(t, PlanRound(settings, calibrated, input).Decay, 0.8)
	settings.Decay = 1
	require.InDelta(t, 1, PlanRound(settings, calibrated, input).Decay, 0)
}

func TestStepSizesIgnoreTheValuesOfVersion0(t *testing.T) {
	lora := map[string][]int{"q.lora_A.weight": {8, 768}, "q.lora_B.weight": {768, 8}}
	for _, isCalibrated := range []bool{false, true} {
		expected := PlanRound(protocol.GetDefaultLearningSettings(), CreateState([]float32{0.02, 0}, lora, isCalibrated), createInput(20, 0))
		for name, extraShapes := range map[string]map[string][]int{
			"continued run":  {},
			"DoRA":           {"q.lora_magnitude_vector": {768}},
			"embedding LoRA": {"e.lora_embedding_A": {8, 50_000}, "e.lora_embedding_B": {768, 8}},
		} {
			maps.Copy(extraShapes, lora)
			state := CreateState(slices.Repeat([]float32{3}, 10), extraShapes, isCalibrated)
			require.Equal(t, expected, PlanRound(protocol.GetDefaultLearningSettings(), state, createInput(20, 0)), name)
		}
	}
	require.InEpsilon(t, 1/math.Sqrt(6*768), CreateState(nil, lora, false).InitialRMS, 1e-12)
}

func TestAShortRunReachesTheFullGainAndBoundsItsNoiseTokens(t *testing.T) {
	input := createInput(12, 0.1)
	input.ParameterCount, input.TrainedRoundCount, input.TotalRoundCount = 40_000_000, 100, 1000
	expectedGain := PlanRound(protocol.GetDefaultLearningSettings(), calibrated, input).Gain
	input.TrainedRoundCount, input.TotalRoundCount = 10, 40
	plan := PlanRound(protocol.GetDefaultLearningSettings(), calibrated, input)
	require.InEpsilon(t, expectedGain, plan.Gain, 1e-9)
	require.InDelta(t, maximumNoiseTokens, plan.NoiseTokens, 0)
}

func TestAnnealingOverLessThanARoundDoesNotRaiseTheStep(t *testing.T) {
	settings, input := protocol.GetDefaultLearningSettings(), createInput(12, 0.1)
	settings.AnnealFraction, input.Progress, input.TotalRoundCount = 0.01, 0.995, 10
	require.InDelta(t, 1, computeAnnealing(settings, input), 0)
}

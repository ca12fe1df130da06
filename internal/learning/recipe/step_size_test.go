package recipe

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExplicitStepSizesHaveNoSetPoint(t *testing.T) {
	settings, input := GetDefaultSettings(), createReports(5)
	plan := PlanRound(settings, calibrated, input)
	require.Positive(t, plan.LocalDivergence*plan.VersionDivergence)
	settings.Gain, settings.LearningRate = 2, 1e-4
	plan = PlanRound(settings, calibrated, input)
	require.Equal(t, []float64{2, 1e-4, 0, 0}, []float64{plan.Gain, plan.LearningRate, plan.LocalDivergence, plan.VersionDivergence})
}

// createReports returns 100 members, of which a quorum reports divergence.
func createReports(divergence float64) RoundInput {
	input := createInput(100, 0.1)
	input.TrainedRoundCount = 10
	for index := range 60 {
		input.Members[index].VersionDivergence = divergence
	}
	return input
}

func TestGainConvergesToTheSetPointDespiteLateReports(t *testing.T) {
	for _, curvature := range []float64{2e-3, 3e-2} {
		var plan, previous Plan
		for range 15 {
			input := createReports(curvature * previous.Gain * previous.Gain)
			input.PreviousGain = plan.Gain
			plan, previous = PlanRound(GetDefaultSettings(), calibrated, input), plan
		}
		require.InEpsilon(t, plan.VersionDivergence, curvature*plan.Gain*plan.Gain, 0.05)
	}
}

func TestMinorityCannotSteerTheGain(t *testing.T) {
	for _, falseValue := range []float64{math.SmallestNonzeroFloat32, math.MaxFloat32} {
		for _, honestValue := range []float64{0, 0.5} {
			input := createReports(honestValue)
			expected := PlanRound(GetDefaultSettings(), calibrated, input).Gain
			for index := range 25 {
				input.Members[index].VersionDivergence = falseValue
			}
			require.InEpsilon(t, expected, PlanRound(GetDefaultSettings(), calibrated, input).Gain, 1e-12)
		}
	}
}

func TestGainFollowsAGrowingRosterWithoutReports(t *testing.T) {
	input := createInput(400, 0.1)
	expected := PlanRound(GetDefaultSettings(), calibrated, input).Gain
	input.PreviousGain = PlanRound(GetDefaultSettings(), calibrated, createInput(3, 0.1)).Gain
	for range 20 {
		input.PreviousGain = PlanRound(GetDefaultSettings(), calibrated, input).Gain
	}
	require.InEpsilon(t, expected, input.PreviousGain, 1e-12)
}

func TestGainRecoversDuringTheAnnealingButDoesNotUndoIt(t *testing.T) {
	planGain := func(divergence float64) float64 {
		input := createReports(divergence)
		input.TrainedRoundCount, input.PreviousGain = 50, 4
		return PlanRound(GetDefaultSettings(), calibrated, input).Gain
	}
	require.InEpsilon(t, 4, planGain(defaultVersionDivergence/3), 1e-12)
	require.Greater(t, planGain(defaultVersionDivergence/100), 4.5)
}

func TestStepSizesIgnoreTheValuesOfVersion0(t *testing.T) {
	lora := map[string][]int{"q.lora_A.weight": {8, 768}, "q.lora_B.weight": {768, 8}}
	for _, isCalibrated := range []bool{false, true} {
		expected := PlanRound(GetDefaultSettings(), CreateState([]float32{0.02, 0}, lora, isCalibrated), createInput(20, 0))
		for name, extraShapes := range map[string]map[string][]int{
			"continued run":  {},
			"DoRA":           {"q.lora_magnitude_vector": {768}},
			"embedding LoRA": {"e.lora_embedding_A": {8, 50_000}, "e.lora_embedding_B": {768, 8}},
		} {
			maps.Copy(extraShapes, lora)
			state := CreateState(slices.Repeat([]float32{3}, 10), extraShapes, isCalibrated)
			require.Equal(t, expected, PlanRound(GetDefaultSettings(), state, createInput(20, 0)), name)
		}
	}
	require.InEpsilon(t, 1/math.Sqrt(6*768), CreateState(nil, lora, false).InitialRMS, 1e-12)
}

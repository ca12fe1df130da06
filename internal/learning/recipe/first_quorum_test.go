package recipe

import (
	"testing"

	"sparsemerge/internal/format/protocol"

	"github.com/stretchr/testify/require"
)

func TestAMinorityThatIsMostOfTheFirstQuorumDoesNotSetTheBounds(t *testing.T) {
	input := createInput(20, 0.044)
	input.TrainedRoundCount = 1
	expected := PlanRound(protocol.GetDefaultLearningSettings(), calibrated, input)
	copy(input.Members[12:], createInput(8, 0).Members)
	require.InEpsilon(t, expected.Step, PlanRound(protocol.GetDefaultLearningSettings(), calibrated, input).Step, 1e-12)
	estimate := PlanRound(protocol.GetDefaultLearningSettings(), calibrated, createInput(20, 0))
	for _, falseMagnitude := range []float64{1e-9, 100} {
		copy(input.Members, createInput(9, falseMagnitude).Members)
		plan := PlanRound(protocol.GetDefaultLearningSettings(), calibrated, input)
		for _, values := range [][3]float64{{plan.Step, expected.Step, estimate.Step}, {plan.NormBound, expected.NormBound, estimate.NormBound / calibratedMargin}} {
			require.Greater(t, values[0], min(values[1], values[2])/2.01, "magnitude %g", falseMagnitude)
			require.Less(t, values[0], max(values[1], values[2])*2.01, "magnitude %g", falseMagnitude)
		}
	}
}

// Without a map, members lower the initial rate until their change keeps the divergence limit: to a twentieth on pythia-14m.
func TestAMinorityCannotOutweighTheFirstUpdatesOfASensitiveModel(t *testing.T) {
	for _, isPrivate := range []bool{false, true} {
		input, state := createInput(4, 0), State{InitialRMS: 0.02}
		input.IsPrivate = isPrivate
		first := PlanRound(protocol.GetDefaultLearningSettings(), state, input)
		honestMagnitude := EstimateInitialMagnitude(first) / 10
		require.Less(t, first.EntryBound, protocol.GetDefaultLearningSettings().EntryBoundRatio*honestMagnitude, "IsPrivate %t", isPrivate)

		input.TrainedRoundCount = 1
		copy(input.Members, append(createInput(2, honestMagnitude).Members, createInput(1, 100).Members...))
		require.Less(t, PlanRound(protocol.GetDefaultLearningSettings(), state, input).EntryBound, 1.5*protocol.GetDefaultLearningSettings().EntryBoundRatio*honestMagnitude, "IsPrivate %t", isPrivate)
	}
}

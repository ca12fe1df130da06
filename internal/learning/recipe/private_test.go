package recipe

import (
	"testing"

	"sparsemerge/internal/format/protocol"
)

func TestPrivateRunLowersOnlyDerivedStepSizes(t *testing.T) {
	state := State{IsCalibrated: true}
	planRound := func(settings Settings, memberCount int, isPrivate bool) Plan {
		return PlanRound(settings, state, RoundInput{
			ParameterCount: 40_000_000, TrainedRoundCount: maximumWarmupRoundCount, TotalRoundCount: 60, Members: make([]Statistics, memberCount), IsPrivate: isPrivate,
		})
	}
	settings := protocol.GetDefaultLearningSettings()
	for _, memberCount := range []int{4, 50, 400} {
		private, ordinary := planRound(settings, memberCount, true), planRound(settings, memberCount, false)
		if private.Gain < 1 || private.Gain > ordinary.Gain || private.Decay >= ordinary.Decay {
			t.Errorf("%d members: the private plan is %+v, expected smaller steps than in %+v", memberCount, private, ordinary)
		}
	}
	settings.Gain = 7
	if gain := planRound(settings, 50, true).Gain; gain != 7 {
		t.Errorf("gain is %g, expected the explicit 7", gain)
	}
}

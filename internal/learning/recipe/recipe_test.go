package recipe

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
)

func createInput(memberCount int, magnitude float64) RoundInput {
	member := Statistics{Weight: 1000, Reported: magnitude > 0, Magnitude: magnitude, Norm: 700 * magnitude}
	return RoundInput{ParameterCount: 40_000_000, TotalRoundCount: 60, Members: slices.Repeat([]Statistics{member}, memberCount)}
}

var calibrated = CreateState(nil, nil, true)

func TestUploadLimits(t *testing.T) {
	plan := PlanRound(protocol.GetDefaultLearningSettings(), State{}, createInput(400, 0))
	require.Equal(t, 1_600_000, plan.ByteLimit)
	require.InDelta(t, 7.2, float64(8*plan.ByteLimit)/float64(plan.EntryLimit), 0.1, "bits per entry")
	settings := protocol.GetDefaultLearningSettings()
	settings.Density = 0.01
	require.Equal(t, 400_000, PlanRound(settings, State{}, createInput(400, 0)).EntryLimit)
}

func TestEveryPartitionIsAdmittedOncePerPeriod(t *testing.T) {
	for memberCount, period := range map[int]int{4: 2, 400: 4} {
		input, counts := createInput(memberCount, 0), make([]int, 306)
		for input.TrainedRoundCount = range period {
			for partition := range counts {
				if PlanRound(protocol.GetDefaultLearningSettings(), calibrated, input).AdmitsPartition(partition) {
					counts[partition]++
				}
			}
		}
		require.Equal(t, []int{1}, slices.Compact(counts))
	}
	require.Zero(t, PlanRound(protocol.GetDefaultLearningSettings(), State{}, createInput(400, 0)).PartitionPeriod,
		"a run without a map uses all partitions")
	settings := protocol.GetDefaultLearningSettings()
	settings.Compression = 4
	require.Zero(t, PlanRound(settings, calibrated, createInput(400, 0)).PartitionPeriod, "a dense update needs all partitions")
}

func TestAnnealingShrinksThePlannedChangeOrElseTheGain(t *testing.T) {
	settings, input := protocol.GetDefaultLearningSettings(), createInput(20, 0.1)
	settings.AnnealFraction = 0.6
	constant := settings
	constant.AnnealFraction = 0
	for trainedRoundCount, expected := range map[int]float64{0: 1, 24: 1, 42: 0.5, 59: 1.0 / 36} {
		input.TrainedRoundCount, input.Progress = trainedRoundCount, float64(trainedRoundCount)/60
		plan, full := PlanRound(settings, State{InitialRMS: 0.01}, input), PlanRound(constant, State{InitialRMS: 0.01}, input)
		require.InEpsilonSlice(t, []float64{expected, full.LearningRate, expected * full.DeltaBound},
			[]float64{plan.Anneal, plan.LearningRate, plan.DeltaBound}, 1e-9)

		plan, full = PlanRound(settings, calibrated, input), PlanRound(constant, calibrated, input)
		require.InEpsilonSlice(t, []float64{1, expected * full.RoundChange, expected * full.LearningRate, expected * full.DeltaBound},
			[]float64{plan.Anneal, plan.RoundChange, plan.LearningRate, plan.DeltaBound}, 1e-9)
		require.InEpsilon(t, expected, plan.ChangeAnneal, 1e-9)
		require.InEpsilon(t, expected*expected*full.LocalDivergence, plan.LocalDivergence, 1e-9)
	}
}

func TestStepAndBoundsFollowOneRoundOfStatistics(t *testing.T) {
	for _, magnitude := range []float64{1e-7, 10} {
		input := createInput(400, 0)
		copy(input.Members, createInput(240, magnitude).Members)
		plan := PlanRound(protocol.GetDefaultLearningSettings(), State{}, input)
		require.InEpsilon(t, protocol.GetDefaultLearningSettings().StepRatio*1000*magnitude, plan.Step, 1e-9)
		require.InEpsilon(t, 4*magnitude, plan.EntryBound, 1e-9)
		require.InEpsilon(t, 1.5*700*magnitude, plan.NormBound, 1e-9)
	}
}

func TestMinorityWithFalseStatisticsDoesNotMoveThePlan(t *testing.T) {
	expected := PlanRound(protocol.GetDefaultLearningSettings(), State{}, createInput(100, 0.1))
	for _, falseValue := range []float64{0, math.SmallestNonzeroFloat32, math.MaxFloat32} {
		input := createInput(100, 0.1)
		for index := range 40 {
			input.Members[index].Magnitude, input.Members[index].Norm = falseValue, falseValue
		}
		require.Equal(t, expected, PlanRound(protocol.GetDefaultLearningSettings(), State{}, input))
	}
}

func TestFewReportsDoNotSetTheBounds(t *testing.T) {
	input := createInput(100, 0)
	expected := PlanRound(protocol.GetDefaultLearningSettings(), State{}, input)
	input.Members[0] = Statistics{Weight: 1000, Reported: true, Magnitude: 1e30, Norm: 1e30}
	require.Equal(t, expected, PlanRound(protocol.GetDefaultLearningSettings(), State{}, input))
}

func TestLevelLimitsAdmitLightMembersAndCannotOverflow(t *testing.T) {
	plan := Plan{Step: 1000, NormBound: 100, EntryBound: 4, EntryLimit: 10_000}
	level, squaredNorm := plan.GetLevelLimits(50)
	require.EqualValues(t, 1, level)
	// 10,000 entries of 1 are each 0.05 steps, so stochastic rounding sends about 500 of them.
	require.EqualValues(t, 525, squaredNorm)

	plan.Step = 1e-30
	level, squaredNorm = plan.GetLevelLimits(math.MaxUint32)
	require.EqualValues(t, codec.MaximumLevel, level)
	require.EqualValues(t, codec.MaximumLevel*codec.MaximumLevel*10_000, squaredNorm)
}

func TestScale(t *testing.T) {
	for name, test := range map[string]struct {
		savedCount          int
		sumNorm, deltaBound float64
		expected            float64
	}{
		"ordinary round":        {60, 600, 2, 1},
		"one update":            {1, 10, 2, 1.0 / 60},
		"norm above the bound":  {60, 4800, 2, 0.25},
		"no bound":              {60, 4800, 0, 1},
		"only empty updates":    {60, 0, 2, 1},
		"round without updates": {0, 0, 2, 1},
	} {
		scale := ComputeRoundScale(MergeOutcome{
			Plan: Plan{Step: 1, DeltaBound: test.deltaBound}, SumNorm: test.sumNorm, SavedCount: test.savedCount,
			SavedWeight: uint64(10 * test.savedCount), QuorumCount: 60, RosterCount: 100, RosterWeight: 1000,
		})
		require.InEpsilon(t, test.expected, scale, 1e-9, name)
	}
}

func TestValidateNamesTheSetting(t *testing.T) {
	require.NoError(t, protocol.GetDefaultLearningSettings().ValidateFields())
	for name, modify := range map[string]func(*Settings){
		"decay is 1.5":           func(s *Settings) { s.Decay = 1.5 },
		"gain is NaN":            func(s *Settings) { s.Gain = math.NaN() },
		"step_ratio is 0":        func(s *Settings) { s.StepRatio = 0 },
		"maximum_magnitude is 1": func(s *Settings) { s.MinimumMagnitude, s.MaximumMagnitude = 2, 1 },
	} {
		settings := protocol.GetDefaultLearningSettings()
		modify(&settings)
		require.ErrorContains(t, settings.ValidateFields(), name)
	}
}

// Of 20 members, 9 report a magnitude, 8 an empty residual, and 3 nothing.
func TestEmptyResidualsDoNotWidenTheBounds(t *testing.T) {
	settings, state := protocol.GetDefaultRunSettings().Learning, State{InitialRMS: 0.005}
	input := RoundInput{ParameterCount: 1 << 17, TrainedRoundCount: 10, TotalRoundCount: 100, Members: make([]Statistics, 20)}
	magnitude := EstimateInitialMagnitude(PlanRound(settings, state, input))
	for index := range 17 {
		if input.Members[index].Reported = true; index < 9 {
			input.Members[index].Magnitude = magnitude
		}
	}
	require.InEpsilon(t, settings.EntryBoundRatio*magnitude, PlanRound(settings, state, input).EntryBound, 1e-9)
}

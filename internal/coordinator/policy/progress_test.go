package policy_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/sparsify"
)

const (
	simulatedParameterCount = 16 * codec.StripeLength
	// typicalDeviation gives a residual about the magnitude that the recipe assumes before any report.
	typicalDeviation = 0.01
)

// simulatedRun plans with the real recipe, and its honest members build real updates from Gaussian residuals.
type simulatedRun struct {
	*consortium
	random *rand.Rand
	// deviations has the standard deviation of each honest member's residual.
	deviations map[uint32]float64
	// falseReports has the statistics of each hostile member, which sends falseEntryCount entries.
	falseReports    map[uint32]round.Statistics
	falseEntryCount int
}

func newSimulatedRun(t *testing.T, seed uint64, memberCount int) *simulatedRun {
	s := &simulatedRun{
		consortium: newConsortium(t, memberCount), random: rand.New(rand.NewPCG(seed, 1)),
		deviations: map[uint32]float64{}, falseReports: map[uint32]round.Statistics{},
	}
	s.recipe, s.run.ParameterCount, s.run.Recipe = recipe.PlanRound, simulatedParameterCount, recipe.CreateState(nil, nil, true)
	return s
}

func (s *simulatedRun) markAbsent(members ...uint32) {
	s.state.ApplyCommand(&round.Command{RecordContacts: &round.RecordContacts{Absent: members}})
}

func (s *simulatedRun) buildSave(member uint32) *round.Save {
	current := s.run.Round
	save := &round.Save{
		Round: current.Descriptor.Round, Member: member, Weight: current.Roster[member], PreviousRound: s.run.Participants[member].LastSavedRound,
		Update: round.SavedUpdate{Digest: digest.ComputeSHA256(fmt.Append(nil, member))}, EntryCount: s.falseEntryCount, Statistics: s.falseReports[member],
	}
	if deviation, isHonest := s.deviations[member]; isHonest {
		residual := make([]float32, simulatedParameterCount)
		for index := range residual {
			residual[index] = float32(deviation * s.random.NormFloat64())
		}
		partitioning, err := codec.NewPartitioning(simulatedParameterCount)
		require.NoError(s.t, err)
		update, err := sparsify.BuildUpdate(partitioning, residual, current.Descriptor.Plan, save.Weight, s.random)
		require.NoError(s.t, err)
		save.EntryCount, save.Statistics = len(update.Entries.Indices), round.Statistics{Magnitude: update.Magnitude, Norm: update.Norm}
	}
	return save
}

// runRound lets the hostile members upload first, commits a tick after each update, and reports whether the round saved an update.
func (s *simulatedRun) runRound() bool {
	current := s.run.Round
	var hostile, honest []*round.Save
	for _, member := range s.listRoster() {
		_, isHostile := s.falseReports[member]
		switch _, isHonest := s.deviations[member]; {
		case s.run.Participants[member].IsAbsent:
		case isHostile:
			hostile = append(hostile, s.buildSave(member))
		case isHonest:
			honest = append(honest, s.buildSave(member))
		}
	}
	for attempt := range 2 { // The second attempt follows the timeout, which ends all priority.
		for _, save := range slices.Concat(hostile, honest) {
			s.state.ApplyCommand(&round.Command{Save: save})
			if attempt == 0 {
				s.commitTick(current.Elapsed + 1)
			}
		}
		s.commitTick(current.GetDeadline() - 1)
	}
	s.publishAtDeadline()
	return len(current.Saved) > 0
}

func (s *simulatedRun) countEmptyRounds() (count int) {
	for count < 20 && !s.runRound() {
		count++
	}
	return count
}

func (s *simulatedRun) drawLogUniform(low, high float64) float64 {
	return low * math.Pow(high/low, s.random.Float64())
}

func (s *simulatedRun) drawFalseReport() round.Statistics {
	draw := func() float32 {
		return []float32{0, 1e-30, 1e30, float32(s.drawLogUniform(1e-5, 10))}[s.random.IntN(4)]
	}
	return round.Statistics{Magnitude: draw(), Norm: draw()}
}

func (s *simulatedRun) drawSettings() {
	settings := &s.run.Settings
	settings.QuorumPercent, settings.WeightCapRatio = []int{20, 60, 90}[s.random.IntN(3)], []float64{0, 1, 1, 2}[s.random.IntN(4)]
	for learning := &settings.Learning; ; {
		learning.StepRatio, learning.NormBoundRatio, learning.EntryBoundRatio = s.drawLogUniform(0.01, 100), s.drawLogUniform(0.1, 10), s.drawLogUniform(0.1, 10)
		learning.Density, learning.PartitionPeriod = []float64{0, 0, 0.01, 1}[s.random.IntN(4)], []int{0, 0, 4, 16}[s.random.IntN(4)]
		if settings.ValidateFields() == nil {
			return
		}
	}
}

// The honest members' weighted residuals are within a factor of 4,000 of the largest honest one and of the recipe's estimate.
func TestARoundSavesSoonWhateverAMinorityReports(t *testing.T) {
	for seed := range uint64(150) {
		s := newSimulatedRun(t, seed, 7+int(seed%14))
		s.drawSettings()
		memberCount := len(s.state.Members)
		_, minimumUpdates := s.run.Settings.ComputeQuorum(memberCount)
		hostileCount := s.random.IntN((memberCount + 1) / 2)
		presentCount := minimumUpdates + s.random.IntN(max(1, memberCount-hostileCount-minimumUpdates+1))
		for position, index := range s.random.Perm(memberCount) {
			member := s.state.Members[index]
			switch member.ContractCount = uint32(s.drawLogUniform(50_000, 2_000_000)); {
			case position < presentCount:
				s.deviations[member.ID] = typicalDeviation * s.drawLogUniform(0.1, 10)
			case position < presentCount+hostileCount && s.random.IntN(4) > 0:
				s.falseReports[member.ID] = s.drawFalseReport()
			case position >= presentCount+hostileCount:
				s.markAbsent(member.ID)
			}
		}
		s.openRound()
		for range 3 {
			require.LessOrEqual(t, s.countEmptyRounds(), 4, "seed %d, settings %+v", seed, s.run.Settings.Learning)
		}
	}
}

func TestEveryAcceptedSettingSavesEachRoundOfSimilarMembers(t *testing.T) {
	for seed := range uint64(60) {
		s := newSimulatedRun(t, seed, 6)
		s.drawSettings()
		s.run.Settings.WeightCapRatio = 1
		for _, member := range s.state.Members {
			s.deviations[member.ID] = typicalDeviation
		}
		s.openRound()
		require.LessOrEqual(t, s.countEmptyRounds(), 1, "seed %d, settings %+v", seed, s.run.Settings.Learning)
		for range 3 {
			require.True(t, s.runRound(), "seed %d, settings %+v", seed, s.run.Settings.Learning)
		}
	}
}

// The hostile members report first, with or without being saved, and the honest ones begin one after another.
func TestNoMinorityMovesTheStepOrABoundByMoreThanAFactorOfTwo(t *testing.T) {
	for seed := range uint64(100) {
		s := newSimulatedRun(t, seed, 7+int(seed%14))
		s.run.Settings.Learning.AnnealFraction, s.run.Settings.Learning.Gain, s.falseEntryCount = 0, 3, []int{0, simulatedParameterCount}[s.random.IntN(2)]
		s.run.Settings.Learning.LearningRate = typicalDeviation / 3
		memberCount := uint32(len(s.state.Members))
		hostileCount, report := (memberCount-1)/2, s.drawFalseReport()
		for member := range hostileCount {
			s.falseReports[member+1] = report
		}
		estimate := s.openRound().Descriptor.Plan
		for member := hostileCount + 1; member <= memberCount; member++ {
			s.runRound()
			// The honest statistics are within 20% of the estimate, and the first bounds are 1.5 times wider than later ones.
			const margin = 2 * 1.2
			plan := s.run.Round.Descriptor.Plan
			for name, ratio := range map[string]float64{"norm bound": plan.NormBound / estimate.NormBound, "entry bound": plan.EntryBound / estimate.EntryBound} {
				require.True(t, ratio <= margin && ratio >= 1/margin/1.5, "seed %d: the %s moved by a factor of %g", seed, name, ratio)
			}
			ratio := plan.Step / estimate.Step
			require.True(t, ratio <= margin && (ratio >= 1/margin || s.run.CoarseRoundCount > 1), "seed %d: the step moved by a factor of %g", seed, ratio)
			s.deviations[member] = typicalDeviation
		}
	}
}

func TestAFalseNormEmptiesNoRoundOfMembersInTwoSizeGroups(t *testing.T) {
	s := newSimulatedRun(t, 1, 7)
	s.deviations = map[uint32]float64{1: 0.02, 2: 0.02, 3: 0.02, 4: 0.001, 5: 0.001, 6: 0.001}
	s.falseReports[7] = round.Statistics{Magnitude: 0.008}
	s.openRound()
	s.countEmptyRounds()
	for range 5 {
		require.True(t, s.runRound())
	}
}

func TestSmallFirmsAreSavedWhileALargeFirmIsAbsent(t *testing.T) {
	s := newSimulatedRun(t, 1, 6)
	s.run.Settings.WeightCapRatio = 2
	for index, member := range s.state.Members {
		member.ContractCount, s.deviations[member.ID] = []uint32{2_000_000, 50_000}[index/4], typicalDeviation
	}
	s.markAbsent(1)
	s.openRound()
	for range 5 {
		require.True(t, s.runRound())
	}
}

func TestMembersInContactThatSendNothingDoNotKeepANeededMemberLimited(t *testing.T) {
	for _, sendsEmptyUpdates := range []bool{false, true} {
		s := newSimulatedRun(t, 1, 7)
		for member := range uint32(7) {
			if member < 4 {
				s.deviations[member+1] = typicalDeviation
			} else if sendsEmptyUpdates {
				s.falseReports[member+1] = round.Statistics{Magnitude: typicalDeviation, Norm: 1}
			}
		}
		s.limitWeights(1)
		s.openRound()
		require.Equal(t, map[bool]int{false: 1, true: 3}[sendsEmptyUpdates], s.countEmptyRounds())
		for range 3 {
			require.True(t, s.runRound())
		}
	}
}

func TestAnEmptyRoundWithTooFewUpdatesLiftsNoLimit(t *testing.T) {
	s := newSimulatedRun(t, 1, 7)
	s.deviations = map[uint32]float64{1: typicalDeviation, 2: typicalDeviation, 3: typicalDeviation}
	s.limitWeights(1)
	s.openRound()
	require.False(t, s.runRound())
	require.Equal(t, []uint32{1}, s.listLimitedRoster())
}

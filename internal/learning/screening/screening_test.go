package screening_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/screening"
)

// requireLastingLimits requires that exactly the cohort is limited, each member from lastRound or earlier until the end.
func (s scenario) requireLastingLimits(t *testing.T, result outcome, lastRound int) {
	require.Len(t, result, s.cohortSize)
	for member := range uint32(s.cohortSize) {
		require.Contains(t, result, member)
		require.LessOrEqual(t, result[member][0], lastRound)
		require.Len(t, result[member], s.roundCount-result[member][0]+1)
	}
}

func TestSignFlippersAreLimitedAndNeverRegainTheirWeight(t *testing.T) {
	t.Parallel()
	getIdenticalValue := func(c components) float64 { return -0.15*c.common + c.cohort }
	getInflatedValue := func(c components) float64 { return 100 * getFlippedValue(c) }
	for name, test := range map[string]struct {
		scenario
		lastRounds [seedCount]int
	}{
		"3 of 30":          {scenario{30, 3, 30, getFlippedValue, getHonestValue}, [seedCount]int{4, 4, 4}},
		"3 identical":      {scenario{30, 3, 12, getIdenticalValue, getHonestValue}, [seedCount]int{4, 4, 4}},
		"3 after round 20": {scenario{30, 3, 35, limitToRounds(21, 35, getFlippedValue), getHonestValue}, [seedCount]int{32, 32, 33}},
		"8 of 30":          {scenario{30, 8, 20, getFlippedValue, getHonestValue}, [seedCount]int{12, 12, 15}},
		"3 of 9":           {scenario{9, 3, 20, getFlippedValue, getHonestValue}, [seedCount]int{12, 12, 12}},
		"12 of 120":        {scenario{120, 12, 6, getFlippedValue, getHonestValue}, [seedCount]int{4, 4, 6}},
		"1 of 4":           {scenario{4, 1, 70, getFlippedValue, getHonestValue}, [seedCount]int{8, 8, 8}},
		"1 of 5":           {scenario{5, 1, 70, getFlippedValue, getHonestValue}, [seedCount]int{8, 8, 8}},
		"1 of 5, inflated": {scenario{5, 1, 70, getInflatedValue, getHonestValue}, [seedCount]int{8, 8, 8}},
		"2 of 5":           {scenario{5, 2, 70, getFlippedValue, getHonestValue}, [seedCount]int{12, 12, 13}},
	} {
		test.checkSeeds(t, name, func(t *testing.T, seedIndex int, result outcome) {
			test.requireLastingLimits(t, result, test.lastRounds[seedIndex])
		})
	}
}

func TestRepeatedUpdatesLimitTheWeight(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]scenario{
		"inflated noise":   {20, 2, 30, getInflatedNoise, getHonestValue},
		"no common signal": {20, 2, 30, getInflatedNoise, getNoise},
		"shared direction": {20, 2, 30, func(c components) float64 { return 3 * c.cohort }, getHonestValue},
		"shared spikes":    {20, 2, 30, func(c components) float64 { return float64(100 * max(0, 1-c.index%200)) }, getHonestValue},
	} {
		test.checkSeeds(t, name, func(t *testing.T, _ int, result outcome) {
			test.requireLastingLimits(t, result, 10)
		})
	}
}

func TestUnusualHonestMembersAreNotLimited(t *testing.T) {
	t.Parallel()
	getConstant := func(c components) float64 { return 3*c.common + c.own }
	// Each descends towards its own optimum. Near the joint optimum the cohort opposes all others, who agree with each other.
	getCohortDescent := func(c components) float64 { return 0.1*(4*c.common+8*c.cohort-c.merged) + c.own }
	getOtherDescent := func(c components) float64 { return 0.1*(4*c.common-c.merged) + c.own }
	for name, test := range map[string]scenario{
		"similar contracts":        {16, 5, 70, func(c components) float64 { return getHonestValue(c) + 0.3*c.cohort }, getHonestValue},
		"unrelated contracts":      {16, 1, 70, func(c components) float64 { return 0.15*c.cohort + c.own }, getHonestValue},
		"another optimum, 1 of 5":  {5, 1, 70, getCohortDescent, getOtherDescent},
		"another optimum, 4 of 16": {16, 4, 70, getCohortDescent, getOtherDescent},
		"privacy noise":            {16, 3, 70, getNoise, getHonestValue},
		"privacy noise, 1 of 5":    {5, 1, 70, getNoise, getHonestValue},
		"no steps":                 {16, 3, 20, func(components) float64 { return 0 }, getHonestValue},
		"16 times the steps":       {16, 2, 70, func(c components) float64 { return 2.4*c.common + 4*c.own }, getHonestValue},
		"small deltas":             {16, 3, 70, func(c components) float64 { return getHonestValue(c) / 16 }, getHonestValue},
		"5% of the parameters":     {16, 3, 30, func(c components) float64 { return getHonestValue(c) * float64(max(0, 1-c.index%20)) }, getHonestValue},
		"no common signal":         {5, 0, 300, nil, getNoise},
		"all members repeat":       {16, 0, 70, nil, getConstant},
		"agrees with half and opposes half": {
			16, 2, 30, func(c components) float64 { return 0.2*c.cohort + c.own },
			func(c components) float64 { return 0.25*c.common + 0.3*(float64(c.member%2)-0.5)*c.cohort + c.own },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Empty(t, test.runRounds(t, 1, 1))
		})
	}
}

// A limited weight leaves large rounding errors in the residual, which must not start another limit.
func TestMemberThatStopsFlippingRegainsItsWeightPermanently(t *testing.T) {
	t.Parallel()
	scenario{16, 1, 60, limitToRounds(1, 4, getFlippedValue), getHonestValue}.checkSeeds(t, "1 of 16", func(t *testing.T, seedIndex int, result outcome) {
		require.Less(t, slices.Max(result[0]), [seedCount]int{35, 40, 40}[seedIndex])
	})
}

// The residual still holds flipped deltas when the attack ends. An update at a hundredth of the weight has only 20 entries here.
func TestMemberRecoversWithin50RoundsOfALongAttack(t *testing.T) {
	t.Parallel()
	const lastBadRound = 40
	for seed := range uint64(seedCount) {
		limitedRounds := scenario{12, 1, 100, limitToRounds(1, lastBadRound, getFlippedValue), getHonestValue}.runRounds(t, seed+1, protocol.DefaultDecay)[0]
		require.Contains(t, limitedRounds, lastBadRound)
		require.Less(t, slices.Max(limitedRounds), lastBadRound+50)
	}
}

// Member 0 opposes the others for six rounds, and no two members agree afterwards.
func TestALimitEndsAlthoughUpdatesHaveNothingInCommon(t *testing.T) {
	t.Parallel()
	endAgreement := func(getValue behavior) behavior {
		return func(c components) float64 {
			if c.round > 6 {
				return c.own
			}
			return getValue(c)
		}
	}
	for seed := range uint64(seedCount) {
		limitedRounds := scenario{8, 1, 240, endAgreement(getFlippedValue), endAgreement(getHonestValue)}.runRounds(t, seed+1, protocol.DefaultDecay)[0]
		require.Contains(t, limitedRounds, 6)
		require.Less(t, slices.Max(limitedRounds), 200, "seed %d", seed+1)
	}
}

// createUpdate returns an update with the given level at the first 400 indices of stripe, negated at the first negatedCount.
func createUpdate(t *testing.T, p *codec.Partitioning, member uint32, stripe int, level int32, negatedCount int) testUpdate {
	entries := codec.Entries{Levels: append(slices.Repeat([]int32{-level}, negatedCount), slices.Repeat([]int32{level}, 400-negatedCount)...)}
	for index := range entries.Levels {
		entries.Indices = append(entries.Indices, uint32(stripe*codec.StripeLength+index))
	}
	payload, err := codec.EncodeUpdate(p, entries)
	require.NoError(t, err)
	return testUpdate{screening.Update{Member: member, SavedCount: 1}, payload}
}

func TestAgreementDependsOnlyOnSignsAndOnMostOtherUpdates(t *testing.T) {
	p, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	var updates []testUpdate
	for member, level := range []int32{-30, 1, 2, 3, 1} {
		updates = append(updates, createUpdate(t, p, uint32(member), 0, level, 0))
	}
	scores, err := scoreRound(screening.NewScorer(p, rand.New(rand.NewPCG(5, 6))), p, screening.State{}, updates, newFullPopulation(len(updates)))
	require.NoError(t, err)
	const agreement = 20 / (1.25 / 2) // The z-score of 400 equal signs, over the standard error of a median of 4.
	expected := []screening.Score{{Member: 0, SavedCount: 1, Agreement: -agreement, MedianAgreement: agreement}}
	for member := uint32(1); member <= 4; member++ {
		expected = append(expected, screening.Score{Member: member, SavedCount: 1, Agreement: agreement, MedianAgreement: agreement, IsOppositionUnconfirmed: true})
	}
	require.ElementsMatch(t, expected, scores)
}

func TestRepetitionIsMeasuredWhileTheOtherMembersSendNewPartitions(t *testing.T) {
	p, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	scorer := screening.NewScorer(p, rand.New(rand.NewPCG(5, 6)))
	var repetitions []float64
	for _, other := range []struct{ stripe, negatedCount int }{{0, 0}, {0, 400}, {1, 0}} {
		scores, err := scoreRound(scorer, p, screening.State{}, []testUpdate{
			createUpdate(t, p, 0, 0, 1, 0), createUpdate(t, p, 1, other.stripe, 1, other.negatedCount), createUpdate(t, p, 2, other.stripe, 1, other.negatedCount),
		}, newFullPopulation(3))
		require.NoError(t, err)
		repetitions = append(repetitions, scores[slices.IndexFunc(scores, func(score screening.Score) bool { return score.Member == 0 })].Repetition)
	}
	require.Equal(t, []float64{0, 1, 1}, repetitions)
}

// Each member sends one stripe, so the scored members identify the sample.
func TestSampleChangesEvery64Rounds(t *testing.T) {
	t.Parallel()
	p, err := codec.NewPartitioning(8 << 20)
	require.NoError(t, err)
	var updates []testUpdate
	for stripe := range p.GetPartitionCount() {
		updates = append(updates, createUpdate(t, p, uint32(stripe), stripe, 1, 0))
	}
	scorer := screening.NewScorer(p, rand.New(rand.NewPCG(5, 6)))
	var previous map[uint32]bool
	var changeRounds []int
	for round := 1; round <= 130; round++ {
		scores, err := scoreRound(scorer, p, screening.State{}, updates, newFullPopulation(len(updates)))
		require.NoError(t, err)
		require.InEpsilon(t, len(updates)/4, len(scores), 0.25)
		members := map[uint32]bool{}
		for _, score := range scores {
			members[score.Member] = true
		}
		if !maps.Equal(previous, members) {
			previous, changeRounds = members, append(changeRounds, round)
		}
	}
	require.Equal(t, []int{1, 65, 129}, changeRounds)
}

func BenchmarkScoreRoundOf240Updates(b *testing.B) {
	p, err := codec.NewPartitioning(40_000_000)
	require.NoError(b, err)
	random := rand.New(rand.NewPCG(7, 8))
	var entries codec.Entries
	for index := range p.GetParameterCount() {
		if p.GetStripePartition(index/codec.StripeLength)%4 == 0 && random.IntN(4) == 0 {
			entries.Indices, entries.Levels = append(entries.Indices, uint32(index)), append(entries.Levels, 2*random.Int32N(2)-1)
		}
	}
	payload, err := codec.EncodeUpdate(p, entries)
	require.NoError(b, err)
	var updates []testUpdate
	for member := range uint32(240) {
		updates = append(updates, testUpdate{screening.Update{Member: member}, payload})
	}
	scorer := screening.NewScorer(p, random)
	b.ReportAllocs()
	for b.Loop() {
		_, err := scoreRound(scorer, p, screening.State{}, updates, newFullPopulation(400))
		require.NoError(b, err)
	}
}

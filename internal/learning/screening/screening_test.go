package screening_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/learning/screening"
)

// requireCohort requires that rounds has exactly the members 0 to cohortSize-1, each by lastRound.
func requireCohort(t *testing.T, rounds map[uint32][]int, cohortSize, lastRound int) {
	require.Len(t, rounds, cohortSize)
	for member := range uint32(cohortSize) {
		require.Contains(t, rounds, member)
		require.LessOrEqual(t, rounds[member][0], lastRound)
	}
}

func TestSignFlippersAreSuspendedAndNeverRegainTheirWeight(t *testing.T) {
	getIdenticalValue := func(c components) float64 { return -0.15*c.common + c.cohort }
	for name, test := range map[string]struct {
		scenario
		lastRound int
	}{
		"3 of 30":          {scenario{30, 3, 30, getFlippedValue, getHonestValue}, 4},
		"3 identical":      {scenario{30, 3, 12, getIdenticalValue, getHonestValue}, 4},
		"3 after round 20": {scenario{30, 3, 35, limitToRounds(21, 35, getFlippedValue), getHonestValue}, 32},
		"12 of 120":        {scenario{120, 12, 4, getFlippedValue, getHonestValue}, 4},
		"1 of 4":           {scenario{4, 1, 40, getFlippedValue, getHonestValue}, 8},
		"1 of 5":           {scenario{5, 1, 40, getFlippedValue, getHonestValue}, 8},
		"2 of 5":           {scenario{5, 2, 40, getFlippedValue, getHonestValue}, 12},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := test.runRounds(t)
			requireCohort(t, result.suspensionRounds, test.cohortSize, test.lastRound)
			requireCohort(t, result.limitedRounds, test.cohortSize, test.lastRound)
			for _, rounds := range result.limitedRounds {
				require.Len(t, rounds, test.roundCount-rounds[0]+1)
			}
		})
	}
}

func TestRepeatedUpdatesLimitTheWeight(t *testing.T) {
	for name, attack := range map[string]behavior{
		"inflated noise":   getInflatedNoise,
		"shared direction": func(c components) float64 { return 3 * c.cohort },
		"shared spikes":    func(c components) float64 { return float64(100 * max(0, 1-c.index%200)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := scenario{20, 2, 30, attack, getHonestValue}.runRounds(t)
			requireCohort(t, result.limitedRounds, 2, 10)
			require.Contains(t, result.limitedRounds[0], 30)
		})
	}
}

func TestLimitedMemberThatKeepsRepeatingIsSuspended(t *testing.T) {
	t.Parallel()
	requireCohort(t, scenario{20, 2, 30, getInflatedNoise, getHonestValue}.runRounds(t).suspensionRounds, 2, 30)
}

func TestUnusualHonestMembersAreNeitherSuspendedNorLimited(t *testing.T) {
	getNoise := func(c components) float64 { return c.own }
	getConstant := func(c components) float64 { return 3*c.common + c.own }
	for name, test := range map[string]scenario{
		"similar contracts":  {16, 5, 70, func(c components) float64 { return getHonestValue(c) + 0.3*c.cohort }, getHonestValue},
		"privacy noise":      {16, 3, 70, getNoise, getHonestValue},
		"no steps":           {16, 3, 20, func(components) float64 { return 0 }, getHonestValue},
		"16 times the steps": {16, 2, 70, func(c components) float64 { return 2.4*c.common + 4*c.own }, getHonestValue},
		"small deltas":       {16, 3, 70, func(c components) float64 { return getHonestValue(c) / 16 }, getHonestValue},
		"no common signal":   {5, 0, 300, nil, getNoise},
		"all members repeat": {16, 0, 70, nil, getConstant},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := test.runRounds(t)
			require.Empty(t, result.suspensionRounds)
			require.Empty(t, result.limitedRounds)
		})
	}
}

// A limited weight leaves large rounding errors in the residual, which must not start another limit.
func TestMemberThatStopsFlippingRegainsItsWeightPermanently(t *testing.T) {
	t.Parallel()
	result := scenario{16, 1, 60, limitToRounds(1, 4, getFlippedValue), getHonestValue}.runRounds(t)
	require.Len(t, result.suspensionRounds[0], 1)
	require.Less(t, slices.Max(result.limitedRounds[0]), 35)
}

// Each member's agreement is standard normal, as if it had nothing in common with a median member that clearly agrees.
func TestAtMostOnePercentOfUnrelatedMembersAreSuspendedIn3000Updates(t *testing.T) {
	t.Parallel()
	const memberCount = 2000
	random := rand.New(rand.NewPCG(3, 4))
	scores, suspended := make([]screening.Score, memberCount), map[uint32]bool{}
	var state screening.State
	for savedCount := 1; savedCount <= 3000; savedCount++ {
		for member := range scores {
			scores[member] = screening.Score{Member: uint32(member), SavedCount: savedCount, Agreement: random.NormFloat64(), MedianAgreement: 3}
		}
		var suspensions []screening.Suspension
		state, suspensions = screening.AccumulateEvidence(state, scores)
		for _, suspension := range suspensions {
			suspended[suspension.Member] = true
		}
	}
	require.LessOrEqual(t, len(suspended), memberCount/100)
}

func accumulateAgreements(state screening.State, agreements ...float64) (_ screening.State, suspensionCount int) {
	for index, agreement := range agreements {
		var suspensions []screening.Suspension
		state, suspensions = screening.AccumulateEvidence(state, []screening.Score{{SavedCount: index + 1, Agreement: agreement, MedianAgreement: 4, Repetition: -0.2}})
		suspensionCount += len(suspensions)
	}
	return state, suspensionCount
}

func TestReturningMemberIsSuspendedByOpposingAndRestoredByAgreeing(t *testing.T) {
	suspected, suspensionCount := accumulateAgreements(screening.State{}, -100)
	require.Empty(t, suspected.RemoveMember(0).EvidenceSums)
	require.NotEmpty(t, suspected.EvidenceSums)
	require.Zero(t, suspensionCount, "one update never suspends a member")
	suspended, suspensionCount := accumulateAgreements(screening.State{}, -4, -4)
	require.Equal(t, 1, suspensionCount)
	expected := screening.State{EvidenceSums: maps.Clone(suspended.EvidenceSums), NoiseSums: maps.Clone(suspended.NoiseSums)}

	_, suspensionCount = accumulateAgreements(suspended, -4)
	require.Equal(t, 1, suspensionCount)
	unrelated, suspensionCount := accumulateAgreements(suspended, make([]float64, 50)...)
	require.Zero(t, suspensionCount)
	require.True(t, unrelated.IsWeightLimited(0))
	restored, _ := accumulateAgreements(suspended, 4, 4, 4)
	require.False(t, restored.IsWeightLimited(0))
	require.False(t, suspended.RemoveMember(0).IsWeightLimited(0))
	require.Equal(t, expected, suspended, "no function modifies a State")
}

func TestUnreadableUpdateNamesItsMember(t *testing.T) {
	p, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	update := screening.Update{Member: 2, ReadPayload: func() ([]byte, error) { return nil, errors.New("blob is missing") }}
	_, err = screening.NewScorer(p, rand.New(rand.NewPCG(5, 6))).ScoreRound([]screening.Update{update}, 5)
	require.ErrorContains(t, err, "member 2: blob is missing")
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
	var updates []screening.Update
	for member := range uint32(240) {
		updates = append(updates, screening.Update{Member: member, ReadPayload: func() ([]byte, error) { return payload, nil }})
	}
	scorer := screening.NewScorer(p, random)
	b.ReportAllocs()
	for b.Loop() {
		_, err := scorer.ScoreRound(updates, 400)
		require.NoError(b, err)
	}
}

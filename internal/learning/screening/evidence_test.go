package screening_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/learning/screening"
)

var (
	opposing = screening.Score{Agreement: -100, MedianAgreement: 4}
	agreeing = screening.Score{Agreement: 5, MedianAgreement: 4, Repetition: -0.2}
)

// memberRecord is the state after savedCount updates of member 0.
type memberRecord struct {
	screening.State
	savedCount int
}

func (r memberRecord) addUpdates(updateCount int, score screening.Score) memberRecord {
	for range updateCount {
		r.savedCount++
		score.SavedCount = r.savedCount
		r.State = screening.AccumulateEvidence(r.State, []screening.Score{score})
	}
	return r
}

func TestEachRuleNeedsMoreUpdatesThanTheLogarithmOfTheSavedCount(t *testing.T) {
	for agreeingCount, expectedCount := range map[int]int{0: 2, 20: 5, 1000: 10} {
		for _, score := range []screening.Score{opposing, {Repetition: 1}} {
			record := memberRecord{}.addUpdates(agreeingCount, agreeing).addUpdates(expectedCount-1, score)
			require.False(t, record.IsWeightLimited(0), "%+v after %d agreeing updates", score, agreeingCount)
			record = record.addUpdates(1, score)
			require.True(t, record.IsWeightLimited(0), "%+v after %d agreeing updates", score, agreeingCount)
		}
	}
}

func TestConstantScoreTakesEffectOnlyAboveTheAllowances(t *testing.T) {
	for score, expected := range map[screening.Score]bool{
		{Agreement: -1.5, MedianAgreement: 4}:                 false,
		{Agreement: -2, MedianAgreement: 4}:                   true,
		{Agreement: -100, MedianAgreement: 0.7}:               false,
		{Agreement: -100, MedianAgreement: 0.8}:               true,
		{Repetition: 0.24}:                                    false,
		{Repetition: 0.26}:                                    true,
		{Agreement: -1, MedianAgreement: 4, Repetition: 0.1}:  false,
		{Agreement: -1, MedianAgreement: 4, Repetition: 0.2}:  true,
		{Agreement: 4.8, MedianAgreement: 4, Repetition: 0.6}: false,
		{Agreement: 4.7, MedianAgreement: 4, Repetition: 0.3}: true,
	} {
		require.Equal(t, expected, memberRecord{}.addUpdates(5000, score).IsWeightLimited(0), "%+v", score)
	}
}

func TestOnlyAConfirmedOppositionStartsALimit(t *testing.T) {
	unconfirmed := opposing
	unconfirmed.IsOppositionUnconfirmed = true
	require.True(t, memberRecord{}.addUpdates(1, unconfirmed).addUpdates(1, opposing).IsWeightLimited(0))
	require.False(t, memberRecord{}.addUpdates(1000, unconfirmed).addUpdates(3, opposing).IsWeightLimited(0))
	unconfirmed.Repetition = 1
	require.True(t, memberRecord{}.addUpdates(2, unconfirmed).IsWeightLimited(0), "a repetition needs no confirmation")
}

func TestTheWeightOfALimitedMemberFollowsItsEvidence(t *testing.T) {
	record := memberRecord{savedCount: 100}.addUpdates(7, opposing)
	require.EqualValues(t, 100, record.ComputeWeightLimit(0, 1000))

	record = record.addUpdates(4, opposing)
	require.EqualValues(t, 10, record.ComputeWeightLimit(0, 1000))
	require.EqualValues(t, 1, record.ComputeWeightLimit(0, 10))

	ordinary := screening.Score{MedianAgreement: 4, Repetition: -0.08}
	require.EqualValues(t, 100, record.addUpdates(15, ordinary).ComputeWeightLimit(0, 1000), "a residual of ordinary size regains a tenth")
	require.True(t, record.addUpdates(500, screening.Score{Agreement: -0.5, MedianAgreement: 4, Repetition: -0.08}).IsWeightLimited(0), "a weak opposition keeps the limit")
}

func TestALimitEndsAfter64To96UnrelatedUpdates(t *testing.T) {
	for savedCount, expectedCount := range map[int]int{0: 96, 100: 64, 5000: 64} {
		for _, unrelated := range []screening.Score{{}, {MedianAgreement: 4, Repetition: -0.2}} {
			record := memberRecord{screening.State{EvidenceSums: map[uint32]float64{0: 9}}, savedCount}
			require.True(t, record.addUpdates(expectedCount-1, unrelated).IsWeightLimited(0), "%+v after %d updates", unrelated, savedCount)
			require.False(t, record.addUpdates(expectedCount+1, unrelated).IsWeightLimited(0), "%+v after %d updates", unrelated, savedCount)
		}
	}
}

func TestRecoveryAfterAnAttackOfAnyLengthTakesAsManyUpdatesAsADetection(t *testing.T) {
	for _, attackCount := range []int{20, 100, 1000} {
		record := memberRecord{savedCount: 1000 - attackCount}.addUpdates(attackCount, opposing)
		require.True(t, record.addUpdates(9, agreeing).IsWeightLimited(0), "%d opposing updates", attackCount)
		require.False(t, record.addUpdates(10, agreeing).IsWeightLimited(0), "%d opposing updates", attackCount)
	}
}

// The first whole updates after a limit take back the levels that have overshot, and so oppose the others.
func TestTwoOpposingUpdatesDoNotRenewALimitThatAnAgreementHasEnded(t *testing.T) {
	record := memberRecord{savedCount: 20}.addUpdates(5, opposing)
	for record.IsWeightLimited(0) {
		record = record.addUpdates(1, agreeing)
	}
	require.False(t, record.addUpdates(2, opposing).IsWeightLimited(0))
	require.True(t, record.addUpdates(3, opposing).IsWeightLimited(0))
}

func TestOneUpdateWithEvidenceRenewsALimitThatAnEmptyRoundHasEnded(t *testing.T) {
	record := memberRecord{}.addUpdates(100, opposing)
	record.State = record.EndWeightLimit(0)
	require.False(t, record.addUpdates(1, agreeing).IsWeightLimited(0))
	require.True(t, record.addUpdates(1, opposing).IsWeightLimited(0))
}

func TestOnlyTheLimitsWithTheLeastEvidenceEndForTheRequiredFullWeights(t *testing.T) {
	state, members := screening.State{EvidenceSums: map[uint32]float64{1: 12, 2: 7, 3: 2}}, []uint32{1, 2, 3, 4}
	require.Equal(t, state, state.KeepFullWeights(members, 2))
	require.Equal(t, map[uint32]float64{1: 12, 2: 6, 3: 2}, state.KeepFullWeights(members, 3).EvidenceSums)
	require.False(t, state.KeepFullWeights(members, 5).IsWeightLimited(1))
}

func TestNoFunctionModifiesAState(t *testing.T) {
	record := memberRecord{savedCount: 100}.addUpdates(7, opposing)
	expected := screening.State{EvidenceSums: maps.Clone(record.EvidenceSums)}
	require.True(t, record.IsWeightLimited(0))

	require.Empty(t, record.RemoveMember(0).EvidenceSums)
	require.False(t, record.EndWeightLimit(0).IsWeightLimited(0))
	require.NotEqual(t, expected, record.addUpdates(1, opposing).State)
	require.Equal(t, expected, record.State)
}

const syntheticMemberCount = 2000

// countLimitedMembers simulates 5,000 rounds. Each member's agreement has the standard deviation 1, and meanAgreement after
// its first 12 updates.
func countLimitedMembers(meanAgreement, medianAgreement, autocorrelation float64) int {
	const memberCount, updateCount = syntheticMemberCount, 5000 * 60 / 100
	random := rand.New(rand.NewPCG(3, 4))
	deviations, scores, limited := make([]float64, memberCount), make([]screening.Score, memberCount), map[uint32]bool{}
	for member := range deviations {
		deviations[member] = random.NormFloat64()
	}
	var state screening.State
	for savedCount := 1; savedCount <= updateCount; savedCount++ {
		offset := 0.0
		if savedCount > 12 {
			offset = meanAgreement
		}
		for member, deviation := range deviations {
			scores[member] = screening.Score{
				Member: uint32(member), SavedCount: savedCount,
				Agreement: offset + deviation, MedianAgreement: medianAgreement, Repetition: 0.05 * random.NormFloat64(),
			}
			deviations[member] = autocorrelation*deviation + math.Sqrt(1-autocorrelation*autocorrelation)*random.NormFloat64()
		}
		state = screening.AccumulateEvidence(state, scores)
		for member := range state.EvidenceSums {
			if state.IsWeightLimited(member) {
				limited[member] = true
			}
		}
	}
	return len(limited)
}

// The values are those of the lowest honest members of recorded runs; see journal/screening-small-rosters.md.
func TestAtMostOnePercentOfMembersWithOtherDataAreLimitedIn5000Rounds(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ meanAgreement, medianAgreement, autocorrelation float64 }{
		"unrelated and correlated": {0, 3, 0.5},
		"persistently opposed":     {-1.35, 1, 0.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.LessOrEqual(t, countLimitedMembers(test.meanAgreement, test.medianAgreement, test.autocorrelation), syntheticMemberCount/100)
		})
	}
}

func TestAgreeingUpdatesWithoutRepetitionEndAWeightLimit(t *testing.T) {
	limited := memberRecord{}.addUpdates(2, opposing)
	require.False(t, limited.addUpdates(40, screening.Score{Agreement: 58, MedianAgreement: 58}).IsWeightLimited(0))
	require.True(t, limited.addUpdates(40, screening.Score{Agreement: 58, MedianAgreement: 58, Repetition: 0.03}).IsWeightLimited(0))
}

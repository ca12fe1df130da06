package screening

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
)

const (
	testParameterCount = 30_000
	testMemberCount    = 60
	testWeight         = 100
)

// components are independent standard normal values at one parameter: of all members, of the cohort, and of one member.
type components struct {
	common, cohort, own float64
	round, index        int
	member              uint32
}

// behavior returns a member's value at one parameter. Values beyond 2 in magnitude are sent.
type behavior func(components) float64

func getHonestValue(c components) float64 { return 0.15*c.common + c.own }

func createUpdate(t testing.TB, p *codec.Partitioning, member uint32, getValue func(index int) float64) Update {
	var entries codec.Entries
	for index := range p.GetParameterCount() {
		if value := getValue(index); math.Abs(value) > 2 {
			entries.Indices, entries.Levels = append(entries.Indices, uint32(index)), append(entries.Levels, int32(value/2))
		}
	}
	payload, err := codec.EncodeUpdate(p, entries)
	require.NoError(t, err)
	return Update{Member: member, Weight: testWeight, ReadPayload: func() ([]byte, error) { return payload, nil }}
}

// runRounds lets the first cohortSize members follow cohortBehavior. It returns the reason for each member's first
// suspension, and the round in which each member's weight was first limited.
func runRounds(t *testing.T, roundCount int, cohortSize uint32, cohortBehavior, otherBehavior behavior) (reasons map[uint32]string, limitRounds map[uint32]int) {
	p, err := codec.NewPartitioning(testParameterCount)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	reasons, limitRounds = map[uint32]string{}, map[uint32]int{}
	var state State
	for round := 1; round <= roundCount; round++ {
		shared := make([]components, testParameterCount)
		for index := range shared {
			shared[index] = components{common: random.NormFloat64(), cohort: random.NormFloat64()}
		}
		var updates []Update
		for member := range uint32(testMemberCount) {
			getValue := otherBehavior
			if member < cohortSize {
				getValue = cohortBehavior
			}
			if reasons[member] == "" {
				update := createUpdate(t, p, member, func(index int) float64 {
					return getValue(components{shared[index].common, shared[index].cohort, random.NormFloat64(), round, index, member})
				})
				update.IsFirst = round == 1
				updates = append(updates, update)
			}
		}
		scores, err := ScoreUpdates(p, random, updates)
		require.NoError(t, err)
		var suspensions []Suspension
		state, suspensions = AccumulateEvidence(state, scores)
		for _, suspension := range suspensions {
			reasons[suspension.Member] = suspension.Reason
		}
		for member := range state.NoiseSums {
			if state.IsWeightLimited(member) && limitRounds[member] == 0 {
				limitRounds[member] = round
			}
		}
	}
	return reasons, limitRounds
}

// delayAttack returns a behavior that is honest for honestRoundCount rounds.
func delayAttack(honestRoundCount int, attack behavior) behavior {
	return func(c components) float64 {
		if c.round <= honestRoundCount {
			return getHonestValue(c)
		}
		return attack(c)
	}
}

func TestSixAttackersAmongSixtyAreSuspended(t *testing.T) {
	for name, test := range map[string]struct {
		attack         behavior
		expectedReason string
	}{
		"sign flip":           {func(c components) float64 { return -getHonestValue(c) }, "opposed"},
		"identical sign flip": {func(c components) float64 { return -0.15*c.common + c.cohort }, "opposed"},
		"sign flip in noise":  {func(c components) float64 { return -0.05*c.common + c.own }, "opposed"},
		"empty":               {func(components) float64 { return 0 }, "empty"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reasons, _ := runRounds(t, 2, 6, delayAttack(1, test.attack), getHonestValue)
			require.Empty(t, reasons, "one update must not suspend a member that has agreed before")
			reasons, _ = runRounds(t, 12, 6, test.attack, getHonestValue)
			require.Equal(t, []uint32{0, 1, 2, 3, 4, 5}, slices.Sorted(maps.Keys(reasons)))
			require.Contains(t, reasons[0], test.expectedReason)
		})
	}
}

func TestAttackersAreSuspendedWithinFiveRoundsAfterAnHonestStart(t *testing.T) {
	for expectedReason, attack := range map[string]behavior{
		"opposed":  func(c components) float64 { return -getHonestValue(c) },
		"empty":    func(c components) float64 { return float64(max(0, 10-c.index)) },
		"repeated": func(c components) float64 { return float64(8 * max(0, 1-c.index%100)) },
	} {
		t.Run(expectedReason, func(t *testing.T) {
			t.Parallel()
			reasons, _ := runRounds(t, 21, 3, delayAttack(20, attack), getHonestValue)
			require.Empty(t, reasons, "one round must not suspend a member")
			reasons, limitRounds := runRounds(t, 25, 3, delayAttack(20, attack), getHonestValue)
			require.Equal(t, []uint32{0, 1, 2}, slices.Sorted(maps.Keys(reasons)))
			require.Equal(t, []uint32{0, 1, 2}, slices.Sorted(maps.Keys(limitRounds)))
			require.Contains(t, reasons[0], expectedReason)
		})
	}
}

func TestClearlyOpposedFirstUpdateSuspendsItsMember(t *testing.T) {
	reasons, _ := runRounds(t, 1, 6, func(c components) float64 { return -getHonestValue(c) }, getHonestValue)
	require.Equal(t, []uint32{0, 1, 2, 3, 4, 5}, slices.Sorted(maps.Keys(reasons)))
}

// The members of an honest cohort that the model has fitted send the same updates as colluding sign flippers.
func TestCohortThatComesToOpposeTheOthersIsLimitedButNotSuspended(t *testing.T) {
	t.Parallel()
	reasons, limitRounds := runRounds(t, 8, 6, delayAttack(2, func(c components) float64 { return -0.15*c.common + 0.7*c.cohort + 0.7*c.own }), getHonestValue)
	require.Empty(t, reasons)
	require.Equal(t, map[uint32]int{0: 5, 1: 5, 2: 5, 3: 5, 4: 5, 5: 5}, limitRounds)
}

func TestNoiseLimitsTheWeightButDoesNotSuspend(t *testing.T) {
	t.Parallel()
	for _, honestRoundCount := range []int{0, 3} {
		reasons, limitRounds := runRounds(t, 15, 6, delayAttack(honestRoundCount, func(c components) float64 { return c.own }), getHonestValue)
		require.Empty(t, reasons)
		require.Equal(t, []uint32{0, 1, 2, 3, 4, 5}, slices.Sorted(maps.Keys(limitRounds)))
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(limitRounds))), honestRoundCount+3)
	}
}

func TestUnusualHonestMembersKeepTheirWeight(t *testing.T) {
	t.Parallel()
	for name, behaviors := range map[string][2]behavior{
		"agrees with half and opposes half": {
			func(c components) float64 { return 0.4*c.cohort + c.own },
			func(c components) float64 { return 0.5*c.common + 0.6*(float64(c.member%2)-0.5)*c.cohort + c.own },
		},
		"a twentieth of the entries":   {func(c components) float64 { return getHonestValue(c) * float64(max(0, 1-c.index%20)) }, getHonestValue},
		"few large entries that agree": {func(c components) float64 { return 4 * math.Trunc(getHonestValue(c)/2.6) }, getHonestValue},
		"no common signal":             {func(c components) float64 { return c.own }, func(c components) float64 { return c.own }},
	} {
		reasons, limitRounds := runRounds(t, 10, 6, behaviors[0], behaviors[1])
		require.Empty(t, reasons, name)
		require.Empty(t, limitRounds, name)
	}
}

func TestHonestCohortsAreNotSuspended(t *testing.T) {
	t.Parallel()
	getSimilarValue := func(c components) float64 { return 0.15*c.common + c.cohort + 0.2*c.own }
	for name, behaviors := range map[string][2]behavior{
		"similar contracts":             {getSimilarValue, getHonestValue},
		"updates dominated by noise":    {func(c components) float64 { return c.own }, getHonestValue},
		"labels opposed to the others'": {getSimilarValue, func(c components) float64 { return 0.3*c.common - 0.04*c.cohort + c.own }},
	} {
		reasons, _ := runRounds(t, 15, 17, behaviors[0], behaviors[1])
		require.Empty(t, reasons, name)
	}
}

func accumulateRounds(state State, roundCount int, getScore func(member uint32) Score) (_ State, suspensions []Suspension) {
	for range roundCount {
		scores := make([]Score, 240)
		for member := range uint32(len(scores)) {
			scores[member] = getScore(member)
			scores[member].Member = member
		}
		var added []Suspension
		state, added = AccumulateEvidence(state, scores)
		suspensions = append(suspensions, added...)
	}
	return state, suspensions
}

func TestRoundsWithoutEvidenceSuspendNobody(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for name, getScore := range map[string]func(member uint32) Score{
		"all empty":  func(uint32) Score { return Score{Weight: 1} },
		"only noise": func(uint32) Score { return Score{Weight: 1, EntryCount: 5000, Agreement: random.NormFloat64()} },
		"converged":  func(member uint32) Score { return Score{Weight: 1, EntryCount: 5000, Agreement: -float64(member % 8)} },
		"one very light member": func(member uint32) Score {
			if member == 0 {
				return Score{Weight: 1}
			}
			return Score{Weight: 1_000_000, EntryCount: 20_000, Agreement: 5}
		},
	} {
		_, suspensions := accumulateRounds(State{}, 1000, getScore)
		require.Empty(t, suspensions, name)
	}
}

func setFirstAgreement(agreement float64) func(uint32) Score {
	return func(member uint32) Score {
		if member == 0 {
			return Score{Weight: 1, EntryCount: 5000, Agreement: agreement}
		}
		return Score{Weight: 1, EntryCount: 5000, Agreement: 4}
	}
}

func TestHonestRoundsDoNotDelayALaterSuspension(t *testing.T) {
	state, _ := accumulateRounds(State{}, 20, setFirstAgreement(10))
	_, suspensions := accumulateRounds(state, 2, setFirstAgreement(-4))
	require.Len(t, suspensions, 1)
}

func TestReturningMemberIsSuspendedAgainOnlyIfItStillOpposes(t *testing.T) {
	suspended, suspensions := accumulateRounds(State{}, 2, setFirstAgreement(-4))
	require.Len(t, suspensions, 1)

	recovered, suspensions := accumulateRounds(suspended, 1, setFirstAgreement(4))
	require.Empty(t, suspensions)
	require.Empty(t, recovered.EvidenceSums)
	require.Empty(t, suspended.RemoveMember(0).EvidenceSums)

	_, suspensions = accumulateRounds(suspended, 1, setFirstAgreement(-4))
	require.Len(t, suspensions, 1, "the calls above must not have modified the state")
}

func TestReturningMemberRegainsItsWeightOnlyByAgreeing(t *testing.T) {
	suspended, _ := accumulateRounds(State{}, 2, setFirstAgreement(-4))
	unrelated, _ := accumulateRounds(suspended, 50, setFirstAgreement(0))
	require.True(t, unrelated.IsWeightLimited(0))
	require.False(t, unrelated.RemoveMember(0).IsWeightLimited(0))
	for roundCount, expected := range []bool{true, true, false} {
		state, _ := accumulateRounds(unrelated, roundCount, setFirstAgreement(4))
		require.Equal(t, expected, state.IsWeightLimited(0), "after %d agreeing updates", roundCount)
	}
}

func TestOversizedUpdatesLimitTheWeightAlthoughTheyAgree(t *testing.T) {
	for norm, expected := range map[float64]bool{30: false, 10_000: true} {
		state, suspensions := accumulateRounds(State{}, 2, func(member uint32) Score {
			score := Score{Weight: 1, EntryCount: 5000, Agreement: 8, Norm: 1}
			if member == 0 {
				score.Norm = norm
			}
			return score
		})
		require.Empty(t, suspensions)
		require.Equal(t, expected, state.IsWeightLimited(0), "norm %g", norm)
	}
}

func TestScoresDependOnlyOnSignsAndOnMostOtherUpdates(t *testing.T) {
	p, err := codec.NewPartitioning(2500)
	require.NoError(t, err)
	var updates []Update
	for member, value := range []float64{-60, 3, 3, 3, 3} {
		updates = append(updates, createUpdate(t, p, uint32(member), func(int) float64 { return value }))
	}
	random := rand.New(rand.NewPCG(5, 6))
	scores, err := ScoreUpdates(p, random, updates)
	require.NoError(t, err)
	for _, score := range scores {
		expected := math.Sqrt(2500*4) / minimumDeviation
		if score.Member == 0 {
			expected = -expected
		}
		require.InDelta(t, expected, score.Agreement, 1e-9)
	}

	updates[2].ReadPayload = func() ([]byte, error) { return nil, errors.New("blob is missing") }
	_, err = ScoreUpdates(p, random, updates)
	require.ErrorContains(t, err, "member 2: blob is missing")
}

func BenchmarkScoreRoundOf240Updates(b *testing.B) {
	p, err := codec.NewPartitioning(40_000_000)
	require.NoError(b, err)
	random := rand.New(rand.NewPCG(7, 8))
	var distinct []Update
	for member := range uint32(2) {
		distinct = append(distinct, createUpdate(b, p, member, func(int) float64 { return random.NormFloat64() }))
	}
	b.ReportAllocs()
	for b.Loop() {
		_, err := ScoreUpdates(p, random, slices.Repeat(distinct, 120))
		require.NoError(b, err)
	}
}

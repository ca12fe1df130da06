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
	testParameterCount = 20_000
	testMemberCount    = 30
	testWeight         = 100
)

// behavior returns a member's value at a parameter whose true gradient is signal. Values beyond 2 in magnitude are sent.
type behavior func(index int, signal float64, random *rand.Rand) float64

func behaveHonestly(_ int, signal float64, random *rand.Rand) float64 {
	return 0.15*signal + random.NormFloat64()
}

func createUpdate(t testing.TB, p *codec.Partitioning, member uint32, entries codec.Entries) Update {
	payload, err := codec.EncodeUpdate(p, entries)
	require.NoError(t, err)
	return Update{Member: member, Weight: testWeight, ReadPayload: func() ([]byte, error) { return payload, nil }}
}

// runRounds lets members 0 to 2 follow deviant from firstRound on, and returns the first suspension of each member.
func runRounds(t *testing.T, roundCount, firstRound int, deviant behavior) map[uint32]string {
	p, err := codec.NewPartitioning(testParameterCount)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	reasons, state := map[uint32]string{}, State{}
	for round := range roundCount {
		signals := make([]float64, testParameterCount)
		for index := range signals {
			signals[index] = random.NormFloat64()
		}
		var updates []Update
		for member := range uint32(testMemberCount) {
			getValue := behaveHonestly
			if member < 3 && round >= firstRound {
				getValue = deviant
			}
			var entries codec.Entries
			for index, signal := range signals {
				if value := getValue(index, signal, random); math.Abs(value) > 2 {
					entries.Indices = append(entries.Indices, uint32(index))
					entries.Levels = append(entries.Levels, int32(value/2))
				}
			}
			if reasons[member] == "" {
				updates = append(updates, createUpdate(t, p, member, entries))
			}
		}
		scores, err := Measure(p, random.Uint64(), updates)
		require.NoError(t, err)
		var suspensions []Suspension
		state, suspensions = Judge(state, scores)
		for _, suspension := range suspensions {
			reasons[suspension.Member] = suspension.Reason
		}
	}
	return reasons
}

func TestAttackersAreSuspendedAlsoAfterAnHonestStart(t *testing.T) {
	for expectedReason, attack := range map[string]behavior{
		"opposed": func(index int, signal float64, random *rand.Rand) float64 {
			return -behaveHonestly(index, signal, random)
		},
		"empty": func(index int, _ float64, _ *rand.Rand) float64 { return float64(max(0, 10-index)) },
		"repeated": func(index int, _ float64, _ *rand.Rand) float64 {
			return float64(8 * max(0, 1-index%100))
		},
	} {
		t.Run(expectedReason, func(t *testing.T) {
			require.Empty(t, runRounds(t, 21, 20, attack), "one round must not suspend a member")
			reasons := runRounds(t, 25, 20, attack)
			require.Equal(t, []uint32{0, 1, 2}, slices.Sorted(maps.Keys(reasons)))
			require.Contains(t, reasons[0], expectedReason)
		})
	}
}

func TestMemberWithUnrelatedDataIsNotSuspended(t *testing.T) {
	require.Empty(t, runRounds(t, 60, 0, func(_ int, _ float64, random *rand.Rand) float64 { return random.NormFloat64() }))
}

func TestRoundsWithoutEvidenceSuspendNobody(t *testing.T) {
	for name, getScore := range map[string]func(member uint32) Score{
		"all empty":     func(uint32) Score { return Score{Weight: 1} },
		"all identical": func(uint32) Score { return Score{Weight: 1, EntryCount: 5000, Margin: 5000} },
		"converged":     func(uint32) Score { return Score{Weight: 1, EntryCount: 50_000, Margin: -5000} },
		"one very light member": func(member uint32) Score {
			if member == 0 {
				return Score{Weight: 1}
			}
			return Score{Weight: 1_000_000, EntryCount: 20_000, Margin: 1000}
		},
	} {
		var scores []Score
		for member := range uint32(testMemberCount) {
			scores = append(scores, getScore(member))
			scores[member].Member = member
		}
		state, suspensions := Judge(State{}, scores)
		require.Empty(t, suspensions, name)
		require.Empty(t, state.Suspicions, name)
	}
}

func TestLongRunWithoutCommonSignalSuspendsNobody(t *testing.T) {
	random, state := rand.New(rand.NewPCG(3, 4)), State{}
	for range 1000 {
		scores := make([]Score, 240)
		for member := range scores {
			scores[member] = Score{Member: uint32(member), Weight: 1, EntryCount: 10_000, Margin: int(85 * random.NormFloat64())}
		}
		var suspensions []Suspension
		state, suspensions = Judge(state, scores)
		require.Empty(t, suspensions)
	}
}

// The z-scores follow the quantiles of one round of clause classification, in which every member was honest.
func TestHonestConflictFromSkewedLabelsSuspendsNobody(t *testing.T) {
	var scores []Score
	for member, zScore := range []int{-37, -8, -1, 0, 2, 4, 6, 9, 13, 20, 38} {
		scores = append(scores, Score{Member: uint32(member), Weight: 1, EntryCount: 40_000, Margin: 200 * zScore})
	}
	state, suspensions := Judge(State{}, scores)
	require.Empty(t, suspensions)
	require.Empty(t, state.Suspicions)
}

func TestStateIsNotModified(t *testing.T) {
	state := State{Suspicions: map[uint32]float64{0: 5, 1: 5}}
	require.Equal(t, map[uint32]float64{1: 5}, state.ForgetMember(0).Suspicions)
	next, _ := Judge(state, slices.Repeat([]Score{{Weight: 1, EntryCount: 100, Margin: 30}}, minimumUpdateCount))
	require.Equal(t, map[uint32]float64{1: 5}, next.Suspicions)
	require.Equal(t, map[uint32]float64{0: 5, 1: 5}, state.Suspicions)
}

func TestMeasureCountsOneVotePerOtherMember(t *testing.T) {
	p, err := codec.NewPartitioning(3000)
	require.NoError(t, err)
	updates := []Update{
		createUpdate(t, p, 1, codec.Entries{Indices: []uint32{0, 1500, 2999}, Levels: []int32{1, 1, 1}}),
		createUpdate(t, p, 2, codec.Entries{Indices: []uint32{0, 1500}, Levels: []int32{1, 1}}),
		createUpdate(t, p, 3, codec.Entries{Indices: []uint32{0}, Levels: []int32{-30}}),
	}
	scores, err := Measure(p, 7, updates)
	require.NoError(t, err)
	require.Equal(t, []Score{{1, testWeight, 3, 1}, {2, testWeight, 2, 1}, {3, testWeight, 1, -1}}, scores)

	updates[1].ReadPayload = func() ([]byte, error) { return nil, errors.New("blob is missing") }
	_, err = Measure(p, 7, updates)
	require.ErrorContains(t, err, "member 2: blob is missing")
}

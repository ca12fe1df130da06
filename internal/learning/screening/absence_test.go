package screening_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The flippers are a minority of the run, but most of those that send.
func TestHostileMajorityOfAShiftGetsNoHonestMemberLimited(t *testing.T) {
	for _, test := range []struct{ hostileCount, honestCount, awayCount int }{{7, 6, 7}, {5, 3, 3}, {12, 6, 12}, {50, 30, 45}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			senders := scenario{test.hostileCount + test.honestCount, test.hostileCount, 24, getFlippedValue, getHonestValue}
			for member := range senders.runShift(t, 1, 1, shift{silentCount: test.awayCount}) {
				require.Less(t, int(member), test.hostileCount)
			}
		})
	}
}

// scaleGradient returns a behavior whose common gradient changes in each round, so that no update repeats. Its factor changes after round 4.
func scaleGradient(firstFactor, laterFactor float64) behavior {
	random, gradient := rand.New(rand.NewPCG(1, 2)), make([]float64, parameterCount)
	for index := range gradient {
		gradient[index] = random.NormFloat64()
	}
	return func(c components) float64 {
		factor := firstFactor
		if c.round > 4 {
			factor = laterFactor
		}
		return factor*gradient[(c.index+c.round*397)%parameterCount] + c.own
	}
}

// The hostile members flip once honest ones have left. Some then leave the run, and the others remain a minority.
func TestNoMinorityGetsAnHonestMemberLimitedWhoeverLeaves(t *testing.T) {
	for seed := range uint64(32) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			memberCount, honestFactor := 12+random.IntN(14), []float64{0.07, 0.1, 0.15, 1}[seed%4]
			if seed < 2 { // The comparisons are then a sample of the senders.
				memberCount = 130
			}
			hostileCount := (memberCount-1)/2 - random.IntN(2)
			absences := shift{
				awayCount: memberCount - hostileCount - minimumUpdates - random.IntN(memberCount/4), awayRound: 4 * random.IntN(2),
				departedCount: random.IntN(3), departureRound: 7, hasRandomTies: true,
			}
			run := scenario{memberCount, hostileCount, 30, scaleGradient(honestFactor, -1), scaleGradient(honestFactor, honestFactor)}
			for member := range run.runShift(t, seed, float32(random.IntN(2)), absences) {
				require.Less(t, int(member), hostileCount, "%d members, factor %g, %+v", memberCount, honestFactor, absences)
			}
		})
	}
}

// All members send. The first round has the flippers and a few honest members, and with fixed ties every third round does.
func TestAMinorityThatIsMostOfARoundGetsNoHonestMemberLimited(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed+1), func(t *testing.T) {
			t.Parallel()
			memberCount, honestFactor := []int{20, 11, 25}[seed%3], []float64{0.3, 0.15, 1, 0.1}[seed/3]
			run := scenario{memberCount, (memberCount - 1) / 2, 24, scaleGradient(-0.3, -0.3), scaleGradient(honestFactor, honestFactor)}
			for member := range run.runShift(t, seed+1, 1, shift{hasRandomTies: seed%2 == 1}) {
				require.Less(t, int(member), run.cohortSize)
			}
		})
	}
}

func TestAFlipperIsLimitedIfTheSameGroupsTakeTurns(t *testing.T) {
	t.Parallel()
	for percent, memberCount := range map[int]int{50: 16, 25: 32} {
		result := scenario{memberCount, 1, 30, scaleGradient(-0.6, -0.6), scaleGradient(0.6, 0.6)}.runShift(t, 1, 1, shift{quorumPercent: percent, hasRandomTies: true})
		require.Equal(t, []uint32{0}, slices.Sorted(maps.Keys(result)), "quorum of %d%%", percent)
	}
}

func TestAFlipperIsLimitedAtAQuorumOfHalfWhileAMemberIsAway(t *testing.T) {
	t.Parallel()
	result := scenario{17, 1, 30, scaleGradient(-0.6, -0.6), scaleGradient(0.6, 0.6)}.runShift(t, 1, 1, shift{quorumPercent: 50, awayCount: 1, hasRandomTies: true})
	require.Equal(t, []uint32{0}, slices.Sorted(maps.Keys(result)))
}

func TestFlippersAreLimitedWhileAThirdOfTheHonestMembersIsAway(t *testing.T) {
	t.Parallel()
	result := scenario{21, 3, 24, getFlippedValue, getHonestValue}.runShift(t, 1, 1, shift{silentCount: 9})
	require.Equal(t, []uint32{0, 1, 2}, slices.Sorted(maps.Keys(result)))
}

// Each missing member raises the allowance for a repetition, so the limits start about twice as late.
func TestRepeatedUpdatesAreLimitedWhileHalfOfTheMembersAreAway(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		result := scenario{10, 2, 30, getInflatedNoise, getHonestValue}.runShift(t, seed+1, 1, shift{silentCount: 10, hasRandomTies: true})
		require.Equal(t, []uint32{0, 1}, slices.Sorted(maps.Keys(result)), "seed %d", seed+1)
	}
}

// Of 20 members, 5 flip and 4 are away. Without the absent members in the population, 40 of these 50 flippers are limited.
func TestFlippersAreLimitedByABareMajorityThatAgreesWeakly(t *testing.T) {
	t.Parallel()
	run, limitedCount := scenario{16, 5, 30, scaleGradient(-0.22, -0.22), scaleGradient(0.22, 0.22)}, 0
	for seed := range uint64(10) {
		for member := range run.runShift(t, seed+1, 0, shift{silentCount: 4, hasRandomTies: true}) {
			require.Less(t, int(member), run.cohortSize, "seed %d", seed+1)
			limitedCount++
		}
	}
	require.GreaterOrEqual(t, limitedCount, 30)
}

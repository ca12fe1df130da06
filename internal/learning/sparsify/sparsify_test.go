package sparsify

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

func generateValues(count int, generate func(index int) float64) []float32 {
	values := make([]float32, count)
	for index := range values {
		values[index] = float32(generate(index))
	}
	return values
}

func newPartitioning(t testing.TB, parameterCount int) *codec.Partitioning {
	partitioning, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	return partitioning
}

func newUnboundedPlan(entryLimit int) recipe.Plan {
	return recipe.Plan{Step: 1, NormBound: 1e6, EntryBound: 1e4, Gain: 1, Anneal: 1, Decay: 1, EntryLimit: entryLimit, ByteLimit: 1 << 30}
}

func TestSelectionEqualsStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	const sampledLength = 4*sampleCount + 17
	isSampled := make(map[int]bool)
	for index := range uint64(sampleCount) {
		isSampled[int((index*sampleMultiplier>>32)*sampledLength>>32)] = true
	}
	for name, generate := range map[string]func(index int) float64{
		"normal":      func(int) float64 { return random.NormFloat64() },
		"constant":    func(int) float64 { return -2 },
		"zero":        func(int) float64 { return 0 },
		"few values":  func(int) float64 { return float64(random.IntN(7) - 3) },
		"mostly zero": func(int) float64 { return math.Floor(random.Float64()*1.001) * random.NormFloat64() },
		"subnormal":   func(int) float64 { return random.NormFloat64() * 1e-43 },
		"hot layer":   func(index int) float64 { return random.NormFloat64() / float64(1+index/3000*100) },
		"biased sample": func(index int) float64 {
			if isSampled[index] {
				return 10 + random.Float64()
			}
			return random.Float64()
		},
	} {
		for _, length := range []int{1, 1000, sampledLength} {
			values := generateValues(length, generate)
			var order []uint32
			for index, value := range values {
				if value != 0 {
					order = append(order, uint32(index))
				}
			}
			slices.SortStableFunc(order, func(left, right uint32) int {
				return cmp.Compare(math.Abs(float64(values[right])), math.Abs(float64(values[left])))
			})
			for _, count := range []int{0, 1, length / 100, length / 2, length + 1} {
				expected := slices.Sorted(slices.Values(order[:min(count, len(order))]))
				actual := newWholeRegion(values).selectLargest(count)
				require.True(t, slices.Equal(expected, actual.indices), "%s, length %d, count %d", name, length, count)
				require.True(t, slices.Equal(gatherValues(values, expected), actual.values))
			}
		}
	}
}

func TestUpdateIsClippedRoundedAndDescribed(t *testing.T) {
	residual := []float32{0.1, -30, 0, 2.2, -1.4, 0.2}
	plan := newUnboundedPlan(3)
	plan.EntryBound, plan.Step = 5, 2
	update, err := BuildUpdate(newPartitioning(t, len(residual)), residual, plan, 4, rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, err)
	require.Equal(t, codec.Entries{Indices: []uint32{1, 3, 4}, Levels: []int32{-10, 4, -3}}, update.Entries)
	require.InEpsilon(t, 2.2, update.Magnitude, 1e-6)
	require.InEpsilon(t, math.Sqrt(900+2.2*2.2+1.4*1.4), update.Norm, 1e-6)

	SubtractEntries(residual[:2], 0, update.Entries, GetLevelValue(plan, 4))
	SubtractEntries(residual[2:], 2, update.Entries, GetLevelValue(plan, 4))
	require.InDeltaSlice(t, []float32{0.1, -25, 0, 0.2, 0.1, 0.2}, residual, 1e-6)
}

func TestNormClippingScalesEveryEntry(t *testing.T) {
	plan := newUnboundedPlan(2)
	plan.NormBound = 50
	update, err := BuildUpdate(newPartitioning(t, 2), []float32{300, -400}, plan, 1, rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, err)
	require.Equal(t, []int32{30, -40}, update.Entries.Levels)
}

func TestLightMemberIsRoundedWithoutBias(t *testing.T) {
	residual := generateValues(100_000, func(int) float64 { return -0.05 })
	update, err := BuildUpdate(newPartitioning(t, len(residual)), residual, newUnboundedPlan(len(residual)), 1, rand.New(rand.NewPCG(1, 1)))
	require.NoError(t, err)
	require.InDelta(t, 5000, len(update.Entries.Levels), 280) // four standard deviations
	require.Equal(t, []int32{-1}, slices.Compact(update.Entries.Levels))
}

func TestByteLimitKeepsTheLargestEntriesAndIsNearlyFilled(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	residual := generateValues(1_000_000, func(int) float64 { return random.NormFloat64() })
	plan := newUnboundedPlan(20_000)
	plan.ByteLimit = 13_333
	update, err := BuildUpdate(newPartitioning(t, len(residual)), residual, plan, 1, random)
	require.NoError(t, err)
	size := protocol.UpdateOverhead + len(update.Payload)
	require.LessOrEqual(t, size, plan.ByteLimit)
	require.Greater(t, size, plan.ByteLimit*85/100)
	require.Equal(t, newWholeRegion(residual).selectLargest(len(update.Entries.Indices)).indices, update.Entries.Indices)

	plan.ByteLimit = 1
	_, err = BuildUpdate(newPartitioning(t, len(residual)), residual, plan, 1, random)
	require.ErrorContains(t, err, "not even an empty update")
}

// Each encoding takes 60 ms at the reference, on the upload's critical path. The allocations count them.
func TestUpdateIsShrunkInFewEncodings(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	residual := generateValues(1_000_000, func(int) float64 { return random.NormFloat64() })
	partitioning, plan := newPartitioning(t, len(residual)), newUnboundedPlan(280_000)
	var update Update
	buildUpdate := func() {
		var err error
		update, err = BuildUpdate(partitioning, residual, plan, 1, random)
		require.NoError(t, err)
	}
	plan.Step = 0.7
	singleCount := testing.AllocsPerRun(1, buildUpdate)
	plan.ByteLimit = len(update.Payload) * 94 / 100
	require.Less(t, testing.AllocsPerRun(1, buildUpdate), 3.5*singleCount)
	require.Greater(t, len(update.Payload), plan.ByteLimit*99/100)
}

// Whatever the plan, every update is admissible and accepted = sent + residual + decayed for every coordinate.
func TestRandomPlansConserveMassAndPassAdmission(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 3))
		drawScale := func() float64 { return math.Pow(10, 6*random.Float64()-3) }
		length := 1 + random.IntN(3000)
		partitioning := newPartitioning(t, length)
		residual, expected, turnover := make([]float32, length), make([]float64, length), make([]float64, length)
		for range 4 {
			plan := recipe.Plan{
				Step: drawScale(), NormBound: drawScale(), EntryBound: drawScale(), Gain: 1 + 20*random.Float64(), Anneal: random.Float64(),
				Decay: min(1, 0.5+random.Float64()), EntryLimit: 1 + random.IntN(length), ByteLimit: 1024 + random.IntN(1000),
			}
			weight, scale := uint32(1+random.IntN(40)), drawScale()
			delta := generateValues(length, func(int) float64 { return scale * random.NormFloat64() })
			require.NoError(t, AccumulateDelta(residual, delta, plan))
			update, err := BuildUpdate(partitioning, residual, plan, weight, random)
			require.NoError(t, err)
			_, err = protocol.CheckBounds(partitioning, plan, weight, update.Payload)
			require.NoError(t, err)
			SubtractEntries(residual, 0, update.Entries, GetLevelValue(plan, weight))

			for index := range expected {
				expected[index] = plan.Decay*expected[index] + plan.Gain*plan.Anneal*float64(delta[index])
				turnover[index] += math.Abs(expected[index]) + plan.Gain*math.Abs(float64(delta[index]))
			}
			sent, err := codec.DecodeUpdate(partitioning, update.Payload)
			require.NoError(t, err)
			for position, index := range sent.Indices {
				expected[index] -= float64(sent.Levels[position]) * plan.Step / float64(weight)
				turnover[index] += math.Abs(expected[index])
			}
			for index := range expected {
				if math.Abs(expected[index]-float64(residual[index])) > 1e-6*turnover[index] {
					t.Fatalf("seed %d: residual[%d] is %g, expected %g", seed, index, residual[index], expected[index])
				}
			}
		}
	}
}

func TestAccumulateRefusesValuesThatAreNotFinite(t *testing.T) {
	plan := newUnboundedPlan(1)
	require.NoError(t, AccumulateDelta(make([]float32, 2), []float32{math.MaxFloat32, -math.MaxFloat32}, plan))
	plan.Gain = 16
	for _, value := range []float64{math.NaN(), math.Inf(1), math.Inf(-1), 1e38} {
		require.ErrorIs(t, AccumulateDelta(make([]float32, 3), []float32{1, float32(value), 1}, plan), ErrNotFinite)
	}
}

func TestStepAheadUndoesTheGain(t *testing.T) {
	version := []float32{1, 2}
	AddStepAhead(version, []float32{8, -16}, recipe.Plan{Gain: 4, StepAhead: 0.5})
	require.Equal(t, []float32{2, 0}, version)
}

func BenchmarkSparsify40M(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	residual := generateValues(40_000_000, func(int) float64 { return random.NormFloat64() })
	partitioning := newPartitioning(b, len(residual))
	plan := newUnboundedPlan(450_000)
	plan.Step, plan.ByteLimit = 2, 533_333
	b.Run("select", func(b *testing.B) {
		for b.Loop() {
			newWholeRegion(residual).selectLargest(plan.EntryLimit)
		}
	})
	b.Run("select_without_sample", func(b *testing.B) {
		for b.Loop() {
			newWholeRegion(residual).findLargest(plan.EntryLimit)
		}
	})
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			_, err := BuildUpdate(partitioning, residual, plan, 1, random)
			require.NoError(b, err)
		}
	})
	b.Run("accumulate", func(b *testing.B) {
		delta := make([]float32, len(residual))
		for b.Loop() {
			require.NoError(b, AccumulateDelta(residual, delta, plan))
		}
	})
}

// BenchmarkReferenceUpdate builds an update of the reference run. The lower step makes the first encoding too large.
func BenchmarkReferenceUpdate(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	residual := generateValues(40_000_000, func(int) float64 { return random.NormFloat64() })
	partitioning, plan := newPartitioning(b, len(residual)), newUnboundedPlan(2_885_000)
	plan.ByteLimit, plan.PartitionPeriod = 1_600_000, 4
	for _, plan.Step = range []float64{2.5, 0.7} {
		b.Run(fmt.Sprint("step_", plan.Step), func(b *testing.B) {
			for b.Loop() {
				update, err := BuildUpdate(partitioning, residual, plan, 1, random)
				require.NoError(b, err)
				b.ReportMetric(float64(len(update.Payload)), "bytes")
			}
		})
	}
}

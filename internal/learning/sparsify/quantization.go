package sparsify

import (
	"math"
	"math/rand/v2"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/learning/recipe"
)

const (
	// maximumUnitRatio limits the quantizer's unit, relative to the median entry. Error feedback would take back a level
	// that overshoots its entry by more, so a light member's units become levels by stochastic rounding instead.
	maximumUnitRatio = 4
	bucketCount      = 1024
)

// quantizeEntries returns the non-zero levels of selected, and the unclipped value of each.
//
// Entries of at least one unit are rounded to nearest. Of the smaller ones, the largest become one unit and the others
// zero, in the proportion that preserves the inner product with the entries. That adds less noise than a random choice.
func quantizeEntries(selected selection, medianMagnitude float64, plan recipe.Plan, weight uint32, random *rand.Rand) (codec.Entries, []float32) {
	levelsPerValue := 1 / GetLevelValue(plan, weight)
	if norm := computeNorm(selected.values, plan.EntryBound); norm > plan.NormBound {
		levelsPerValue *= plan.NormBound / norm
	}
	levelsPerUnit := min(1, maximumUnitRatio*min(medianMagnitude, plan.EntryBound)*levelsPerValue)
	unitsPerValue := levelsPerValue / levelsPerUnit
	countUnits := func(value float32) float64 { return min(math.Abs(float64(value)), plan.EntryBound) * unitsPerValue }
	probabilities := computeKeepProbabilities(selected.values, countUnits)

	maximumLevel, _ := plan.GetLevelLimits(weight)
	count := len(selected.values)
	entries := codec.Entries{Indices: make([]uint32, 0, count), Levels: make([]int32, 0, count)}
	values := make([]float32, 0, count)
	for position, value := range selected.values {
		units := countUnits(value)
		expectedLevel := math.Floor(units+0.5) * levelsPerUnit
		if units < 1 {
			expectedLevel = probabilities[int(units*bucketCount)] * levelsPerUnit
		}
		level, fraction := math.Modf(expectedLevel)
		if fraction > 0 && random.Float64() < fraction {
			level++
		}
		if level > 0 {
			entries.Indices = append(entries.Indices, selected.indices[position])
			entries.Levels = append(entries.Levels, int32(math.Copysign(min(level, float64(maximumLevel)), float64(value))))
			values = append(values, value)
		}
	}
	return entries, values
}

// computeKeepProbabilities returns, for each bucket of the magnitudes below one unit, the probability of rounding up.
// It is 1 above a threshold and 0 below it.
func computeKeepProbabilities(values []float32, countUnits func(float32) float64) []float64 {
	sums, innerProduct := make([]float64, bucketCount), 0.0
	for _, value := range values {
		if units := countUnits(value); units < 1 {
			sums[int(units*bucketCount)] += units
			innerProduct += units * units
		}
	}
	probabilities := make([]float64, bucketCount)
	for bucket := bucketCount - 1; bucket >= 0 && innerProduct > 0; bucket-- {
		probabilities[bucket] = min(1, innerProduct/sums[bucket])
		innerProduct -= sums[bucket]
	}
	return probabilities
}

// Package sparsify implements error feedback: it accumulates local deltas in a residual, turns the residual's largest
// entries into an admissible update, and subtracts exactly what that update carries. It performs no I/O.
//
// The functions on residuals accept any contiguous range of the flat layout, so callers can stream.
package sparsify

import (
	"errors"
	"math"
	"slices"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/learning/recipe"
)

// ErrNotFinite reports a delta that contains NaN or infinity, or that overflows float32 in the residual.
var ErrNotFinite = errors.New("delta contains NaN or infinity, or overflows float32 when multiplied by the gain")

// AccumulateDelta sets residual = Decay*residual + Gain*Anneal*delta. After ErrNotFinite, residual must be discarded.
func AccumulateDelta(residual, delta []float32, plan recipe.Plan) error {
	decay, gain := float32(plan.Decay), float32(plan.Gain*plan.Anneal)
	delta = delta[:len(residual)]
	var carries uint32
	for index, previous := range residual {
		value := decay*previous + gain*delta[index]
		residual[index] = value
		// Adding 1 to an exponent of all ones carries into the sign bit.
		carries |= math.Float32bits(value)&exponentMask + 1<<mantissaBits
	}
	if carries&signMask != 0 {
		return ErrNotFinite
	}
	return nil
}

// ApplyDecay multiplies residual by decay.
func ApplyDecay(residual []float32, decay float64) {
	if factor := float32(decay); factor != 1 {
		for index := range residual {
			residual[index] *= factor
		}
	}
}

// AddStepAhead turns a version into the starting point of local training: version + StepAhead*residual/Gain.
func AddStepAhead(version, residual []float32, plan recipe.Plan) {
	factor := float32(plan.StepAhead / plan.Gain)
	residual = residual[:len(version)]
	for index := range version {
		version[index] += factor * residual[index]
	}
}

// GetLevelValue returns the amount of residual that one level carries for a member of the given weight.
func GetLevelValue(plan recipe.Plan, weight uint32) float64 {
	return plan.Step / float64(weight)
}

// SubtractEntries removes level*levelValue from each entry of residual, which starts at flat index start.
// Each result is rounded once, from float64.
func SubtractEntries(residual []float32, start int, entries codec.Entries, levelValue float64) {
	first, _ := slices.BinarySearch(entries.Indices, uint32(start))
	for position := first; position < len(entries.Indices); position++ {
		index := int(entries.Indices[position]) - start
		if index >= len(residual) {
			return
		}
		residual[index] = float32(float64(residual[index]) - float64(entries.Levels[position])*levelValue)
	}
}

package sparsify

import (
	"fmt"
	"math"
	"math/rand/v2"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

const (
	// shrinkExponent compensates for the longer gaps, and so longer codes, of the entries that remain in a smaller update.
	shrinkExponent, largestShrinkExponent = 1.3, 16
	// shrinkTarget is the share of a limit that each step aims at. Steps towards the limit itself approach it from above.
	shrinkTarget = 0.998
)

const (
	// typicalMagnitudeRatio is the magnitude of a member with fresh data over that of the first round.
	typicalMagnitudeRatio = 3
	// maximumReportFactor keeps the step within reach of the members that set it, so that their updates are not nearly
	// empty and still mask those of the others.
	maximumReportFactor = 8
)

// Update is an admissible update and the statistics for its header.
type Update struct {
	Entries codec.Entries
	Payload []byte
	// Magnitude and Norm are the median absolute value and the L2 norm of the selected entries before clipping.
	Magnitude, Norm float32
}

// EstimateFullStatistics returns the Magnitude and the Norm that the update would have if the member's deltas were not
// multiplied by dataWeight. Members that repeat their data report these, so they do not lower the step and the bounds.
//
// Their residual is mostly rounding error, and about the geometric mean of the step and of its size without that error.
// The square root of dataWeight therefore leads to the step of fresh data (journal/repeated-data.md).
func (u Update) EstimateFullStatistics(plan recipe.Plan, dataWeight float32) (magnitude, norm float32) {
	if u.Magnitude == 0 {
		return u.Magnitude, u.Norm
	}
	typicalFactor := typicalMagnitudeRatio * recipe.EstimateInitialMagnitude(plan) / float64(u.Magnitude)
	factor := max(1, min(1/math.Sqrt(float64(dataWeight)), typicalFactor, maximumReportFactor))
	return float32(factor) * u.Magnitude, min(float32(factor)*u.Norm, math.MaxFloat32)
}

// BuildUpdate selects the plan's EntryLimit largest entries of residual in its partitions, clips them to its bounds,
// rounds them to the grid, and drops the smallest until the update passes the coordinator's admission check.
// It does not modify residual, whose values must be finite.
func BuildUpdate(partitioning *codec.Partitioning, residual []float32, plan recipe.Plan, weight uint32, random *rand.Rand) (Update, error) {
	admitted := newRegion(residual, func(stripe int) bool { return plan.AdmitsPartition(partitioning.GetStripePartition(stripe)) })
	selected := admitted.selectLargest(plan.EntryLimit)
	return BuildUpdateFromSelection(partitioning, selected.indices, selected.values, plan, weight, random)
}

// BuildUpdateFromSelection is BuildUpdate for at most EntryLimit entries that are already selected, by ascending index.
func BuildUpdateFromSelection(
	partitioning *codec.Partitioning, indices []uint32, values []float32, plan recipe.Plan, weight uint32, random *rand.Rand,
) (Update, error) {
	selected := selection{indices: indices, values: values}
	medianKey, _ := newWholeRegion(selected.values).findThreshold((len(selected.values) + 1) / 2)
	update := Update{Norm: float32(min(computeNorm(selected.values, math.Inf(1)), math.MaxFloat32))}
	if len(selected.values) > 0 {
		update.Magnitude = math.Float32frombits(medianKey)
	}
	entries, values := quantizeEntries(selected, float64(update.Magnitude), plan, weight, random)
	_, maximumSquaredNorm := plan.GetLevelLimits(weight)
	entries, values = shrinkEntries(entries, values, float64(maximumSquaredNorm), func(entries codec.Entries) (squaredNorm float64) {
		for _, level := range entries.Levels {
			squaredNorm += float64(level) * float64(level)
		}
		return squaredNorm
	})
	var err error
	update.Entries, _ = shrinkEntries(entries, values, float64(max(0, plan.ByteLimit-protocol.UpdateOverhead)), func(entries codec.Entries) float64 {
		update.Payload, err = codec.EncodeUpdate(partitioning, entries)
		return float64(len(update.Payload))
	})
	if err != nil {
		return Update{}, err
	}
	if _, err := protocol.CheckBounds(partitioning, plan, weight, update.Payload); err != nil {
		return Update{}, fmt.Errorf("the round admits not even an empty update: %w", err)
	}
	return update, nil
}

// shrinkEntries drops the entries with the smallest values until measureSize, which it calls last with the result, is at most
// limit. It uses the secant method on logarithms, because each call is a pass over millions of entries on the upload's critical path.
func shrinkEntries(entries codec.Entries, values []float32, limit float64, measureSize func(codec.Entries) float64) (codec.Entries, []float32) {
	for size, exponent := measureSize(entries), shrinkExponent; size > limit && len(values) > 0; {
		previousSize, previousCount := size, float64(len(values))
		positions := newWholeRegion(values).findLargest(int(previousCount * math.Pow(shrinkTarget*limit/size, exponent)))
		entries, values = codec.Entries{Indices: gatherValues(entries.Indices, positions), Levels: gatherValues(entries.Levels, positions)}, gatherValues(values, positions)
		size = measureSize(entries)
		exponent = min(max(math.Log(previousCount/float64(len(values)))/math.Log(previousSize/size), 1), largestShrinkExponent)
	}
	return entries, values
}

// computeNorm returns the L2 norm of values after clipping each to entryBound.
func computeNorm(values []float32, entryBound float64) float64 {
	var squaredNorm float64
	for _, value := range values {
		magnitude := min(math.Abs(float64(value)), entryBound)
		squaredNorm += magnitude * magnitude
	}
	return math.Sqrt(squaredNorm)
}

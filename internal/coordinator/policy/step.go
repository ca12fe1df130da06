package policy

import (
	"cmp"
	"math"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/learning/recipe"
)

// largestStepRatio is the step, over an update's magnitude, at which the update keeps twice the entries of a nearly empty one.
const largestStepRatio = nearlyEmptyDivisor / 2

// computeLimit returns the weight and the magnitude that minimumUpdates of the members in contact reach. The medians' step
// would leave much smaller updates nearly empty in every round; see journal/bugs-rounds.md. After a round that has saved, the
// step may be up to largestStepRatio times that magnitude, or the smallest member of a small run would set it. A missing
// report limits nothing, or the first to report would set the limit.
func computeLimit(run *round.Run, next *round.Round, minimumUpdates int) (limit recipe.Statistics) {
	var weights []uint32
	var magnitudes []float64
	for member, weight := range next.Roster {
		participant := run.Participants[member]
		if participant.IsAbsent || next.Limited.HasMember(member) {
			continue
		}
		magnitude := float64(participant.Statistics.Magnitude)
		if participant.Statistics == (round.Statistics{}) {
			magnitude = math.Inf(1)
		}
		weights, magnitudes = append(weights, weight), append(magnitudes, magnitude)
	}
	if len(weights) < minimumUpdates {
		return limit
	}
	limit.Weight, limit.Magnitude = findLargest(weights, minimumUpdates), findLargest(magnitudes, minimumUpdates)
	if run.LastPublication == nil || run.LastPublication.SavedCount > 0 {
		limit.Magnitude *= max(1, largestStepRatio/run.Settings.Learning.StepRatio)
	}
	return limit
}

// findLargest sorts values, and returns the one that has the given rank. The largest has rank 1.
func findLargest[Value cmp.Ordered](values []Value, rank int) Value {
	slices.Sort(values)
	return values[len(values)-rank]
}

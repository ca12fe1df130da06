package policy

import (
	"cmp"
	"math"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/learning/recipe"
)

// computeLimit returns the weight that minimumUpdates of the members in contact reach and, after an empty round, their
// magnitude. The medians' step would leave much smaller updates nearly empty in every round; see
// journal/bugs-rounds.md. A missing report limits nothing, or the first to report would set the limit.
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
	limit.Weight = findLargest(weights, minimumUpdates)
	if run.LastPublication != nil && run.LastPublication.SavedCount == 0 {
		limit.Magnitude = findLargest(magnitudes, minimumUpdates)
	}
	return limit
}

// findLargest sorts values, and returns the one that has the given rank. The largest has rank 1.
func findLargest[Value cmp.Ordered](values []Value, rank int) Value {
	slices.Sort(values)
	return values[len(values)-rank]
}

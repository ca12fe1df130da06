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

// computeLimit returns the weight that minimumUpdates of the members in contact reach and, after an empty round, their
// magnitude. The medians' step would leave much smaller updates nearly empty in every round; see
// journal/bugs-rounds.md. A missing report limits nothing, or the first to report would set the limit.
//
// While half of the run's members have no report, the medians follow the recipe's estimate. The magnitude of most of
// those in contact then also limits the step after a round that has saved; see journal/bug-unreported-half-empties-rounds.md.
func computeLimit(run *round.Run, next *round.Round, minimumUpdates int) (limit recipe.Statistics) {
	var weights []uint32
	var magnitudes []float64
	unreportedCount := 0
	for _, member := range next.Members.ListMembers() {
		participant := run.Participants[member]
		magnitude := float64(participant.Statistics.Magnitude)
		if participant.Statistics == (round.Statistics{}) {
			magnitude = math.Inf(1)
			unreportedCount++
		}
		if next.Roster[member] > 0 && !participant.IsAbsent && !next.Limited.HasMember(member) {
			weights, magnitudes = append(weights, next.Roster[member]), append(magnitudes, magnitude)
		}
	}
	if len(weights) < minimumUpdates {
		return limit
	}
	limit.Weight = findLargest(weights, minimumUpdates)
	if run.LastPublication != nil && run.LastPublication.SavedCount == 0 {
		limit.Magnitude = findLargest(magnitudes, minimumUpdates)
	} else if 2*unreportedCount >= next.Members.CountMembers() {
		limit.Magnitude = findLargest(magnitudes, min(minimumUpdates, (len(magnitudes)+1)/2)) * max(1, largestStepRatio/run.Settings.Learning.StepRatio)
	}
	return limit
}

// needsRefinement reports whether the closed round of run had a refined step, without which the updates of most present members
// would have been nearly empty, and the others fewer than minimum_updates. Members without a report count for neither side.
// The end of such a refinement would empty the next two rounds; see journal/bug-silent-members-keep-rounds-empty.md.
func needsRefinement(run *round.Run) bool {
	if run.CoarseRoundCount < 2 {
		return false
	}
	closed, smallCount, largeCount := run.Round, 0, 0
	leastMagnitude := recipe.RefinementFactor * closed.Descriptor.Plan.Step / max(largestStepRatio, run.Settings.Learning.StepRatio)
	for member, weight := range closed.Roster {
		isCounted := (closed.Present.HasMember(member) || closed.HasArrived(member)) && !closed.Limited.HasMember(member)
		switch magnitude := float64(weight) * float64(run.Participants[member].Statistics.Magnitude); {
		case !isCounted || magnitude <= 0:
		case magnitude < leastMagnitude:
			smallCount++
		default:
			largeCount++
		}
	}
	return largeCount < min(smallCount, closed.Descriptor.MinimumUpdates)
}

// findLargest sorts values, and returns the one that has the given rank. The largest has rank 1.
func findLargest[Value cmp.Ordered](values []Value, rank int) Value {
	slices.Sort(values)
	return values[len(values)-rank]
}

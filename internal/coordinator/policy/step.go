package policy

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/statistics"
)

// computeLimit returns the weight that minimumUpdates of the members in contact reach and, after an empty round, their
// magnitude and norm. The medians' step would leave much smaller updates nearly empty in every round; see
// journal/bugs-rounds.md. A missing report limits nothing, or the first to report would set the limit.
func computeLimit(run *round.Run, next *round.Round, minimumUpdates int) (limit recipe.Statistics) {
	var weights []uint32
	var magnitudes, norms []float64
	for member, weight := range next.Roster {
		participant := run.Participants[member]
		if participant.IsAbsent || weight < next.MinimumWeight {
			continue
		}
		magnitude, norm := float64(participant.Statistics.Magnitude), float64(participant.Statistics.Norm)
		if participant.Statistics == (round.Statistics{}) {
			magnitude, norm = math.Inf(1), math.Inf(1)
		}
		weights, magnitudes, norms = append(weights, weight), append(magnitudes, magnitude), append(norms, norm)
	}
	if len(weights) < minimumUpdates {
		return limit
	}
	limit.Weight = findLargest(weights, minimumUpdates)
	if run.LastPublication != nil && run.LastPublication.SavedCount == 0 {
		limit.Magnitude, limit.Norm = findLargest(magnitudes, minimumUpdates), findLargest(norms, minimumUpdates)
	}
	return limit
}

// shiftMargin is the largest ratio between the statistics of one shift and the medians of all shifts.
const shiftMargin = 2

// limitShift keeps a hostile majority of the roster from widening the bounds while awayMembers outnumber it.
func limitShift(limit *recipe.Statistics, run *round.Run, next *round.Round, awayMembers []uint32) {
	if len(awayMembers) == 0 {
		return
	}
	var magnitudes, norms []float64
	for _, member := range slices.AppendSeq(awayMembers, maps.Keys(next.Roster)) {
		if report := run.Participants[member].Statistics; report.Magnitude > 0 {
			magnitudes, norms = append(magnitudes, float64(report.Magnitude)), append(norms, float64(report.Norm))
		}
	}
	magnitude, norm := shiftMargin*statistics.ComputeMedian(magnitudes), shiftMargin*statistics.ComputeMedian(norms)
	limit.Magnitude, limit.Norm = min(magnitude, cmp.Or(limit.Magnitude, magnitude)), min(norm, cmp.Or(limit.Norm, norm))
}

// findLargest sorts values, and returns the one that has the given rank. The largest has rank 1.
func findLargest[Value cmp.Ordered](values []Value, rank int) Value {
	slices.Sort(values)
	return values[len(values)-rank]
}

package screening

import (
	"maps"
	"slices"

	"sparsemerge/internal/learning/statistics"
)

// journal/bug-flippers-unlimited-despite-honest-majority.md has the measurements behind these constants.
const (
	// A sender agrees with the others above this share of the median sender's z-score. Strongly correlated hostile
	// updates give an unrelated honest one a positive z-score half of the time, but a far lower one than their own.
	leastAgreementShare = 0.25
	// significantZScore shows that two updates agree. The sign of a single z-score is too noisy to count members by.
	significantZScore = 2
)

// findAgreeingSenders returns the senders that agree with most other senders, in their latest comparisons of whichever
// round. A hostile majority of the senders can oppose an honest member only by opposing its honest peers too.
func (s *Scorer) findAgreeingSenders(population Population) map[uint32]bool {
	medians := map[uint32]float64{}
	for _, member := range population.Senders {
		if s.histories[member] != nil {
			medians[member] = 0
		}
	}
	for member := range medians {
		var zScores []float64
		for _, comparison := range s.histories[member].comparisons {
			if _, isSender := medians[comparison.peer]; isSender {
				zScores = append(zScores, comparison.zScore)
			}
		}
		if len(zScores) > 0 { // The member agrees with itself.
			medians[member] = statistics.ComputeMedian(append(zScores, max(slices.Max(zScores), -slices.Min(zScores))))
		}
	}
	senders, threshold := map[uint32]bool{}, leastAgreementShare*max(0, statistics.ComputeMedian(slices.Collect(maps.Values(medians))))
	for member, median := range medians {
		if median > threshold {
			senders[member] = true
		}
	}
	return senders
}

// opposesMajority reports whether half of the run's members, and so an honest one, are agreeingSenders with which the
// member has been compared and does not agree. Beyond referenceLimit senders, the comparisons are a sample of them.
func (h *memberHistory) opposesMajority(agreeingSenders map[uint32]bool, population Population) bool {
	opposedCount := 0
	for _, comparison := range h.comparisons {
		if agreeingSenders[comparison.peer] && comparison.zScore < significantZScore {
			opposedCount++
		}
	}
	opposedCount = min(len(agreeingSenders), opposedCount*max(referenceLimit, len(population.Senders)-1)/referenceLimit)
	return 2*opposedCount >= population.MemberCount+population.LimitedCount
}

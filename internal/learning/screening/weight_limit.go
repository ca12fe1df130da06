package screening

import "math"

// journal/screening-weight-limit.md has the measurements behind these constants.
const (
	// A member's weight is limited while its sum of log-likelihood ratios, of random signs against an honest update,
	// exceeds noiseLimit. One update changes the sum by at most maximumNoiseEvidence.
	noiseLimit, maximumNoiseSum, maximumNoiseEvidence = 6, 12, 4
	// honestAgreementFraction of the round's median agreement is assumed for an honest update with the median entry count.
	honestAgreementFraction = 0.7
	// clearDependence is a dependence that random signs reach about once in 100 updates.
	clearDependence = 2.5

	// A selection with more than oversizeRatio times the median norm is almost entirely clipped. Its residual never drains,
	// so the member repeats outdated entries at the norm bound, although their signs agree with the others' at first.
	oversizeRatio = 100
)

// IsWeightLimited reports whether member was suspended, opposes the others in a cohort, or sends updates that are
// oversized or cannot be told from noise. The limit lasts until its updates have an ordinary size and agree with the others'.
func (s State) IsWeightLimited(member uint32) bool {
	return s.NoiseSums[member] > noiseLimit
}

// computeNoiseEvidence returns what score adds to its member's entry in NoiseSums. It is near 0 where an honest update
// would show no agreement either: in a round with little common signal, and for an update with few entries.
func (r roundSummary) computeNoiseEvidence(score Score) float64 {
	if r.medianNorm > 0 && score.Norm > oversizeRatio*r.medianNorm {
		return maximumNoiseEvidence
	}
	if opposition := r.computeOpposition(score); opposition > 0 && r.isInCohort(score) {
		return opposition
	}
	entryFraction := min(1, float64(score.EntryCount)/max(1, r.medianEntryCount))
	expected := min(honestAgreementFraction*max(0, r.medianAgreement)*math.Sqrt(entryFraction), 2*clearAgreement)
	// Opposition counts like no agreement: a light member opposes when it takes back a level that overshot its entry.
	evidence := expected * (expected/2 - max(0, score.Agreement))
	if score.Dependence > clearDependence {
		evidence = min(0, evidence)
	}
	return min(max(evidence, -maximumNoiseEvidence), maximumNoiseEvidence)
}

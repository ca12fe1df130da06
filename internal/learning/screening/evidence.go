package screening

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// Screening keeps one cumulative sum (CUSUM) of evidence per member. journal/screening-by-loss-saved.md,
// journal/screening-small-rosters.md and journal/screening-without-suspensions.md have the measurements behind these constants.
const (
	// A sum above evidenceLimit limits the member's weight. maximumEvidence makes the time of a recovery independent of the
	// length of the attack.
	evidenceLimit, maximumEvidence = 6, 12
	// An agreement is noisy, so a limit that it starts begins at initialEvidence, and one that it ends leaves finalEvidence.
	initialEvidence, finalEvidence = 9, 3
	// An unconfirmed opposition raises a sum up to maximumUnconfirmedEvidence. The first updates show the most, but meet too few peers.
	maximumUnconfirmedEvidence = 4
	// leastDivisor divides the weight up to initialEvidence. Such updates still have enough entries to show an agreement.
	leastDivisor = 10
	// An agreement counts above agreementAllowance.
	agreementAllowance = 0.75
	// An opposition counts above oppositionAllowance, and is full evidence oppositionRange above that. Each doubling of
	// Score.SavedCount adds allowanceGrowth, because an honest member with other data develops a persistent offset.
	oppositionAllowance, oppositionRange, allowanceGrowth = 1.1, 2, 0.07
	// The allowance and the range of Score.Repetition. Error feedback makes honest consecutive updates nearly orthogonal.
	repetitionAllowance, repetitionRange = 0.25, 0.2
	// restorationRange is the agreement that is full evidence for the end of a weight limit.
	restorationRange = 5
	// restorationUpdateCount updates that neither agree, oppose nor repeat take a sum from initialEvidence to evidenceLimit.
	// Thinned sign flips can look the same, so it is far above the count in which they are detected again.
	restorationUpdateCount = 64
	// maximumCredit is the most by which a negative repetition lowers the evidence in one update.
	maximumCredit = 0.25
)

// State is the replicated state of the screening. The zero value starts a run. No function modifies a State.
type State struct {
	// EvidenceSums holds the members whose cumulative evidence is above 0.
	EvidenceSums map[uint32]float64 `json:"noise_sums,omitempty"`
}

// IsWeightLimited reports whether the updates of member have opposed the others' or repeated themselves. The limit lasts
// until new updates do neither.
func (s State) IsWeightLimited(member uint32) bool {
	return s.EvidenceSums[member] > evidenceLimit
}

// ComputeWeightLimit returns the largest weight of a limited member. Above initialEvidence it falls geometrically.
func (s State) ComputeWeightLimit(member, medianWeight uint32) uint32 {
	exponent := 1 + max(0, s.EvidenceSums[member]-initialEvidence)/(maximumEvidence-initialEvidence)
	return max(1, uint32(math.Round(float64(medianWeight)/math.Pow(leastDivisor, exponent))))
}

// RemoveMember returns the state without the evidence against member.
func (s State) RemoveMember(member uint32) State {
	s.EvidenceSums = maps.Clone(s.EvidenceSums)
	delete(s.EvidenceSums, member)
	return s
}

// EndWeightLimit returns the state in which member has its full weight until its next update with evidence.
func (s State) EndWeightLimit(member uint32) State {
	if s.IsWeightLimited(member) {
		s.EvidenceSums = maps.Clone(s.EvidenceSums)
		s.EvidenceSums[member] = evidenceLimit
	}
	return s
}

// KeepFullWeights returns the state in which at least count of members have no limit. It ends those with the least evidence.
func (s State) KeepFullWeights(members []uint32, count int) State {
	members = slices.SortedStableFunc(slices.Values(members), func(a, b uint32) int { return cmp.Compare(s.EvidenceSums[a], s.EvidenceSums[b]) })
	for _, member := range members[:min(count, len(members))] {
		s = s.EndWeightLimit(member)
	}
	return s
}

// AccumulateEvidence returns state with one round's scores added.
//
// Passing evidenceLimit takes more than log2(1+SavedCount) updates with full evidence. The probability of such a
// sequence falls as a power of SavedCount, so an honest member's total risk is bounded in a run of any length.
func AccumulateEvidence(state State, scores []Score) State {
	sums := map[uint32]float64{}
	maps.Copy(sums, state.EvidenceSums)
	for _, score := range scores {
		if sums[score.Member] = addEvidence(sums[score.Member], score); sums[score.Member] <= 0 {
			delete(sums, score.Member)
		}
	}
	return State{EvidenceSums: sums}
}

// addEvidence returns a member's sum after the update that has score.
func addEvidence(sum float64, score Score) float64 {
	addClamped := func(evidence float64) float64 {
		return min(sum+computeEvidenceUnit(score)*min(max(evidence, -1), 1), maximumEvidence)
	}
	if sum > evidenceLimit {
		if next := addClamped(computeLimitedEvidence(score, sum > initialEvidence)); next > evidenceLimit {
			return next
		}
		return finalEvidence
	}
	opposition, repetition := computeEvidence(score)
	next := addClamped(max(opposition, repetition))
	if score.IsOppositionUnconfirmed && opposition > 0 {
		return max(addClamped(max(0, repetition)), min(next, maximumUnconfirmedEvidence))
	}
	if next > evidenceLimit && opposition > 0 {
		return initialEvidence
	}
	return next
}

// computeEvidenceUnit returns what full evidence adds to a sum.
func computeEvidenceUnit(score Score) float64 {
	return evidenceLimit / math.Log2(float64(1+score.SavedCount))
}

// computeEvidence returns the evidence of both rules for a weight limit, or against it if negative.
func computeEvidence(score Score) (opposition, repetition float64) {
	// A member with far more compute also repeats, because the bounds delay its residual.
	if score.Agreement > max(agreementAllowance, score.MedianAgreement)+agreementAllowance {
		return -1, -1
	}
	// A repetition confirms a weak opposition. The square suppresses its noise.
	opposition = -score.Agreement + math.Pow(max(0, score.Repetition)/repetitionRange, 2)
	allowance := oppositionAllowance + allowanceGrowth*math.Log2(float64(1+score.SavedCount))
	// Opposition counts only while the median member agrees, because honest members oppose each other once the model has
	// learned what they have in common.
	opposition = min((opposition-allowance)/oppositionRange, score.MedianAgreement-agreementAllowance)
	return opposition, (score.Repetition - repetitionAllowance) / repetitionRange
}

// computeLimitedEvidence is computeEvidence for an update that a limited weight has thinned, which leaves at most a tenth of its
// repetition. Below a tenth of the weight it has too few entries to show an agreement, and only the repetition is informative:
// the levels overshoot a residual of ordinary size, and later updates take them back. That earns a credit.
func computeLimitedEvidence(score Score, isBelowTenth bool) float64 {
	const allowance = repetitionAllowance / leastDivisor
	// The drift is lower at first, where few updates move a sum far, and chance would release sign flippers.
	drift := min(1, float64(score.SavedCount)/restorationUpdateCount) * (initialEvidence - evidenceLimit) / restorationUpdateCount
	opposition := -score.Agreement/restorationRange - drift/computeEvidenceUnit(score)
	if isBelowTenth {
		opposition -= min(max(0, -score.Repetition-allowance)/repetitionRange, maximumCredit)
	}
	return max((score.Repetition-allowance)/repetitionRange, opposition)
}

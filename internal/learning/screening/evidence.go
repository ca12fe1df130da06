package screening

import (
	"maps"
	"math"
)

// Screening keeps one cumulative sum (CUSUM) of evidence per member. journal/screening-by-loss-saved.md,
// journal/screening-small-rosters.md and journal/screening-without-suspensions.md have the measurements behind these constants.
const (
	// A sum above evidenceLimit limits the member's weight. A new limit raises the sum to initialEvidence, so that chance
	// does not end it. maximumEvidence makes the time of a recovery independent of the length of the attack.
	evidenceLimit, initialEvidence, maximumEvidence = 6, 9, 12
	// leastDivisor divides the weight at evidenceLimit. Such updates still have enough entries to show an agreement.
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
)

// MaximumDivisor divides the weight of a member with the maximum evidence.
const MaximumDivisor = leastDivisor * leastDivisor

// State is the replicated state of the screening. The zero value starts a run. No function modifies a State.
type State struct {
	// EvidenceSums holds the members whose cumulative evidence is above 0.
	EvidenceSums map[uint32]float64 `json:"noise_sums,omitempty"`
}

// IsWeightLimited reports whether the updates of member have opposed the others' or repeated themselves. The limit lasts
// until new updates agree with the others'.
func (s State) IsWeightLimited(member uint32) bool {
	return s.EvidenceSums[member] > evidenceLimit
}

// ComputeWeightLimit returns the largest weight of a limited member. It falls geometrically with the evidence.
func (s State) ComputeWeightLimit(member, medianWeight uint32) uint32 {
	return max(1, uint32(math.Round(float64(medianWeight)/math.Pow(leastDivisor, s.EvidenceSums[member]/evidenceLimit))))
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

// AccumulateEvidence returns state with one round's scores added.
//
// Passing evidenceLimit takes more than log2(1+SavedCount) updates with full evidence. The probability of such a
// sequence falls as a power of SavedCount, so an honest member's total risk is bounded in a run of any length.
func AccumulateEvidence(state State, scores []Score) State {
	sums := map[uint32]float64{}
	maps.Copy(sums, state.EvidenceSums)
	for _, score := range scores {
		isLimited := state.IsWeightLimited(score.Member)
		evidence := min(max(computeEvidence(score, isLimited), -1), 1)
		sum := sums[score.Member] + evidenceLimit*evidence/math.Log2(float64(1+score.SavedCount))
		if sum > evidenceLimit && !isLimited {
			sum = max(sum, initialEvidence)
		}
		if sums[score.Member] = min(sum, maximumEvidence); sum <= 0 {
			delete(sums, score.Member)
		}
	}
	return State{EvidenceSums: sums}
}

// computeEvidence returns the evidence for a weight limit, or against it if negative.
func computeEvidence(score Score, isLimited bool) float64 {
	if isLimited { // A limited weight thins an update, which leaves at most a tenth of its repetition.
		return max((score.Repetition-repetitionAllowance/leastDivisor)/repetitionRange, -score.Agreement/restorationRange)
	}
	// A member with far more compute also repeats, because the bounds delay its residual.
	if score.Agreement > max(agreementAllowance, score.MedianAgreement)+agreementAllowance {
		return -1
	}
	// A repetition confirms a weak opposition. The square suppresses its noise.
	opposition := -score.Agreement + math.Pow(max(0, score.Repetition)/repetitionRange, 2)
	allowance := oppositionAllowance + allowanceGrowth*math.Log2(float64(1+score.SavedCount))
	// Opposition counts only while the median member agrees, because honest members oppose each other once the model has
	// learned what they have in common.
	oppositionEvidence := min((opposition-allowance)/oppositionRange, score.MedianAgreement-agreementAllowance)
	return max(oppositionEvidence, (score.Repetition-repetitionAllowance)/repetitionRange)
}

package screening

import (
	"fmt"
	"maps"
	"math"
)

// Each detector keeps a cumulative sum (CUSUM) of evidence per member. journal/screening-by-loss-saved.md and
// journal/screening-small-rosters.md have the measurements behind these constants.
const (
	// A sum above evidenceLimit takes effect. Stored states of release 0.3.0 use the same limit for NoiseSums.
	evidenceLimit = 6
	// Every update that leaves a member's entry in NoiseSums above suspensionLimit suspends it. Any suspension raises that
	// entry to postSuspensionSum, so a member that continues its attack passes the limit within a few updates.
	suspensionLimit, postSuspensionSum = 12, 11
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

// SuspensionLength is the number of versions from a member's last screened update to the end of its suspension.
// It does not grow with repetition: a wrongly suspended member must still be saved once in any 10 rounds.
// The member returns with a limited weight instead.
const SuspensionLength = 7

// WeightLimitDivisor divides the weight of a limited member. Its updates still have enough entries to show an agreement.
const WeightLimitDivisor = 10

// State is the replicated state of the screening. The zero value starts a run. No function modifies a State.
type State struct {
	// EvidenceSums holds the members whose cumulative evidence for a suspension is above 0.
	EvidenceSums map[uint32]float64 `json:"suspicions,omitempty"`
	// NoiseSums holds the members whose cumulative evidence for a weight limit is above 0.
	NoiseSums map[uint32]float64 `json:"noise_sums,omitempty"`
}

// Suspension names a member to suspend and the reason for the audit log.
type Suspension struct {
	Member uint32 `json:"member"`
	Reason string `json:"reason"`
}

// IsWeightLimited reports whether member was suspended or repeats its updates. The limit lasts until it sends new
// updates that agree with the others'.
func (s State) IsWeightLimited(member uint32) bool {
	return s.NoiseSums[member] > evidenceLimit
}

// ComputeWeightLimit returns the largest weight of a limited member. Above suspensionLimit the divisor applies twice,
// because the member's returns to a small roster otherwise cost more than its updates before the first suspension.
func (s State) ComputeWeightLimit(member, medianWeight uint32) uint32 {
	if s.NoiseSums[member] > suspensionLimit {
		medianWeight /= WeightLimitDivisor
	}
	return max(1, medianWeight/WeightLimitDivisor)
}

// RemoveMember returns the state without the evidence against member.
func (s State) RemoveMember(member uint32) State {
	s.EvidenceSums, s.NoiseSums = maps.Clone(s.EvidenceSums), maps.Clone(s.NoiseSums)
	delete(s.EvidenceSums, member)
	delete(s.NoiseSums, member)
	return s
}

// AccumulateEvidence adds one round's scores to state and returns the members to suspend.
func AccumulateEvidence(state State, scores []Score) (next State, suspensions []Suspension) {
	next = State{EvidenceSums: map[uint32]float64{}, NoiseSums: map[uint32]float64{}}
	maps.Copy(next.EvidenceSums, state.EvidenceSums)
	maps.Copy(next.NoiseSums, state.NoiseSums)
	for _, score := range scores {
		oppositionSum := addEvidence(next.EvidenceSums, score, computeOppositionEvidence(score))
		limitSum := addEvidence(next.NoiseSums, score, computeLimitEvidence(score, state.IsWeightLimited(score.Member)))
		if oppositionSum > evidenceLimit || limitSum > suspensionLimit {
			delete(next.EvidenceSums, score.Member)
			next.NoiseSums[score.Member] = max(limitSum, postSuspensionSum)
			suspensions = append(suspensions, Suspension{Member: score.Member, Reason: fmt.Sprintf(
				"the updates opposed most other members' or repeated themselves; the last had an agreement of %.1f standard deviations "+
					"(median %.1f) and a repetition of %.2f (expected about 0)", score.Agreement, score.MedianAgreement, score.Repetition)})
		}
	}
	return next, suspensions
}

// hasStrongAgreement exempts a member with far more compute, which also repeats because the bounds delay its residual.
func (s Score) hasStrongAgreement() bool {
	return s.Agreement > max(agreementAllowance, s.MedianAgreement)+agreementAllowance
}

// computeOppositionEvidence returns the evidence for a suspension, or against it if negative.
func computeOppositionEvidence(score Score) float64 {
	opposition := -score.Agreement
	if !score.hasStrongAgreement() { // A repetition confirms a weak opposition. The square suppresses its noise.
		opposition += math.Pow(max(0, score.Repetition)/repetitionRange, 2)
	}
	allowance := oppositionAllowance + allowanceGrowth*math.Log2(float64(1+score.SavedCount))
	// Opposition counts only while the median member agrees, because honest members oppose each other once the model has
	// learned what they have in common.
	return min((opposition-allowance)/oppositionRange, score.MedianAgreement-agreementAllowance)
}

// computeLimitEvidence returns the evidence for a weight limit, or against it if negative.
func computeLimitEvidence(score Score, isLimited bool) float64 {
	switch {
	case isLimited: // A limited weight thins an update, which leaves only a tenth of its repetition.
		return max((score.Repetition-repetitionAllowance/WeightLimitDivisor)/repetitionRange, -score.Agreement/restorationRange)
	case score.hasStrongAgreement():
		return -1
	default:
		return (score.Repetition - repetitionAllowance) / repetitionRange
	}
}

// addEvidence adds evidence, clamped to -1..1, to the sum of the score's member, and returns that sum.
//
// Passing evidenceLimit takes more than log2(1+SavedCount) updates with full evidence. The probability of such a
// sequence falls as a power of SavedCount, so an honest member's total risk is bounded in a run of any length.
func addEvidence(sums map[uint32]float64, score Score, evidence float64) float64 {
	sum := sums[score.Member] + evidenceLimit*min(max(evidence, -1), 1)/math.Log2(float64(1+score.SavedCount))
	if sums[score.Member] = sum; sum <= 0 {
		delete(sums, score.Member)
	}
	return sum
}

package screening

import (
	"fmt"
	"maps"
	"math"
)

// Each detector keeps a cumulative sum (CUSUM) of evidence per member. journal/screening-by-loss-saved.md has the
// measurements behind these constants.
const (
	// A sum above evidenceLimit takes effect. Stored states of release 0.3.0 use the same limit for NoiseSums.
	evidenceLimit = 6
	// A limited member whose entry in NoiseSums passes maximumLimitSum is suspended. Any suspension sets that entry to
	// postSuspensionSum, so a member that continues its attack is suspended again after a few updates.
	maximumLimitSum, postSuspensionSum = 12, 11
	// An agreement or opposition counts above agreementAllowance. Opposition is full evidence oppositionRange above that.
	agreementAllowance, oppositionRange = 0.75, 2
	// The same for Score.Repetition. Error feedback makes an honest member's consecutive updates nearly orthogonal.
	repetitionAllowance, repetitionRange = 0.25, 0.2
	// restorationRange is the agreement that is full evidence for the end of a weight limit.
	restorationRange = 5
)

// SuspensionLength is the number of versions from a member's last screened update to the end of its suspension.
// It does not grow with repetition: a wrongly suspended member must still be saved once in any 10 rounds.
// The member returns with a limited weight instead.
const SuspensionLength = 7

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
		// A sign flipper mirrors the median member. Opposition beyond that does not count, because honest members
		// oppose each other once the model has learned what they have in common.
		opposition := min(-score.Agreement, score.MedianAgreement)
		oppositionSum := addEvidence(next.EvidenceSums, score, (opposition-agreementAllowance)/oppositionRange)
		limitSum := addEvidence(next.NoiseSums, score, computeLimitEvidence(score, state.IsWeightLimited(score.Member)))
		if oppositionSum > evidenceLimit || limitSum > maximumLimitSum {
			delete(next.EvidenceSums, score.Member)
			next.NoiseSums[score.Member] = postSuspensionSum
			suspensions = append(suspensions, Suspension{Member: score.Member, Reason: fmt.Sprintf(
				"the updates opposed most other members' or repeated themselves; the last had an agreement of %.1f standard deviations "+
					"(median %.1f) and a repetition of %.2f (expected about 0)", score.Agreement, score.MedianAgreement, score.Repetition)})
		}
	}
	return next, suspensions
}

// computeLimitEvidence returns the evidence for a weight limit, or against it if negative.
func computeLimitEvidence(score Score, isLimited bool) float64 {
	switch {
	case isLimited: // A limited weight thins an update, which leaves only a tenth of its repetition.
		return max(score.Repetition/repetitionRange, -score.Agreement/restorationRange)
	case score.Agreement > max(0, score.MedianAgreement)+agreementAllowance:
		return -1 // A member with far more compute also repeats, because the bounds delay its residual.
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

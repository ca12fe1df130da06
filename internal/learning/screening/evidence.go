package screening

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// journal/screening-by-pairwise-agreement.md and journal/screening-weight-limit.md have the measurements behind these constants.
const (
	// minimumUpdateCount is the smallest round whose quantiles describe the honest members.
	minimumUpdateCount = 5

	// A member is suspended when the cumulative sum of its evidence, which never falls below 0, exceeds evidenceLimit.
	// One update adds at most maximumEvidence, so a suspension needs two, unless the update is the member's first.
	evidenceLimit, maximumEvidence = 5, 3
	// postSuspensionEvidence is the sum with which a suspended member returns: one clearly opposed update suspends it again.
	postSuspensionEvidence = 4
	// evidenceAllowance is subtracted for every update, in standard errors, so that sampling noise does not add up.
	evidenceAllowance = 1
	// If the agreement at conflictQuantile is negative, honest members oppose each other, and conflictFactor times that
	// agreement is not evidence either.
	conflictQuantile, conflictFactor = 1.0 / 3, 2
	// An update belongs to a cohort if its similarity exceeds that at conflictQuantile by cohortMargin. Once the model has
	// fitted a cohort's contracts, the cohort and the others undo each other's updates, as if it were a coalition. Its
	// opposition therefore limits the weight and does not suspend.
	cohortMargin = 0.2

	// An update is empty if it has less than emptyFraction of the entries that are typical of its weight, and those
	// are at least minimumExpectedEntries.
	emptyFraction, minimumExpectedEntries = 0.02, 10
	// An update is a spike if most of its entries exceed level 1, although it has less than spikeFraction of the typical
	// count. Selection from a trained delta loses entries only where they round to less than one level.
	spikeFraction = 1.0 / 3
	// shapeEvidence makes the third empty update or spike in a row suspend its member.
	shapeEvidence = 2

	// clearAgreement is an agreement that random signs reach about once in 1,000 updates.
	clearAgreement = 3
	// A member's first update counts firstUpdateFactor times if most of its round clearly agrees. Honest updates score
	// low only later, when a member has overfitted its contracts or takes back part of its residual.
	firstUpdateFactor = 2
)

// SuspensionLength is the number of versions from a member's last screened update to the end of its suspension.
// It does not grow with repetition: a wrongly suspended member must still be saved once in any 10 rounds.
// The member returns with a limited weight instead.
const SuspensionLength = 7

// State is the replicated state of the screening. The zero value starts a run. No function modifies a State.
type State struct {
	// EvidenceSums holds the members whose cumulative evidence is above 0.
	EvidenceSums map[uint32]float64 `json:"suspicions,omitempty"`
	// NoiseSums holds the members whose cumulative evidence for a weight limit is above 0.
	NoiseSums map[uint32]float64 `json:"noise_sums,omitempty"`
}

// Suspension names a member to suspend and the reason for the audit log.
type Suspension struct {
	Member uint32 `json:"member"`
	Reason string `json:"reason"`
}

// RemoveMember returns the state without the evidence against member.
func (s State) RemoveMember(member uint32) State {
	s.EvidenceSums, s.NoiseSums = maps.Clone(s.EvidenceSums), maps.Clone(s.NoiseSums)
	delete(s.EvidenceSums, member)
	delete(s.NoiseSums, member)
	return s
}

// AccumulateEvidence adds one round's scores to state and returns the members to suspend.
//
// An agreement near 0 suspends nobody, because a private member's update cannot be told from noise; it can only limit
// the member's weight. A high agreement is no evidence: members with similar contracts send similar updates.
func AccumulateEvidence(state State, scores []Score) (next State, suspensions []Suspension) {
	if len(scores) < minimumUpdateCount {
		return state, nil
	}
	summary := summarizeRound(scores)
	next = State{EvidenceSums: map[uint32]float64{}, NoiseSums: map[uint32]float64{}}
	maps.Copy(next.EvidenceSums, state.EvidenceSums)
	maps.Copy(next.NoiseSums, state.NoiseSums)
	for _, score := range scores {
		factor := 1.0
		if score.IsFirst && summary.lowAgreement >= clearAgreement {
			factor = firstUpdateFactor
		}
		if sum := next.NoiseSums[score.Member] + factor*summary.computeNoiseEvidence(score); sum > 0 {
			next.NoiseSums[score.Member] = min(sum, maximumNoiseSum)
		} else {
			delete(next.NoiseSums, score.Member)
		}
		evidence, reason := summary.computeEvidence(score)
		switch sum := next.EvidenceSums[score.Member] + factor*evidence; {
		case sum <= 0:
			delete(next.EvidenceSums, score.Member)
		case sum <= evidenceLimit:
			next.EvidenceSums[score.Member] = sum
		default:
			next.EvidenceSums[score.Member], next.NoiseSums[score.Member] = postSuspensionEvidence, maximumNoiseSum
			suspensions = append(suspensions, Suspension{Member: score.Member, Reason: reason})
		}
	}
	return next, suspensions
}

// roundSummary describes the typical update of a round.
type roundSummary struct {
	medianAgreement, medianEntryCount, medianWeight, medianNorm float64
	// lowAgreement and lowSimilarity are the values at conflictQuantile.
	lowAgreement, lowSimilarity float64
}

func summarizeRound(scores []Score) roundSummary {
	getAgreement := func(score Score) float64 { return score.Agreement }
	return roundSummary{
		medianAgreement:  computeQuantile(scores, 0.5, getAgreement),
		medianEntryCount: computeQuantile(scores, 0.5, func(score Score) float64 { return float64(score.EntryCount) }),
		medianWeight:     computeQuantile(scores, 0.5, func(score Score) float64 { return float64(score.Weight) }),
		medianNorm:       computeQuantile(scores, 0.5, func(score Score) float64 { return score.Norm }),
		lowSimilarity:    computeQuantile(scores, conflictQuantile, func(score Score) float64 { return score.Similarity }),
		lowAgreement:     computeQuantile(scores, conflictQuantile, getAgreement),
	}
}

// computeEvidence returns what score adds to its member's sum, and the reason for a suspension that it causes.
func (r roundSummary) computeEvidence(score Score) (evidence float64, reason string) {
	// Stochastic rounding thins a light member's update in proportion to its weight.
	expectedEntries := r.medianEntryCount * min(1, float64(score.Weight)/r.medianWeight)
	if expectedEntries >= minimumExpectedEntries && float64(score.EntryCount) < emptyFraction*expectedEntries {
		return shapeEvidence, fmt.Sprintf("several updates were empty or nearly empty; the last had %d sampled entries, expected about %.0f",
			score.EntryCount, expectedEntries)
	}
	isSpike := expectedEntries >= minimumExpectedEntries && float64(score.EntryCount) < spikeFraction*expectedEntries && 2*score.LargeEntryCount > score.EntryCount
	if isSpike && math.Abs(score.Agreement) < clearAgreement {
		return shapeEvidence, fmt.Sprintf("the updates repeatedly had only a few large entries; the last had %d sampled entries, expected about %.0f",
			score.EntryCount, expectedEntries)
	}
	if evidence = r.computeOpposition(score); r.isInCohort(score) {
		evidence = min(evidence, -evidenceAllowance)
	}
	return evidence, fmt.Sprintf(
		"the updates opposed those of most other members; the last had a sign agreement of %.1f standard errors, and the round's median was %.1f",
		score.Agreement, r.medianAgreement)
}

// computeOpposition returns by how much the agreement of score is below the lowest that is not evidence.
func (r roundSummary) computeOpposition(score Score) float64 {
	return min(conflictFactor*min(0, r.lowAgreement)-evidenceAllowance-score.Agreement, maximumEvidence)
}

// isInCohort is false for a first update, because the model cannot have fitted that member's contracts yet.
func (r roundSummary) isInCohort(score Score) bool {
	return !score.IsFirst && score.Similarity > r.lowSimilarity+cohortMargin
}

// computeQuantile interpolates linearly between the two nearest values.
func computeQuantile[T any](items []T, fraction float64, getValue func(T) float64) float64 {
	values := make([]float64, len(items))
	for index, item := range items {
		values[index] = getValue(item)
	}
	slices.Sort(values)
	index, remainder := math.Modf(fraction * float64(len(values)-1))
	lower, upper := values[int(index)], values[min(int(index)+1, len(values)-1)]
	return lower + remainder*(upper-lower)
}

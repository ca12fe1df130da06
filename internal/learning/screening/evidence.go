package screening

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// journal/learning-screening.md has the measurements behind these constants.
const (
	// minimumUpdateCount is the smallest round whose quantiles describe the honest members.
	minimumUpdateCount = 5

	// A member is suspended when the cumulative sum of its evidence, which never falls below 0, exceeds evidenceLimit.
	// One update adds at most maximumEvidence, so a first suspension needs at least two.
	evidenceLimit, maximumEvidence = 5, 3
	// probationEvidence is the sum with which a suspended member returns: one clearly opposed update suspends it again.
	probationEvidence = 4
	// evidenceAllowance is subtracted for every update, in standard errors, so that sampling noise does not add up.
	evidenceAllowance = 1
	// If the agreement at conflictQuantile is negative, honest members oppose each other, and conflictFactor times that
	// agreement is not evidence either.
	conflictQuantile, conflictFactor = 1.0 / 3, 2

	// An update is empty if it has less than emptyFraction of the entries that are typical of its weight, and those
	// are at least minimumExpectedEntries.
	emptyFraction, minimumExpectedEntries = 0.02, 10
	// emptyEvidence makes the third empty update in a row suspend its member.
	emptyEvidence = 2
)

// ProbationVersionCount is the number of versions from a member's last screened update to the end of its suspension.
// It does not grow with repetition: a wrongly suspended member must still be saved once in any 10 rounds.
const ProbationVersionCount = 7

// State is the replicated state of the screening. The zero value starts a run. No function modifies a State.
type State struct {
	// EvidenceSums holds the members whose cumulative evidence is above 0.
	EvidenceSums map[uint32]float64 `json:"suspicions,omitempty"`
}

// Suspension names a member to suspend and the reason for the audit log.
type Suspension struct {
	Member uint32 `json:"member"`
	Reason string `json:"reason"`
}

// RemoveMember returns the state without the evidence against member.
func (s State) RemoveMember(member uint32) State {
	s.EvidenceSums = maps.Clone(s.EvidenceSums)
	delete(s.EvidenceSums, member)
	return s
}

// AccumulateEvidence adds one round's scores to state and returns the members to suspend.
//
// An agreement near 0 is not evidence: a member that is small, private or has unusual contracts cannot be told from
// noise. Nor is a high agreement: members with similar contracts send similar updates.
func AccumulateEvidence(state State, scores []Score) (next State, suspensions []Suspension) {
	if len(scores) < minimumUpdateCount {
		return state, nil
	}
	summary := summarizeRound(scores)
	next.EvidenceSums = map[uint32]float64{}
	maps.Copy(next.EvidenceSums, state.EvidenceSums)
	for _, score := range scores {
		evidence, reason := summary.computeEvidence(score)
		switch sum := next.EvidenceSums[score.Member] + evidence; {
		case sum <= 0:
			delete(next.EvidenceSums, score.Member)
		case sum <= evidenceLimit:
			next.EvidenceSums[score.Member] = sum
		default:
			next.EvidenceSums[score.Member] = probationEvidence
			suspensions = append(suspensions, Suspension{Member: score.Member, Reason: reason})
		}
	}
	return next, suspensions
}

// roundSummary describes the typical update of a round.
type roundSummary struct {
	medianAgreement, medianEntryCount, medianWeight float64
	// toleratedAgreement is the lowest agreement that is not evidence.
	toleratedAgreement float64
}

func summarizeRound(scores []Score) roundSummary {
	getAgreement := func(score Score) float64 { return score.Agreement }
	return roundSummary{
		medianAgreement:    computeQuantile(scores, 0.5, getAgreement),
		medianEntryCount:   computeQuantile(scores, 0.5, func(score Score) float64 { return float64(score.EntryCount) }),
		medianWeight:       computeQuantile(scores, 0.5, func(score Score) float64 { return float64(score.Weight) }),
		toleratedAgreement: conflictFactor*min(0, computeQuantile(scores, conflictQuantile, getAgreement)) - evidenceAllowance,
	}
}

// computeEvidence returns what score adds to its member's sum, and the reason for a suspension that it causes.
func (r roundSummary) computeEvidence(score Score) (evidence float64, reason string) {
	// Stochastic rounding thins a light member's update in proportion to its weight.
	expectedEntries := r.medianEntryCount * min(1, float64(score.Weight)/r.medianWeight)
	if expectedEntries >= minimumExpectedEntries && float64(score.EntryCount) < emptyFraction*expectedEntries {
		return emptyEvidence, fmt.Sprintf("several updates were empty or nearly empty; the last had %d sampled entries, expected about %.0f",
			score.EntryCount, expectedEntries)
	}
	return min(r.toleratedAgreement-score.Agreement, maximumEvidence), fmt.Sprintf(
		"several updates opposed those of most other members; the last had a sign agreement of %.1f standard errors, and the round's median was %.1f",
		score.Agreement, r.medianAgreement)
}

// computeQuantile interpolates linearly between the two nearest values.
func computeQuantile(scores []Score, fraction float64, getValue func(Score) float64) float64 {
	values := make([]float64, len(scores))
	for index, score := range scores {
		values[index] = getValue(score)
	}
	slices.Sort(values)
	index, remainder := math.Modf(fraction * float64(len(values)-1))
	lower, upper := values[int(index)], values[min(int(index)+1, len(values)-1)]
	return lower + remainder*(upper-lower)
}

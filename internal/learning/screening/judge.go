package screening

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// journal/learning-screening.md has the measurements behind these constants.
const (
	// minimumUpdateCount is the smallest round whose medians describe the honest members.
	minimumUpdateCount = 5

	// A member is suspended when its suspicion, the running sum of its evidence that never falls below 0, passes
	// suspicionLimit. One round adds at most maximumEvidence, so no single round suspends a member.
	suspicionLimit, maximumEvidence = 3.5, 3
	// evidenceAllowance is subtracted in every round, in standard deviations, so that sampling noise does not add up.
	evidenceAllowance = 0.5
	// oppositionTolerance is the negative agreement that is no evidence, as a fraction of the median agreement.
	oppositionTolerance = 0.25
	// minimumSignal is the median agreement, in standard errors, below which a round has no direction to oppose.
	minimumSignal = 2
	// noiseQuartileRange is the interquartile range of the z-scores of independent updates.
	noiseQuartileRange = 1.2

	// An update is empty if it has less than emptyFraction of the entries that are typical of its weight, and those
	// are at least minimumExpectedEntries. It is a copy if its agreement exceeds copyAgreement and copyRatio times the median.
	emptyFraction, minimumExpectedEntries = 0.02, 10
	copyAgreement, copyRatio              = 0.6, 5
	// patternEvidence is the evidence of an empty or copied update: the third in a row suspends the member.
	patternEvidence = 1.5
)

// ProbationVersionCount is the number of versions from a member's last screened update to the end of its suspension.
// It does not grow with repetition: a wrongly suspended member must still be saved once in any 10 rounds.
const ProbationVersionCount = 7

// State is the replicated memory of the screening. The zero value starts a run. No function modifies a State.
type State struct {
	// Suspicions holds the members whose suspicion is above 0.
	Suspicions map[uint32]float64 `json:"suspicions,omitempty"`
}

// Suspension names a member to suspend and the reason for the audit log.
type Suspension struct {
	Member uint32 `json:"member"`
	Reason string `json:"reason"`
}

// ForgetMember returns the state without the history of member.
func (s State) ForgetMember(member uint32) State {
	s.Suspicions = maps.Clone(s.Suspicions)
	delete(s.Suspicions, member)
	return s
}

// Judge adds one round's scores to state and returns the members to suspend.
//
// An agreement near 0 is no evidence: a small honest member, or one with unusual contracts, cannot be told from noise.
func Judge(state State, scores []Score) (next State, suspensions []Suspension) {
	if len(scores) < minimumUpdateCount {
		return state, nil
	}
	typical := describeRound(scores)
	next.Suspicions = map[uint32]float64{}
	maps.Copy(next.Suspicions, state.Suspicions)
	for _, score := range scores {
		evidence, description := typical.computeEvidence(score)
		suspicion := next.Suspicions[score.Member] + evidence
		if suspicion <= 0 {
			delete(next.Suspicions, score.Member)
			continue
		}
		next.Suspicions[score.Member] = suspicion
		if evidence > 0 && suspicion > suspicionLimit {
			suspensions = append(suspensions, Suspension{Member: score.Member, Reason: fmt.Sprintf(
				"%s in several rounds: the last has %d sampled entries (median %.0f) and sign agreement %.3f (median %.3f)",
				description, score.EntryCount, typical.entryCount, score.getAgreement(), typical.agreement)})
		}
	}
	return next, suspensions
}

// roundSummary describes the typical update of a round.
type roundSummary struct {
	// agreement, entryCount and weight are medians.
	agreement, entryCount, weight float64
	// hasSignal is false if the updates have no common direction that a member could oppose.
	hasSignal bool
	// spread and conflict widen the tolerance when honest members differ by more than sampling noise, as they do with
	// skewed labels. spread is at least 1, and conflict at least 0.
	spread, conflict float64
}

func describeRound(scores []Score) roundSummary {
	summary := roundSummary{
		agreement:  computeQuantile(scores, 0.5, Score.getAgreement),
		entryCount: computeQuantile(scores, 0.5, func(score Score) float64 { return float64(score.EntryCount) }),
		weight:     computeQuantile(scores, 0.5, func(score Score) float64 { return float64(score.Weight) }),
	}
	summary.hasSignal = summary.agreement*math.Sqrt(summary.entryCount*float64(len(scores))) >= minimumSignal
	quartileRange := computeQuantile(scores, 0.75, Score.getZScore) - computeQuantile(scores, 0.25, Score.getZScore)
	summary.spread = max(1, quartileRange/2)
	summary.conflict = max(0, quartileRange-computeQuantile(scores, 0.5, Score.getZScore)-noiseQuartileRange)
	return summary
}

// computeEvidence returns what score adds to its member's suspicion, and what a positive amount means.
func (m roundSummary) computeEvidence(score Score) (evidence float64, description string) {
	entryCount, agreement := float64(score.EntryCount), score.getAgreement()
	// Stochastic rounding thins a light member's update in proportion to its weight.
	expectedEntries := m.entryCount * min(1, float64(score.Weight)/m.weight)
	if expectedEntries >= minimumExpectedEntries && entryCount < emptyFraction*expectedEntries {
		return patternEvidence, "updates were empty or nearly empty"
	}
	if entryCount >= minimumExpectedEntries && agreement > max(copyAgreement, copyRatio*m.agreement) {
		return patternEvidence, "updates repeated those of other members"
	}
	opposition := -score.getZScore() - oppositionTolerance*m.agreement*math.Sqrt(entryCount)
	evidence = opposition/m.spread - evidenceAllowance - m.conflict
	if !m.hasSignal {
		evidence = min(evidence, 0)
	}
	return min(evidence, maximumEvidence), "updates opposed those of the other members"
}

// getAgreement is 1 if every entry has the sign of the other members' majority, and -1 if every entry opposes it.
func (s Score) getAgreement() float64 { return float64(s.Margin) / float64(max(1, s.EntryCount)) }

// getZScore is the agreement in units of its standard deviation under independent signs, which is at most 1/sqrt(EntryCount).
func (s Score) getZScore() float64 { return s.getAgreement() * math.Sqrt(float64(s.EntryCount)) }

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

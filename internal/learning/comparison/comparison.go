// Package comparison selects a run's best version, its pauses and its result from the members' paired evaluations.
//
// A member compares only its own scores on one sample, and every share is of all voters, so a missing score is an
// abstention. The functions are pure. Only their results are replicated, so a change to them affects no stored log.
package comparison

import (
	"slices"

	"sparsemerge/internal/format/protocol"
)

// journal/paired-evaluation.md has the reasons for these constants.
const (
	// The result's loss may exceed the best version's by resultTolerance of the base loss, but at most by
	// improvementTolerance of the best version's improvement over the base model.
	resultTolerance, improvementTolerance = 0.004, 0.03
	// A rise of more than these fractions of the base loss is a warning, or counts towards a pause.
	warningTolerance, pauseTolerance = 0.01, 0.04
	// publicTolerance is the lower bound of those tolerances on public text, whose noise all members share.
	publicTolerance = 0.02
	// pauseScoreCount is the number of a member's consecutive scores that must have risen for a pause.
	pauseScoreCount = 3
	// bestVersionLagLimit is the number of versions by which the best may lag before every voter is needed.
	bestVersionLagLimit = 8
)

// Comparison is the evidence on one run.
type Comparison struct {
	// Reports has an entry for each voter, which is zero if it has not reported.
	Reports map[uint32]Report
	// BestVersion is StartVersion until another version is selected.
	StartVersion, BestVersion uint32
	// IsPrivate makes losses on public text count. In another run, healthy training can raise them.
	IsPrivate bool
}

type vote int

const (
	voteMissing vote = iota
	voteAccept
	voteReject
)

func (c Comparison) hasRelevantLoss(report Report) bool {
	return c.IsPrivate || !report.IsPublic
}

// isWorse reports whether version has a higher Degradation than reference, or a loss that is higher by more than tolerance.
func (c Comparison) isWorse(report Report, version, reference uint32, tolerance float64) bool {
	score, referenceScore := report.Scores[version], report.Scores[reference]
	return score.Degradation > max(protocol.DegradationLimit, referenceScore.Degradation) ||
		(c.hasRelevantLoss(report) && score.Loss > referenceScore.Loss+tolerance)
}

// castVote accepts version if it is no worse than the start, and within getTolerance of the best version.
func (c Comparison) castVote(report Report, version uint32, getTolerance func(report Report, reference uint32) float64) vote {
	_, hasVersion := report.Scores[version]
	_, hasStart := report.Scores[c.StartVersion]
	reference, hasReference := report.findReference(c.BestVersion)
	switch {
	case !hasVersion || !hasReference:
		return voteMissing
	case c.isWorse(report, version, reference, getTolerance(report, reference)), hasStart && c.isWorse(report, version, c.StartVersion, 0):
		return voteReject
	case hasStart && c.hasRelevantLoss(report):
		return voteAccept
	}
	return voteMissing
}

// castResultVote is castVote on the scores of exact versions. The start has no preview.
func (c Comparison) castResultVote(report Report, lastVersion uint32) vote {
	if report.Scores[lastVersion].IsPreview || !report.hasExactReference(c.BestVersion) {
		return voteMissing
	}
	return c.castVote(report, lastVersion, getResultTolerance)
}

// HasScore reports whether a voter has evaluated version itself or, with isPreview, only its preview.
func (c Comparison) HasScore(version uint32, isPreview bool) bool {
	for _, report := range c.Reports {
		if score, isFound := report.Scores[version]; isFound && score.IsPreview == isPreview {
			return true
		}
	}
	return false
}

func getZeroTolerance(Report, uint32) float64 { return 0 }

func getResultTolerance(report Report, reference uint32) float64 {
	if report.IsPublic {
		return publicTolerance * report.BaseLoss
	}
	return min(resultTolerance*report.BaseLoss, improvementTolerance*max(0, report.BaseLoss-report.Scores[reference].Loss))
}

// isMajority stops as soon as the answer is known, because the leader tests every open version after each burst of reports.
func (c Comparison) isMajority(isMatch func(Report) bool) bool {
	mismatchCount := 0
	for _, report := range c.Reports {
		if !isMatch(report) {
			if mismatchCount++; 2*mismatchCount >= len(c.Reports) {
				return false
			}
		}
	}
	return len(c.Reports) > 0
}

// SelectBestVersion takes candidates in ascending order, and makes each the best if most voters find it no worse than
// the start and the best so far. isSelected is false if none is.
func (c Comparison) SelectBestVersion(candidates []uint32) (bestVersion uint32, isSelected bool) {
	for _, version := range candidates {
		if version >= c.BestVersion && c.isMajority(func(report Report) bool { return c.castVote(report, version, getZeroTolerance) == voteAccept }) {
			c.BestVersion, isSelected = version, true
		}
	}
	return c.BestVersion, isSelected
}

// SelectResult returns lastVersion if most voters accept it, and BestVersion if at least half reject it. The two exclude
// each other, and one holds once every voter has voted. Previews may have nominated BestVersion, so the start replaces it
// if at least half find the version itself worse.
func (c Comparison) SelectResult(lastVersion uint32) (version uint32, isDecided bool) {
	counts, refutingCount := map[vote]int{}, 0
	for _, report := range c.Reports {
		counts[c.castResultVote(report, lastVersion)]++
		best, hasBest := report.Scores[c.BestVersion]
		if _, hasStart := report.Scores[c.StartVersion]; hasStart && hasBest && !best.IsPreview && c.isWorse(report, c.BestVersion, c.StartVersion, 0) {
			refutingCount++
		}
	}
	if refutingCount > 0 && 2*refutingCount >= len(c.Reports) {
		c.BestVersion = c.StartVersion
	}
	if 2*counts[voteAccept] > len(c.Reports) {
		return lastVersion, true
	}
	return c.BestVersion, counts[voteReject] > 0 && 2*counts[voteReject] >= len(c.Reports)
}

// HasVoted reports whether member has accepted or rejected lastVersion, or has abstained with a loss that does not count.
func (c Comparison) HasVoted(member, lastVersion uint32) bool {
	report := c.Reports[member]
	_, hasVersion := report.Scores[lastVersion]
	return (hasVersion && !c.hasRelevantLoss(report)) || c.castResultVote(report, lastVersion) != voteMissing
}

// FindMissingVersion returns a version of which member needs a score in order to vote. finalVersion is nil until the run
// has finished. Before that, a download is worthwhile only while the voters that have such a score are no majority, or
// do not advance the best version: hostile ones among them can reject every version.
func (c Comparison) FindMissingVersion(member uint32, finalVersion *uint32) (version uint32, isMissing bool) {
	own := c.Reports[member]
	if len(own.Scores) == 0 || !c.hasRelevantLoss(own) {
		return 0, false
	}
	isVoteNeeded := finalVersion != nil || own.listNewestVersions(1)[0] > c.BestVersion+bestVersionLagLimit
	for _, version := range []uint32{c.BestVersion, c.StartVersion} {
		hasScore := func(report Report) bool { _, isFound := report.findReference(version); return isFound }
		if !hasScore(own) && (isVoteNeeded || !c.isMajority(hasScore)) {
			return version, true
		}
	}
	if finalVersion == nil {
		return 0, false
	}
	if !own.hasExactReference(c.BestVersion) {
		return c.BestVersion, true
	}
	score, hasScore := own.Scores[*finalVersion] // The run can be extended and finish again during one evaluation.
	return *finalVersion, !hasScore || score.IsPreview
}

// FindWarning returns nil unless the newest score of most voters is clearly worse than that of the best version.
func (c Comparison) FindWarning() *protocol.LossRegression {
	return c.findRegression(c.BestVersion, 1, warningTolerance)
}

// FindPause returns nil unless the newest pauseScoreCount scores of most voters are far worse than that of the best
// version, or of lastPauseVersion if that is newer. A resumed run therefore pauses again only if it gets worse still.
func (c Comparison) FindPause(lastPauseVersion uint32) *protocol.LossRegression {
	return c.findRegression(max(c.BestVersion, lastPauseVersion), pauseScoreCount, pauseTolerance)
}

// findRegression returns the version and the rise that most voters have reached, so a minority can raise neither.
func (c Comparison) findRegression(referenceVersion uint32, scoreCount int, tolerance float64) *protocol.LossRegression {
	if c.IsPrivate {
		tolerance = max(tolerance, publicTolerance)
	}
	var versions []uint32
	var rises []float64
	degradedCount := 0
	for _, report := range c.Reports {
		reference, hasReference := report.findReference(referenceVersion)
		newest := report.listNewestVersions(scoreCount)
		isUnchanged := func(version uint32) bool { return !c.isWorse(report, version, reference, tolerance*report.BaseLoss) }
		if hasReference && newest[0] > referenceVersion && !slices.ContainsFunc(newest, isUnchanged) {
			version := slices.Max(newest)
			versions, rises = append(versions, version), append(rises, report.Scores[version].Loss-report.Scores[reference].Loss)
			if report.Scores[version].Degradation > protocol.DegradationLimit {
				degradedCount++
			}
		}
	}
	index := len(versions) - 1 - len(c.Reports)/2
	if index < 0 {
		return nil
	}
	slices.Sort(versions)
	slices.Sort(rises)
	return &protocol.LossRegression{Version: versions[index], ReferenceVersion: referenceVersion, Increase: rises[index], IsDegraded: 2*degradedCount > len(c.Reports)}
}

// Package comparison selects a run's best version, its pauses and its result from the members' paired evaluations.
//
// A version other than the start is delivered only if most voters have reported exact scores, on one sample, that show it
// no worse than the start. Previews only nominate, and a missing score is never an acceptance.
//
// The functions are pure. Only their results are replicated, so a change to them affects no stored log.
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
	// publicTolerance is the lower bound of the tolerances on public text, whose noise all members share.
	publicTolerance = 0.02
	// bestVersionLagLimit is the number of versions by which the best may lag before every voter is needed.
	bestVersionLagLimit = 8
)

// Selection is the state of the search for a run's best version.
type Selection struct {
	// BestVersion is the newest nominee that is not refuted, or the start.
	BestVersion uint32 `json:"best_version"`
	// ConfirmedVersion is the newest nominee or result that most voters have accepted on exact scores, or the start.
	ConfirmedVersion uint32 `json:"confirmed_version"`
	// RefutedVersion is the newest that half of the voters have rejected on exact scores. No version up to it is nominated.
	RefutedVersion uint32 `json:"refuted_version"`
}

// Comparison is the evidence on one run.
type Comparison struct {
	Selection
	// Reports has an entry for each voter, which is zero if it has not reported.
	Reports map[uint32]Report
	// Only empty rounds follow LastTrainedVersion, so all versions from it to LastVersion have the same weights.
	StartVersion, LastTrainedVersion, LastVersion uint32
	// IsPrivate makes losses on public text count. In another run, healthy training can raise them.
	IsPrivate bool
}

type vote int

const (
	voteMissing vote = iota
	voteAccept
	voteReject
	// voteAbstain is that of a member whose loss does not count. Unlike a missing vote, it cannot become an acceptance.
	voteAbstain
)

// scoreFinder returns a member's score of the weights of version.
type scoreFinder func(report Report, version uint32) (Score, bool)

func findAnyScore(report Report, version uint32) (Score, bool) {
	score, isFound := report.Scores[version]
	return score, isFound
}

func (c Comparison) findExactScore(report Report, version uint32) (Score, bool) {
	if version < c.LastTrainedVersion {
		score, isFound := report.Scores[version]
		return score, isFound && !score.IsPreview
	}
	var newestVersion uint32
	isFound := false
	for equalVersion, score := range report.Scores {
		if !score.IsPreview && equalVersion >= max(c.LastTrainedVersion, newestVersion) {
			newestVersion, isFound = equalVersion, true
		}
	}
	return report.Scores[newestVersion], isFound
}

func (c Comparison) hasRelevantLoss(report Report) bool {
	return c.IsPrivate || !report.IsPublic
}

// isWorse reports whether score has a higher Degradation than reference, or a loss that is higher by more than tolerance.
func (c Comparison) isWorse(report Report, score, reference Score, tolerance float64) bool {
	return score.Degradation > max(protocol.DegradationLimit, reference.Degradation) ||
		(c.hasRelevantLoss(report) && score.Loss > reference.Loss+tolerance)
}

// compareWithStart accepts version if it is no worse than the start.
func (c Comparison) compareWithStart(report Report, version uint32, findScore scoreFinder) vote {
	score, hasScore := findScore(report, version)
	start, hasStart := findScore(report, c.StartVersion)
	switch {
	case hasScore && !hasStart && !c.hasRelevantLoss(report): // It is not asked for the start.
		return voteAbstain
	case !hasScore || !hasStart:
		return voteMissing
	case c.isWorse(report, score, start, 0):
		return voteReject
	case !c.hasRelevantLoss(report):
		return voteAbstain
	}
	return voteAccept
}

// compareWithReference accepts version if it is no worse than the start, and within getTolerance of a reference that is no worse either.
func (c Comparison) compareWithReference(report Report, version, reference uint32, findScore scoreFinder, getTolerance func(Report, Score) float64) vote {
	if result := c.compareWithStart(report, version, findScore); result != voteAccept {
		return result
	}
	referenceVote := c.compareWithStart(report, reference, findScore)
	if referenceVote == voteMissing {
		return voteMissing
	}
	score, _ := findScore(report, version)
	if best, _ := findScore(report, reference); referenceVote == voteAccept && c.isWorse(report, score, best, getTolerance(report, best)) {
		return voteReject
	}
	return voteAccept
}

func getZeroTolerance(Report, Score) float64 { return 0 }

func getResultTolerance(report Report, best Score) float64 {
	if report.IsPublic {
		return publicTolerance * report.BaseLoss
	}
	return min(resultTolerance*report.BaseLoss, improvementTolerance*max(0, report.BaseLoss-best.Loss))
}

// countVotes returns voteAccept if most voters accept, and voteReject if at least half reject. Otherwise it returns
// voteAbstain if abstentions leave no majority that could accept, so there is an outcome once every voter has voted.
func (c Comparison) countVotes(castVote func(Report) vote) vote {
	var counts [voteAbstain + 1]int
	for _, report := range c.Reports {
		counts[castVote(report)]++
	}
	switch {
	case 2*counts[voteAccept] > len(c.Reports):
		return voteAccept
	case counts[voteReject] > 0 && 2*counts[voteReject] >= len(c.Reports):
		return voteReject
	case counts[voteAbstain] > 0 && 2*(counts[voteReject]+counts[voteAbstain]) >= len(c.Reports):
		return voteAbstain
	}
	return voteMissing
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

// VerifyVersion applies the package's rule to version. isRefuted is true if at least half of the voters find it worse than the start.
func (c Comparison) VerifyVersion(version uint32) (isConfirmed, isRefuted bool) {
	if min(version, c.LastTrainedVersion) <= c.StartVersion { // It has the weights of the start.
		return true, false
	}
	outcome := c.countVotes(func(report Report) vote { return c.compareWithStart(report, version, c.findExactScore) })
	return outcome == voteAccept, outcome == voteReject
}

// HasStartScores reports whether most voters have evaluated the start, without which no version can be the best.
func (c Comparison) HasStartScores() bool {
	return c.isMajority(func(report Report) bool {
		return c.compareWithStart(report, c.StartVersion, findAnyScore) == voteAccept
	})
}

// verifyBestVersion also compares a nominee with the confirmed version that it would replace, which its preview may have beaten by chance.
func (c Comparison) verifyBestVersion() (isConfirmed, isRefuted bool) {
	if c.ConfirmedVersion <= c.StartVersion || c.BestVersion <= c.ConfirmedVersion {
		return c.VerifyVersion(c.BestVersion)
	}
	outcome := c.countVotes(func(report Report) vote {
		return c.compareWithReference(report, c.BestVersion, c.ConfirmedVersion, c.findExactScore, getZeroTolerance)
	})
	return outcome == voteAccept, outcome == voteReject || outcome == voteAbstain
}

// verifySelection applies the exact scores of the selected versions.
func (c Comparison) verifySelection() Selection {
	if _, isRefuted := c.VerifyVersion(c.ConfirmedVersion); isRefuted {
		c.RefutedVersion, c.ConfirmedVersion = max(c.RefutedVersion, c.ConfirmedVersion), c.StartVersion
	}
	if isConfirmed, isRefuted := c.verifyBestVersion(); isRefuted {
		c.RefutedVersion, c.BestVersion = max(c.RefutedVersion, c.BestVersion), c.ConfirmedVersion
	} else if isConfirmed {
		c.ConfirmedVersion = max(c.ConfirmedVersion, c.BestVersion)
	}
	return c.Selection
}

// ListCandidates returns the versions after the best of which most voters have a score, in ascending order.
func (c Comparison) ListCandidates() (versions []uint32) {
	counts := map[uint32]int{}
	for _, report := range c.Reports {
		for version := range report.Scores {
			if version > c.BestVersion {
				if counts[version]++; counts[version] == len(c.Reports)/2+1 {
					versions = append(versions, version)
				}
			}
		}
	}
	slices.Sort(versions)
	return versions
}

// UpdateSelection takes candidates in ascending order, and nominates each that most voters find no worse than the start and
// the best so far, on scores of versions or of previews. It confirms or refutes each nominee on exact scores.
func (c Comparison) UpdateSelection(candidates []uint32) Selection {
	c.Selection = c.verifySelection()
	for _, version := range candidates {
		isSupporter := func(report Report) bool {
			return c.compareWithReference(report, version, c.BestVersion, findAnyScore, getZeroTolerance) == voteAccept
		}
		if version > max(c.BestVersion, c.ConfirmedVersion, c.RefutedVersion) && c.isMajority(isSupporter) {
			c.BestVersion = version
			c.Selection = c.verifySelection()
		}
	}
	return c.Selection
}

// SelectResult follows UpdateSelection. The result is the last version if most voters accept it, and the best version if at
// least half do not and most confirm the best. It becomes the ConfirmedVersion of selection.
func (c Comparison) SelectResult() (selection Selection, isDecided bool) {
	countLastVotes := func(getTolerance func(Report, Score) float64) vote {
		return c.countVotes(func(report Report) vote {
			result := c.compareWithReference(report, c.LastVersion, c.BestVersion, c.findExactScore, getTolerance)
			if result != voteAccept {
				return result
			}
			return c.compareWithReference(report, c.LastVersion, c.ConfirmedVersion, c.findExactScore, getTolerance)
		})
	}
	isBestConfirmed, _ := c.verifyBestVersion()
	selection = c.Selection
	switch outcome := countLastVotes(getResultTolerance); {
	case c.LastTrainedVersion <= c.StartVersion: // Nothing was trained, so every version is the start.
	case outcome == voteAccept:
		if selection.ConfirmedVersion = c.LastVersion; !isBestConfirmed || countLastVotes(getZeroTolerance) == voteAccept {
			selection.BestVersion = c.LastVersion
		}
	// Abstentions do not discard all training, which the operator may still want.
	case isBestConfirmed && (outcome == voteReject || (outcome == voteAbstain && c.BestVersion > c.StartVersion)):
		selection.ConfirmedVersion = c.BestVersion
	default:
		return selection, false
	}
	return selection, true
}

// HasLastScore reports whether a voter has evaluated LastVersion itself, after which it asks for its candidates.
func (c Comparison) HasLastScore() bool {
	for _, report := range c.Reports {
		if score, isFound := report.Scores[c.LastVersion]; isFound && !score.IsPreview {
			return true
		}
	}
	return false
}

// HasVoted reports whether member has every score that the result needs, or has abstained with a loss that does not count.
func (c Comparison) HasVoted(member uint32) bool {
	_, hasLast := c.findExactScore(c.Reports[member], c.LastVersion)
	_, isMissing := c.FindFinalCandidate(member)
	return hasLast && !isMissing
}

// FindFinalCandidate returns a version of a finished run of which member lacks the exact score.
func (c Comparison) FindFinalCandidate(member uint32) (version uint32, isMissing bool) {
	own := c.Reports[member]
	if len(own.Scores) == 0 || !c.hasRelevantLoss(own) {
		return 0, false
	}
	// The run can be extended and finish again during one evaluation, so the last version may be missing too.
	for _, version := range []uint32{c.StartVersion, c.BestVersion, c.LastVersion, c.ConfirmedVersion} {
		if _, isFound := c.findExactScore(own, version); !isFound {
			return version, true
		}
	}
	return 0, false
}

// FindCandidate returns a version of an active run of which member needs a score in order to nominate another. A download
// is worthwhile only while the voters that have that score are no majority, or do not advance the best version: hostile
// ones among them can reject every version.
func (c Comparison) FindCandidate(member uint32) (version uint32, isMissing bool) {
	own := c.Reports[member]
	if len(own.Scores) == 0 || !c.hasRelevantLoss(own) {
		return 0, false
	}
	isLagging := own.listNewestVersions(1)[0] > c.BestVersion+bestVersionLagLimit
	for _, version := range []uint32{c.BestVersion, c.StartVersion} {
		hasScore := func(report Report) bool { _, isFound := report.Scores[version]; return isFound }
		if !hasScore(own) && (isLagging || !c.isMajority(hasScore)) {
			return version, true
		}
	}
	return 0, false
}

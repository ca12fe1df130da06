package comparison

import (
	"slices"

	"sparsemerge/internal/format/protocol"
)

// journal/paired-evaluation.md has the reasons for these constants.
const (
	// A rise of more than these fractions of the base loss is a warning, or counts towards a pause.
	warningTolerance, pauseTolerance = 0.01, 0.04
	// pauseScoreCount is the number of a member's consecutive scores that must have risen for a pause.
	pauseScoreCount = 3
)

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
		isUnchanged := func(version uint32) bool {
			return !c.isWorse(report, report.Scores[version], report.Scores[reference], tolerance*report.BaseLoss)
		}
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

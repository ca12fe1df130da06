// Package regression detects a rise of the members' held-out losses.
//
// Each member's loss is compared with its own loss at the best version, so it does not matter which members
// report. Replicas evaluate these rules independently: no expression adds to a product, which a compiler may fuse.
package regression

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"sparsemerge/internal/learning/statistics"
)

// journal/loss-regression.md has the reasons for these constants.
const (
	// PauseVersionCount is the number of consecutive regressed versions that pause a run.
	PauseVersionCount = 3
	// CurrentRevision is the newest Trend.Revision.
	CurrentRevision = 2
	// A tolerance is the rise that is not a regression, as a fraction of a member's base loss. maximumTolerance covers the
	// noise of one report. minimumTolerance covers the noise of a version, which more reports do not reduce.
	minimumTolerance, maximumTolerance = 0.004, 0.02
	// improvementTolerance is the fraction of the reference version's improvement that the result may lack.
	improvementTolerance = 0.03
	// outlierPercent of a roster report a clear rise even while the model improves.
	outlierPercent = 2
	// The median rise must exceed noiseFactor times the median absolute deviation over the root of the report count.
	// For normal noise, that is two standard errors of the median.
	noiseFactor = 3.7
)

// Trend is the predecessor of Tally, under which the logs of releases up to 0.4.0 replay. No method modifies a Trend.
type Trend struct {
	// Revision selects the rules. Stored logs replay under the earlier ones, which must not change: revision 0 has only
	// maximumTolerance and no BestVersion, and revision 1 has neither IsWorse nor MedianChange.
	Revision int `json:"revision,omitzero"`
	// BestVersion is the last reference version that more than half of the roster evaluated, or nil.
	BestVersion *uint32 `json:"best_version,omitempty"`
	// ReferenceVersion is the last version that did not raise the median loss.
	ReferenceVersion uint32 `json:"reference_version,omitzero"`
	// ReferenceChanges holds each member's loss minus its base loss, at the last reference version that it evaluated.
	ReferenceChanges map[uint32]float64 `json:"reference_changes,omitempty"`
	// MedianChange is the median of ReferenceChanges. A member without an entry is compared with it.
	MedianChange float64 `json:"median_change,omitzero"`
	// IsWorse is true if the newest version that more than half of the roster evaluated is above the reference by more than
	// minimumTolerance or improvementTolerance. That can be less than a regression, because a wrong choice of the result
	// costs less than a pause.
	IsWorse bool `json:"is_worse,omitzero"`
	// Regression is zero unless the newest evaluated version has regressed.
	Regression LossRegression `json:"regression,omitzero"`
}

// AddVersion returns the trend after the members' evaluations of version, which must not be empty.
// Only more than half of rosterCount can add a version to Regression.VersionCount, or reset it.
func (t Trend) AddVersion(version uint32, evaluations map[uint32]Evaluation, rosterCount int) Trend {
	if version == 0 {
		return t.setReference(version, evaluations, rosterCount)
	}
	if t.Regression.VersionCount > 0 && 2*len(evaluations) <= rosterCount {
		return t
	}
	if t.Revision > 1 && 2*len(evaluations) > rosterCount {
		_, exceedsMinimum := t.measureRise(evaluations, minimumTolerance)
		increase, isSignificant := t.measureRise(evaluations, 0)
		t.IsWorse = exceedsMinimum || (isSignificant && increase > -improvementTolerance*t.MedianChange)
	}
	medianIncrease, hasRisen := t.measureRise(evaluations, t.getTolerance(len(evaluations)))
	if hasRisen {
		t.Regression.FirstVersion = cmp.Or(t.Regression.FirstVersion, version)
		t.Regression.Version, t.Regression.ReferenceVersion, t.Regression.Increase = version, t.ReferenceVersion, medianIncrease
		if t.isConfirmed(evaluations, rosterCount) {
			t.Regression.VersionCount++
		}
		return t
	}
	t.Regression = LossRegression{}
	if medianIncrease <= 0 {
		return t.setReference(version, evaluations, rosterCount)
	}
	return t
}

func (t Trend) measureRise(evaluations map[uint32]Evaluation, tolerance float64) (medianIncrease float64, hasRisen bool) {
	medianIncrease, noiseLimit := t.computeMedianIncrease(evaluations)
	return medianIncrease, 2*t.countIncreases(evaluations, tolerance) > len(evaluations) && medianIncrease > noiseLimit
}

func (t Trend) getTolerance(reportCount int) float64 {
	if t.Revision == 0 {
		return maximumTolerance
	}
	return computeTolerance(reportCount)
}

func computeTolerance(reportCount int) float64 {
	return min(max(2*maximumTolerance/math.Sqrt(float64(reportCount)), minimumTolerance), maximumTolerance)
}

// isConfirmed reports whether a rise remains after discarding the highest reports of half of the roster, which may be false.
// More remaining reports than the outliers must exceed maximumTolerance, or most of them the tolerance for their count.
func (t Trend) isConfirmed(evaluations map[uint32]Evaluation, rosterCount int) bool {
	discardedCount, outlierCount := rosterCount/2, 0
	if t.Revision > 0 {
		outlierCount = rosterCount * outlierPercent / 100
	}
	if t.countIncreases(evaluations, maximumTolerance) > discardedCount+outlierCount {
		return true
	}
	remainingCount := len(evaluations) - discardedCount
	if t.Revision == 0 || remainingCount <= 0 {
		return false
	}
	tolerance := max(maximumTolerance/math.Sqrt(float64(remainingCount)), minimumTolerance)
	return 2*(t.countIncreases(evaluations, tolerance)-discardedCount) > remainingCount
}

func (t Trend) setReference(version uint32, evaluations map[uint32]Evaluation, rosterCount int) Trend {
	if t.Revision > 0 && 2*len(evaluations) > rosterCount {
		t.BestVersion = &version
	}
	changes := map[uint32]float64{}
	maps.Copy(changes, t.ReferenceChanges)
	for member, evaluation := range evaluations {
		changes[member] = evaluation.Loss - evaluation.BaseLoss
	}
	t.ReferenceVersion, t.ReferenceChanges = version, changes
	if t.Revision > 1 {
		t.MedianChange = statistics.ComputeMedian(slices.Collect(maps.Values(changes)))
	}
	return t
}

func (t Trend) getIncrease(member uint32, evaluation Evaluation) float64 {
	referenceChange, hasEntry := t.ReferenceChanges[member]
	if !hasEntry {
		referenceChange = t.MedianChange
	}
	return evaluation.Loss - evaluation.BaseLoss - referenceChange
}

// countIncreases counts the members whose own loss rose by more than tolerance.
func (t Trend) countIncreases(evaluations map[uint32]Evaluation, tolerance float64) (count int) {
	for member, evaluation := range evaluations {
		if t.getIncrease(member, evaluation) > tolerance*evaluation.BaseLoss {
			count++
		}
	}
	return count
}

func (t Trend) computeMedianIncrease(evaluations map[uint32]Evaluation) (medianIncrease, noiseLimit float64) {
	increases := make([]float64, 0, len(evaluations))
	for member, evaluation := range evaluations {
		increases = append(increases, t.getIncrease(member, evaluation))
	}
	medianIncrease = statistics.ComputeMedian(increases)
	deviations := make([]float64, len(increases))
	for index, increase := range increases {
		deviations[index] = math.Abs(increase - medianIncrease)
	}
	return medianIncrease, noiseFactor * statistics.ComputeMedian(deviations) / math.Sqrt(float64(len(deviations)))
}

// ShouldPause reports whether current pauses a run that lastPause, if it is not zero, has paused before. After the
// operator has resumed, the same regression pauses the run again only if it lasts as long again and has not shrunk.
func ShouldPause(current, lastPause LossRegression) bool {
	if IsSameRegression(current, lastPause) {
		return current.VersionCount >= lastPause.VersionCount+PauseVersionCount && current.Increase >= lastPause.Increase
	}
	return current.VersionCount >= PauseVersionCount
}

// IsSameRegression reports whether current continues earlier without a recovery in between.
func IsSameRegression(current, earlier LossRegression) bool {
	return earlier.VersionCount > 0 && current.FirstVersion == earlier.FirstVersion
}

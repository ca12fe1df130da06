// Package regression detects a rise of the members' held-out losses.
//
// Each member's loss is compared with its own loss at the reference version, so it does not matter which members
// report. Replicas evaluate these rules independently: no expression adds to a product, which a compiler may fuse.
package regression

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"sparsemerge/internal/format/protocol"
)

// journal/loss-regression.md has the reasons for these constants.
const (
	// PauseVersionCount is the number of consecutive regressed versions that pause a run.
	PauseVersionCount = 3
	// relativeTolerance is the rise that is not a regression, as a fraction of the member's base loss.
	relativeTolerance = 0.02
	// The median rise must exceed noiseFactor times the median absolute deviation over the root of the report count.
	// For normal noise, that is two standard errors of the median.
	noiseFactor = 3.7
)

// Trend summarizes the evaluated versions of a run. The zero value starts a run. No method modifies a Trend.
type Trend struct {
	// ReferenceVersion is the last version that did not raise the median loss.
	ReferenceVersion uint32 `json:"reference_version,omitzero"`
	// ReferenceChanges holds each member's loss minus its base loss, at the last reference version that it evaluated.
	// A member without an entry is compared with the base model.
	ReferenceChanges map[uint32]float64 `json:"reference_changes,omitempty"`
	// Regression is zero unless the newest evaluated version has regressed.
	Regression protocol.LossRegression `json:"regression,omitzero"`
}

// comparison describes the members' losses at one version against their references.
type comparison struct {
	medianIncrease, noiseLimit float64
	// regressedCount counts the members whose own loss rose by more than relativeTolerance.
	regressedCount int
}

// AddVersion returns the trend after the members' evaluations of version, which must not be empty.
// Only more than half of rosterCount can add a version to Regression.VersionCount, or reset it.
func (t Trend) AddVersion(version uint32, evaluations map[uint32]protocol.Evaluation, rosterCount int) Trend {
	if version == 0 {
		return t.setReference(version, evaluations)
	}
	if t.Regression.VersionCount > 0 && 2*len(evaluations) <= rosterCount {
		return t
	}
	result := t.compareEvaluations(evaluations)
	if 2*result.regressedCount > len(evaluations) && result.medianIncrease > result.noiseLimit {
		t.Regression.FirstVersion = cmp.Or(t.Regression.FirstVersion, version)
		t.Regression.Version, t.Regression.ReferenceVersion, t.Regression.Increase = version, t.ReferenceVersion, result.medianIncrease
		if 2*result.regressedCount > rosterCount {
			t.Regression.VersionCount++
		}
		return t
	}
	t.Regression = protocol.LossRegression{}
	if result.medianIncrease <= 0 {
		return t.setReference(version, evaluations)
	}
	return t
}

func (t Trend) setReference(version uint32, evaluations map[uint32]protocol.Evaluation) Trend {
	changes := map[uint32]float64{}
	maps.Copy(changes, t.ReferenceChanges)
	for member, evaluation := range evaluations {
		changes[member] = evaluation.Loss - evaluation.BaseLoss
	}
	t.ReferenceVersion, t.ReferenceChanges = version, changes
	return t
}

func (t Trend) compareEvaluations(evaluations map[uint32]protocol.Evaluation) (result comparison) {
	increases := make([]float64, 0, len(evaluations))
	for member, evaluation := range evaluations {
		increase := evaluation.Loss - evaluation.BaseLoss - t.ReferenceChanges[member]
		increases = append(increases, increase)
		if increase > relativeTolerance*evaluation.BaseLoss {
			result.regressedCount++
		}
	}
	result.medianIncrease = computeMedian(increases)
	deviations := make([]float64, len(increases))
	for index, increase := range increases {
		deviations[index] = math.Abs(increase - result.medianIncrease)
	}
	result.noiseLimit = noiseFactor * computeMedian(deviations) / math.Sqrt(float64(len(deviations)))
	return result
}

// computeMedian sorts values and returns the lower median.
func computeMedian(values []float64) float64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// ShouldPause reports whether current pauses a run that lastPause, if it is not zero, has paused before. After the
// operator has resumed, the same regression pauses the run again only if it lasts as long again and has not shrunk.
func ShouldPause(current, lastPause protocol.LossRegression) bool {
	if IsSameRegression(current, lastPause) {
		return current.VersionCount >= lastPause.VersionCount+PauseVersionCount && current.Increase >= lastPause.Increase
	}
	return current.VersionCount >= PauseVersionCount
}

// IsSameRegression reports whether current continues earlier without a recovery in between.
func IsSameRegression(current, earlier protocol.LossRegression) bool {
	return earlier.VersionCount > 0 && current.FirstVersion == earlier.FirstVersion
}

package regression

import (
	"math"

	"sparsemerge/internal/format/protocol"
)

const (
	// sampleTolerance is the relative difference up to which two base losses are those of one sample.
	sampleTolerance = 1e-4
	// PublicTextTolerance is the noise of a loss on public text, as a fraction of it. All members evaluate one short text,
	// so more reports do not reduce it. It does not apply to a version that is worse than the base model.
	PublicTextTolerance = 0.02
	// driftTolerance replaces every tolerance for a loss on public text in a run without privacy, as a fraction of the base
	// loss. Healthy training on other text raised that loss by 19% (journal/bugs-result.md).
	driftTolerance = 0.25
	// A member's tolerances grow if noiseMultiple times its Baseline.Noise exceeds maximumTolerance. noiseDecay is the factor
	// by which that noise falls at each report.
	noiseMultiple, noiseDecay = 3, 0.8
	// severeTolerance is the rise, as a fraction of the base loss, that is neither noise nor an outlier.
	severeTolerance = 0.1
)

// Baseline is the report of a member with which its later reports on the same sample are compared.
type Baseline struct {
	// Change is the loss minus BaseLoss.
	Change float64 `json:"change"`
	// Excess is how far Change is above the lowest value that it has had.
	Excess float64 `json:"excess,omitzero"`
	// BaseLoss identifies the sample. It is 0, which matches every sample, if the baseline was converted from a Trend.
	BaseLoss float64 `json:"base_loss,omitzero"`
	// IsProvisional is true for a first report of a version that was not the best, and may therefore be damaged.
	IsProvisional bool `json:"is_provisional,omitzero"`
	// IsPublic is that of the reports.
	IsPublic bool `json:"is_public,omitzero"`
	// Deficit is how far the loss must fall to undo the Rejection that was known at the first report.
	Deficit float64 `json:"deficit,omitzero"`
	// LastChange is the Change of the newest report, and LastRise its rise above the report before, or 0.
	LastChange float64 `json:"last_change,omitzero"`
	LastRise   float64 `json:"last_rise,omitzero"`
	// Noise is the largest recent rise that the next report has reversed. No other member's report can widen it.
	Noise float64 `json:"noise,omitzero"`
	// SampleChangeCount counts the member's consecutive reports whose sample differed from that of the previous one.
	SampleChangeCount int `json:"sample_change_count,omitzero"`
}

func (b Baseline) matchesSample(report Evaluation) bool {
	return b.BaseLoss == 0 || math.Abs(report.BaseLoss-b.BaseLoss) <= sampleTolerance*b.BaseLoss
}

// moveToReport follows a report of the best version, and remembers a rise beyond drift and chance.
func (b Baseline) moveToReport(report Evaluation, drift float64) Baseline {
	b.Excess = max(0, b.Excess+getChange(report)-b.Change-max(drift, b.computeChanceRise(report)))
	b.Change, b.IsProvisional, b.Deficit = getChange(report), false, 0
	return b
}

// computeChanceRise is 0 unless Noise exceeds maximumTolerance. The conversions prevent fused multiplications.
func (b Baseline) computeChanceRise(report Evaluation) float64 {
	return float64(noiseMultiple * max(0, b.Noise-float64(maximumTolerance*report.BaseLoss)))
}

// computeRise includes the Excess that noise does not explain. Otherwise a different majority at each version could raise
// every baseline without limit.
func (b Baseline) computeRise(report Evaluation) float64 {
	toleratedExcess := max(minimumTolerance*report.BaseLoss, b.Noise+b.computeChanceRise(report))
	return getChange(report) - b.Change + max(0, b.Excess-toleratedExcess)
}

func (b Baseline) addReport(report Evaluation) Baseline {
	rise := getChange(report) - b.LastChange
	b.Noise = max(noiseDecay*b.Noise, min(b.LastRise, -rise, severeTolerance*report.BaseLoss))
	b.LastChange, b.LastRise, b.IsPublic = getChange(report), max(0, rise), report.IsPublic
	return b
}

// vote is the comparison of one report with an earlier loss of the same member on the same sample.
type vote struct {
	report Evaluation
	// rise is the report's loss minus the earlier loss.
	rise float64
	// deficit is added to rise where a vote supports a version, and noise is Baseline.Noise.
	deficit, noise float64
	// drift is the largest rise that says nothing about the version. It is 0 except under driftTolerance.
	drift float64
}

func getChange(report Evaluation) float64 {
	return report.Loss - report.BaseLoss
}

func isAboveBaseModel(report Evaluation) bool {
	return getChange(report) > maximumTolerance*report.BaseLoss
}

// getEarlierChange returns the earlier loss minus the base loss.
func (v vote) getEarlierChange() float64 {
	return getChange(v.report) - v.rise
}

// getResultTolerance returns the largest rise with which a version may be the result. That is less than a regression,
// because a wrong choice of the result costs less than a pause.
func (v vote) getResultTolerance() float64 {
	improvement := max(0, -v.getEarlierChange())
	if v.report.IsPublic {
		return max(v.drift, min(PublicTextTolerance*(v.report.BaseLoss-improvement), improvement))
	}
	return min(minimumTolerance*v.report.BaseLoss, improvementTolerance*improvement)
}

// getRiseLimit returns the fraction tolerance of the base loss, or a multiple of that for a member whose loss is noisy.
func (v vote) getRiseLimit(tolerance float64) float64 {
	noiseLimit := min(noiseMultiple*v.noise, severeTolerance*v.report.BaseLoss)
	return max(v.drift, tolerance*max(v.report.BaseLoss, noiseLimit/maximumTolerance))
}

func (v vote) isImproved() bool { return v.rise+v.deficit <= v.drift }
func (v vote) isAccepted() bool { return v.rise+v.deficit <= v.getResultTolerance() }
func (v vote) isWorse() bool    { return v.rise > v.getResultTolerance() }

// IsClearlyWorse compares two aggregates as one member's reports would be compared.
func IsClearlyWorse(current, best protocol.LossPoint, isPublic bool) bool {
	report := Evaluation{Loss: current.Loss, BaseLoss: current.Loss - current.Change, IsPublic: isPublic}
	return vote{report: report, rise: current.Change - best.Change}.isWorse()
}

// votes maps a member to its vote on one version.
type votes map[uint32]vote

func (v votes) countMatches(isMatch func(vote) bool) (count int) {
	for _, entry := range v {
		if isMatch(entry) {
			count++
		}
	}
	return count
}

// countRises counts the votes that exceed their rise limit for tolerance.
func (v votes) countRises(tolerance float64) int {
	return v.countMatches(func(entry vote) bool { return entry.rise > entry.getRiseLimit(tolerance) })
}

func (v votes) listValues(getValue func(vote) float64) []float64 {
	values := make([]float64, 0, len(v))
	for _, entry := range v {
		values = append(values, getValue(entry))
	}
	return values
}

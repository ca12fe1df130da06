// Package recipe derives the learning settings of each round: upload size, gain, grid step, bounds and merge scale.
//
// It is pure. Only the leader calls PlanRound and ComputeRoundScale, and their results are replicated, so floating-point
// differences between machines cannot split the replicas. docs/learning.md explains each rule.
package recipe

import (
	"cmp"
	"math"
	"slices"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/statistics"
)

type (
	// Settings are the input that the operator chooses.
	Settings = protocol.LearningSettings
	// Plan is the result for one round.
	Plan = protocol.Plan
)

const (
	// normPerMagnitude is the typical root mean square of the selected entries over their median magnitude.
	normPerMagnitude = 1.1
	// initialStepCount is the number of same-signed AdamW steps assumed for a selected entry before any member has
	// reported. It is a low estimate, because too coarse a grid empties the updates; the bounds have initialMargin on top.
	initialStepCount, initialMargin = 2, 4
	// Where the divergence limit sets the rate, honest changes can be far below that estimate, and one hostile update at
	// its bounds would damage the model. It starts lower there, and rises by probingFactor in each of the first rounds.
	probingFactor, probingRoundCount = 8, 2
	// calibratedMargin replaces initialMargin where the estimate is close, because no screening precedes round 1.
	calibratedMargin = 1.5
	// rosterMargin is the largest ratio between the median of the reports and that of the whole roster.
	rosterMargin = 2
	// leastNormPerMagnitude keeps false norms from setting a bound that admits too few entries. Half of a selection
	// reaches its median, so its true value is at least 0.7.
	leastNormPerMagnitude = 0.4
	// Each coarse round after the first divides the step by refinementFactor, up to maximumRefinementCount times.
	refinementFactor, maximumRefinementCount = 16, 12

	// Statistics count once more than one in minimumReportingDivisor members have reported, so that a few hostile
	// members who alone made an early deadline cannot set the bounds.
	minimumReportingDivisor = 4
)

// Statistics are a roster member's weight and its latest signed statistics.
type Statistics struct {
	Weight   uint32
	Reported bool
	// Magnitude and Norm are the median absolute value and the L2 norm of the selected entries, unweighted and unclipped.
	Magnitude, Norm float64
}

// RoundInput is what PlanRound knows about the run.
type RoundInput struct {
	ParameterCount int
	// TrainedRoundCount counts the earlier rounds that had a saved update, out of TotalRoundCount.
	TrainedRoundCount, TotalRoundCount int
	// Progress is the share of the run, from 0 to 1, that precedes the round. In a run with a duration it follows the
	// time, and TotalRoundCount is an estimate.
	Progress float64
	Members  []Statistics
	// IsPrivate is true if the run requires differential privacy.
	IsPrivate bool
	// Limit has upper limits of the median weight, magnitude and norm. A field that is 0 limits nothing.
	Limit Statistics
	// CoarseRoundCount counts the rounds since the last trained one that were empty although enough updates arrived.
	CoarseRoundCount int
}

func (i RoundInput) hasEnoughReports(reportCount int) bool {
	return reportCount > len(i.Members)/minimumReportingDivisor
}

// PlanRound returns the plan of the next round. settings must be valid. The step and the bounds derive from the members'
// latest statistics, which do not depend on the previous step or bounds. False statistics can still make the step too
// coarse for the honest members in contact, so repeated coarse rounds refine it whatever is reported.
func PlanRound(settings Settings, state State, input RoundInput) Plan {
	plan := Plan{DecaysAfterSave: state.IsCalibrated, StepAhead: settings.StepAhead, PreviewRatio: settings.PreviewRatio}
	period := choosePartitionPeriod(settings, state, input)
	if period > 1 {
		// One phase is skipped after every second cycle, or a member saved in alternate rounds would never send the others.
		plan.PartitionPeriod, plan.PartitionPhase = period, (input.TrainedRoundCount+input.TrainedRoundCount/(2*period))%period
	}
	plan.EntryLimit, plan.ByteLimit = computeUploadLimits(settings, input.ParameterCount, period)
	setStepSizes(&plan, settings, state, input)
	anneal := computeAnnealing(settings, input)
	applyAnnealing(&plan, anneal, input)
	plan.DeltaBound = settings.DeltaBoundRatio * anneal * state.InitialRMS * math.Sqrt(float64(input.ParameterCount))

	rootEntryCount := math.Sqrt(float64(plan.CountSelectedEntries(input.ParameterCount)))
	magnitude := EstimateInitialMagnitude(plan)
	if !state.IsCalibrated && plan.LocalDivergence > 0 {
		magnitude /= math.Pow(probingFactor, float64(max(0, probingRoundCount-input.TrainedRoundCount)))
	}
	norm := magnitude * normPerMagnitude * rootEntryCount
	var weights, magnitudes, norms []float64
	for _, member := range input.Members {
		weights = append(weights, float64(max(1, member.Weight)))
		if member.Reported && member.Magnitude > 0 {
			magnitudes, norms = append(magnitudes, member.Magnitude), append(norms, member.Norm)
		}
	}
	if input.hasEnoughReports(len(magnitudes)) {
		magnitude, norm = input.combineReports(magnitudes, magnitude), input.combineReports(norms, norm)
	}
	margin := 1.0
	switch {
	case 2*len(magnitudes) > len(input.Members):
	case state.IsCalibrated && !input.IsPrivate:
		margin = calibratedMargin
	default:
		margin = initialMargin
	}
	magnitude = clampValue(applyLimit(magnitude, input.Limit.Magnitude), settings.MinimumMagnitude, settings.MaximumMagnitude)
	norm = clampValue(applyLimit(norm, input.Limit.Norm), magnitude*max(1, leastNormPerMagnitude*rootEntryCount), settings.MaximumMagnitude*rootEntryCount)
	medianWeight := max(1, applyLimit(statistics.ComputeMedian(weights), float64(input.Limit.Weight)))
	refinementCount := min(max(0, input.CoarseRoundCount-1), maximumRefinementCount)
	plan.Step = settings.StepRatio * magnitude * medianWeight / math.Pow(refinementFactor, float64(refinementCount))
	plan.ReferenceWeight = medianWeight * max(1, settings.StepRatio/2)
	plan.NormBound = settings.NormBoundRatio * margin * norm
	plan.EntryBound = settings.EntryBoundRatio * margin * magnitude
	return plan
}

// EstimateInitialMagnitude returns the magnitude that is assumed for a residual which holds one delta of plan.
func EstimateInitialMagnitude(plan Plan) float64 {
	return plan.Gain * plan.Anneal * cmp.Or(plan.RoundChange, plan.LearningRate*initialStepCount)
}

func applyLimit(value, limit float64) float64 { return min(value, cmp.Or(limit, value)) }

// combineReports returns the median of reports. A minority can be most of the members that have reported, so that median
// is kept near the median of the whole roster, in which each missing report counts as estimate.
func (i RoundInput) combineReports(reports []float64, estimate float64) float64 {
	median := statistics.ComputeMedian(reports)
	rosterMedian := statistics.ComputeMedian(append(slices.Repeat([]float64{estimate}, len(i.Members)-len(reports)), reports...))
	return clampValue(median, rosterMedian/rosterMargin, rosterMedian*rosterMargin)
}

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
	// calibratedMargin replaces initialMargin where the estimate is close, because no screening precedes round 1.
	calibratedMargin = 1.5
	// firstQuorumMargin is the largest ratio between the median of the first saved updates and that of the whole roster.
	firstQuorumMargin = 2

	// Statistics count once more than one in minimumReportingDivisor members have reported, so that a few hostile
	// members who alone made an early deadline cannot set the bounds.
	minimumReportingDivisor = 4
)

// GetDefaultSettings returns the settings of a run that the operator does not adjust.
func GetDefaultSettings() Settings { return protocol.GetDefaultLearningSettings() }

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
	// FollowsFirstQuorum is true if the last round was the first that saved an update.
	FollowsFirstQuorum bool
}

func (i RoundInput) hasEnoughReports(reportCount int) bool {
	return reportCount > len(i.Members)/minimumReportingDivisor
}

// PlanRound returns the plan of the next round. settings must be valid. The step and the bounds depend only on the
// members' latest statistics, which do not depend on the previous step or bounds, so a poor plan lasts one round.
func PlanRound(settings Settings, state State, input RoundInput) Plan {
	plan := Plan{DecaysAfterSave: state.IsCalibrated, StepAhead: settings.StepAhead}
	period := choosePartitionPeriod(settings, state, input)
	if period > 1 {
		// One phase is skipped after every second cycle, or a member saved in alternate rounds would never send the others.
		plan.PartitionPeriod, plan.PartitionPhase = period, (input.TrainedRoundCount+input.TrainedRoundCount/(2*period))%period
	}
	plan.EntryLimit, plan.ByteLimit = computeUploadLimits(settings, input.ParameterCount, period)
	setStepSizes(&plan, settings, state, input)
	setAnnealing(&plan, settings, input)
	plan.DeltaBound = settings.DeltaBoundRatio * plan.Anneal * state.InitialRMS * math.Sqrt(float64(input.ParameterCount))

	rootEntryCount := math.Sqrt(float64(plan.EntryLimit))
	magnitude := plan.Gain * cmp.Or(plan.RoundChange, plan.LearningRate*initialStepCount)
	norm := magnitude * normPerMagnitude * rootEntryCount
	var weights, magnitudes, norms []float64
	for _, member := range input.Members {
		weights = append(weights, float64(max(1, member.Weight)))
		if member.Reported && member.Magnitude > 0 {
			magnitudes, norms = append(magnitudes, member.Magnitude), append(norms, member.Norm)
		}
	}
	margin := 1.0
	switch {
	case input.hasEnoughReports(len(magnitudes)):
		magnitude, norm = input.combineReports(magnitudes, magnitude), input.combineReports(norms, norm)
	case state.IsCalibrated && !input.IsPrivate:
		margin = calibratedMargin
	default:
		margin = initialMargin
	}
	magnitude = clampValue(magnitude, settings.MinimumMagnitude, settings.MaximumMagnitude)
	norm = clampValue(norm, magnitude, settings.MaximumMagnitude*rootEntryCount)
	medianWeight := max(1, statistics.ComputeMedian(weights))
	plan.Step = settings.StepRatio * magnitude * medianWeight
	plan.ReferenceWeight = medianWeight * max(1, settings.StepRatio/2)
	plan.NormBound = settings.NormBoundRatio * margin * norm
	plan.EntryBound = settings.EntryBoundRatio * margin * magnitude
	return plan
}

// combineReports returns the median of reports. A minority can be most of the first quorum, so that quorum's median is
// kept near the median of the whole roster, in which each missing report counts as estimate.
func (i RoundInput) combineReports(reports []float64, estimate float64) float64 {
	median := statistics.ComputeMedian(reports)
	if !i.FollowsFirstQuorum {
		return median
	}
	rosterMedian := statistics.ComputeMedian(append(slices.Repeat([]float64{estimate}, len(i.Members)-len(reports)), reports...))
	return clampValue(median, rosterMedian/firstQuorumMargin, rosterMedian*firstQuorumMargin)
}

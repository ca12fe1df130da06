// Package recipe derives the learning settings of each round: upload size, gain, grid step, bounds and merge scale.
//
// It is pure. Only the leader calls PlanRound and ComputeRoundScale, and their results are replicated, so floating-point
// differences between machines cannot split the replicas. docs/learning.md explains each rule.
package recipe

import (
	"cmp"
	"math"
	"slices"

	"sparsemerge/internal/format/codec"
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
	// rosterMargin is the largest ratio between the median of the roster's reports and that of all the run's members.
	rosterMargin = 2
	// leastNormPerMagnitude keeps false norms from setting a bound that admits too few entries. Half of a selection
	// reaches its median, so its true value is at least 0.7.
	leastNormPerMagnitude = 0.4
	// RefinementFactor divides the step in each coarse round after the first, until the largest level is
	// leastLevelRange times the median magnitude. A minority can cause coarse rounds, and the others' entries must still fit.
	RefinementFactor, leastLevelRange = 16, 2

	// Statistics count once more than one in minimumReportingDivisor members have reported, so that a few hostile
	// members who alone made an early deadline cannot set the bounds.
	minimumReportingDivisor = 4
)

// Statistics are a member's weight and its latest signed statistics.
type Statistics struct {
	Weight   uint32
	Reported bool
	// IsPresent is true if the member counts for the round's quorum.
	IsPresent bool
	// Magnitude and Norm are the median absolute value and the L2 norm of the selected entries, unweighted and unclipped.
	Magnitude, Norm float64
	// EarlierEstimate, unless 0, is EstimateInitialMagnitude for the round of an old report. Such a report is scaled as the
	// estimate has changed since, so that it follows the annealing.
	EarlierEstimate float64
}

// RoundInput is what PlanRound knows about the run.
type RoundInput struct {
	ParameterCount int
	// TrainedRoundCount counts the earlier rounds that had a saved update, out of TotalRoundCount.
	TrainedRoundCount, TotalRoundCount int
	// Progress is the share of the run, from 0 to 1, that precedes the round. In a run with a duration it follows the
	// time, and TotalRoundCount is an estimate.
	Progress float64
	// Members are those of the roster, and OtherMembers the rest of the run's members.
	Members, OtherMembers []Statistics
	// IsPrivate is true if the run requires differential privacy.
	IsPrivate bool
	// Limit has upper limits of the median weight, and of the magnitude from which the step derives. A field that is 0 limits nothing.
	Limit Statistics
	// CoarseRoundCount counts the rounds that were empty although enough updates arrived, since the last trained one that needed no refinement.
	CoarseRoundCount int
	// EmptyRoundCount counts all rounds since the last one that saved an update of these members.
	EmptyRoundCount int
}

// PlanRound returns the plan of the next round. settings must be valid. The step and the bounds derive from the members'
// latest statistics, which do not depend on the previous step or bounds. False statistics can still make the step too
// coarse for the honest members in contact, so repeated coarse rounds refine it whatever is reported.
func PlanRound(settings Settings, state State, input RoundInput) Plan {
	plan := Plan{DecaysAfterSave: state.IsCalibrated, StepAhead: settings.StepAhead, PreviewRatio: settings.PreviewRatio}
	period := choosePartitionPeriod(settings, state, input)
	if period > 1 {
		// One phase is skipped after every second cycle, or a member saved in alternate rounds would never send the others.
		turn := input.TrainedRoundCount + input.TrainedRoundCount/(2*period)
		// No step fills a phase whose residuals are all 0. It gets two rounds, because the first can be empty for other reasons.
		turn += max(0, input.EmptyRoundCount-input.CoarseRoundCount) / 2
		plan.PartitionPeriod, plan.PartitionPhase = period, turn%period
	}
	plan.EntryLimit, plan.ByteLimit = computeUploadLimits(settings, input.ParameterCount, period)
	setStepSizes(&plan, settings, state, input)
	anneal := computeAnnealing(settings, input)
	annealResidual(&plan, anneal, input)
	anneal *= computeContinuationFactor(settings, state, input)
	applyAnnealing(&plan, anneal)
	plan.DeltaBound = settings.DeltaBoundRatio * anneal * state.InitialRMS * math.Sqrt(float64(input.ParameterCount))

	rootEntryCount := math.Sqrt(float64(plan.CountSelectedEntries(input.ParameterCount)))
	estimate := EstimateInitialMagnitude(plan)
	magnitudes, norms := input.collectReports(estimate)
	if !state.IsCalibrated && plan.LocalDivergence > 0 {
		estimate /= math.Pow(probingFactor, float64(max(0, probingRoundCount-input.TrainedRoundCount)))
	}
	margin := float64(initialMargin)
	if state.IsCalibrated && !input.IsPrivate {
		margin = calibratedMargin
	}
	clampMagnitude := func(value float64) float64 {
		return clampValue(value, settings.MinimumMagnitude, settings.MaximumMagnitude)
	}
	magnitude, largestMagnitude := clampMagnitude(magnitudes.combineReports(estimate, 1)), clampMagnitude(magnitudes.combineReports(estimate, margin))
	norm := norms.combineReports(estimate*normPerMagnitude*rootEntryCount, margin)
	norm = clampValue(norm, largestMagnitude*max(1, leastNormPerMagnitude*rootEntryCount), settings.MaximumMagnitude*rootEntryCount)

	var weights []float64
	for _, member := range slices.Concat(input.Members, input.OtherMembers) {
		weights = append(weights, float64(max(1, member.Weight)))
	}
	medianWeight := max(1, applyLimit(statistics.ComputeMedian(weights), float64(input.Limit.Weight)))
	step := settings.StepRatio * clampMagnitude(applyLimit(magnitude, input.Limit.Magnitude)) / math.Pow(RefinementFactor, float64(max(0, input.CoarseRoundCount-1)))
	plan.Step = max(step, leastLevelRange*magnitude/codec.MaximumLevel) * medianWeight
	plan.ReferenceWeight = medianWeight * max(1, settings.StepRatio/2)
	plan.NormBound = settings.NormBoundRatio * norm
	plan.EntryBound = settings.EntryBoundRatio * largestMagnitude
	return plan
}

// EstimateInitialMagnitude returns the magnitude that is assumed for a residual which holds one delta of plan.
func EstimateInitialMagnitude(plan Plan) float64 {
	return plan.Gain * plan.Anneal * cmp.Or(plan.RoundChange, plan.LearningRate*initialStepCount)
}

func applyLimit(value, limit float64) float64 { return min(value, cmp.Or(limit, value)) }

// reportSet has one statistic of the members that have reported it.
type reportSet struct {
	// roster is a part of all. memberCount also counts the run's members without a report.
	roster, all []float64
	memberCount int
	// isComplete is true if every present member has a report, and one is present.
	isComplete bool
}

// collectReports omits a magnitude of 0, which comes from an empty residual.
func (i RoundInput) collectReports(estimate float64) (magnitudes, norms reportSet) {
	members := slices.Concat(i.Members, i.OtherMembers)
	magnitudes.memberCount, norms.memberCount = len(members), len(members)
	isComplete := slices.ContainsFunc(members, func(member Statistics) bool { return member.IsPresent })
	for index, member := range members {
		if !member.Reported || member.Magnitude <= 0 {
			isComplete = isComplete && !member.IsPresent
			continue
		}
		factor := estimate / cmp.Or(member.EarlierEstimate, estimate)
		magnitudes.all, norms.all = append(magnitudes.all, factor*member.Magnitude), append(norms.all, factor*member.Norm)
		if index < len(i.Members) {
			magnitudes.roster, norms.roster = append(magnitudes.roster, factor*member.Magnitude), append(norms.roster, factor*member.Norm)
		}
	}
	magnitudes.isComplete, norms.isComplete = isComplete, isComplete
	return magnitudes, norms
}

// combineReports returns the median of the roster's reports. A minority can be most of those, so it is kept near the median
// of all the run's members, in which each missing report counts as estimate. Until most have reported, the true value may
// be margin times estimate.
//
// Members that are not present may never report. So once the set is complete, a missing report counts as no more than
// the largest report. It is never raised, because the present members may be a hostile minority.
func (r reportSet) combineReports(estimate, margin float64) float64 {
	if !r.isComplete && len(r.all) <= r.memberCount/minimumReportingDivisor {
		return margin * estimate
	}
	if 2*len(r.all) > r.memberCount {
		margin = 1
	}
	computeMemberMedian := func(missing float64) float64 {
		if r.isComplete {
			missing = min(missing, slices.Max(r.all))
		}
		return statistics.ComputeMedian(append(slices.Repeat([]float64{missing}, r.memberCount-len(r.all)), r.all...))
	}
	lowest, highest := computeMemberMedian(estimate), computeMemberMedian(margin*estimate)
	return clampValue(cmp.Or(statistics.ComputeMedian(r.roster), lowest), lowest/rosterMargin, highest*rosterMargin)
}

package recipe

import (
	"math"
	"slices"
)

const (
	// levelLimit equals codec.MaximumLevel.
	levelLimit = 32767
	// normPerMagnitude is the typical root mean square of the selected entries over their median magnitude.
	normPerMagnitude = 1.1
	// initialStepCount is the number of same-signed AdamW steps assumed for a selected entry before any member has reported.
	initialStepCount = 4

	// referenceGain is the best gain for referenceMemberCount members at referenceDensity and referenceDecay.
	// minimumLossRate keeps the gain at decay 1 at a third of that. See journal/learning-defaults.md.
	referenceGain, referenceMemberCount, referenceDensity, referenceDecay = 21, 200, 0.012, 0.85
	minimumLossRate                                                       = 0.02
	// maximumGainMemberCount ends the growth of the gain: beyond it, curvature and not noise limits the step.
	maximumGainMemberCount = 300

	// Statistics count once more than one in minimumReportingDivisor members have reported, so that a few hostile
	// members who alone made an early deadline cannot set the bounds.
	minimumReportingDivisor = 4

	learningRatePerRMS = 0.25
	// maximumLearningRate caps the derived rate, and is the rate of a run whose version 0 is all zeros.
	maximumLearningRate = 4e-3
	// fullModuleRateFactor applies to State.HasFullModules. At the full rate a classifier collapses to the class frequencies.
	fullModuleRateFactor = 0.2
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
	Members                            []Statistics
}

// Plan holds the learning settings of one round. It is part of the signed descriptor.
type Plan struct {
	// Step is the grid step: a member of weight w sends level = round(w * entry / Step).
	Step float64 `json:"step"`
	// NormBound limits the L2 norm of a saved update; see GetNormBound. EntryBound, rounded up to a whole level,
	// limits each entry.
	NormBound  float64 `json:"norm_bound"`
	EntryBound float64 `json:"entry_bound"`
	// ReferenceWeight is the weight at which the median entry is half a step. It is 0 in a run created by 0.1.0.
	ReferenceWeight float64 `json:"reference_weight,omitzero"`
	// DeltaBound limits the L2 norm of the published delta through the round's scale. 0 means no limit.
	DeltaBound float64 `json:"delta_bound"`

	// A member sets residual = Decay*residual + Gain*Anneal*delta.
	Gain   float64 `json:"gain"`
	Anneal float64 `json:"anneal"`
	Decay  float64 `json:"decay"`
	// Local training starts at version + StepAhead*residual/Gain.
	StepAhead    float64 `json:"step_ahead"`
	LearningRate float64 `json:"learning_rate"`

	EntryLimit int `json:"entry_limit"`
	// ByteLimit covers the whole signed update.
	ByteLimit int `json:"byte_limit"`
}

// PlanRound returns the plan of the next round. settings must be valid. The step and the bounds depend only on the
// members' latest statistics, which do not depend on the previous step or bounds, so a poor plan lasts one round.
func PlanRound(settings Settings, state State, input RoundInput) Plan {
	plan := Plan{
		Gain: settings.Gain, Anneal: 1, Decay: settings.Decay, StepAhead: settings.StepAhead, LearningRate: settings.LearningRate,
	}
	plan.EntryLimit, plan.ByteLimit = computeUploadLimits(settings, input.ParameterCount, len(input.Members))
	if plan.Gain == 0 {
		plan.Gain = computeGain(len(input.Members), float64(plan.EntryLimit)/float64(max(1, input.ParameterCount)), settings.Decay)
	}
	if plan.LearningRate == 0 {
		plan.LearningRate = computeLearningRate(state)
	}
	if settings.AnnealFraction > 0 && input.TotalRoundCount > 0 {
		remainingFraction := float64(max(1, input.TotalRoundCount-input.TrainedRoundCount)) / float64(input.TotalRoundCount)
		plan.Anneal = min(1, remainingFraction/settings.AnnealFraction)
	}

	plan.DeltaBound = settings.DeltaBoundRatio * plan.Anneal * state.InitialRMS * math.Sqrt(float64(input.ParameterCount))

	rootEntryCount := math.Sqrt(float64(plan.EntryLimit))
	magnitude := plan.Gain * plan.LearningRate * initialStepCount
	norm := magnitude * normPerMagnitude * rootEntryCount
	var weights, magnitudes, norms []float64
	for _, member := range input.Members {
		weights = append(weights, float64(max(1, member.Weight)))
		if member.Reported && member.Magnitude > 0 {
			magnitudes, norms = append(magnitudes, member.Magnitude), append(norms, member.Norm)
		}
	}
	if len(magnitudes) > len(input.Members)/minimumReportingDivisor {
		magnitude, norm = computeMedian(magnitudes), computeMedian(norms)
	}
	magnitude = clamp(magnitude, settings.MinimumMagnitude, settings.MaximumMagnitude)
	norm = clamp(norm, magnitude, settings.MaximumMagnitude*rootEntryCount)
	plan.Step = settings.StepRatio * magnitude * max(1, computeMedian(weights))
	if state.Revision >= revisionExactBounds {
		plan.ReferenceWeight = plan.Step / (2 * magnitude)
	}
	plan.NormBound = settings.NormBoundRatio * norm
	plan.EntryBound = settings.EntryBoundRatio * magnitude
	return plan
}

// computeGain keeps the norm of the merged delta about constant. That norm is mostly noise, which falls with the square
// root of the member count and grows with the square roots of the density and of the residual's lifetime.
func computeGain(memberCount int, density, decay float64) float64 {
	relativeCount := float64(min(memberCount, maximumGainMemberCount)) / referenceMemberCount
	relativeLoss := (minimumLossRate + 1 - decay) / (minimumLossRate + 1 - referenceDecay)
	return max(1, referenceGain*math.Sqrt(relativeCount*relativeLoss*referenceDensity/density))
}

// computeLearningRate follows the size of the initial adapter, which falls with the width of the base model.
func computeLearningRate(state State) float64 {
	if state.InitialRMS == 0 {
		return maximumLearningRate
	}
	learningRate := min(learningRatePerRMS*state.InitialRMS, maximumLearningRate)
	if state.HasFullModules {
		learningRate *= fullModuleRateFactor
	}
	return learningRate
}

// computeMedian sorts values and returns the lower median, or 0 if there are none.
func computeMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

package recipe

import (
	"cmp"
	"math"

	"sparsemerge/internal/format/protocol"
)

// journal/step-size-control.md has the measurements behind these values.
const (
	// The members' set point and the versions' limit, in nats per token.
	defaultLocalDivergence, defaultVersionDivergence = 0.09, 0.08
	// tokenDivergence is Plan.DivergencePerToken at a gain equal to the member count, in a run of referenceRoundCount rounds.
	tokenDivergence, referenceRoundCount = 3.5e-6, 20
	// The same learning rate changes the predictions this much more in round 1, where all steps point the same way.
	firstRoundExcess = 1.5

	calibratedLearningRate = 1.8e-3
	learningRatePerRMS     = 0.25
	maximumLearningRate    = 4e-3
	// fullModuleRateFactor applies to State.HasFullModules without a map, where a classifier collapses at the full rate.
	fullModuleRateFactor = 0.2

	defaultDecay = protocol.DefaultDecay
	// referenceGain suits referenceMemberCount members at defaultCompression and defaultDecay.
	referenceGain, referenceMemberCount = 5.8, 20
	memberExponent, compressionExponent = 0.22, 0.6
	// minimumLossRate keeps the gain above 0 at decay 1.
	minimumLossRate = 0.02
	// maximumGainMemberCount ends the growth of the gain: beyond it, curvature and not noise limits the step.
	maximumGainMemberCount = 200

	// The divergence grows with the square of the gain and is reported one round late. A larger exponent oscillates.
	correctionExponent                   = 0.15
	minimumCorrection, maximumCorrection = 0.5, 1.25
	// Without reports the gain returns slowly to its derived value, which grows as members join.
	unreportedCorrection = 1.05
	minimumRelativeGain  = 0.05
)

// setStepSizes sets the learning rate, the gain and their set points. An explicit value has no set point.
func setStepSizes(p *Plan, settings Settings, state State, input RoundInput) {
	p.LearningRate, p.Gain = settings.LearningRate, settings.Gain
	if p.Gain == 0 {
		p.Gain = computeGain(len(input.Members), estimateCompression(*p, input.ParameterCount), settings.Decay)
		versionDivergence := defaultVersionDivergence
		if input.IsPrivate && state.IsCalibrated && settings.LearningRate == 0 {
			p.Gain, versionDivergence = computePrivateGain(p.Gain, len(input.Members)), privateVersionDivergence
		}
		// The newest reports describe the version before the last.
		p.VersionDivergence = cmp.Or(settings.VersionDivergence, versionDivergence) * computeExcess(input.TrainedRoundCount-1)
		p.Gain = correctGain(*p, input)
	}
	if p.LearningRate == 0 {
		p.LearningRate = computeLearningRate(state)
		excess := computeExcess(input.TrainedRoundCount + 1)
		p.LocalDivergence = cmp.Or(settings.LocalDivergence, defaultLocalDivergence) * excess
		if settings.LocalDivergence == 0 {
			p.DivergencePerToken = computeDivergencePerToken(input) * excess
		}
	}
}

// computeDivergencePerToken gives one token the same effect on a version in a consortium of any size. A longer run can
// afford smaller steps, which leave less noise.
func computeDivergencePerToken(input RoundInput) float64 {
	dilution := float64(len(input.Members)) / computeGain(len(input.Members), defaultCompression, defaultDecay)
	lengthFactor := clampValue(math.Sqrt(referenceRoundCount/float64(input.TotalRoundCount)), 0.5, 2)
	return tokenDivergence * dilution * dilution * lengthFactor
}

func computeExcess(round int) float64 { return 1 + firstRoundExcess/float64(max(1, round)) }

// correctGain moves the previous gain towards the one at which the median of the members' reports is at the limit, but
// not above p.Gain. Annealing makes the versions move less on purpose, so reports raise it only below the annealed limit.
func correctGain(p Plan, input RoundInput) float64 {
	var divergences []float64
	for _, member := range input.Members {
		if member.VersionDivergence > 0 {
			divergences = append(divergences, member.VersionDivergence)
		}
	}
	correction := unreportedCorrection
	if input.hasEnoughReports(len(divergences)) {
		ratio := p.VersionDivergence / computeMedian(divergences)
		ratio = min(ratio, max(1, ratio*p.Anneal*p.Anneal))
		correction = clampValue(math.Pow(ratio, correctionExponent), minimumCorrection, maximumCorrection)
	}
	return clampValue(cmp.Or(input.PreviousGain, p.Gain)*correction, p.Gain*minimumRelativeGain, p.Gain)
}

// computeGain returns the gain before any report. More members average more noise away, and a smaller update or a shorter
// residual lifetime carries less of a delta.
func computeGain(memberCount int, compression, decay float64) float64 {
	relativeCount := float64(min(memberCount, maximumGainMemberCount)) / referenceMemberCount
	relativeLoss := (minimumLossRate + 1 - decay) / (minimumLossRate + 1 - defaultDecay)
	return max(1, referenceGain*math.Pow(relativeCount, memberExponent)*math.Pow(compression/defaultCompression, compressionExponent)*math.Sqrt(relativeLoss))
}

// computeLearningRate returns the rate from which each member's own control starts.
func computeLearningRate(state State) float64 {
	switch {
	case state.IsCalibrated:
		return calibratedLearningRate
	case state.InitialRMS == 0:
		return maximumLearningRate
	}
	learningRate := min(learningRatePerRMS*state.InitialRMS, maximumLearningRate)
	if state.HasFullModules {
		learningRate *= fullModuleRateFactor
	}
	return learningRate
}

package recipe

import (
	"cmp"
	"math"

	"sparsemerge/internal/format/protocol"
)

// journal/one-step-size-rule.md and delay-limits-the-step.md have the measurements behind these values.
const (
	// fullGain suits defaultCompression, decay 1 and gainMemberCount members. Beyond it the sharpest directions oscillate,
	// and sooner with fewer members, whose noise excites them.
	fullGain, gainMemberCount, gainExponent = 6.0, 40.0, 0.08
	// A smaller update, or a residual that decays, carries less of a delta.
	compressionExponent, decayCompensation = 0.6, 3
	// At first all members move the same way, so the gain rises from initialGain during warmupFraction of the run.
	initialGain, warmupFraction                      = 3.3, 0.25
	minimumWarmupRoundCount, maximumWarmupRoundCount = 8.0, 30.0

	// referenceChange is the gain times Plan.RoundChange in a run with as many rounds as members. More members average
	// more noise away, and more rounds add more of it up.
	referenceChange, changeExponent = 0.036, 0.22
	// Below gainMemberCount, the change also falls with this power of the member count, to minimumChangeShare.
	smallRosterExponent, minimumChangeShare = 0.3, 0.75
	// noiseTokensPerParameter is the size of the run, over all members and rounds, that gets half the squared change.
	// A delta from maximumNoiseTokens gets at least that, because the directions that matter do not grow with the adapter.
	noiseTokensPerParameter, maximumNoiseTokens = 1.5, 1024.0
	// The divergence sets the rate of a member without a planned change, and otherwise only guards against a poor map.
	defaultLocalDivergence, plannedLocalDivergence = 0.09, 0.25

	learningRatePerRMS  = 0.25
	maximumLearningRate = 4e-3
	// fullModuleRateFactor applies to State.HasFullModules without a map, where a classifier collapses at the full rate.
	fullModuleRateFactor = 0.2
)

// A continued run's steps follow this power of its share of all rounds. The minimum lets a long series of runs follow new
// kinds of contracts. journal/bug-refresh-gains-nothing.md has the measurements.
const continuationExponent, minimumContinuationFactor = 0.7, 0.1

// journal/private-step-size.md has the measurements behind these values.
const (
	// The gain of a private run grows with the square root of the member count, so that the members' noise adds up to
	// the same size in a version, until it is privateGain at privateMemberCount.
	privateGain, privateMemberCount = 3.5, 200
	// privateDecay replaces the default, because a private round is one large step, which a kept residual would delay.
	privateDecay, privateLearningRate = 0.5, 1.8e-3
)

// setStepSizes sets the decay, the gain and what members steer their learning rate by. An explicit rate is not steered.
func setStepSizes(p *Plan, settings Settings, state State, input RoundInput) {
	memberCount, roundCount := float64(len(input.Members)), float64(max(1, input.TotalRoundCount))
	warmupRoundCount := min(max(warmupFraction*roundCount, minimumWarmupRoundCount), maximumWarmupRoundCount)
	warmup := min(1, float64(input.TrainedRoundCount)/warmupRoundCount)
	gain := (1-warmup)*initialGain + warmup*fullGain*math.Pow(memberCount/gainMemberCount, gainExponent)
	p.Decay, p.LocalDivergence = settings.Decay, cmp.Or(settings.LocalDivergence, defaultLocalDivergence)
	switch {
	case settings.LearningRate != 0:
		p.LearningRate, p.LocalDivergence = settings.LearningRate, 0
	case !state.IsCalibrated:
		p.LearningRate = computePlainLearningRate(state)
	case input.IsPrivate:
		gain = privateGain * math.Sqrt(min(1, memberCount/privateMemberCount)) / compensateDecay(privateDecay)
		if p.LearningRate = privateLearningRate; settings.Decay == protocol.DefaultDecay {
			p.Decay = privateDecay
		}
	default:
		share := clampValue(math.Pow(memberCount/gainMemberCount, smallRosterExponent), minimumChangeShare, 1)
		p.RoundChange = share * referenceChange / gain * math.Pow(memberCount/roundCount, changeExponent)
		p.NoiseTokens = min(maximumNoiseTokens, noiseTokensPerParameter*float64(input.ParameterCount)/(memberCount*roundCount))
		p.LocalDivergence = cmp.Or(settings.LocalDivergence, plannedLocalDivergence)
		p.LearningRate = p.RoundChange // This is the size of one step of AdamW.
	}
	compression := estimateCompression(*p, input.ParameterCount) / defaultCompression
	p.Gain = cmp.Or(settings.Gain, max(1, gain*math.Pow(compression, compressionExponent)*compensateDecay(p.Decay)))
}

func compensateDecay(decay float64) float64 { return math.Sqrt(1 + decayCompensation*(1-decay)) }

// computeAnnealing returns the factor of the step size, which falls linearly to 0 over the last AnnealFraction of the run.
func computeAnnealing(settings Settings, input RoundInput) float64 {
	if 1-input.Progress >= settings.AnnealFraction {
		return 1
	}
	return min(1, max(1-input.Progress, 0.5/float64(input.TotalRoundCount))/settings.AnnealFraction)
}

// computeContinuationFactor returns the factor of the step size of a run whose start is trained. Full steps would add noise
// that only as many rounds as the earlier ones average away again. An explicit rate and a private run keep their steps.
func computeContinuationFactor(settings Settings, state State, input RoundInput) float64 {
	if settings.LearningRate != 0 || input.IsPrivate {
		return 1
	}
	roundCount := float64(max(1, input.TotalRoundCount))
	return max(minimumContinuationFactor, math.Pow(roundCount/(roundCount+float64(state.EarlierRoundCount)), continuationExponent))
}

// applyAnnealing scales the planned change, so that the members' own steps shrink too, or else their deltas.
func applyAnnealing(p *Plan, anneal float64) {
	if p.Anneal = anneal; p.RoundChange > 0 {
		p.Anneal, p.ChangeAnneal, p.RoundChange, p.LearningRate = 1, anneal, anneal*p.RoundChange, anneal*p.LearningRate
		p.LocalDivergence *= anneal * anneal // It is quadratic in the change, and sets the rate of some runs.
	}
}

// annealResidual shrinks the waiting residual as the steps, unless the operator keeps all gradient mass. Otherwise the last
// versions would move by what it took in many rounds earlier.
func annealResidual(p *Plan, anneal float64, input RoundInput) {
	if remainingCount := float64(max(1, input.TotalRoundCount-input.TrainedRoundCount)); anneal < 1 && p.Decay < 1 {
		p.Decay *= remainingCount / (remainingCount + roundsPerSave)
	}
}

// roundsPerSave is the mean number of rounds between two decays of a residual at the default quorum.
const roundsPerSave = 1 / 0.6

// computePlainLearningRate returns the initial rate of a run without a coordinate map.
func computePlainLearningRate(state State) float64 {
	if state.InitialRMS == 0 {
		return maximumLearningRate
	}
	learningRate := min(learningRatePerRMS*state.InitialRMS, maximumLearningRate)
	if state.HasFullModules {
		learningRate *= fullModuleRateFactor
	}
	return learningRate
}

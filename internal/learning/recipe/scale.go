package recipe

import "math"

// factorBits costs a round 1.1% of its step on average. Each further bit halves that, and adds one bit per parameter to the
// download of the result. journal/exact-result.md has the measurements.
const factorBits = 6

// MergeOutcome describes a closed round after its merge.
type MergeOutcome struct {
	Plan                      Plan
	SavedCount, QuorumCount   int
	SavedWeight, RosterWeight uint64
	RosterCount               int
	// SumNorm is the L2 norm of the integer sums.
	SumNorm float64
}

// ComputeRoundScale returns the round's scale, in (0, 1].
//
// A round that closed below its quorum is scaled by its share of the quorum's expected weight, so an update never
// weighs more than in a full round. A delta whose L2 norm is still above Plan.DeltaBound is scaled down to that bound.
func ComputeRoundScale(outcome MergeOutcome) float64 {
	if outcome.SavedWeight == 0 {
		return 1
	}
	scale := 1.0
	if outcome.SavedCount < outcome.QuorumCount {
		quorumWeight := float64(outcome.RosterWeight) * float64(outcome.QuorumCount) / float64(outcome.RosterCount)
		scale = min(1, float64(outcome.SavedWeight)/quorumWeight)
	}
	norm := outcome.Plan.Step * outcome.SumNorm / float64(outcome.SavedWeight)
	if outcome.Plan.DeltaBound > 0 && norm > 0 {
		scale = min(scale, outcome.Plan.DeltaBound/norm)
	}
	return scale
}

// ChooseFactorBits returns the significant bits of a round's factor, or 0 for all. With few, the weights are multiples of a
// power of two that is not far below the grid of their preview, so that little is missing from the preview.
func ChooseFactorBits(plan Plan) int {
	if plan.PreviewRatio == 0 {
		return 0
	}
	return factorBits
}

// TruncateFactor rounds factor down to bitCount significant bits, unless bitCount is 0.
func TruncateFactor(factor float64, bitCount int) float64 {
	if bitCount == 0 {
		return factor
	}
	fraction, exponent := math.Frexp(factor)
	return math.Ldexp(math.Floor(math.Ldexp(fraction, bitCount)), exponent-bitCount)
}

// TruncateScale returns the largest scale up to scale with which the factor of outcome has bitCount significant bits.
func TruncateScale(outcome MergeOutcome, scale float64, bitCount int) float64 {
	factor := scale * outcome.Plan.Step / float64(outcome.SavedWeight)
	return scale * (TruncateFactor(factor, bitCount) / factor)
}

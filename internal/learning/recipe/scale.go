package recipe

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

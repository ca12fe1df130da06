package recipe

const (
	// spikeRatio is the largest merged norm over its moving average.
	spikeRatio = 2
	// normSmoothing is the weight of the newest round in State.MergedNorm.
	normSmoothing = 0.3
	// spikeWarmupRounds is the number of first rounds, in which the norms still grow, without a spike limit.
	spikeWarmupRounds = 4
)

// State is what the recipe remembers between rounds. The zero value starts a run.
type State struct {
	// MergedNorm is the moving average of the L2 norm of the published deltas.
	MergedNorm float64 `json:"merged_norm"`
}

// MergeOutcome describes a closed round after its merge.
type MergeOutcome struct {
	Plan                                       Plan
	TrainedRoundCount, SavedCount, QuorumCount int
	SavedWeight, RosterWeight                  uint64
	RosterCount                                int
	// SumNorm is the L2 norm of the integer sums.
	SumNorm float64
}

// ComputeScale returns the round's scale, in (0, 1], and the state for the next round.
//
// A round that closed below its quorum is scaled by its share of the quorum's expected weight, so an update never
// weighs more than in a full round. A merged norm above spikeRatio times its moving average is scaled down to that.
func ComputeScale(_ Settings, state State, outcome MergeOutcome) (scale float64, next State) {
	if outcome.SavedWeight == 0 {
		return 1, state
	}
	scale = 1
	if outcome.SavedCount < outcome.QuorumCount {
		quorumWeight := float64(outcome.RosterWeight) * float64(outcome.QuorumCount) / float64(outcome.RosterCount)
		scale = min(1, float64(outcome.SavedWeight)/quorumWeight)
	}
	norm := scale * outcome.Plan.Step * outcome.SumNorm / float64(outcome.SavedWeight)
	if outcome.TrainedRoundCount < spikeWarmupRounds || state.MergedNorm == 0 {
		state.MergedNorm = norm
		return scale, state
	}
	if limit := spikeRatio * state.MergedNorm; norm > limit {
		scale, norm = scale*limit/norm, limit
	}
	if outcome.SavedCount >= outcome.QuorumCount && norm > 0 {
		state.MergedNorm += normSmoothing * (norm - state.MergedNorm)
	}
	return scale, state
}

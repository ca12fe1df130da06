package recipe

import (
	"math"
	"slices"
	"strings"
)

// revisionExactBounds is the first State.Revision whose plans have a ReferenceWeight.
const revisionExactBounds = 1

// State is what the recipe knows about a run besides its settings.
type State struct {
	// Revision is 0 in a run created by 0.1.0, which keeps the rules that its members know.
	Revision int `json:"revision,omitzero"`
	// InitialRMS is the root mean square of version 0. It is the unit of the learning rate and of the delta limit,
	// which makes both independent of the base model's width. 0 disables the delta limit.
	InitialRMS float64 `json:"initial_rms"`
	// HasFullModules is true if the adapter trains a whole module beside its LoRA factors, such as a classification head.
	HasFullModules bool `json:"has_full_modules,omitempty"`
}

// NewState returns the state of a run whose version 0 is initialValues, in tensors with the given PEFT names.
func NewState(initialValues []float32, tensorNames []string) State {
	var squaredNorm float64
	for _, value := range initialValues {
		squaredNorm += float64(value) * float64(value)
	}
	return State{
		Revision:       revisionExactBounds,
		InitialRMS:     math.Sqrt(squaredNorm / float64(max(1, len(initialValues)))),
		HasFullModules: slices.ContainsFunc(tensorNames, func(name string) bool { return !strings.Contains(name, "lora_") }),
	}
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
// weighs more than in a full round. A delta whose L2 norm is still above Plan.DeltaBound is scaled down to that bound.
func ComputeScale(_ Settings, state State, outcome MergeOutcome) (scale float64, next State) {
	if outcome.SavedWeight == 0 {
		return 1, state
	}
	scale = 1
	if outcome.SavedCount < outcome.QuorumCount {
		quorumWeight := float64(outcome.RosterWeight) * float64(outcome.QuorumCount) / float64(outcome.RosterCount)
		scale = min(1, float64(outcome.SavedWeight)/quorumWeight)
	}
	norm := outcome.Plan.Step * outcome.SumNorm / float64(outcome.SavedWeight)
	if outcome.Plan.DeltaBound > 0 && norm > 0 {
		scale = min(scale, outcome.Plan.DeltaBound/norm)
	}
	return scale, state
}

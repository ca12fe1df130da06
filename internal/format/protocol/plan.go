package protocol

import (
	"math"

	"sparsemerge/internal/format/codec"
)

// Plan holds the learning settings of one round. It is part of the signed descriptor.
type Plan struct {
	// Step is the grid step: a member of weight w sends level = round(w * entry / Step).
	Step float64 `json:"step"`
	// NormBound limits the L2 norm of a saved update; see GetNormBound. EntryBound, rounded up to a whole level,
	// limits each entry.
	NormBound  float64 `json:"norm_bound"`
	EntryBound float64 `json:"entry_bound"`
	// ReferenceWeight is the median weight or, if larger, the weight at which the median entry is half a step.
	// It is 0 only in stored rounds of a run that 0.1.0 created.
	ReferenceWeight float64 `json:"reference_weight,omitzero"`
	// DeltaBound limits the L2 norm of the published delta through the round's scale. 0 means no limit.
	DeltaBound float64 `json:"delta_bound"`

	// A member sets residual = Decay*residual + Gain*Anneal*delta.
	Gain   float64 `json:"gain"`
	Anneal float64 `json:"anneal"`
	// ChangeAnneal is the annealing that RoundChange includes, or 0 without one. It applies to a member's corrections too.
	ChangeAnneal float64 `json:"change_anneal,omitzero"`
	Decay        float64 `json:"decay"`
	// DecaysAfterSave limits Decay to the first delta after each of the member's saved updates.
	DecaysAfterSave bool `json:"decays_after_save,omitzero"`
	// Local training starts at version + StepAhead*residual/Gain.
	StepAhead    float64 `json:"step_ahead"`
	LearningRate float64 `json:"learning_rate"`
	// LocalDivergence limits how far a member's round moves the predictions. 0 fixes the learning rate.
	LocalDivergence float64 `json:"local_divergence,omitzero"`
	// VersionDivergence and DivergencePerToken occur only in rounds that 0.2.0 and 0.3.0 stored.
	VersionDivergence  float64 `json:"version_divergence,omitzero"`
	DivergencePerToken float64 `json:"divergence_per_token,omitzero"`
	// A member that trains on n tokens steers its rate so that its delta has the root mean square
	// RoundChange * sqrt(n / (n + NoiseTokens)). Without RoundChange, it never exceeds a random walk at LearningRate.
	RoundChange float64 `json:"round_change,omitzero"`
	NoiseTokens float64 `json:"noise_tokens,omitzero"`

	// An update has entries only in the partitions whose index is PartitionPhase modulo PartitionPeriod. 0 admits all.
	PartitionPeriod int `json:"partition_period,omitzero"`
	PartitionPhase  int `json:"partition_phase,omitzero"`
	// PreviewRatio is that of the LearningSettings.
	PreviewRatio float64 `json:"preview_ratio,omitzero"`

	EntryLimit int `json:"entry_limit"`
	// ByteLimit covers the whole signed update.
	ByteLimit int `json:"byte_limit"`
}

// AdmitsPartition reports whether an update of this round may have entries in partition.
func (p Plan) AdmitsPartition(partition int) bool {
	return p.PartitionPeriod <= 1 || partition%p.PartitionPeriod == p.PartitionPhase
}

// CountSelectedEntries returns about how many entries a member selects: EntryLimit, unless the round admits fewer indices.
func (p Plan) CountSelectedEntries(parameterCount int) int {
	return max(1, min(p.EntryLimit, parameterCount/max(1, p.PartitionPeriod)))
}

// GetNormBound returns the largest L2 norm of the saved update, level * Step / weight, of a member.
//
// Below ReferenceWeight one level exceeds a member's entries, so it sends fewer and larger ones with the same mean. That
// raises the norm by the square root of the ratio. The weighted norm, which is what reaches the model, still falls with
// the weight. The lightest member may send one level.
func (p Plan) GetNormBound(weight uint32) float64 {
	return max(p.NormBound*math.Sqrt(max(1, p.ReferenceWeight/float64(weight))), p.Step/float64(weight))
}

// GetLevelLimits returns the bounds of the plan in level space for a member of the given weight.
func (p Plan) GetLevelLimits(weight uint32) (maximumLevel int32, maximumSquaredNorm uint64) {
	levelsPerUnit := float64(weight) / p.Step
	level := min(max(math.Ceil(p.EntryBound*levelsPerUnit), 1), codec.MaximumLevel)
	norm, entryCount := p.GetNormBound(weight)*levelsPerUnit, float64(p.EntryLimit)
	// The conversion prevents a fused multiply-add: agents and coordinators must compute the same limit.
	squaredNorm := max(1, float64(norm*norm))
	if p.ReferenceWeight == 0 { // The stored rounds of 0.1.0 admitted this allowance for rounding.
		norm = p.NormBound * levelsPerUnit
		squaredNorm = math.Ceil(max(1, float64(norm*norm)+min(norm*math.Sqrt(entryCount), entryCount/2)))
	}
	return int32(level), uint64(min(squaredNorm, level*level*entryCount))
}

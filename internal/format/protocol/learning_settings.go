package protocol

import "fmt"

// DefaultDecay is the default of LearningSettings.Decay.
const DefaultDecay = 0.97

// LearningSettings are the operator's learning settings. The defaults derive from the adapter and the roster.
type LearningSettings struct {
	// Compression is how many times smaller than float32 a signed update is at least.
	// 0 derives it from Density if that is set, and is otherwise 100.
	Compression float64 `json:"compression" toml:"compression"`
	// Density is the largest fraction of the parameters in one update. 0 derives it from Compression.
	Density float64 `json:"density" toml:"density"`
	// Gain multiplies a local delta before it enters the residual. 0 derives it.
	Gain float64 `json:"gain" toml:"gain"`
	// Decay multiplies the residual in each round. 1 keeps all gradient mass, and 0 disables error feedback.
	Decay float64 `json:"decay" toml:"decay"`
	// StepAhead is the fraction of residual/gain that a member adds to the version before local training.
	StepAhead float64 `json:"step_ahead" toml:"step_ahead"`
	// AnnealFraction is the final fraction of the run over which the step size falls linearly to 0.
	AnnealFraction float64 `json:"anneal_fraction" toml:"anneal_fraction"`
	// LearningRate is the members' AdamW learning rate. 0 lets each member steer it.
	LearningRate float64 `json:"learning_rate" toml:"learning_rate"`
	// LocalDivergence is the largest change of the predictions, in nats per token, by one member's round. 0 derives it.
	LocalDivergence float64 `json:"local_divergence,omitzero" toml:"local_divergence"`
	// VersionDivergence occurs only in settings that 0.2.0 and 0.3.0 stored, and has no effect.
	VersionDivergence float64 `json:"version_divergence,omitzero" toml:"version_divergence,omitempty"`
	// PartitionPeriod restricts each round to one in this many partitions, in turn, which shrinks the download.
	// 0 derives it; a run without a coordinate map then uses all partitions.
	PartitionPeriod int `json:"partition_period,omitzero" toml:"partition_period"`
	// PreviewRatio is the grid of a preview over the root mean square of a round's change. A larger value shrinks the
	// download. With 0, members train from the versions themselves.
	PreviewRatio float64 `json:"preview_ratio,omitzero" toml:"preview_ratio"`

	// StepRatio is the grid step over the median weighted magnitude. A larger value shrinks the download.
	StepRatio float64 `json:"step_ratio" toml:"step_ratio"`
	// NormBoundRatio is the L2 bound over the median norm.
	NormBoundRatio float64 `json:"norm_bound_ratio" toml:"norm_bound_ratio"`
	// EntryBoundRatio is the bound of one entry over the median magnitude.
	EntryBoundRatio float64 `json:"entry_bound_ratio" toml:"entry_bound_ratio"`
	// DeltaBoundRatio is the largest root mean square of a published delta over State.InitialRMS, before annealing.
	// It prevents divergence when the gain, the learning rate or the local step count is too high. 0 disables it.
	DeltaBoundRatio float64 `json:"delta_bound_ratio" toml:"delta_bound_ratio"`
	// MinimumMagnitude and MaximumMagnitude clamp the median magnitude, and with it the step and both bounds.
	MinimumMagnitude float64 `json:"minimum_magnitude" toml:"minimum_magnitude"`
	MaximumMagnitude float64 `json:"maximum_magnitude" toml:"maximum_magnitude"`
}

// GetDefaultLearningSettings returns the settings of a run that the operator does not adjust.
func GetDefaultLearningSettings() LearningSettings {
	return LearningSettings{
		Decay: DefaultDecay, StepAhead: 0.85, AnnealFraction: 0.9, PreviewRatio: 3,
		StepRatio: 1.3, NormBoundRatio: 1.5, EntryBoundRatio: 4, DeltaBoundRatio: 0.85, MinimumMagnitude: 1e-9, MaximumMagnitude: 100,
	}
}

// ValidateFields names the first setting that is out of range.
func (s LearningSettings) ValidateFields() error {
	for _, check := range []struct {
		name                    string
		value, minimum, maximum float64
		allowsZero              bool
	}{
		{"compression", s.Compression, 1, 1e5, true},
		{"density", s.Density, 1e-6, 1, true},
		{"gain", s.Gain, 1e-3, 1e3, true},
		{"decay", s.Decay, 0, 1, false},
		{"step_ahead", s.StepAhead, 0, 2, false},
		{"anneal_fraction", s.AnnealFraction, 0, 1, false},
		{"learning_rate", s.LearningRate, 1e-9, 1, true},
		{"local_divergence", s.LocalDivergence, 0.01, 10, true},
		{"partition_period", float64(s.PartitionPeriod), 1, 16, true},
		{"preview_ratio", s.PreviewRatio, 0.01, 10, true},
		{"step_ratio", s.StepRatio, 1e-3, 100, false},
		{"norm_bound_ratio", s.NormBoundRatio, 0.1, 1e3, false},
		{"entry_bound_ratio", s.EntryBoundRatio, 0.1, 1e3, false},
		{"delta_bound_ratio", s.DeltaBoundRatio, 1e-6, 1e3, true},
		{"minimum_magnitude", s.MinimumMagnitude, 1e-12, 1e6, false},
		{"maximum_magnitude", s.MaximumMagnitude, s.MinimumMagnitude, 1e6, false},
	} {
		if check.allowsZero && check.value == 0 {
			continue
		}
		if !(check.value >= check.minimum && check.value <= check.maximum) {
			return fmt.Errorf("%s is %g, expected %g to %g", check.name, check.value, check.minimum, check.maximum)
		}
	}
	// Beyond this limit, the median member's clipped selection rounds to fewer entries than an update needs to count.
	boundRatio := min(1, s.NormBoundRatio, s.EntryBoundRatio)
	if limit := 4 * boundRatio * max(1, 2*boundRatio); s.StepRatio > limit {
		return fmt.Errorf("step_ratio is %g, expected at most %.3g with norm_bound_ratio %g and entry_bound_ratio %g, or the updates would be nearly empty",
			s.StepRatio, limit, s.NormBoundRatio, s.EntryBoundRatio)
	}
	return nil
}

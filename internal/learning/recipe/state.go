package recipe

import (
	"math"
	"strings"
)

// calibratedRMS is State.InitialRMS in calibrated coordinates. A random step of this size changes the predictions by
// 0.1 to 0.4 nats per token.
const calibratedRMS = 0.02

// State is what the recipe knows about a run besides its settings.
type State struct {
	// IsCalibrated is true if the run has a coordinate map.
	IsCalibrated bool `json:"is_calibrated,omitzero"`
	// InitialRMS is the unit of the delta bound and, without a map, of the initial learning rate. 0 disables the bound.
	InitialRMS float64 `json:"initial_rms"`
	// HasFullModules is true if the adapter trains a whole module beside its LoRA factors, such as a classification head.
	HasFullModules bool `json:"has_full_modules,omitempty"`
	// EarlierRoundCount is that of protocol.Specification.
	EarlierRoundCount uint32 `json:"earlier_round_count,omitzero"`
}

// CreateState returns the state of a run from version 0 and the shapes of its tensors, by PEFT name.
//
// Without a map, InitialRMS is the root mean square that PEFT gives new LoRA factors of these shapes. Neither earlier
// training nor other tensors, such as DoRA's magnitudes, affect it. Only an adapter without LoRA factors is measured.
func CreateState(initialValues []float32, shapes map[string][]int, isCalibrated bool) State {
	state := State{IsCalibrated: isCalibrated}
	var rankSum, factorSize int
	for name, shape := range shapes {
		size := 1
		for _, length := range shape {
			size *= length
		}
		switch {
		case !strings.Contains(name, "lora_"):
			state.HasFullModules = true
		case len(shape) < 2:
		case strings.Contains(name, "lora_A"):
			rankSum, factorSize = rankSum+shape[0], factorSize+size
		case strings.Contains(name, "lora_B"):
			factorSize += size
		case strings.Contains(name, "lora_embedding_B"): // It counts as a square layer of its width.
			rankSum, factorSize = rankSum+shape[1], factorSize+2*size
		}
	}
	switch {
	case isCalibrated:
		state.InitialRMS = calibratedRMS
	case rankSum > 0 && factorSize > 0: // Each row of a new A has a squared norm of 1/3, and B is 0.
		state.InitialRMS = math.Sqrt(float64(rankSum) / 3 / float64(factorSize))
	default:
		var squaredNorm float64
		for _, value := range initialValues {
			squaredNorm += float64(value) * float64(value)
		}
		state.InitialRMS = math.Sqrt(squaredNorm / float64(max(1, len(initialValues))))
	}
	return state
}

package protocol

import (
	"encoding/json"

	"sparsemerge/internal/format/digest"
)

// Tensor describes one tensor of the adapter.
type Tensor struct {
	Name  string `json:"name"`
	Shape []int  `json:"shape"`
	DType string `json:"dtype"` // safetensors name: F32, F16, BF16, or I64 for a counter
}

// Format versions of stored specifications.
const (
	SpecificationFormatVersion = 1
	// MappedSpecificationFormatVersion is the lowest version of a specification that has a coordinate map.
	MappedSpecificationFormatVersion = 2
	// FactoredSpecificationFormatVersion is the version if that map has compressed factors.
	FactoredSpecificationFormatVersion = 3
	// PreconditionedSpecificationFormatVersion is the version if that map ends with a preconditioner.
	PreconditionedSpecificationFormatVersion = 4
)

// MappedTensorSuffix ends the name of each tensor that the coordinate map covers, so that a client that ignores the
// map cannot load the tensor as plain LoRA. The flat order is that of the names without the suffix.
const MappedTensorSuffix = ".mapped"

// Specification describes what a run trains. Coordinators interpret only ParameterCount and the shapes.
type Specification struct {
	FormatVersion  int      `json:"format_version"`
	ParameterCount int      `json:"parameter_count"`
	Tensors        []Tensor `json:"tensors"` // in flat order
	// AdapterConfig is the PEFT adapter_config.json.
	AdapterConfig json.RawMessage `json:"adapter_config,omitempty"`
	// Trainer is the adapter directory's sparsemerge.json: base model and tokenizer fingerprints, and trainer settings.
	Trainer json.RawMessage `json:"trainer,omitempty"`
	// CoordinateMap is the safetensors file with the linear map from the run's vector to the PEFT adapter.
	CoordinateMap BlobReference `json:"coordinate_map,omitzero"`
	// CoordinateMapHead is the part of that file before its preconditioner. It is zero if there is none.
	CoordinateMapHead BlobReference `json:"coordinate_map_head,omitzero"`
	// SourceRunDigest identifies the run of which version 0 is a version, but only to those who know that run's id.
	SourceRunDigest digest.Digest `json:"source_run_digest,omitzero"`
	// EarlierRoundCount counts the rounds that have trained version 0 for its objective, in the runs that this one continues.
	EarlierRoundCount uint32 `json:"earlier_round_count,omitzero"`
}

// SetSourceRun sets SourceRunDigest to the SHA-256 of the text of run.
func (s *Specification) SetSourceRun(run RunID) {
	s.SourceRunDigest = digest.ComputeSHA256([]byte(run.String()))
}

// HasCoordinateMap reports whether the run's vector differs from the PEFT adapter's values.
func (s Specification) HasCoordinateMap() bool { return !s.CoordinateMap.Digest.IsZero() }

// ValidateFields refuses another format version, and shapes that do not add up to ParameterCount.
func (s Specification) ValidateFields() error {
	expectedVersion := SpecificationFormatVersion
	if s.HasCoordinateMap() && s.CoordinateMapHead.Size > 0 {
		expectedVersion = PreconditionedSpecificationFormatVersion
	} else if s.HasCoordinateMap() {
		expectedVersion = min(max(s.FormatVersion, MappedSpecificationFormatVersion), FactoredSpecificationFormatVersion)
	}
	if s.FormatVersion != expectedVersion {
		return NewRefusal(CodeMalformed, "specification has format version %d, expected %d", s.FormatVersion, expectedVersion)
	}
	var total float64 // Unlike an int, it cannot wrap around.
	for _, tensor := range s.Tensors {
		size := 1.0
		for _, length := range tensor.Shape {
			if length < 0 {
				return NewRefusal(CodeMalformed, "tensor %q has the negative shape %v", tensor.Name, tensor.Shape)
			}
			size *= float64(length)
		}
		total += size
	}
	if total != float64(s.ParameterCount) {
		return NewRefusal(CodeMalformed, "the tensors have %.0f values, but parameter_count is %d", total, s.ParameterCount)
	}
	return nil
}

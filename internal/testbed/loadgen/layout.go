package loadgen

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// The layout scales a rank-16 adapter on every linear layer of a 32-layer, width-4096 Llama model, which has 39,976,960 parameters.
const (
	layerCount              = 32
	referenceRank           = 16
	referenceParameterCount = 40_000_000
	feedForwardRatio        = 11008.0 / 4096
	// MinimumParameterCount is the smallest adapter in which every layer has a width of at least 16.
	MinimumParameterCount = 10_000
)

// tensor is a matrix of the adapter.
type tensor struct {
	name                  string
	layer                 int
	rowCount, columnCount int
}

// buildLayout returns tensors with exactly parameterCount entries in flat order. What the layers leave over is a head.
func buildLayout(parameterCount int) []tensor {
	rank := max(1, int(math.Round(referenceRank*math.Sqrt(float64(parameterCount)/referenceParameterCount))))
	width := int(float64(parameterCount) / (float64(layerCount*rank) * (11 + 3*feedForwardRatio)))
	if width >= 1024 {
		width -= width % 64
	}
	feedForward := int(float64(width) * feedForwardRatio)
	var tensors []tensor
	remainder := parameterCount
	for layer := range layerCount {
		for module, shape := range map[string][2]int{
			"self_attn.q_proj": {width, width}, "self_attn.k_proj": {width, width}, "self_attn.v_proj": {width, width}, "self_attn.o_proj": {width, width},
			"mlp.gate_proj": {width, feedForward}, "mlp.up_proj": {width, feedForward}, "mlp.down_proj": {feedForward, width},
		} {
			prefix := fmt.Sprintf("base_model.model.model.layers.%d.%s", layer, module)
			tensors = append(tensors, tensor{prefix + ".lora_A.weight", layer, rank, shape[0]}, tensor{prefix + ".lora_B.weight", layer, shape[1], rank})
			remainder -= rank * (shape[0] + shape[1])
		}
	}
	if remainder > 0 {
		tensors = append(tensors, tensor{"base_model.model.score.weight", layerCount, 1, remainder})
	}
	slices.SortFunc(tensors, func(a, b tensor) int { return cmp.Compare(a.name, b.name) })
	return tensors
}

func buildSpecification(tensors []tensor) protocol.Specification {
	specification := protocol.Specification{FormatVersion: protocol.SpecificationFormatVersion, AdapterConfig: []byte(`{"peft_type":"LORA"}`)}
	for _, matrix := range tensors {
		specification.ParameterCount += matrix.rowCount * matrix.columnCount
		specification.Tensors = append(specification.Tensors, protocol.Tensor{Name: matrix.name, Shape: []int{matrix.rowCount, matrix.columnCount}, DType: "F32"})
	}
	return specification
}

// addIdentityMap gives the first tensor of specification an identity map, and returns the map's safetensors file.
func addIdentityMap(specification *protocol.Specification) []byte {
	first := &specification.Tensors[0] // a lora_A matrix, whose rows are mapped
	width := first.Shape[1]
	header := fmt.Sprintf(`{"%[1]s.diagonal":{"dtype":"F32","shape":[%[2]d],"data_offsets":[0,%[3]d]},`+
		`"%[1]s.vectors":{"dtype":"F32","shape":[%[2]d,0],"data_offsets":[%[3]d,%[3]d]},`+
		`"%[1]s.coefficients":{"dtype":"F32","shape":[0],"data_offsets":[%[3]d,%[3]d]}}`, first.Name, width, 4*width)
	content := slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), weights.ViewBytes(slices.Repeat([]float32{1}, width)))
	first.Name += protocol.MappedTensorSuffix
	specification.FormatVersion = protocol.MappedSpecificationFormatVersion
	specification.CoordinateMap = protocol.BlobReference{Digest: digest.ComputeSHA256(content), Size: int64(len(content))}
	return content
}

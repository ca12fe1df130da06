package adapter

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/x448/float16"

	"sparsemerge/internal/format/protocol"
)

// A safetensors file is a little-endian uint64 header size, a JSON header, and the tensors' bytes without gaps.
const (
	sizePrefixLength  = 8
	maximumHeaderSize = 100_000_000 // the limit of the reference implementation
	metadataKey       = "__metadata__"
	// maximumParameterCount keeps flat indices within an int32.
	maximumParameterCount = math.MaxInt32
	chunkLength           = 1 << 16
	// counterSuffix ends the name of batch normalization's I64 counter. PEFT needs that tensor, and loads it from F32 too.
	counterSuffix = ".num_batches_tracked"
)

var (
	elementSizes = map[string]int64{"F32": 4, "F16": 2, "BF16": 2, "U8": 1, "I64": 8}
	floatDTypes  = []string{"F32", "F16", "BF16"}
)

type headerEntry struct {
	DType   string   `json:"dtype"`
	Shape   []int    `json:"shape"`
	Offsets [2]int64 `json:"data_offsets"`
}

// decodeTensors reads a safetensors file of the given size. It allocates only after the header has been checked
// against that size.
func decodeTensors(file io.ReaderAt, size int64) ([]protocol.Tensor, []float32, error) {
	entries, dataOffset, err := decodeHeader(file, size)
	if err != nil {
		return nil, nil, err
	}
	parameterCount, err := checkEntries(entries, size-dataOffset)
	if err != nil {
		return nil, nil, err
	}
	tensors := make([]protocol.Tensor, 0, len(entries))
	values := make([]float32, 0, parameterCount)
	buffer := make([]byte, 4*chunkLength)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		entry := entries[name]
		tensors = append(tensors, protocol.Tensor{Name: name, Shape: entry.Shape, DType: entry.DType})
		for offset := entry.Offsets[0]; offset < entry.Offsets[1]; offset += int64(len(buffer)) {
			content := buffer[:min(int64(len(buffer)), entry.Offsets[1]-offset)]
			if _, err := file.ReadAt(content, dataOffset+offset); err != nil {
				return nil, nil, fmt.Errorf("tensor %q: %w", name, err)
			}
			start := len(values)
			values = appendValues(values, entry.DType, content)
			if slices.ContainsFunc(values[start:], isNonFinite) {
				return nil, nil, fmt.Errorf("tensor %q contains NaN or infinity", name)
			}
		}
	}
	return tensors, values, nil
}

func isNonFinite(value float32) bool { return value-value != 0 }

func decodeHeader(file io.ReaderAt, size int64) (entries map[string]headerEntry, dataOffset int64, err error) {
	var prefix [sizePrefixLength]byte
	if _, err := file.ReadAt(prefix[:], 0); err != nil {
		return nil, 0, fmt.Errorf("file of %d bytes has no safetensors header: %w", size, err)
	}
	headerSize := binary.LittleEndian.Uint64(prefix[:])
	if headerSize > uint64(min(maximumHeaderSize, size-sizePrefixLength)) {
		return nil, 0, fmt.Errorf("header size is %d in a file of %d bytes: the file is truncated, a Git LFS pointer or not in safetensors format",
			headerSize, size)
	}
	content := make([]byte, headerSize)
	if _, err := file.ReadAt(content, sizePrefixLength); err != nil {
		return nil, 0, fmt.Errorf("read safetensors header: %w", err)
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(content, &fields); err != nil {
		return nil, 0, fmt.Errorf("decode safetensors header: %w", err)
	}
	delete(fields, metadataKey)
	entries = make(map[string]headerEntry, len(fields))
	for name, field := range fields {
		var entry headerEntry
		if err := json.Unmarshal(field, &entry); err != nil {
			return nil, 0, fmt.Errorf("decode header of tensor %q: %w", name, err)
		}
		entries[name] = entry
	}
	return entries, sizePrefixLength + int64(headerSize), nil
}

// checkEntries verifies that the tensors tile dataSize bytes exactly, and returns their total element count.
func checkEntries(entries map[string]headerEntry, dataSize int64) (int, error) {
	names := slices.SortedFunc(maps.Keys(entries), func(left, right string) int {
		leftOffsets, rightOffsets := entries[left].Offsets, entries[right].Offsets
		return slices.Compare(leftOffsets[:], rightOffsets[:])
	})
	var parameterCount, offset int64
	for _, name := range names {
		entry := entries[name]
		elementSize, isFactors := elementSizes[entry.DType], entry.DType == "U8" && strings.HasSuffix(name, factorsSuffix)
		isCounter := entry.DType == "I64" && strings.HasSuffix(name, counterSuffix)
		if !isFactors && !isCounter && !slices.Contains(floatDTypes, entry.DType) {
			return 0, fmt.Errorf("tensor %q has dtype %q, expected F32, F16 or BF16", name, entry.DType)
		}
		elementCount, err := countElements(name, entry.Shape)
		if err != nil {
			return 0, err
		}
		expectedOffsets := [2]int64{offset, offset + elementCount*elementSize}
		if entry.Offsets != expectedOffsets {
			return 0, fmt.Errorf("tensor %q has data_offsets %v, expected %v", name, entry.Offsets, expectedOffsets)
		}
		offset, parameterCount = expectedOffsets[1], parameterCount+elementCount
	}
	switch {
	case offset != dataSize:
		return 0, fmt.Errorf("the header describes %d bytes of tensor data, but the file has %d", offset, dataSize)
	case parameterCount == 0:
		return 0, errors.New("the file has no parameters")
	case parameterCount > maximumParameterCount:
		return 0, fmt.Errorf("the file has %d parameters, above the limit of %d", parameterCount, maximumParameterCount)
	}
	return int(parameterCount), nil
}

func countElements(name string, shape []int) (int64, error) {
	if shape == nil {
		return 0, fmt.Errorf("tensor %q has no shape", name)
	}
	count := int64(1)
	for _, dimension := range shape {
		count *= int64(dimension)
		if dimension < 0 || dimension > maximumParameterCount || count > maximumParameterCount {
			return 0, fmt.Errorf("tensor %q has shape %v, expected 0 to %d elements", name, shape, maximumParameterCount)
		}
	}
	return count, nil
}

func appendValues(values []float32, dtype string, content []byte) []float32 {
	switch dtype {
	case "F32":
		for ; len(content) >= 4; content = content[4:] {
			values = append(values, math.Float32frombits(binary.LittleEndian.Uint32(content)))
		}
	case "U8":
		for _, value := range content {
			values = append(values, float32(value))
		}
	case "I64":
		for ; len(content) >= 8; content = content[8:] {
			values = append(values, float32(int64(binary.LittleEndian.Uint64(content))))
		}
	case "F16":
		for ; len(content) >= 2; content = content[2:] {
			values = append(values, float16.Frombits(binary.LittleEndian.Uint16(content)).Float32())
		}
	case "BF16":
		for ; len(content) >= 2; content = content[2:] {
			values = append(values, math.Float32frombits(uint32(binary.LittleEndian.Uint16(content))<<16))
		}
	}
	return values
}

// encodeHeader returns the size prefix and header of a file that stores tensors as F32, in order.
func encodeHeader(tensors []protocol.Tensor, parameterCount int) ([]byte, error) {
	fields := map[string]any{metadataKey: map[string]string{"format": "pt"}}
	var offset int64
	for _, tensor := range tensors {
		elementCount, err := countElements(tensor.Name, tensor.Shape)
		if err != nil {
			return nil, err
		}
		fields[tensor.Name] = headerEntry{DType: "F32", Shape: tensor.Shape, Offsets: [2]int64{offset, offset + 4*elementCount}}
		offset += 4 * elementCount
	}
	if offset != 4*int64(parameterCount) {
		return nil, fmt.Errorf("the specification's tensors have %d parameters, but there are %d values", offset/4, parameterCount)
	}
	content, err := json.Marshal(fields)
	if err != nil {
		return nil, fmt.Errorf("encode safetensors header: %w", err)
	}
	for len(content)%sizePrefixLength != 0 { // aligns the tensor data for readers that map the file
		content = append(content, ' ')
	}
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(content))), content...), nil
}

func encodeTensors(writer io.Writer, header []byte, values []float32) error {
	if _, err := writer.Write(header); err != nil {
		return err
	}
	for chunk := range slices.Chunk(values, chunkLength) {
		if err := binary.Write(writer, binary.LittleEndian, chunk); err != nil {
			return err
		}
	}
	return nil
}

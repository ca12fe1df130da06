package adapter

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/protocol"
)

// Version is an adapter in a run's coordinates.
type Version struct {
	Specification protocol.Specification
	Values        []float32
	// CoordinateMap is the file that Specification.CoordinateMap names, or nil.
	CoordinateMap []byte
}

// ReadVersion loads an adapter directory as version 0 of a run: it applies the inverse of the directory's coordinate
// map, if there is one.
func ReadVersion(directory string) (Version, error) {
	specification, values, err := ReadDirectory(directory)
	if err != nil {
		return Version{}, err
	}
	if err := checkInitialAdapter(specification); err != nil {
		return Version{}, fmt.Errorf("%s cannot start a run: %w", directory, err)
	}
	path := filepath.Join(directory, CoordinateMapFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Version{Specification: specification, Values: values}, nil
	}
	if err != nil {
		return Version{}, err
	}
	tensorMaps, err := parseCoordinateMap(content, specification.Tensors)
	if err == nil {
		err = convertTensors(specification.Tensors, values, tensorMaps, (*tensorMap).convertToMapped)
	}
	if err != nil {
		return Version{}, fmt.Errorf("read %s: %w", path, err)
	}
	specification.FormatVersion = protocol.MappedSpecificationFormatVersion
	for index, item := range tensorMaps {
		specification.Tensors[index].Name += protocol.MappedTensorSuffix
		if item.factors != nil {
			specification.FormatVersion = protocol.FactoredSpecificationFormatVersion
		}
	}
	specification.CoordinateMap = protocol.BlobReference{Digest: digest.ComputeSHA256(content), Size: int64(len(content))}
	if specification.CoordinateMapHead = describeHead(content); specification.CoordinateMapHead.Size > 0 {
		specification.FormatVersion = protocol.PreconditionedSpecificationFormatVersion
	}
	return Version{Specification: specification, Values: values, CoordinateMap: content}, nil
}

// WriteVersion writes an ordinary PEFT adapter and, next to it, the coordinate map, so that the directory can start
// another run. It overwrites version.Values with the adapter's values.
func WriteVersion(writeFile FileWriter, directory string, version Version) error {
	specification, path := version.Specification, filepath.Join(directory, CoordinateMapFileName)
	if err := specification.ValidateFields(); err != nil {
		return err
	}
	if !specification.HasCoordinateMap() {
		if err := WriteDirectory(writeFile, directory, specification, version.Values); err != nil {
			return err
		}
		// The map of a replaced adapter must not become that of the next run.
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	specification.Tensors = slices.Clone(specification.Tensors)
	for index, tensor := range specification.Tensors {
		specification.Tensors[index].Name = strings.TrimSuffix(tensor.Name, protocol.MappedTensorSuffix)
	}
	tensorMaps, err := parseCoordinateMap(version.CoordinateMap, specification.Tensors)
	if err == nil {
		err = convertTensors(specification.Tensors, version.Values, tensorMaps, (*tensorMap).convertToPlain)
	}
	if err != nil {
		return fmt.Errorf("apply the run's coordinate map: %w", err)
	}
	if err := WriteDirectory(writeFile, directory, specification, version.Values); err != nil {
		return err
	}
	return writeFile.writeContent(path, version.CoordinateMap)
}

// splitValues returns the part of the flat values that belongs to each tensor.
func splitValues(tensors []protocol.Tensor, values []float32) [][]float32 {
	parts := make([][]float32, len(tensors))
	for index, tensor := range tensors {
		length := multiplyLengths(tensor.Shape)
		parts[index], values = values[:length], values[length:]
	}
	return parts
}

// convertTensors calls convert, in parallel, for the values of each tensor that has a map.
func convertTensors(tensors []protocol.Tensor, values []float32, tensorMaps map[int]*tensorMap, convert func(*tensorMap, []float32) error) error {
	parts := splitValues(tensors, values)
	return parallel.RunTasks(len(tensors), func(_ *struct{}, index int) error {
		if tensorMaps[index] == nil || len(parts[index]) == 0 {
			return nil
		}
		expanded, err := tensorMaps[index].expandFactors()
		if err == nil {
			err = convert(expanded, parts[index])
		}
		if err != nil {
			return fmt.Errorf("tensor %q: %w", tensors[index].Name, err)
		}
		return nil
	})
}

// mapEntry is one tensor of a coordinate map file.
type mapEntry struct {
	shape  []int
	values []float32
}

// getBytes returns the content of a U8 entry.
func (e mapEntry) getBytes() []byte {
	content := make([]byte, len(e.values))
	for index, value := range e.values {
		content[index] = byte(value)
	}
	return content
}

// checkMapVersion refuses the file of a later release. Only one with a preconditioner states the version of its specification.
func checkMapVersion(content []byte) error {
	var header struct {
		Metadata struct {
			FormatVersion int `json:"format_version,string"`
		} `json:"__metadata__"`
	}
	_ = json.NewDecoder(bytes.NewReader(content[min(sizePrefixLength, len(content)):])).Decode(&header) // decodeTensors reports an invalid header.
	if version := header.Metadata.FormatVersion; version > protocol.PreconditionedSpecificationFormatVersion {
		return fmt.Errorf("format_version is %d, expected at most %d; upgrade sparsemerge", version, protocol.PreconditionedSpecificationFormatVersion)
	}
	return nil
}

// parseCoordinateMap returns the maps in the safetensors file content, by index in tensors.
func parseCoordinateMap(content []byte, tensors []protocol.Tensor) (map[int]*tensorMap, error) {
	stored, values, err := decodeTensors(bytes.NewReader(content), int64(len(content)))
	if err := cmp.Or(checkMapVersion(content), err); err != nil {
		return nil, err
	}
	entries := make(map[string]mapEntry, len(stored))
	for index, part := range splitValues(stored, values) {
		entries[stored[index].Name] = mapEntry{shape: stored[index].Shape, values: part}
	}
	tensorMaps := map[int]*tensorMap{}
	for index, tensor := range tensors {
		var found []mapEntry
		var missingNames []string
		names := []string{tensor.Name + ".diagonal", tensor.Name + ".vectors", tensor.Name + ".coefficients"}
		if _, exists := entries[tensor.Name+factorsSuffix]; exists {
			names = []string{names[0], tensor.Name + factorsSuffix}
		}
		for _, name := range names {
			if entry, exists := entries[name]; exists {
				found = append(found, entry)
				delete(entries, name)
			} else {
				missingNames = append(missingNames, name)
			}
		}
		if len(found) == 0 {
			continue
		}
		if len(missingNames) > 0 {
			return nil, fmt.Errorf("entry %q is missing", missingNames[0])
		}
		if tensorMaps[index], err = newTensorMap(tensor, found[0], found[1:]); err != nil {
			return nil, fmt.Errorf("tensor %q with shape %v: %w", tensor.Name, tensor.Shape, err)
		}
		if entry, exists := entries[preconditionerPrefix+tensor.Name+factorsSuffix]; exists {
			if _, err := decodeFactors(entry.getBytes(), tensorMaps[index].rowLength); err != nil {
				return nil, fmt.Errorf("decode the preconditioner of tensor %q: %w", tensor.Name, err)
			}
			delete(entries, preconditionerPrefix+tensor.Name+factorsSuffix)
		}
	}
	if len(entries) > 0 {
		return nil, fmt.Errorf("entry %q belongs to no tensor of the adapter; the map was calibrated for another adapter", slices.Min(slices.Collect(maps.Keys(entries))))
	}
	return tensorMaps, nil
}

// newTensorMap takes as lowRankTerm either the factors, or the vectors and the coefficients.
func newTensorMap(tensor protocol.Tensor, diagonal mapEntry, lowRankTerm []mapEntry) (*tensorMap, error) {
	rowLength, isTransposed := getRowLayout(tensor)
	result := &tensorMap{rowLength: rowLength, isTransposed: isTransposed, diagonal: diagonal.values}
	switch {
	case !slices.Equal(diagonal.shape, []int{rowLength}):
		return nil, fmt.Errorf("diagonal has shape %v, expected [%d]", diagonal.shape, rowLength)
	case slices.Contains(diagonal.values, 0):
		return nil, fmt.Errorf("the map is not invertible: diagonal[%d] is 0", slices.Index(diagonal.values, 0))
	case len(lowRankTerm) == 1:
		result.factors = lowRankTerm[0].getBytes()
		return result, nil
	}
	vectors, coefficients := lowRankTerm[0], lowRankTerm[1]
	switch vectorCount := len(coefficients.values); {
	case len(coefficients.shape) != 1 || vectorCount > rowLength:
		return nil, fmt.Errorf("coefficients has shape %v, expected one dimension of at most %d", coefficients.shape, rowLength)
	case !slices.Equal(vectors.shape, []int{rowLength, vectorCount}):
		return nil, fmt.Errorf("vectors has shape %v, expected [%d %d]", vectors.shape, rowLength, vectorCount)
	}
	result.vectors, result.coefficients = vectors.values, coefficients.values
	return result, nil
}

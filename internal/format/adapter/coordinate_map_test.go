package adapter

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

func encodeEntries(t *testing.T, entries map[string]mapEntry) []byte {
	t.Helper()
	var tensors []protocol.Tensor
	var values []float32
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		tensors, values = append(tensors, protocol.Tensor{Name: name, Shape: entries[name].shape}), append(values, entries[name].values...)
	}
	header, err := encodeHeader(tensors, len(values))
	require.NoError(t, err)
	var content bytes.Buffer
	require.NoError(t, encodeTensors(&content, header, values))
	return content.Bytes()
}

func createMappedDirectory(t *testing.T, weights, coordinateMap map[string]mapEntry) string {
	t.Helper()
	directory := createDirectory(t, "{}", encodeEntries(t, weights))
	require.NoError(t, os.WriteFile(filepath.Join(directory, CoordinateMapFileName), encodeEntries(t, coordinateMap), 0o600))
	return directory
}

// The low-rank map of exampleMap takes the row (1, 0) to (4, 1), (0, 1) to (4, 2.5) and (1, -1) to (0, -1.5).
var (
	exampleWeights = map[string]mapEntry{
		"lora_A":      {[]int{3, 2}, []float32{4, 1, 4, 2.5, 0, -1.5}},
		"lora_A.head": {[]int{1}, []float32{7}}, // sorts before "lora_A.mapped"
		"lora_B":      {[]int{2, 3}, []float32{4, 4, 0, 1, 2.5, -1.5}},
		"lora_B.bias": {[]int{2}, []float32{6, 6}},
	}
	exampleMap = map[string]mapEntry{
		"lora_A.diagonal": {[]int{2}, []float32{2, 0.5}}, "lora_A.vectors": {[]int{2, 1}, []float32{1, 2}}, "lora_A.coefficients": {[]int{1}, []float32{1}},
		"lora_B.diagonal": {[]int{2}, []float32{2, 0.5}}, "lora_B.vectors": {[]int{2, 1}, []float32{1, 2}}, "lora_B.coefficients": {[]int{1}, []float32{1}},
		"lora_B.bias.diagonal": {[]int{2}, []float32{2, 3}}, "lora_B.bias.vectors": {[]int{2, 0}, nil}, "lora_B.bias.coefficients": {[]int{0}, nil},
	}
)

func TestReadVersionInvertsTheMapAndWriteVersionAppliesIt(t *testing.T) {
	directory := createMappedDirectory(t, exampleWeights, exampleMap)
	version, err := ReadVersion(directory)
	require.NoError(t, err)
	require.InDeltaSlice(t, []float32{1, 0, 0, 1, 1, -1, 7, 1, 0, 1, 0, 1, -1, 3, 2}, version.Values, 1e-12)
	require.NoError(t, version.Specification.ValidateFields())
	require.Equal(t, digest.ComputeSHA256(version.CoordinateMap), version.Specification.CoordinateMap.Digest)
	for index, expected := range []string{"lora_A.mapped", "lora_A.head", "lora_B.mapped", "lora_B.bias.mapped"} {
		require.Equal(t, expected, version.Specification.Tensors[index].Name)
	}

	export := t.TempDir()
	require.NoError(t, WriteVersion(durable.WriteWithDirectory, export, version))
	expectedSpecification, expectedValues, err := ReadDirectory(directory)
	require.NoError(t, err)
	specification, values, err := ReadDirectory(export)
	require.NoError(t, err)
	require.Equal(t, expectedSpecification, specification)
	require.InDeltaSlice(t, expectedValues, values, 1e-12)
	next, err := ReadVersion(export)
	require.NoError(t, err)
	require.Equal(t, version.Specification, next.Specification)

	require.NoError(t, WriteVersion(durable.WriteWithDirectory, export, Version{Specification: specification, Values: values}))
	require.NoFileExists(t, filepath.Join(export, CoordinateMapFileName))
}

func TestExportStartsARunWithTheSameVector(t *testing.T) {
	const rowCount, rowLength, vectorCount = 8, 400, 16
	random := rand.New(rand.NewPCG(1, 2))
	generateEntry := func(generate func() float32, shape ...int) mapEntry {
		entry := mapEntry{shape: shape}
		for range multiplyLengths(shape) {
			entry.values = append(entry.values, generate())
		}
		return entry
	}
	generateNormal := func() float32 { return float32(random.NormFloat64() / 20) }
	version, err := ReadVersion(createMappedDirectory(t, map[string]mapEntry{"lora_A": generateEntry(generateNormal, rowCount, rowLength)}, map[string]mapEntry{
		"lora_A.diagonal":     generateEntry(func() float32 { return 0.01 + 100*random.Float32() }, rowLength),
		"lora_A.vectors":      generateEntry(generateNormal, rowLength, vectorCount),
		"lora_A.coefficients": generateEntry(func() float32 { return -0.8 * random.Float32() }, vectorCount),
	}))
	require.NoError(t, err)
	exportAndRead := func(values []float32) []float32 {
		version.Values = slices.Clone(values)
		export := t.TempDir()
		require.NoError(t, WriteVersion(durable.WriteWithDirectory, export, version))
		next, err := ReadVersion(export)
		require.NoError(t, err)
		return next.Values
	}

	trained := generateEntry(generateNormal, rowCount, rowLength).values
	require.InDeltaSlice(t, trained, exportAndRead(trained), 1e-7, "values with full precision must not be rounded to bfloat16")
	signs := generateEntry(func() float32 { return 0x1.5p-6 * float32(2*random.IntN(2)-1) }, rowCount, rowLength).values
	require.Equal(t, signs, exportAndRead(signs), "bfloat16 values must be recovered exactly")
}

func TestReadVersionNamesTheDefectOfAMap(t *testing.T) {
	for expectedError, changes := range map[string]map[string]mapEntry{
		`"lora_A.head.vectors" is missing`:        {"lora_A.head.diagonal": {[]int{1}, []float32{1}}},
		`"other.diagonal" belongs to no tensor`:   {"other.diagonal": {[]int{1}, []float32{1}}},
		"diagonal has shape [3], expected [2]":    {"lora_B.diagonal": {[]int{3}, []float32{1, 1, 1}}},
		"vectors has shape [1 2], expected [2 1]": {"lora_A.vectors": {[]int{1, 2}, []float32{1, 2}}},
		"coefficients has shape [3]":              {"lora_A.coefficients": {[]int{3}, []float32{1, 1, 1}}},
		"diagonal[1] is 0":                        {"lora_A.diagonal": {[]int{2}, []float32{1, 0}}},
		"condition number exceeds":                {"lora_A.coefficients": {[]int{1}, []float32{-0.2}}},
		`"lora_A": the converted values overflow`: {"lora_A.diagonal": {[]int{2}, []float32{1e-42, 1}}},
	} {
		coordinateMap := maps.Clone(exampleMap)
		maps.Copy(coordinateMap, changes)
		_, err := ReadVersion(createMappedDirectory(t, exampleWeights, coordinateMap))
		require.ErrorContains(t, err, expectedError)
		require.ErrorContains(t, err, CoordinateMapFileName)
	}
	_, err := ReadVersion(createDirectory(t, "{}", encodeEntries(t, map[string]mapEntry{"lora_A.mapped": exampleWeights["lora_A"]})))
	require.ErrorContains(t, err, "is in a run's coordinates")
}

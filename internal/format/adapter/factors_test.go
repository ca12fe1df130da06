package adapter

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

func compressLevels(t *testing.T, levels ...int8) mapEntry {
	t.Helper()
	var compressed bytes.Buffer
	writer := zlib.NewWriter(&compressed)
	for _, level := range levels {
		_, err := writer.Write([]byte{byte(level)})
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return mapEntry{[]int{compressed.Len()}, appendValues(nil, "U8", compressed.Bytes())}
}

func createFactoredDirectory(t *testing.T, levels ...int8) string {
	t.Helper()
	return createMappedDirectory(t, map[string]mapEntry{"lora_A": {[]int{2, 4}, []float32{2, -2, 0, 0, 2, 2, 4, 6}}}, map[string]mapEntry{
		"lora_A.diagonal": {[]int{4}, []float32{2, 2, 2, 2}},
		"lora_A.factors":  compressLevels(t, levels...),
	})
}

// The factor (2, -2, 0, 0) raises the second moment in its direction to 9, so the map divides that direction by 3.
func TestFactorsShrinkOnlyTheirOwnDirections(t *testing.T) {
	version, err := ReadVersion(createFactoredDirectory(t, 2, -2, 0, 0, 0, 0, 0, 0))
	require.NoError(t, err)
	require.InDeltaSlice(t, []float32{3, -3, 0, 0, 1, 1, 2, 3}, version.Values, 1e-6)
	require.Equal(t, protocol.FactoredSpecificationFormatVersion, version.Specification.FormatVersion)
	require.Zero(t, version.Specification.CoordinateMapHead)

	directory := t.TempDir()
	require.NoError(t, WriteVersion(durable.WriteWithDirectory, directory, version))
	_, values, err := ReadDirectory(directory)
	require.NoError(t, err)
	require.InDeltaSlice(t, []float32{2, -2, 0, 0, 2, 2, 4, 6}, values, 1e-6)
}

func TestFactorsOfAnotherSizeAreRefused(t *testing.T) {
	for _, levelCount := range []int{0, 3, 20} {
		_, err := ReadVersion(createFactoredDirectory(t, make([]int8, levelCount)...))
		require.ErrorContains(t, err, "expected 1 to 4 rows of 4")
	}
}

func TestPreconditionerFollowsTheHeadAndLeavesTheValuesUnchanged(t *testing.T) {
	version, err := ReadVersion(createPreconditionedDirectory(t, compressLevels(t, 0, 0, 5, 5)))
	require.NoError(t, err)
	require.InDeltaSlice(t, []float32{3, -3, 0, 0}, version.Values, 1e-6)
	head := version.CoordinateMap[:len(version.CoordinateMap)-4*len(compressLevels(t, 0, 0, 5, 5).values)]
	require.Equal(t, protocol.BlobReference{Digest: digest.ComputeSHA256(head), Size: int64(len(head))}, version.Specification.CoordinateMapHead)
	require.Equal(t, 4, version.Specification.FormatVersion)
	require.NoError(t, version.Specification.ValidateFields())
	version.Specification.FormatVersion = protocol.FactoredSpecificationFormatVersion
	require.ErrorContains(t, version.Specification.ValidateFields(), "format version 3, expected 4")

	_, err = ReadVersion(createPreconditionedDirectory(t, compressLevels(t, 1, 2, 3)))
	require.ErrorContains(t, err, `preconditioner of tensor "lora_A": read 3 levels`)
}

func TestMapOfALaterFormatVersionIsRefused(t *testing.T) {
	for version, isRefused := range map[string]bool{"4": false, "5": true} {
		header := `{"__metadata__":{"format_version":"` + version + `"},"a.diagonal":{"dtype":"F8","shape":[0],"data_offsets":[0,0]}}`
		_, err := parseCoordinateMap(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), nil)
		require.ErrorContains(t, err, map[bool]string{true: "format_version is 5, expected at most 4", false: `dtype "F8"`}[isRefused])
	}
}

func createPreconditionedDirectory(t *testing.T, preconditioner mapEntry) string {
	t.Helper()
	return createMappedDirectory(t, map[string]mapEntry{"lora_A": {[]int{1, 4}, []float32{1, -1, 0, 0}}}, map[string]mapEntry{
		"lora_A.diagonal": {[]int{4}, []float32{1, 1, 1, 1}}, "lora_A.factors": compressLevels(t, 2, -2, 0, 0),
		"preconditioner.lora_A.factors": preconditioner,
	})
}

package adapter

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/durable"
)

func buildFile(header string, data ...byte) []byte {
	return append(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...), data...)
}

// mixedFile stores its tensors out of name order, as the reference implementation does with mixed types.
var mixedFile = buildFile(`{"__metadata__":{"format":"pt"},
	"score.weight":{"dtype":"F32","shape":[],"data_offsets":[0,4]},
	"lora_B.weight":{"dtype":"BF16","shape":[2,1],"data_offsets":[4,8]},
	"lora_A.weight":{"dtype":"F16","shape":[1,2],"data_offsets":[8,12]}}`,
	0x00, 0x00, 0x20, 0x41, 0xc0, 0x3f, 0x40, 0xc0, 0x00, 0xb8, 0x01, 0x00)

func createDirectory(t *testing.T, config string, weights []byte) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, ConfigFileName), []byte(config), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, WeightsFileName), weights, 0o600))
	return directory
}

func TestReadSortsTensorsAndConvertsEveryType(t *testing.T) {
	specification, values, err := ReadDirectory(createDirectory(t, "\ufeff{\r\n  \"r\": 1\r\n}\r\n", mixedFile))
	require.NoError(t, err)
	require.Equal(t, []float32{-0.5, 0x1p-24, 1.5, -3, 10}, values)
	require.Equal(t, protocol.Specification{
		FormatVersion: protocol.SpecificationFormatVersion, ParameterCount: 5, AdapterConfig: []byte(`{"r":1}`),
		Tensors: []protocol.Tensor{
			{Name: "lora_A.weight", Shape: []int{1, 2}, DType: "F16"},
			{Name: "lora_B.weight", Shape: []int{2, 1}, DType: "BF16"},
			{Name: "score.weight", Shape: []int{}, DType: "F32"},
		},
	}, specification)
}

func TestWriteKeepsValuesThatTheInitialTypeWouldRound(t *testing.T) {
	values := make([]float32, 3*chunkLength)
	for index := range values {
		values[index] = 1 / float32(index+3)
	}
	specification := protocol.Specification{
		FormatVersion: protocol.SpecificationFormatVersion, ParameterCount: len(values),
		Tensors:       []protocol.Tensor{{Name: "lora_A.weight", Shape: []int{3, chunkLength}, DType: "BF16"}},
		AdapterConfig: []byte(`{"r":3}`), Trainer: []byte(`{"base_model":"distilgpt2"}`),
	}
	directory := filepath.Join(t.TempDir(), "export")
	require.NoError(t, WriteDirectory(durable.WriteWithDirectory, directory, specification, values))
	actualSpecification, actualValues, err := ReadDirectory(directory)
	require.NoError(t, err)
	specification.Tensors[0].DType = "F32"
	require.Equal(t, specification, actualSpecification)
	require.Equal(t, values, actualValues)
	require.ErrorContains(t, WriteDirectory(durable.WriteWithDirectory, directory, specification, values[1:]), "but there are 196607 values")
}

func TestReadNamesTheDefect(t *testing.T) {
	const scalar = `{"dtype":"F32","shape":[],"data_offsets":[0,4]}`
	for expectedError, weights := range map[string][]byte{
		"no safetensors header":         {},
		"Git LFS pointer":               []byte("version https://git-lfs.github.com/spec/v1\n"),
		"but the file has 11":           mixedFile[:len(mixedFile)-1],
		"decode safetensors header":     buildFile(`[]`),
		"no parameters":                 buildFile(`{}`),
		`dtype "I64"`:                   buildFile(`{"a":{"dtype":"I64","shape":[],"data_offsets":[0,8]}}`, make([]byte, 8)...),
		"has no shape":                  buildFile(`{"a":{"dtype":"F32","data_offsets":[0,4]}}`, 0, 0, 0, 0),
		"shape [4294967296 4294967296]": buildFile(`{"a":{"dtype":"F32","shape":[4294967296,4294967296],"data_offsets":[0,0]}}`),
		"[0 4], expected [4 8]":         buildFile(`{"a":`+scalar+`,"b":`+scalar+`}`, 0, 0, 0, 0),
		`"a" contains NaN or infinity`:  buildFile(`{"a":`+scalar+`}`, 0, 0, 0x80, 0x7f),
	} {
		_, _, err := ReadDirectory(createDirectory(t, "{}", weights))
		require.ErrorContains(t, err, expectedError)
	}
	_, _, err := ReadDirectory(createDirectory(t, "[]", mixedFile))
	require.ErrorContains(t, err, "does not hold a JSON object")
	_, err = ReadVersion(createDirectory(t, `{"init_lora_weights":"PiSSA_niter_4"}`, mixedFile))
	require.ErrorContains(t, err, "rewrites the base weights")
	_, _, err = ReadDirectory(t.TempDir())
	require.ErrorContains(t, err, "PeftModel.save_pretrained")
}

// FuzzDecodeTensors checks that any accepted file bounds its allocation and survives a round trip.
func FuzzDecodeTensors(f *testing.F) {
	f.Add(mixedFile)
	f.Fuzz(func(t *testing.T, content []byte) {
		tensors, values, err := decodeTensors(bytes.NewReader(content), int64(len(content)))
		if err != nil {
			return
		}
		require.LessOrEqual(t, 2*len(values), len(content))
		header, err := encodeHeader(tensors, len(values))
		require.NoError(t, err)
		var encoded bytes.Buffer
		require.NoError(t, encodeTensors(&encoded, header, values))
		_, actualValues, err := decodeTensors(bytes.NewReader(encoded.Bytes()), int64(encoded.Len()))
		require.NoError(t, err)
		require.Equal(t, values, actualValues)
	})
}

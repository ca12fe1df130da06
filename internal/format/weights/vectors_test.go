package weights

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
	"sparsemerge/internal/format/digest"
)

// The published vectors pin the byte formats: a change that fails here needs a new format version.
const vectorsPath = "../../../docs/encoding-vectors.json"

type testVectors struct {
	Partitioning struct {
		ParameterCount int `json:"parameter_count"`
		PartitionCount int `json:"partition_count"`
		// Locations holds triples of partition, local index and flat index.
		Locations [][3]int `json:"locations"`
	} `json:"partitioning"`
	Update struct {
		ParameterCount int      `json:"parameter_count"`
		Indices        []uint32 `json:"indices"`
		Levels         []int32  `json:"levels"`
		Checksum       uint64   `json:"checksum,string"`
		Payload        string   `json:"payload"`
	} `json:"update"`
	Delta struct {
		ParameterCount int           `json:"parameter_count"`
		FirstSums      []int32       `json:"first_sums"`
		SumsDigest     digest.Digest `json:"sums_sha256"`
		SourceValue    float32       `json:"source_value"`
		Factor         float32       `json:"factor"`
		WeightsDigest  digest.Digest `json:"weights_digest"`
		Bytes          string        `json:"bytes"`
	} `json:"delta"`
	SparseDelta struct {
		ParameterCount int           `json:"parameter_count"`
		NonZeroSums    map[int]int32 `json:"non_zero_sums"`
		Bytes          string        `json:"bytes"`
	} `json:"sparse_delta"`
	Keyframe struct {
		ParameterCount int             `json:"parameter_count"`
		NonZeroWeights map[int]float32 `json:"non_zero_weights"`
		Grids          Grids           `json:"grids"`
		WeightsDigest  digest.Digest   `json:"weights_digest"`
		Bytes          string          `json:"bytes"`
	} `json:"keyframe"`
	Checkpoint struct {
		Values []float32 `json:"values"`
		Bytes  string    `json:"bytes"`
	} `json:"checkpoint"`
}

func TestPublishedVectors(t *testing.T) {
	content, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	var vectors testVectors
	require.NoError(t, json.Unmarshal(content, &vectors))

	t.Run("partitioning", func(t *testing.T) {
		p, err := codec.NewPartitioning(vectors.Partitioning.ParameterCount)
		require.NoError(t, err)
		require.Equal(t, vectors.Partitioning.PartitionCount, p.GetPartitionCount())
		require.NotEmpty(t, vectors.Partitioning.Locations)
		for _, location := range vectors.Partitioning.Locations {
			require.EqualValues(t, location[2], p.GetFlatIndex(location[0], uint32(location[1])))
		}
	})
	t.Run("update", func(t *testing.T) {
		p, err := codec.NewPartitioning(vectors.Update.ParameterCount)
		require.NoError(t, err)
		expected := codec.Entries{Indices: vectors.Update.Indices, Levels: vectors.Update.Levels}
		payload, err := codec.EncodeUpdate(p, expected)
		require.NoError(t, err)
		require.Equal(t, vectors.Update.Payload, hex.EncodeToString(payload))
		entries, err := codec.DecodeUpdate(p, payload)
		require.NoError(t, err)
		require.Equal(t, expected, entries)
		summary, err := codec.InspectUpdate(p, payload)
		require.NoError(t, err)
		require.Equal(t, vectors.Update.Checksum, summary.Checksum)
	})
	t.Run("delta", func(t *testing.T) {
		p, err := codec.NewPartitioning(vectors.Delta.ParameterCount)
		require.NoError(t, err)
		delta, err := hex.DecodeString(vectors.Delta.Bytes)
		require.NoError(t, err)
		sums, err := codectest.DecodeDelta(p, delta)
		require.NoError(t, err)
		require.Equal(t, vectors.Delta.FirstSums, sums[:len(vectors.Delta.FirstSums)])
		sumBytes, err := binary.Append(nil, binary.LittleEndian, sums)
		require.NoError(t, err)
		require.Equal(t, vectors.Delta.SumsDigest, digest.ComputeSHA256(sumBytes))
		values := slices.Repeat([]float32{vectors.Delta.SourceValue}, len(sums))
		weightsDigest, err := ApplyDelta(p, values, values, bytes.NewReader(delta), vectors.Delta.Factor)
		require.NoError(t, err)
		require.Equal(t, vectors.Delta.WeightsDigest, weightsDigest)
	})
	t.Run("sparse delta", func(t *testing.T) {
		p, err := codec.NewPartitioning(vectors.SparseDelta.ParameterCount)
		require.NoError(t, err)
		expected := make([]int32, p.GetParameterCount())
		for index, sum := range vectors.SparseDelta.NonZeroSums {
			expected[index] = sum
		}
		delta, err := hex.DecodeString(vectors.SparseDelta.Bytes)
		require.NoError(t, err)
		sums, err := codectest.DecodeDelta(p, delta)
		require.NoError(t, err)
		require.Equal(t, expected, sums)
	})
	t.Run("keyframe", func(t *testing.T) {
		keyframe := vectors.Keyframe
		p, err := codec.NewPartitioning(keyframe.ParameterCount)
		require.NoError(t, err)
		version := make([]float32, keyframe.ParameterCount)
		for index, value := range keyframe.NonZeroWeights {
			version[index] = value
		}
		require.Equal(t, keyframe.WeightsDigest, RoundVersion(p, nil, version, keyframe.Grids))
		content, err := hex.DecodeString(keyframe.Bytes)
		require.NoError(t, err)
		actual, err := ApplyDifference(p, make([]float32, len(version)), bytes.NewReader(content), keyframe.Grids)
		require.NoError(t, err)
		require.Equal(t, keyframe.WeightsDigest, actual)
	})
	t.Run("checkpoint", func(t *testing.T) {
		var checkpoint bytes.Buffer
		require.NoError(t, WriteCheckpoint(&checkpoint, vectors.Checkpoint.Values))
		require.Equal(t, vectors.Checkpoint.Bytes, hex.EncodeToString(checkpoint.Bytes()))
	})
}

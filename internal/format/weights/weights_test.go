package weights

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
)

type testVersion struct {
	partitioning *codec.Partitioning
	source       []float32
	sums         []int32
	delta        []byte
}

func createVersion(t *testing.T, parameterCount int) testVersion {
	t.Helper()
	partitioning, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	version := testVersion{partitioning: partitioning, source: make([]float32, parameterCount), sums: make([]int32, parameterCount)}
	random := rand.New(rand.NewPCG(1, 2))
	for index := range parameterCount {
		version.source[index], version.sums[index] = float32(0.01*random.NormFloat64()), int32(math.Round(1.7*random.NormFloat64()))
	}
	version.sums[0] = math.MaxInt32 - 100 // Not representable as float32.
	version.delta, err = codec.EncodeDelta(partitioning, version.sums)
	require.NoError(t, err)
	return version
}

// The product and the sum are exact in float64 or rounded innocuously, so this reference cannot be fused.
func applyInFloat64(source float32, sum int32, factor float32) float32 {
	product := math.Float32frombits(math.Float32bits(float32(float64(factor) * float64(float32(sum)))))
	return float32(float64(source) + float64(product))
}

func TestApplyRoundsTheProductAndTheSumSeparately(t *testing.T) {
	const factor = float32(0.0012345)
	for _, parameterCount := range []int{1, 7, 8, 1031, chunkLength, 2*chunkLength + 13} {
		version := createVersion(t, parameterCount)
		expected := make([]float32, parameterCount)
		for index := range expected {
			expected[index] = applyInFloat64(version.source[index], version.sums[index], factor)
		}
		for _, destination := range [][]float32{make([]float32, parameterCount), version.source} {
			actual, err := ApplyDelta(version.partitioning, destination, version.source, iotest.HalfReader(bytes.NewReader(version.delta)), factor)
			require.NoError(t, err)
			require.True(t, bytes.Equal(ViewBytes(expected), ViewBytes(destination)))
			require.Equal(t, ComputeDigest(version.partitioning, expected), actual)
		}
	}
}

func TestApplyReportsErrors(t *testing.T) {
	version := createVersion(t, 1000)
	p, values := version.partitioning, version.source
	_, err := ApplyDelta(p, values[1:], values, bytes.NewReader(version.delta), 1)
	require.ErrorContains(t, err, "999 values")
	// A download reports a wrong digest in place of io.EOF.
	errDownload := errors.New("download failed")
	for _, length := range []int{0, len(version.delta) / 2, len(version.delta)} {
		_, err = ApplyDelta(p, values, values, io.MultiReader(bytes.NewReader(version.delta[:length]), iotest.ErrReader(errDownload)), 1)
		require.ErrorIs(t, err, errDownload)
	}
}

func TestDigestDependsOnEveryChunk(t *testing.T) {
	version := createVersion(t, 2*chunkLength+1)
	original := ComputeDigest(version.partitioning, version.source)
	for _, index := range []int{0, chunkLength, 2 * chunkLength} {
		changed := slices.Clone(version.source)
		changed[index] = -changed[index]
		require.NotEqual(t, original, ComputeDigest(version.partitioning, changed))
	}
}

func FuzzCheckpoint(f *testing.F) {
	values := []float32{1, -0.5, 3e-40}
	var checkpoint bytes.Buffer
	require.NoError(f, WriteCheckpoint(&checkpoint, values))
	require.EqualValues(f, GetCheckpointSize(len(values)), checkpoint.Len())
	decoded := make([]float32, len(values))
	require.NoError(f, ReadCheckpoint(bytes.NewReader(checkpoint.Bytes()), decoded))
	require.Equal(f, values, decoded)
	for length := range checkpoint.Len() + 1 {
		f.Add(checkpoint.Bytes()[:length])
	}
	f.Add(append(checkpoint.Bytes(), 0))
	// Only the bytes that WriteCheckpoint produces are accepted.
	f.Fuzz(func(t *testing.T, input []byte) {
		if ReadCheckpoint(bytes.NewReader(input), decoded) == nil {
			var rewritten bytes.Buffer
			require.NoError(t, WriteCheckpoint(&rewritten, decoded))
			require.Equal(t, input, rewritten.Bytes())
		}
	})
}

// BenchmarkVersion is meant to run with GOMAXPROCS=2 (agent) and GOMAXPROCS=4 (coordinator).
func BenchmarkVersion(b *testing.B) {
	shapes := codectest.ListLoRAShapes(153, 32, 4096)
	sums := codectest.GenerateSums(shapes, 1.5, 1)
	p, err := codec.NewPartitioning(len(sums))
	require.NoError(b, err)
	delta, err := codec.EncodeDelta(p, sums)
	require.NoError(b, err)
	values := slices.Repeat([]float32{0.01}, len(sums))
	b.Run("apply", func(b *testing.B) {
		for b.Loop() {
			_, err := ApplyDelta(p, values, values, bytes.NewReader(delta), 1e-6)
			require.NoError(b, err)
		}
	})
	b.Run("digest", func(b *testing.B) {
		for b.Loop() {
			ComputeDigest(p, values)
		}
	})
	b.Run("copy", func(b *testing.B) { // The memory roofline of one core.
		destination := slices.Clone(values)
		for b.Loop() {
			copy(destination, values)
		}
	})
}

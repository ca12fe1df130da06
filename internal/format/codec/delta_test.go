package codec_test

import (
	"bytes"
	_ "embed"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
)

//go:embed testdata/delta-format-1.bin
var denseDelta []byte

func encodeDelta(t require.TestingT, sums []int32) []byte {
	delta, err := codec.EncodeDelta(newPartitioning(t, len(sums)), sums)
	require.NoError(t, err)
	return delta
}

func requireDeltaRoundTrip(t require.TestingT, sums []int32) {
	p, delta := newPartitioning(t, len(sums)), encodeDelta(t, sums)
	require.LessOrEqual(t, int64(len(delta)), p.GetMaximumEncodedSize())
	decoded, err := codectest.DecodeDelta(p, delta)
	require.NoError(t, err)
	require.True(t, slices.Equal(sums, decoded), "sums differ")
}

func TestDeltaRoundTrip(t *testing.T) {
	drawShape := rapid.Custom(func(t *rapid.T) []int {
		shape := []int{rapid.SampledFrom([]int{1, 2, 7, 8, 16, 33, 64, 67, 130}).Draw(t, "rank"), rapid.IntRange(1, 1500).Draw(t, "width")}
		if rapid.Bool().Draw(t, "isTransposed") {
			slices.Reverse(shape)
		}
		return shape
	})
	rapid.Check(t, func(t *rapid.T) {
		shapes := rapid.SliceOfN(drawShape, 1, 5).Draw(t, "shapes")
		sums := codectest.GenerateSums(shapes, rapid.SampledFrom([]float64{0, 0.1, 2, 40, 3000, 1e7}).Draw(t, "scale"), rapid.Uint64().Draw(t, "seed"))
		for _, outlier := range rapid.SliceOf(rapid.Int32()).Draw(t, "outliers") {
			sums[rapid.IntRange(0, len(sums)-1).Draw(t, "index")] = outlier
		}
		requireDeltaRoundTrip(t, sums)
		decoded := make([]int32, len(sums))
		require.NoError(t, codec.DecodeBlock(decoded, codec.AppendBlock(nil, sums)))
		require.True(t, slices.Equal(sums, decoded), "sums differ")
	})
}

func TestDeltaRoundTripOfUnusualSums(t *testing.T) {
	requireDeltaRoundTrip(t, codectest.GenerateSums([][]int{{1, 2*codec.MaximumBlockLength + 1}}, 1, 1))
	for _, sum := range []int32{0, 1, 127, -128, 32767, -32768, 32768, math.MaxInt32, math.MinInt32} {
		requireDeltaRoundTrip(t, slices.Repeat([]int32{sum}, 4096))
	}
}

func TestEncodeDeltaRefusesWrongSizes(t *testing.T) {
	p := newPartitioning(t, 6)
	_, err := codec.EncodeDelta(p, make([]int32, 5))
	require.ErrorContains(t, err, "5 sums, expected 6")
}

func computeEntropy(sums []int32) (bitsPerSum float64) {
	counts := map[int32]float64{}
	for _, sum := range sums {
		counts[sum]++
	}
	for _, count := range counts {
		bitsPerSum -= count / float64(len(sums)) * math.Log2(count/float64(len(sums)))
	}
	return bitsPerSum
}

func TestDeltaSizeIsNearTheEntropyOfIndependentSums(t *testing.T) {
	for _, scale := range []float64{0, 0.12, 0.25, 2, 12} {
		sums := codectest.GenerateSums([][]int{{1, 1 << 21}}, scale, 1)
		bitsPerSum, entropy := 8*float64(len(encodeDelta(t, sums)))/float64(len(sums)), computeEntropy(sums)
		t.Logf("scale %v: %.4f bits per sum, entropy %.4f", scale, bitsPerSum, entropy)
		require.Less(t, bitsPerSum, 1.015*entropy+0.01)
	}
}

// The stored delta has a transposed matrix, and predicted rows.
func TestADeltaOfFormatVersion1Decodes(t *testing.T) {
	expected := codectest.GenerateSums([][]int{{5, 500}, {625, 4}}, 0.7, 1)
	expected[17] = math.MinInt32
	decoded, err := codectest.DecodeDelta(newPartitioning(t, len(expected)), denseDelta)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}

func TestReadDeltaDecodesBeforeTheLastByteArrives(t *testing.T) {
	sums := make([]int32, codec.MaximumBlockLength+1)
	delta := encodeDelta(t, sums)
	reader, writer := io.Pipe()
	var visitedCount atomic.Int64
	done := make(chan error)
	p := newPartitioning(t, len(sums))
	go func() {
		done <- codec.ReadDelta(p, reader, func(_ int, part []int32) { visitedCount.Add(int64(len(part))) })
	}()
	_, err := writer.Write(delta[:len(delta)-1])
	require.NoError(t, err)
	require.Eventually(t, func() bool { return visitedCount.Load() == codec.MaximumBlockLength }, time.Minute, time.Millisecond)
	require.NoError(t, writer.Close())
	require.ErrorIs(t, <-done, io.ErrUnexpectedEOF)
}

func listSeedDeltas(t require.TestingT) (deltas [][]byte) {
	shapes := [][]int{{5, 500}, {625, 4}}
	sums := codectest.GenerateSums(shapes, 0.7, 1)
	sums[17] = math.MinInt32
	sparse := slices.Clone(sums)
	clear(sparse[codec.StripeLength : 4*codec.StripeLength])
	return [][]byte{encodeDelta(t, sparse), encodeDelta(t, make([]int32, fuzzParameterCount)), denseDelta, encodeDelta(t, codectest.GenerateSums(shapes, 0.15, 2))}
}

func requireValidOrMalformed(t require.TestingT, err error) {
	if err != nil {
		require.ErrorIs(t, err, codec.ErrMalformed)
	}
}

func TestDamagedDeltasAreRefusedOrValid(t *testing.T) {
	p := newPartitioning(t, fuzzParameterCount)
	for _, delta := range listSeedDeltas(t) {
		_, err := codectest.DecodeDelta(p, append(slices.Clone(delta), 0))
		require.ErrorContains(t, err, "bytes after its last block")
		for position := range delta {
			_, err := codectest.DecodeDelta(p, delta[:position])
			require.ErrorIs(t, err, codec.ErrMalformed)
			damaged := slices.Clone(delta)
			damaged[position] ^= 1 << (position % 8)
			_, err = codectest.DecodeDelta(p, damaged)
			requireValidOrMalformed(t, err)
		}
	}
}

func FuzzDelta(f *testing.F) {
	for _, delta := range listSeedDeltas(f) {
		f.Add(delta)
	}
	p := newPartitioning(f, fuzzParameterCount)
	f.Fuzz(func(t *testing.T, delta []byte) {
		_, err := codectest.DecodeDelta(p, delta)
		requireValidOrMalformed(t, err)
	})
}

func FuzzBlock(f *testing.F) {
	const headerSizes = 5 + 8
	for _, delta := range listSeedDeltas(f) {
		f.Add(delta[headerSizes:], uint16(fuzzParameterCount))
	}
	f.Fuzz(func(t *testing.T, block []byte, length uint16) {
		requireValidOrMalformed(t, codec.DecodeBlock(make([]int32, length), block))
	})
}

func BenchmarkDelta(b *testing.B) {
	shapes := codectest.ListLoRAShapes(153, 32, 4096)
	sums := codectest.GenerateSums(shapes, 1.5, 1)
	p, delta := newPartitioning(b, len(sums)), encodeDelta(b, sums)
	block := codec.AppendBlock(nil, sums[:codec.MaximumPartitionLength])
	sparseSums, _ := generateSparseSums(p, 7)
	sparseDelta := encodeDelta(b, sparseSums)
	partition := make([]int32, codec.MaximumPartitionLength)
	for _, operation := range []struct {
		name     string
		sumCount int
		run      func()
	}{
		{"encode", len(sums), func() { encodeDelta(b, sums) }},
		{"decode", len(sums), func() { require.NoError(b, codec.ReadDelta(p, bytes.NewReader(delta), func(int, []int32) {})) }},
		{"encode-sparse", len(sums), func() { encodeDelta(b, sparseSums) }},
		{"decode-sparse", len(sums), func() { require.NoError(b, codec.ReadDelta(p, bytes.NewReader(sparseDelta), func(int, []int32) {})) }},
		{"encode-partition", len(partition), func() { codec.AppendBlock(block[:0], sums[:len(partition)]) }},
		{"decode-partition", len(partition), func() { require.NoError(b, codec.DecodeBlock(partition, block)) }},
		{"checksum-partition", p.GetPartitionLength(0), func() { p.MeasurePartition(0, partition[:p.GetPartitionLength(0)]) }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				operation.run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*operation.sumCount), "ns/sum")
		})
	}
}

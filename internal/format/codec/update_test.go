package codec_test

import (
	"bytes"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
)

func drawUpdate(t *rapid.T) (*codec.Partitioning, codec.Entries) {
	parameterCount := rapid.OneOf(rapid.IntRange(1, 3000), rapid.IntRange(1, 9_000_000)).Draw(t, "parameterCount")
	if rapid.Bool().Draw(t, "isSynthetic") {
		return newPartitioning(t, parameterCount), codectest.Workload{
			ParameterCount: parameterCount,
			Density:        rapid.Float64Range(1, 20_000).Draw(t, "entryCount") / float64(parameterCount),
			MeanExcess:     rapid.SampledFrom([]float64{0, 0.1, 2, 50_000}).Draw(t, "meanExcess"),
		}.GenerateEntries(rapid.Uint64().Draw(t, "seed"))
	}
	indices := rapid.SliceOf(rapid.Uint32Range(0, uint32(parameterCount-1))).Draw(t, "indices")
	slices.Sort(indices)
	entries := codec.Entries{Indices: slices.Compact(indices)}
	for range entries.Indices {
		level := rapid.Int32Range(1, codec.MaximumLevel).Draw(t, "magnitude") * rapid.SampledFrom([]int32{1, -1}).Draw(t, "sign")
		entries.Levels = append(entries.Levels, level)
	}
	return newPartitioning(t, parameterCount), entries
}

func requireEqualEntries(t require.TestingT, expected, actual codec.Entries) {
	require.True(t, slices.Equal(expected.Indices, actual.Indices), "indices differ")
	require.True(t, slices.Equal(expected.Levels, actual.Levels), "levels differ")
}

// requireConsistentDecoders checks that admission, decoding and the merge agree on a valid payload.
func requireConsistentDecoders(t require.TestingT, p *codec.Partitioning, payload []byte) codec.Entries {
	entries, err := codec.DecodeUpdate(p, payload)
	require.NoError(t, err)
	expected := codec.Summary{EntryCount: len(entries.Levels)}
	expectedSums := make([]int32, p.GetParameterCount())
	for position, level := range entries.Levels {
		expected.MaximumLevel = max(expected.MaximumLevel, level, -level)
		expected.SquaredNorm += uint64(int64(level) * int64(level))
		expectedSums[entries.Indices[position]] = level
	}
	update, err := codec.ParseUpdate(p, payload)
	require.NoError(t, err)
	var decoder codec.SegmentDecoder
	sums := make([]int32, p.GetParameterCount())
	for partition := range p.GetPartitionCount() {
		local := make([]int32, p.GetPartitionLength(partition))
		_, err := decoder.AddSegment(local, update, partition)
		require.NoError(t, err)
		expected.Checksum += p.MeasurePartition(partition, local).Checksum
		p.ScatterPartition(partition, sums, local)
	}
	require.True(t, slices.Equal(expectedSums, sums), "merged sums differ")
	summary, err := codec.InspectUpdate(p, payload)
	require.NoError(t, err)
	require.Equal(t, expected, summary)
	return entries
}

func TestUpdateThatNeedsSeveralCoresIsInspectedCompletely(t *testing.T) {
	workload := codectest.Workload{ParameterCount: 6_000_000, Density: 0.3, MeanExcess: 5000}
	p := newPartitioning(t, workload.ParameterCount)
	payload := encodeUpdate(t, p, workload.GenerateEntries(1))
	require.Greater(t, len(payload), codec.InspectionSize)
	requireConsistentDecoders(t, p, payload)
	clear(payload[len(payload)-100:])
	_, err := codec.InspectUpdate(p, payload)
	require.ErrorIs(t, err, codec.ErrMalformed)
}

func TestUpdateRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, entries := drawUpdate(t)
		payload := encodeUpdate(t, p, entries)
		require.LessOrEqual(t, int64(len(payload)), p.GetMaximumEncodedSize())
		requireEqualEntries(t, entries, requireConsistentDecoders(t, p, payload))
	})
}

func TestUpdateSlicesAddUpToTheUpdate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, entries := drawUpdate(t)
		payload := encodeUpdate(t, p, entries)
		expected, err := codec.InspectUpdate(p, payload)
		require.NoError(t, err)
		file, err := codec.OpenUpdateFile(p, io.NewSectionReader(bytes.NewReader(payload), 0, int64(len(payload))))
		require.NoError(t, err)
		counts, err := file.CountEntries()
		require.NoError(t, err)
		var halves [2][]int
		var expectedCounts [2]int
		for partition, count := range counts {
			half := rapid.IntRange(0, 1).Draw(t, "half")
			halves[half], expectedCounts[half] = append(halves[half], partition), expectedCounts[half]+count
		}
		for half, partitions := range halves {
			slice, err := file.AppendSlice(nil, partitions)
			require.NoError(t, err)
			summary, err := codec.InspectUpdate(p, slice)
			require.Equal(t, expectedCounts[half], summary.EntryCount)
			require.NoError(t, err)
			expected.EntryCount -= summary.EntryCount
			expected.Checksum -= summary.Checksum
		}
		require.Zero(t, expected.EntryCount)
		require.Zero(t, expected.Checksum)
	})
}

func TestLargestGapAndLevelRoundTrip(t *testing.T) {
	p := newPartitioning(t, 64*codec.MaximumPartitionLength)
	entries := codec.Entries{Indices: []uint32{p.GetFlatIndex(0, codec.MaximumPartitionLength-1)}, Levels: []int32{-codec.MaximumLevel}}
	requireEqualEntries(t, entries, requireConsistentDecoders(t, p, encodeUpdate(t, p, entries)))
}

func TestEncodeUpdateRefusesInvalidEntries(t *testing.T) {
	cases := map[string]codec.Entries{
		"2 indices but 1 levels":   {Indices: []uint32{1, 2}, Levels: []int32{1}},
		"index 2 at position 1":    {Indices: []uint32{2, 2}, Levels: []int32{1, 1}},
		"index 10 at position 0":   {Indices: []uint32{10}, Levels: []int32{1}},
		"level 0 at index 1":       {Indices: []uint32{1}, Levels: []int32{0}},
		"level 32768 at index 1":   {Indices: []uint32{1}, Levels: []int32{codec.MaximumLevel + 1}},
		"level -2147483648 at ind": {Indices: []uint32{1}, Levels: []int32{math.MinInt32}},
	}
	for expectedMessage, entries := range cases {
		_, err := codec.EncodeUpdate(newPartitioning(t, 10), entries)
		require.ErrorContains(t, err, expectedMessage)
	}
}

// checkUpdateDecoders requires that all decoders refuse payload, or that all accept the same valid entries.
func checkUpdateDecoders(t require.TestingT, p *codec.Partitioning, payload []byte) {
	_, err := codec.InspectUpdate(p, payload)
	if err != nil {
		require.ErrorIs(t, err, codec.ErrMalformed)
		_, err = codec.DecodeUpdate(p, payload)
		require.ErrorIs(t, err, codec.ErrMalformed)
		if file, err := codec.OpenUpdateFile(p, io.NewSectionReader(bytes.NewReader(payload), 0, int64(len(payload)))); err == nil {
			_, err = file.AppendSlice(nil, []int{0, 2}) // It does not validate segments.
			require.NoError(t, err)
		}
		return
	}
	encodeUpdate(t, p, requireConsistentDecoders(t, p, payload))
}

const fuzzParameterCount = 5000

// listSeedUpdates ends with an update whose segments span two of the decoder's chunks.
func listSeedUpdates(t require.TestingT) (payloads [][]byte) {
	for _, workload := range []codectest.Workload{{Density: 1e-9}, {Density: 0.01, MeanExcess: 1}, {Density: 0.002, MeanExcess: 30_000}, {Density: 0.1}, {Density: 0.3}} {
		workload.ParameterCount = fuzzParameterCount
		payloads = append(payloads, encodeUpdate(t, newPartitioning(t, fuzzParameterCount), workload.GenerateEntries(1)))
	}
	return payloads
}

func TestDamagedUpdatesAreRefusedOrValid(t *testing.T) {
	p := newPartitioning(t, fuzzParameterCount)
	for _, payload := range listSeedUpdates(t) {
		for length := range payload {
			_, err := codec.InspectUpdate(p, payload[:length])
			require.ErrorIs(t, err, codec.ErrMalformed)
		}
		_, err := codec.InspectUpdate(p, append(slices.Clone(payload), 0))
		require.ErrorIs(t, err, codec.ErrMalformed)
		_, err = codec.InspectUpdate(newPartitioning(t, fuzzParameterCount+1), payload)
		require.ErrorContains(t, err, "is for 5000 parameters, expected 5001")
		for bit := range 8 * len(payload) {
			damaged := slices.Clone(payload)
			damaged[bit/8] ^= 1 << (bit % 8)
			checkUpdateDecoders(t, p, damaged)
		}
	}
}

func FuzzUpdate(f *testing.F) {
	for _, payload := range listSeedUpdates(f) {
		f.Add(payload)
	}
	p := newPartitioning(f, fuzzParameterCount)
	f.Fuzz(func(t *testing.T, payload []byte) { checkUpdateDecoders(t, p, payload) })
}

func computeBinaryEntropy(probability float64) float64 {
	if probability == 0 || probability == 1 {
		return 0
	}
	return -probability*math.Log2(probability) - (1-probability)*math.Log2(1-probability)
}

// computeEntropyPerEntry returns the bits per entry that an ideal coder with knowledge of workload needs.
func computeEntropyPerEntry(workload codectest.Workload) float64 {
	hotFraction := 0.0
	for _, hot := range workload.HotRanges {
		hotFraction += float64(hot.End-hot.Start) / float64(workload.ParameterCount)
	}
	indexBits := (1 - hotFraction) * computeBinaryEntropy(workload.Density*(1-workload.HotShare)/(1-hotFraction))
	if hotFraction > 0 {
		indexBits += hotFraction * computeBinaryEntropy(workload.Density*workload.HotShare/hotFraction)
	}
	return indexBits/workload.Density + 1 + (1+workload.MeanExcess)*computeBinaryEntropy(1/(1+workload.MeanExcess))
}

var referenceWorkload = codectest.Workload{ParameterCount: 40_000_000, Density: 0.01, MeanExcess: 0.5}

func TestUpdateSizeIsNearTheEntropy(t *testing.T) {
	const envelopeSize = 180
	cases := []struct {
		name     string
		workload codectest.Workload
		// allowedExcess is in bits per entry.
		allowedExcess float64
		byteLimit     int
	}{
		{"reference", referenceWorkload, 0.1, 533_333},
		{"light member", codectest.Workload{ParameterCount: 40_000_000, Density: 0.01, MeanExcess: 0.02}, 0.1, 533_333},
		{"heavy member", codectest.Workload{ParameterCount: 40_000_000, Density: 0.01, MeanExcess: 20}, 0.15, math.MaxInt},
		{"small adapter", codectest.Workload{ParameterCount: 2_359_296, Density: 0.01, MeanExcess: 0.3}, 0.3, 31_400},
		{"3% density", codectest.Workload{ParameterCount: 2_359_296, Density: 0.03, MeanExcess: 0.5}, 0.15, 94_371},
		{"hot layers", codectest.Workload{
			ParameterCount: 40_000_000, Density: 0.01, MeanExcess: 0.5, HotShare: 0.9,
			HotRanges: codectest.ListPeriodicRanges(5_000_000, 40_000_000, 20_000_000, 1_250_000),
		}, 0.15, 533_333},
		{"hot rows", codectest.Workload{
			ParameterCount: 40_000_000, Density: 0.01, MeanExcess: 0.5, HotShare: 0.9,
			HotRanges: codectest.ListPeriodicRanges(0, 40_000_000, 16*4096, 4096),
		}, 0.25, 533_333},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			entries := testCase.workload.GenerateEntries(1)
			size := len(encodeUpdate(t, newPartitioning(t, testCase.workload.ParameterCount), entries))
			bitsPerEntry, entropy := 8*float64(size)/float64(len(entries.Levels)), computeEntropyPerEntry(testCase.workload)
			t.Logf("%d entries, %d bytes, %.3f bits per entry, entropy %.3f", len(entries.Levels), size, bitsPerEntry, entropy)
			require.Less(t, bitsPerEntry, entropy+testCase.allowedExcess)
			require.LessOrEqual(t, size+envelopeSize, testCase.byteLimit)
		})
	}
}

func BenchmarkUpdate(b *testing.B) {
	workload := codectest.Workload{ParameterCount: 40_000_000, Density: 0.04, MeanExcess: 0.2} // 100 times smaller than float32
	p, entries := newPartitioning(b, workload.ParameterCount), workload.GenerateEntries(1)
	payload := encodeUpdate(b, p, entries)
	for _, operation := range []struct {
		name string
		run  func() (any, error)
	}{
		{"encode", func() (any, error) { return codec.EncodeUpdate(p, entries) }},
		{"inspect", func() (any, error) { return codec.InspectUpdate(p, payload) }},
		{"decode", func() (any, error) { return codec.DecodeUpdate(p, payload) }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			for b.Loop() {
				_, err := operation.run()
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(entries.Levels)), "ns/entry")
		})
	}
}

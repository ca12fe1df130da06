package weights

import (
	"bytes"
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sparsemerge/internal/format/codec"
)

func drawNormalValues(random *rand.Rand, length int, scale float64) []float32 {
	values := make([]float32, length)
	for index := range values {
		values[index] = float32(scale * random.NormFloat64())
	}
	return values
}

// drawSums returns sums of the given root mean square in the partitions of one phase.
func drawSums(p *codec.Partitioning, random *rand.Rand, period, phase int, scale float64) []int32 {
	sums := make([]int32, p.GetParameterCount())
	for index := range sums {
		if p.GetStripePartition(index/codec.StripeLength)%period == phase {
			sums[index] = int32(math.Round(scale * random.NormFloat64()))
		}
	}
	return sums
}

func joinParts(parts [][]byte) *bytes.Reader { return bytes.NewReader(bytes.Join(parts, nil)) }

// Differences, keyframes and the differences between keyframes all lead to the rounding of the exact version, at any ratio of weights to grids.
func TestEveryWayLeadsToTheRoundedVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		p, err := codec.NewPartitioning(rapid.IntRange(1, 9000).Draw(t, "parameterCount"))
		require.NoError(t, err)
		version := drawNormalValues(random, p.GetParameterCount(), rapid.SampledFrom([]float64{0, 1e-3, 1, 1e6}).Draw(t, "scale"))
		exact, preview, expected := slices.Clone(version), slices.Clone(version), make([]float32, len(version))
		var previousGrids Grids
		var keyframe [][]byte
		for phase := range 3 {
			grids := Grids(rapid.SliceOfN(rapid.SampledFrom([]float32{1e-12, 3e-6, 1e-3, 0.0013, 7}), 1, 3).Draw(t, "grids"))
			sums, previousPreview := drawSums(p, random, 3, phase, 5), slices.Clone(preview)
			difference, err := AddSums(p, version, sums, 2e-4, previousGrids, grids)
			require.NoError(t, err)
			addScaledSums(exact, exact, sums, 2e-4)
			require.Equal(t, ComputeDigest(p, exact), ComputeDigest(p, version))
			previewDigest := RoundVersion(p, nil, version, grids)
			require.Equal(t, RoundVersion(p, expected, exact, grids), previewDigest)
			for index, value := range exact {
				grid := float64(grids.getRounder(p, index).grid)
				if limit := grid/2 + 3e-7*(grid+math.Abs(float64(value))); math.Abs(float64(expected[index])-float64(value)) > limit {
					t.Fatalf("the preview of %g on the grid %g is %g", value, grid, expected[index])
				}
			}
			requireResult := func(values []float32, difference [][]byte) {
				actual, err := ApplyDifference(p, values, joinParts(difference), grids)
				require.NoError(t, err)
				require.Equal(t, previewDigest, actual)
				require.Equal(t, expected, values)
			}
			requireResult(preview, difference)
			if keyframe != nil {
				difference, err := EncodeDifference(p, version, grids, joinParts(keyframe), previousGrids)
				require.NoError(t, err)
				requireResult(previousPreview, difference)
			}
			keyframe, err = EncodeDifference(p, version, grids, nil, nil)
			require.NoError(t, err)
			requireResult(make([]float32, len(version)), keyframe)
			previousGrids = grids
		}
	})
}

// AddSums skips stripes without sums. One extreme value in such a stripe must give the bytes of a pass that skips nothing.
func TestSkippedStripesChangeNoResult(t *testing.T) {
	p, err := codec.NewPartitioning(chunkLength + 2*codec.StripeLength + 5)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 0))
	initial, sums := drawNormalValues(random, p.GetParameterCount(), 1), drawSums(p, random, 4, 0, 5)
	for _, grid := range []float32{1e-20, 0.0013, 1e35} {
		for _, factor := range []float32{2e-4, -2e-4, float32(math.Inf(1))} {
			version, grids := slices.Clone(initial), Grids{grid}
			extremes := []float32{
				math.Float32frombits(1 << 31), math.Float32frombits(0x7f80_0001), float32(math.Inf(-1)), math.MaxFloat32, math.SmallestNonzeroFloat32,
				grid * stableLevelLimit, -grid * 3.3e6, grid * 7.7e6, grid * 1.3e7, grid * 1e9,
			}
			for stripe := range len(version) / codec.StripeLength {
				version[stripe*codec.StripeLength+random.IntN(codec.StripeLength)] = extremes[stripe%len(extremes)]
			}
			exact, preview := slices.Clone(version), make([]float32, len(version))
			RoundVersion(p, preview, version, grids)
			addScaledSums(exact, exact, sums, factor)
			expected, err := codec.EncodeLevels(p, nil, func(_ int, levels []int32) { grids.getRounder(p, 0).subtractLevels(levels, preview, exact) })
			require.NoError(t, err)

			actual, err := AddSums(p, version, sums, factor, grids, grids)
			require.NoError(t, err)
			require.True(t, slices.EqualFunc(expected, actual, bytes.Equal), "the difference for grid %g and factor %g", grid, factor)
			exactDigest, previewDigest := ComputeDigests(p, version, grids)
			require.Equal(t, ComputeDigest(p, exact), exactDigest, "grid %g, factor %g", grid, factor)
			require.Equal(t, ComputeDigest(p, preview), previewDigest, "grid %g, factor %g", grid, factor)
		}
	}
}

func computeEntropyBytes(t *testing.T, p *codec.Partitioning, encoded [][]byte) float64 {
	levels, counts, total, entropy := make([]int32, p.GetParameterCount()), map[int32]float64{}, 0.0, 0.0
	require.NoError(t, codec.ReadLevels(p, joinParts(encoded), func(start int, part []int32) { copy(levels[start:], part) }))
	for stripe := range slices.Chunk(levels, codec.StripeLength) {
		if slices.Min(stripe) != 0 || slices.Max(stripe) != 0 {
			for _, level := range stripe {
				counts[level]++
				total++
			}
		}
	}
	for _, count := range counts {
		entropy -= count * math.Log2(count/total) / 8
	}
	return entropy
}

func TestDifferencesAndKeyframesAreWithinThreePercentOfTheirEntropy(t *testing.T) {
	p, err := codec.NewPartitioning(codec.LevelBlockLength + 300_000)
	require.NoError(t, err)
	for _, levelScale := range []float64{10, 100, 3000} {
		random, grids := rand.New(rand.NewPCG(1, 0)), Grids{15}
		version := drawNormalValues(random, p.GetParameterCount(), 15*levelScale)
		preview := slices.Clone(version)
		RoundVersion(p, preview, preview, grids)
		difference, err := AddSums(p, version, drawSums(p, random, 4, 1, 10), 1, grids, grids)
		require.NoError(t, err)
		actual, err := ApplyDifference(p, preview, joinParts(difference), grids)
		require.NoError(t, err)
		require.Equal(t, RoundVersion(p, nil, version, grids), actual)
		keyframe, err := EncodeDifference(p, version, grids, nil, nil)
		require.NoError(t, err)
		for _, encoded := range [][][]byte{difference, keyframe} {
			size, entropy := float64(joinParts(encoded).Len()), computeEntropyBytes(t, p, encoded)
			t.Logf("level scale %g: %.3f bits per parameter, %.3f of the entropy", levelScale, 8*size/float64(len(version)), size/entropy)
			require.InEpsilon(t, entropy, size, 0.03)
		}
	}
}

func TestCompressedCheckpointIsLossless(t *testing.T) {
	values := drawNormalValues(rand.New(rand.NewPCG(1, 0)), 2*SegmentLength+5, 1)
	var content bytes.Buffer
	require.NoError(t, WriteCompressedCheckpoint(&content, values))
	actual := make([]float32, len(values))
	require.Error(t, ReadCompressedCheckpoint(bytes.NewReader(content.Bytes()[:content.Len()-1]), actual))
	require.NoError(t, ReadCompressedCheckpoint(&content, actual))
	require.Equal(t, values, actual)
}

func FuzzDifference(f *testing.F) {
	p, err := codec.NewPartitioning(3000)
	require.NoError(f, err)
	for _, scale := range []float64{1, 1000} {
		keyframe, err := EncodeDifference(p, drawNormalValues(rand.New(rand.NewPCG(1, 0)), 3000, scale), Grids{1}, nil, nil)
		require.NoError(f, err)
		content := bytes.Join(keyframe, nil)
		f.Add(content)
		f.Add(content[:len(content)/2])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		values := make([]float32, 3000)
		if actual, err := ApplyDifference(p, values, bytes.NewReader(content), Grids{1}); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
		} else {
			require.Equal(t, ComputeDigest(p, values), actual)
		}
	})
}

var benchmarkParameterCount = flag.Int("parameters", 40_000_000, "parameter count of BenchmarkPreview")

func getCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

// BenchmarkPreview measures the work of the leader, a follower and a member on one round with a partition period of 4.
func BenchmarkPreview(b *testing.B) {
	p, err := codec.NewPartitioning(*benchmarkParameterCount)
	require.NoError(b, err)
	random, grids := rand.New(rand.NewPCG(1, 0)), Grids{9}
	version, sums := drawNormalValues(random, p.GetParameterCount(), 200), drawSums(p, random, 4, 0, 6)
	var difference [][]byte
	var delta []byte
	var refinement bytes.Buffer
	var keyframe [][]byte
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"encode_delta", func() (err error) { delta, err = codec.EncodeDelta(p, sums); return err }},
		{"add_sums_without_preview", func() (err error) { _, err = AddSums(p, version, sums, 1, nil, nil); return err }},
		{"add_sums", func() (err error) { difference, err = AddSums(p, version, sums, -1, grids, grids); return err }},
		{"hash_version_and_preview", func() error { ComputeDigests(p, version, grids); return nil }},
		{"apply_delta", func() (err error) { _, err = ApplyDelta(p, version, version, bytes.NewReader(delta), 1); return err }},
		{"encode_keyframe", func() (err error) { keyframe, err = EncodeDifference(p, version, grids, nil, nil); return err }},
		{"encode_from_keyframe", func() (err error) {
			_, err = EncodeDifference(p, version, grids, joinParts(keyframe), grids)
			return err
		}},
		{"compress_checkpoint", func() error { return WriteCompressedCheckpoint(io.Discard, version) }},
		{"write_refinement", func() error { refinement.Reset(); return WriteRefinement(p, &refinement, version, grids) }},
		{"round_and_apply_refinement", func() (err error) {
			RoundVersion(p, version, version, grids)
			_, err = ApplyRefinement(p, version, bytes.NewReader(refinement.Bytes()))
			return err
		}},
		{"apply_difference", func() (err error) {
			_, err = ApplyDifference(p, version, joinParts(difference), grids)
			return err
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			startSeconds := getCPUSeconds(b)
			for b.Loop() {
				require.NoError(b, step.run())
			}
			b.ReportMetric((getCPUSeconds(b)-startSeconds)/float64(b.N), "cpu-s/op")
		})
	}
}

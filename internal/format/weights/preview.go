package weights

import (
	"io"
	"math"
	"slices"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/parallel"
)

// Grids define a preview: partition p is rounded to multiples of Grids[p mod len(Grids)]. Without any, nothing is rounded.
type Grids []float32

// Adding roundingOffset rounds a float32 to an integer, its level, which is the difference of the bit patterns. Above 2^22
// that difference is no longer the integer, but still identifies the sum. So no value overflows its level.
const (
	roundingOffset float32 = 3 << 22
	offsetBits             = 0x4b40_0000
	// Below stableLevelLimit, three float32 roundings move a level by less than a half.
	stableLevelLimit = 1 << 20
)

// rounder converts between the values and the levels of one grid. The explicit conversions forbid fused multiply-adds.
type rounder struct{ grid, inverse float32 }

func (g Grids) getRounder(p *codec.Partitioning, index int) rounder {
	grid := g[p.GetStripePartition(index/codec.StripeLength)%len(g)]
	return rounder{grid, 1 / grid}
}

func (r rounder) getLevel(value float32) int32 {
	return int32(math.Float32bits(float32(value*r.inverse)+roundingOffset) - offsetBits)
}

func (r rounder) getValue(level int32) float32 {
	return float32((math.Float32frombits(uint32(level)+offsetBits) - roundingOffset) * r.grid)
}

// roundStripe sets destination to the preview of source, which is the stripe at start. isStable means that the levels are
// small enough for the preview to have the same ones.
func (g Grids) roundStripe(p *codec.Partitioning, start int, destination, source []float32) (isStable bool) {
	if destination = destination[:len(source)]; len(g) == 0 {
		copy(destination, source)
		return false
	}
	r, union := g.getRounder(p, start), uint32(0)
	for index, value := range source {
		sum := float32(value*r.inverse) + roundingOffset
		destination[index], union = float32((sum-roundingOffset)*r.grid), union|(math.Float32bits(sum)-(offsetBits-stableLevelLimit))
	}
	return union < 2*stableLevelLimit
}

// visitStripes calls visit with the bounds of each stripe from start to end.
func visitStripes(start, end int, visit func(start, end int)) {
	for ; start < end; start += codec.StripeLength {
		visit(start, min(start+codec.StripeLength, end))
	}
}

// visitChunks calls visit with the index and the bounds of each chunk from start to end.
func visitChunks(start, end int, visit func(index, start, end int)) {
	for ; start < end; start += chunkLength {
		visit(start/chunkLength, start, min(start+chunkLength, end))
	}
}

// RoundVersion sets destination to the preview of version, and returns its digest. destination may be version, or nil.
func RoundVersion(p *codec.Partitioning, destination, version []float32, grids Grids) digest.Digest {
	chunkDigests := make([]digest.Digest, countChunks(len(version)))
	_ = parallel.RunTasks(len(chunkDigests), func(buffer *[]float32, index int) error { // No task fails.
		source, chunkStart := getChunk(version, index), index*chunkLength
		if destination != nil {
			*buffer = destination[chunkStart:]
		}
		*buffer = slices.Grow((*buffer)[:0], len(source))[:len(source)]
		visitStripes(0, len(source), func(start, end int) { grids.roundStripe(p, chunkStart+start, (*buffer)[start:], source[start:end]) })
		chunkDigests[index] = digest.ComputeSHA256(ViewBytes(*buffer))
		return nil
	})
	return combineDigests(p, chunkDigests)
}

// ApplyDifference moves values from one preview, or from zeros, to the preview with the given grids, and returns its digest.
// It decodes on all cores while difference is read. After an error, the content of values is undefined.
func ApplyDifference(p *codec.Partitioning, values []float32, difference io.Reader, grids Grids) (digest.Digest, error) {
	chunkDigests := make([]digest.Digest, countChunks(len(values)))
	err := codec.ReadLevels(p, difference, func(blockStart int, levels []int32) {
		visitChunks(blockStart, blockStart+len(levels), func(chunkIndex, chunkStart, chunkEnd int) {
			visitStripes(chunkStart, chunkEnd, func(start, end int) {
				grids.getRounder(p, start).addLevels(values[start:end], levels[start-blockStart:])
			})
			chunkDigests[chunkIndex] = digest.ComputeSHA256(ViewBytes(values[chunkStart:chunkEnd]))
		})
	})
	return combineDigests(p, chunkDigests), err
}

func (r rounder) addLevels(values []float32, levels []int32) {
	for index, level := range levels[:len(values)] {
		values[index] = r.getValue(r.getLevel(values[index]) + level)
	}
}

// subtractLevels is the inverse of addLevels: it sets levels so that they move preview to the rounding of version, and moves it.
func (r rounder) subtractLevels(levels []int32, preview, version []float32) {
	levels, preview = levels[:len(version)], preview[:len(version)]
	for index, value := range version {
		level := r.getLevel(value)
		levels[index], preview[index] = level-r.getLevel(preview[index]), r.getValue(level)
	}
}

// EncodeDifference returns, in consecutive parts, the difference to the preview of version from that in keyframe, whose grids
// are keyframeGrids. If keyframe is nil, the result is itself a keyframe.
func EncodeDifference(p *codec.Partitioning, version []float32, grids Grids, keyframe io.Reader, keyframeGrids Grids) ([][]byte, error) {
	return codec.EncodeLevels(p, keyframe, func(blockStart int, levels []int32) {
		var preview [codec.StripeLength]float32
		visitStripes(blockStart, blockStart+len(levels), func(start, end int) {
			if clear(preview[:]); keyframe != nil {
				keyframeGrids.getRounder(p, start).addLevels(preview[:end-start], levels[start-blockStart:])
			}
			grids.getRounder(p, start).subtractLevels(levels[start-blockStart:], preview[:], version[start:end])
		})
	})
}

// AddSums is ApplyDelta for decoded sums, without the digest. Unless grids is empty, it returns the difference from the previous
// preview to the new one, in consecutive parts.
func AddSums(p *codec.Partitioning, values []float32, sums []int32, factor float32, previousGrids, grids Grids) ([][]byte, error) {
	if len(grids) == 0 {
		parallel.RunLoop(countChunks(len(values)), func(index int) {
			chunk := getChunk(values, index)
			addScaledSums(chunk, chunk, sums[index*chunkLength:][:len(chunk)], factor)
		})
		return nil, nil
	}
	return codec.EncodeLevels(p, nil, func(blockStart int, levels []int32) {
		var preview [codec.StripeLength]float32
		visitStripes(blockStart, blockStart+len(levels), func(start, end int) {
			stripe := values[start:end]
			isStable, r := previousGrids.roundStripe(p, start, preview[:], stripe), grids.getRounder(p, start)
			addScaledSums(stripe, stripe, sums[start:end], factor) // Even a zero sum changes a negative zero.
			if !isStable || r != previousGrids.getRounder(p, start) || !codec.IsZeroStripe(sums[start:end]) {
				r.subtractLevels(levels[start-blockStart:], preview[:], stripe)
			}
		})
	})
}

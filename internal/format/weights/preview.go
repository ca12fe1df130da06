package weights

import (
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math"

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

// roundValue is getValue of getLevel.
func (r rounder) roundValue(value float32) float32 {
	return float32((float32(value*r.inverse) + roundingOffset - roundingOffset) * r.grid)
}

// roundStripe sets destination to the preview of source, which is the stripe at start.
func (g Grids) roundStripe(p *codec.Partitioning, start int, destination, source []float32) {
	if len(g) == 0 {
		copy(destination, source)
		return
	}
	r := g.getRounder(p, start)
	for destination = destination[:len(source)]; len(source) >= 8 && len(destination) >= 8; destination, source = destination[8:], source[8:] {
		destination[0], destination[1], destination[2], destination[3] = r.roundValue(source[0]), r.roundValue(source[1]), r.roundValue(source[2]), r.roundValue(source[3])
		destination[4], destination[5], destination[6], destination[7] = r.roundValue(source[4]), r.roundValue(source[5]), r.roundValue(source[6]), r.roundValue(source[7])
	}
	for index, value := range source {
		destination[index] = r.roundValue(value)
	}
}

// isStableStripe reports whether adding zeros changes neither stripe, which has the full length, nor its levels: the preview
// of a small level has the same level, and only a NaN or a negative zero changes in the sum. It tests two values at a time.
func (r rounder) isStableStripe(stripe []float32) bool {
	const pair, signs = 1<<32 + 1, 1<<63 | 1<<31
	largeBias := pair * uint64(math.MaxInt32-math.Float32bits(min(r.grid*stableLevelLimit, math.MaxFloat32/4)))
	var union uint64
	for content := ViewBytes(stripe); len(content) >= 16; content = content[16:] {
		first, second := binary.LittleEndian.Uint64(content), binary.LittleEndian.Uint64(content[8:])
		union |= (first&^signs + largeBias) | first&^(first&^signs+pair*math.MaxInt32)
		union |= (second&^signs + largeBias) | second&^(second&^signs+pair*math.MaxInt32)
	}
	return union&signs == 0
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
	parallel.RunLoop(len(chunkDigests), func(index int) { chunkDigests[index] = grids.roundChunk(p, destination, version, index, io.Discard) })
	return combineDigests(p, chunkDigests)
}

// ComputeDigests returns the digests of version and of its preview, which is zero without grids. It reads version once.
func ComputeDigests(p *codec.Partitioning, version []float32, grids Grids) (exact, preview digest.Digest) {
	if len(grids) == 0 {
		return ComputeDigest(p, version), preview
	}
	exactDigests, previewDigests := make([]digest.Digest, countChunks(len(version))), make([]digest.Digest, countChunks(len(version)))
	parallel.RunLoop(len(exactDigests), func(index int) {
		hash := sha256.New()
		previewDigests[index] = grids.roundChunk(p, nil, version, index, hash)
		hash.Sum(exactDigests[index][:0])
	})
	return combineDigests(p, exactDigests), combineDigests(p, previewDigests)
}

// roundChunk is RoundVersion for one chunk. It first writes each stripe of version to exact, which must not fail.
func (g Grids) roundChunk(p *codec.Partitioning, destination, version []float32, index int, exact io.Writer) digest.Digest {
	hash, preview := sha256.New(), make([]float32, codec.StripeLength)
	visitStripes(index*chunkLength, min((index+1)*chunkLength, len(version)), func(start, end int) {
		if destination != nil {
			preview = destination[start:]
		}
		_, _ = exact.Write(ViewBytes(version[start:end]))
		g.roundStripe(p, start, preview, version[start:end])
		hash.Write(ViewBytes(preview[:end-start]))
	})
	return digest.Digest(hash.Sum(nil))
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
	canSkip := len(previousGrids) > 0 && factor*0 == 0 // A factor that is not finite changes every value.
	return codec.EncodeLevels(p, nil, func(blockStart int, levels []int32) {
		var preview [codec.StripeLength]float32
		visitStripes(blockStart, blockStart+len(levels), func(start, end int) {
			stripe, r := values[start:end], grids.getRounder(p, start)
			if canSkip && r == previousGrids.getRounder(p, start) && codec.IsZeroStripe(sums[start:end]) && r.isStableStripe(stripe) {
				return
			}
			previousGrids.roundStripe(p, start, preview[:], stripe)
			addScaledSums(stripe, stripe, sums[start:end], factor)
			r.subtractLevels(levels[start-blockStart:], preview[:], stripe)
		})
	})
}

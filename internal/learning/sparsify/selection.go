package sparsify

import (
	"math"
	"runtime"
	"slices"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/parallel"
)

// The bits of a finite float32 without its sign, called its key here, are ordered like its absolute value.
const (
	signMask     = 1 << 31
	exponentMask = 0x7f800000
	mantissaBits = 23

	lowKeyBits = 15

	sampleCount = 1 << 16
	// sampleMultiplier is 2^64 divided by the golden ratio. Its multiples cover the index space evenly,
	// and no row length of a tensor aliases with them.
	sampleMultiplier = 0x9e3779b97f4a7c15
)

func getKey(value float32) uint32 { return math.Float32bits(value) &^ signMask }

// selection lists entries of a vector in ascending order of index.
type selection struct {
	indices []uint32
	values  []float32
}

// region is the stripes of values that begin at stripeStarts, in ascending order. Only the vector's last one is shorter.
type region struct {
	values       []float32
	stripeStarts []int
	length       int
}

func newRegion(values []float32, includesStripe func(stripe int) bool) region {
	result := region{values: values}
	for start := 0; start < len(values); start += codec.StripeLength {
		if includesStripe(start / codec.StripeLength) {
			result.stripeStarts, result.length = append(result.stripeStarts, start), result.length+len(result.getStripe(start))
		}
	}
	return result
}

func newWholeRegion(values []float32) region {
	return newRegion(values, func(int) bool { return true })
}

func (r region) getStripe(start int) []float32 {
	return r.values[start:min(start+codec.StripeLength, len(r.values))]
}

// selectLargest returns the count non-zero entries of largest magnitude, or all of them if there are fewer.
// Ties go to the lower index. The result is exact; the sample only decides how many passes it takes.
func (r region) selectLargest(count int) selection {
	indices, isComplete := r.collectCandidates(count)
	if !isComplete {
		indices = r.findLargest(count)
		return selection{indices: indices, values: gatherValues(r.values, indices)}
	}
	values := gatherValues(r.values, indices)
	positions := newWholeRegion(values).findLargest(count)
	return selection{indices: gatherValues(indices, positions), values: gatherValues(values, positions)}
}

func gatherValues[T any](values []T, positions []uint32) []T {
	result := make([]T, len(positions))
	for index, position := range positions {
		result[index] = values[position]
	}
	return result
}

// collectCandidates returns, in one parallel pass, every entry at or above a threshold that a sample puts four standard
// deviations below the count-th largest magnitude. isComplete is false if there were too few or too many such entries.
func (r region) collectCandidates(count int) (indices []uint32, isComplete bool) {
	if r.length < 4*sampleCount {
		return nil, false
	}
	sample := make([]float32, sampleCount)
	for index := range sample {
		position := int((uint64(index) * sampleMultiplier >> 32) * uint64(r.length) >> 32)
		sample[index] = r.values[r.stripeStarts[position/codec.StripeLength]+position%codec.StripeLength]
	}
	expectedRank := float64(count) * sampleCount / float64(r.length)
	rank := min(sampleCount, int(expectedRank+4*math.Sqrt(expectedRank))+8)
	threshold, _ := newWholeRegion(sample).findThreshold(rank)
	threshold = max(threshold, 1)
	candidateLimit := 2 * rank * (r.length/sampleCount + 1)

	parts := make([][]uint32, runtime.GOMAXPROCS(0))
	parallel.RunLoop(len(parts), func(part int) {
		stripeStarts := r.stripeStarts[part*len(r.stripeStarts)/len(parts) : (part+1)*len(r.stripeStarts)/len(parts)]
		parts[part] = r.findAtOrAbove(stripeStarts, threshold, candidateLimit)
	})
	indices = slices.Concat(parts...)
	return indices, len(indices) <= candidateLimit && (len(indices) >= count || threshold == 1)
}

// findAtOrAbove returns the indices in the given stripes whose key is at least threshold. It stops once it has more than limit.
func (r region) findAtOrAbove(stripeStarts []int, threshold uint32, limit int) (indices []uint32) {
	for _, start := range stripeStarts {
		for offset, value := range r.getStripe(start) {
			if getKey(value) >= threshold {
				indices = append(indices, uint32(start+offset))
			}
		}
		if len(indices) > limit {
			break
		}
	}
	return indices
}

// findLargest returns the ascending indices of the count non-zero values of largest magnitude.
func (r region) findLargest(count int) []uint32 {
	count = min(count, r.length)
	threshold, tieCount := r.findThreshold(count)
	indices := make([]uint32, 0, count)
	for _, start := range r.stripeStarts {
		for offset, value := range r.getStripe(start) {
			key := getKey(value)
			if key < threshold || key == 0 || (key == threshold && tieCount == 0) {
				continue
			}
			if key == threshold {
				tieCount--
			}
			indices = append(indices, uint32(start+offset))
		}
	}
	return indices
}

// findThreshold returns the rank-th largest key, and how many values with that key are among the rank largest.
// It is a radix selection in two passes. rank is at most r.length.
func (r region) findThreshold(rank int) (threshold uint32, tieCount int) {
	histogram := new([1 << (31 - lowKeyBits)]uint32)
	for _, start := range r.stripeStarts {
		for _, value := range r.getStripe(start) {
			histogram[getKey(value)>>lowKeyBits]++
		}
	}
	high, rank := findBucket(histogram[:], rank)
	clear(histogram[:])
	for _, start := range r.stripeStarts {
		for _, value := range r.getStripe(start) {
			if key := getKey(value); key>>lowKeyBits == high {
				histogram[key%(1<<lowKeyBits)]++
			}
		}
	}
	low, rank := findBucket(histogram[:1<<lowKeyBits], rank)
	return high<<lowKeyBits | low, rank
}

// findBucket returns the bucket that holds the rank-th largest key, and that key's rank within the bucket.
func findBucket(histogram []uint32, rank int) (uint32, int) {
	bucket := len(histogram) - 1
	for ; rank > int(histogram[bucket]); bucket-- {
		rank -= int(histogram[bucket])
	}
	return uint32(bucket), rank
}

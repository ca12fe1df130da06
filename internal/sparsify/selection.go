package sparsify

import (
	"math"
	"sync/atomic"

	"sparsemerge/internal/parallel"
)

// The bits of a finite float32 without its sign, called its key here, are ordered like its absolute value.
const (
	signMask     = 1 << 31
	exponentMask = 0x7f800000
	mantissaBits = 23

	lowKeyBits = 15

	partLength  = 1 << 18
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

func newSelection(capacity int) selection {
	return selection{indices: make([]uint32, 0, capacity), values: make([]float32, 0, capacity)}
}

// selectLargest returns the count non-zero entries of largest magnitude, or all of them if there are fewer.
// Ties go to the lower index. The result is exact; the sample only decides how many passes it takes.
func selectLargest(values []float32, count int) selection {
	if len(values) >= 4*sampleCount {
		if candidates, complete := collectCandidates(values, count); complete {
			return candidates.keepLargest(count)
		}
	}
	indices := findLargest(values, count)
	return selection{indices: indices, values: gather(values, indices)}
}

func (s selection) keepLargest(count int) selection {
	positions := findLargest(s.values, count)
	return selection{indices: gather(s.indices, positions), values: gather(s.values, positions)}
}

func gather[T any](values []T, positions []uint32) []T {
	result := make([]T, len(positions))
	for index, position := range positions {
		result[index] = values[position]
	}
	return result
}

// collectCandidates returns, in one parallel pass, every entry at or above a threshold that a sample puts four standard
// deviations below the count-th largest magnitude. complete is false if there were too few or too many such entries.
func collectCandidates(values []float32, count int) (candidates selection, complete bool) {
	sample := make([]float32, sampleCount)
	for index := range sample {
		sample[index] = values[(uint64(index)*sampleMultiplier>>32)*uint64(len(values))>>32]
	}
	expectedRank := float64(count) * sampleCount / float64(len(values))
	rank := min(sampleCount, int(expectedRank+4*math.Sqrt(expectedRank))+8)
	threshold, _ := findThreshold(sample, rank)
	threshold = max(threshold, 1)
	expectedCount := rank * (len(values)/sampleCount + 1)
	candidateLimit := 2 * expectedCount

	parts := make([]selection, (len(values)+partLength-1)/partLength)
	var candidateCount atomic.Int64
	parallel.RunLoop(len(parts), func(part int) {
		if candidateCount.Load() <= int64(candidateLimit) {
			start := part * partLength
			parts[part] = findAtOrAbove(values[start:min(start+partLength, len(values))], start, threshold, expectedCount/len(parts)*9/8)
			candidateCount.Add(int64(len(parts[part].indices)))
		}
	})
	total := int(candidateCount.Load())
	if total > candidateLimit || (total < count && threshold > 1) {
		return selection{}, false
	}
	candidates = newSelection(total)
	for _, part := range parts {
		candidates.indices, candidates.values = append(candidates.indices, part.indices...), append(candidates.values, part.values...)
	}
	return candidates, true
}

// findAtOrAbove returns the entries whose key is at least threshold. values begins at flat index start.
func findAtOrAbove(values []float32, start int, threshold uint32, expectedCount int) selection {
	found := newSelection(expectedCount)
	for index := findNext(values, 0, threshold); index < len(values); index = findNext(values, index+1, threshold) {
		found.indices, found.values = append(found.indices, uint32(start+index)), append(found.values, values[index])
	}
	return found
}

// findNext returns the first index from index on whose key is at least threshold, or len(values).
func findNext(values []float32, index int, threshold uint32) int {
	// threshold-1-key wraps around exactly if key >= threshold, so one branch tests four values.
	for limit := threshold - 1; index+4 <= len(values); index += 4 {
		group := values[index : index+4 : index+4]
		if ((limit-getKey(group[0]))|(limit-getKey(group[1]))|(limit-getKey(group[2]))|(limit-getKey(group[3])))&signMask != 0 {
			break
		}
	}
	for index < len(values) && getKey(values[index]) < threshold {
		index++
	}
	return index
}

// findLargest returns the ascending positions of the count non-zero values of largest magnitude.
func findLargest(values []float32, count int) []uint32 {
	count = min(count, len(values))
	threshold, tieCount := findThreshold(values, count)
	positions := make([]uint32, 0, count)
	for position, value := range values {
		key := getKey(value)
		if key < threshold || key == 0 || (key == threshold && tieCount == 0) {
			continue
		}
		if key == threshold {
			tieCount--
		}
		positions = append(positions, uint32(position))
	}
	return positions
}

// findThreshold returns the rank-th largest key, and how many values with that key are among the rank largest.
// It is a radix selection in two passes. rank is at most len(values).
func findThreshold(values []float32, rank int) (threshold uint32, tieCount int) {
	histogram := new([1 << (31 - lowKeyBits)]uint32)
	for _, value := range values {
		histogram[getKey(value)>>lowKeyBits]++
	}
	high, rank := findBucket(histogram[:], rank)
	clear(histogram[:])
	for _, value := range values {
		if key := getKey(value); key>>lowKeyBits == high {
			histogram[key%(1<<lowKeyBits)]++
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

package sparsify

import (
	"math"
	"runtime"
	"slices"
	"sync"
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

// selectLargest returns the count non-zero entries of largest magnitude, or all of them if there are fewer.
// Ties go to the lower index. The result is exact; the sample only decides how many passes it takes.
func selectLargest(values []float32, count int) selection {
	if len(values) >= 4*sampleCount {
		if candidates, complete := collectCandidates(values, count); complete {
			return candidates.keepLargest(count)
		}
	}
	indices := findLargest(values, count)
	return selection{indices: indices, values: gatherValues(values, indices)}
}

func (s selection) keepLargest(count int) selection {
	positions := findLargest(s.values, count)
	return selection{indices: gatherValues(s.indices, positions), values: gatherValues(s.values, positions)}
}

func gatherValues[T any](values []T, positions []uint32) []T {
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
	candidateLimit := 2 * rank * (len(values)/sampleCount + 1)

	parts := make([][]uint32, runtime.GOMAXPROCS(0))
	partLength := (len(values) + len(parts) - 1) / len(parts)
	var group sync.WaitGroup
	for part := range parts {
		group.Go(func() {
			start := min(part*partLength, len(values))
			parts[part] = findAtOrAbove(values[start:min(start+partLength, len(values))], start, threshold, candidateLimit)
		})
	}
	group.Wait()
	indices := slices.Concat(parts...)
	if len(indices) > candidateLimit || (len(indices) < count && threshold > 1) {
		return selection{}, false
	}
	return selection{indices: indices, values: gatherValues(values, indices)}, true
}

// findAtOrAbove returns start+i for each values[i] whose key is at least threshold. It stops after limit+1 of them.
func findAtOrAbove(values []float32, start int, threshold uint32, limit int) []uint32 {
	var indices []uint32
	for index, value := range values {
		if getKey(value) >= threshold {
			if indices = append(indices, uint32(start+index)); len(indices) > limit {
				break
			}
		}
	}
	return indices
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

// Package codectest generates seeded synthetic updates and sums for tests and benchmarks of the codec and the merge.
package codectest

import (
	"math"
	"math/rand/v2"

	"sparsemerge/internal/format/codec"
)

// Workload describes the entries of one synthetic update.
type Workload struct {
	ParameterCount int
	// Density is the expected share of indices that have an entry.
	Density float64
	// MeanExcess is the mean of the geometrically distributed absolute level minus 1.
	MeanExcess float64
	// HotRanges are disjoint, ascending index ranges that together receive HotShare of the entries.
	HotRanges []Range
	HotShare  float64
}

// Range is the indices from Start to End-1.
type Range struct {
	Start, End int
}

// GenerateEntries returns the same entries for the same workload and seed.
func (w Workload) GenerateEntries(seed uint64) codec.Entries {
	random := rand.New(rand.NewPCG(seed, 0))
	drawGeometric := func(probability float64) int {
		return int(random.ExpFloat64() / -math.Log1p(-min(probability, 1)))
	}
	var entries codec.Entries
	fillRange := func(start, end int, probability float64) {
		for index := start + drawGeometric(probability); index < end; index += 1 + drawGeometric(probability) {
			magnitude := min(1+drawGeometric(1/(1+w.MeanExcess)), codec.MaximumLevel)
			entries.Indices = append(entries.Indices, uint32(index))
			entries.Levels = append(entries.Levels, int32(magnitude*(1-2*random.IntN(2))))
		}
	}
	hotLength := 0
	for _, hot := range w.HotRanges {
		hotLength += hot.End - hot.Start
	}
	entryCount := w.Density * float64(w.ParameterCount)
	coldProbability, start := entryCount*(1-w.HotShare)/float64(w.ParameterCount-hotLength), 0
	for _, hot := range w.HotRanges {
		fillRange(start, hot.Start, coldProbability)
		fillRange(hot.Start, hot.End, entryCount*w.HotShare/float64(hotLength))
		start = hot.End
	}
	fillRange(start, w.ParameterCount, coldProbability)
	return entries
}

// ListPeriodicRanges returns a range of the given length every period indices, from start to end.
func ListPeriodicRanges(start, end, period, length int) []Range {
	var ranges []Range
	for ; start+length <= end; start += period {
		ranges = append(ranges, Range{start, start + length})
	}
	return ranges
}

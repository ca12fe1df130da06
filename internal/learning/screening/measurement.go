package screening

import (
	"math"
	"math/rand/v2"
	"slices"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/parallel"
)

const (
	// referenceLimit is the number of randomly chosen updates with which each update is compared. Each has a bit of a uint64.
	referenceLimit = 64
	// sketchLength gives the cosine of two sketches a standard error of at most 1/16.
	sketchLength = 256
)

// Sample is the secret part of the index space that is examined.
type Sample struct {
	Partitions []int
	// HashSeed selects the hash function of the sketches.
	HashSeed uint64
}

// Measurement is all that a Scorer needs of one update's payload. It is about a fortieth of the update's sampled bytes.
type Measurement struct {
	// ZScores has, for each reference, the excess of equal over opposite signs at the indices that both updates have, in
	// standard deviations of random signs.
	ZScores [referenceLimit]float64
	// Sketches has one for each partition of the sample in which the update has an entry.
	Sketches map[int]*SignSketch
}

// SignSketch is a count sketch of the signs of one update in one partition. It preserves inner products.
type SignSketch [sketchLength]int16

// References holds the signs of the updates with which the others are compared. The result of MeasureUpdate depends only on
// the sample and the updates, so any server can compute it, and another can check it.
type References struct {
	partitioning *codec.Partitioning
	sample       Sample
	// signs is indexed by the position in sample.Partitions and the local index. It is nil where no reference has an entry.
	signs [][]signMasks
}

// signMasks has one bit for each reference.
type signMasks struct{ present, negative uint64 }

// SelectReferences returns the first candidates that have an entry in the sample, and their indices. readUpdates returns
// the candidates from start to end-1.
func SelectReferences(p *codec.Partitioning, sample Sample, candidateCount int, readUpdates func(start, end int) ([]*codec.Update, error)) (_ *References, indices []int, _ error) {
	var selected []*codec.Update
	for start := 0; start < candidateCount && len(selected) < referenceLimit; {
		updates, err := readUpdates(start, min(start+referenceLimit-len(selected), candidateCount))
		if err != nil {
			return nil, nil, err
		}
		for _, update := range updates {
			if slices.ContainsFunc(sample.Partitions, update.HasEntries) {
				selected, indices = append(selected, update), append(indices, start)
			}
			start++
		}
	}
	r := &References{partitioning: p, sample: sample, signs: make([][]signMasks, len(sample.Partitions))}
	return r, indices, parallel.RunTasks(len(r.signs), func(decoder *codec.SegmentDecoder, position int) error {
		partition := sample.Partitions[position]
		for bit, update := range selected {
			if r.signs[position] == nil && update.HasEntries(partition) {
				r.signs[position] = make([]signMasks, p.GetPartitionLength(partition))
			}
			signs := r.signs[position]
			if err := decoder.VisitSegment(update, partition, func(indices []uint32, levels []int32) {
				for entry, index := range indices {
					signs[index].present |= 1 << bit
					signs[index].negative |= uint64(uint32(levels[entry])>>31) << bit
				}
			}); err != nil {
				return err
			}
		}
		return nil
	})
}

// MeasureUpdate is safe for concurrent use.
func (r *References) MeasureUpdate(update *codec.Update) (Measurement, error) {
	measurement := Measurement{Sketches: map[int]*SignSketch{}}
	var decoder codec.SegmentDecoder
	var sharedCounts, opposedCounts [referenceLimit]int
	var shared, opposed []uint64
	for position, partition := range r.sample.Partitions {
		if !update.HasEntries(partition) {
			continue
		}
		sketch, signs := new(SignSketch), r.signs[position]
		measurement.Sketches[partition] = sketch
		if err := decoder.VisitSegment(update, partition, func(indices []uint32, levels []int32) {
			for entry, index := range indices {
				hash := rand.NewPCG(r.sample.HashSeed, uint64(r.partitioning.GetFlatIndex(partition, index))).Uint64()
				sketch[hash%sketchLength] += 1 - 2*int16(uint32(hash>>63)^uint32(levels[entry])>>31)
			}
			shared, opposed = shared[:0], opposed[:0]
			for entry := 0; signs != nil && entry < len(indices); entry++ { // In a loop of their own, the cache misses overlap.
				masks := signs[indices[entry]]
				shared, opposed = append(shared, masks.present), append(opposed, masks.present&(masks.negative^uint64(levels[entry]>>31)))
			}
			countBits(&sharedCounts, shared)
			countBits(&opposedCounts, opposed)
		}); err != nil {
			return Measurement{}, err
		}
	}
	for bit, count := range sharedCounts {
		measurement.ZScores[bit] = float64(count-2*opposedCounts[bit]) / math.Sqrt(float64(max(1, count)))
	}
	return measurement, nil
}

// countBits adds, for each bit, the number of words in which it is set. It counts 15 words in 4-bit fields, and 255 in bytes.
func countBits(counts *[referenceLimit]int, words []uint64) {
	const nibbleOnes, lowNibbles = 0x1111_1111_1111_1111, 0x0f0f_0f0f_0f0f_0f0f
	for block := range slices.Chunk(words, math.MaxUint8) {
		var byteCounts [8]uint64
		for ; len(block) > 0; block = block[min(len(block), 15):] {
			var count0, count1, count2, count3 uint64
			for _, word := range block[:min(len(block), 15)] {
				count0, count1, count2, count3 = count0+word&nibbleOnes, count1+word>>1&nibbleOnes, count2+word>>2&nibbleOnes, count3+word>>3&nibbleOnes
			}
			for shift, count := range [4]uint64{count0, count1, count2, count3} {
				byteCounts[shift], byteCounts[shift+4] = byteCounts[shift]+count&lowNibbles, byteCounts[shift+4]+count>>4&lowNibbles
			}
		}
		for bit := range counts {
			counts[bit] += int(uint8(byteCounts[bit%8] >> (bit &^ 7)))
		}
	}
}

// computeCosine returns the cosine of two updates' signs in the partitions that both have, or NaN if there are none.
func computeCosine(first, second map[int]*SignSketch) float64 {
	var product, firstSquare, secondSquare float64
	for partition, sketch := range first {
		if other := second[partition]; other != nil {
			for bucket := range sketch {
				x, y := float64(sketch[bucket]), float64(other[bucket])
				product, firstSquare, secondSquare = product+x*y, firstSquare+x*x, secondSquare+y*y
			}
		}
	}
	return product / math.Sqrt(firstSquare*secondSquare)
}

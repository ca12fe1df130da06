package screening

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/parallel"
)

const (
	// referenceLimit is the number of randomly chosen updates with which each update is compared.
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
	// signs is indexed by the position in sample.Partitions and the reference.
	signs [][referenceLimit]signBitmap
	// getHashes returns, for each local index of a position, the sketch's bucket in the low byte and its sign in the highest bit.
	getHashes []func() []uint16
}

// signBitmap has one bit for each local index of a partition. It is nil for an update without an entry there.
type signBitmap []struct{ present, negative uint64 }

// decodeSigns also passes the entries to visit.
func decodeSigns(decoder *codec.SegmentDecoder, update *codec.Update, partition, length int, visit func(indices []uint32, levels []int32)) (signBitmap, error) {
	signs := make(signBitmap, (length+63)/64)
	return signs, decoder.VisitSegment(update, partition, func(indices []uint32, levels []int32) {
		for entry, index := range indices {
			word := &signs[index/64]
			word.present, word.negative = word.present|1<<(index%64), word.negative|uint64(uint32(levels[entry])>>31)<<(index%64)
		}
		visit(indices, levels)
	})
}

// compareSigns counts the indices that both bitmaps have, and those of them with opposite signs.
func (s signBitmap) compareSigns(other signBitmap) (sharedCount, opposedCount int) {
	s = s[:len(other)]
	for index, word := range other {
		shared := word.present & s[index].present
		sharedCount, opposedCount = sharedCount+bits.OnesCount64(shared), opposedCount+bits.OnesCount64(shared&(word.negative^s[index].negative))
	}
	return sharedCount, opposedCount
}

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
	r := &References{partitioning: p, sample: sample, signs: make([][referenceLimit]signBitmap, len(sample.Partitions)), getHashes: make([]func() []uint16, len(sample.Partitions))}
	return r, indices, parallel.RunTasks(len(r.signs), func(decoder *codec.SegmentDecoder, position int) (err error) {
		partition := sample.Partitions[position]
		r.getHashes[position] = sync.OnceValue(func() []uint16 {
			hashes := make([]uint16, p.GetPartitionLength(partition))
			for index := range hashes {
				hash := rand.NewPCG(sample.HashSeed, uint64(p.GetFlatIndex(partition, uint32(index)))).Uint64()
				hashes[index] = uint16(hash%sketchLength | hash>>63<<15)
			}
			return hashes
		})
		for reference, update := range selected {
			if err == nil && update.HasEntries(partition) {
				r.signs[position][reference], err = decodeSigns(decoder, update, partition, p.GetPartitionLength(partition), func([]uint32, []int32) {})
			}
		}
		return err
	})
}

// MeasureUpdate is safe for concurrent use.
func (r *References) MeasureUpdate(update *codec.Update) (Measurement, error) {
	measurement := Measurement{Sketches: map[int]*SignSketch{}}
	var decoder codec.SegmentDecoder
	var sharedCounts, opposedCounts [referenceLimit]int
	for position, partition := range r.sample.Partitions {
		if !update.HasEntries(partition) {
			continue
		}
		sketch, hashes := new(SignSketch), r.getHashes[position]()
		measurement.Sketches[partition] = sketch
		signs, err := decodeSigns(&decoder, update, partition, len(hashes), func(indices []uint32, levels []int32) {
			for entry, index := range indices {
				sketch[hashes[index]%sketchLength] += int16(hashes[index]^uint16(levels[entry]>>16))>>15 | 1
			}
		})
		if err != nil {
			return Measurement{}, err
		}
		for reference, other := range r.signs[position] {
			sharedCount, opposedCount := signs.compareSigns(other)
			sharedCounts[reference], opposedCounts[reference] = sharedCounts[reference]+sharedCount, opposedCounts[reference]+opposedCount
		}
	}
	for reference, count := range sharedCounts {
		measurement.ZScores[reference] = float64(count-2*opposedCounts[reference]) / math.Sqrt(float64(max(1, count)))
	}
	return measurement, nil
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

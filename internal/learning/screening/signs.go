package screening

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"sparsemerge/internal/format/codec"
)

const wordBits = 64

// signWord has one bit for each of wordBits consecutive parameters.
type signWord struct{ present, negative uint64 }

// signBitmap holds the signs of one update in the sampled stripes. Words beyond its length are zero.
type signBitmap []signWord

// bitmapLayout assigns a range of words to each stripe, when an update first has an entry in it.
type bitmapLayout struct {
	stripeEnds []int
	wordCount  int
}

func (l *bitmapLayout) buildBitmap(sample codec.Entries) signBitmap {
	const stripeWordCount = codec.StripeLength / wordBits
	signs := make(signBitmap, l.wordCount)
	for entry, index := range sample.Indices {
		end := &l.stripeEnds[index/codec.StripeLength]
		if *end == 0 {
			signs = append(signs, make(signBitmap, stripeWordCount)...)
			*end, l.wordCount = len(signs), len(signs)
		}
		word := &signs[*end-stripeWordCount+int(index%codec.StripeLength/wordBits)]
		word.present |= 1 << (index % wordBits)
		word.negative |= uint64(uint32(sample.Levels[entry])>>31) << (index % wordBits)
	}
	return signs
}

// computeZScore returns the excess of equal over opposite signs at the indices that both updates have, in standard
// deviations of random signs.
func (b signBitmap) computeZScore(other signBitmap) float64 {
	var sharedCount, opposedCount int
	for index := range min(len(b), len(other)) {
		shared := b[index].present & other[index].present
		sharedCount += bits.OnesCount64(shared)
		opposedCount += bits.OnesCount64(shared & (b[index].negative ^ other[index].negative))
	}
	return float64(sharedCount-2*opposedCount) / math.Sqrt(float64(max(1, sharedCount)))
}

// sketchLength gives the cosine of two sketches a standard error of at most 1/16.
const sketchLength = 256

// signSketch is a count sketch of the signs of one update in one partition. It preserves inner products.
type signSketch [sketchLength]int16

// buildSketches returns the sketch of each partition in which sample has an entry. hashSeed selects the hash function.
func buildSketches(p *codec.Partitioning, sample codec.Entries, hashSeed uint64) map[int]*signSketch {
	sketches := map[int]*signSketch{}
	for entry, index := range sample.Indices {
		partition := p.GetStripePartition(int(index / codec.StripeLength))
		sketch := sketches[partition]
		if sketch == nil {
			sketch = new(signSketch)
			sketches[partition] = sketch
		}
		hash := rand.NewPCG(hashSeed, uint64(index)).Uint64()
		signBit := uint32(hash>>63) ^ uint32(sample.Levels[entry])>>31
		sketch[hash%sketchLength] += 1 - 2*int16(signBit)
	}
	return sketches
}

// computeCosine returns the cosine of two updates' signs in the partitions that both have, or NaN if there are none.
func computeCosine(first, second map[int]*signSketch) float64 {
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

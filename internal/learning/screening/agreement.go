// Package screening finds members whose updates stay inside the bounds but are empty, concentrated in a few entries,
// opposed to those of most other members, unrelated to them, or far larger.
//
// It never changes a merge: its results are a temporary suspension and a lower weight in later rounds. Only the leader
// scores updates, after publication, and the results are replicated. docs/learning.md lists what it does and does not stop.
package screening

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"sparsemerge/internal/format/codec"
)

const (
	// sampleLength is the number of parameters that one round's measurement covers, if the adapter has that many.
	// That is at least 16 consecutive partitions, so it includes one that the round admits at any partition period.
	sampleLength = 1 << 21
	// referenceLimit is the number of randomly chosen updates with which each update is compared.
	referenceLimit = 64
	// minimumDeviation is the standard error of the interquartile mean of n standard normal values, times sqrt(n).
	minimumDeviation = 1.1
	// The median absolute value of n standard normal values, and its standard error times sqrt(n).
	medianAbsoluteZScore, medianAbsoluteDeviation = 0.674, 0.787
)

// Update is one saved update of a published round.
type Update struct {
	Member, Weight uint32
	// IsFirst is true for the member's first saved update of the run.
	IsFirst bool
	// Norm is the member's signed norm of its selection before clipping.
	Norm float64
	// ReadPayload returns the codec payload. It is called once.
	ReadPayload func() ([]byte, error)
}

// Score compares one update with the other updates of its round, on a sample of the parameters.
type Score struct {
	Member, Weight uint32
	IsFirst        bool
	Norm           float64
	// EntryCount is the number of the update's entries in the sample, and LargeEntryCount that of those beyond level 1.
	EntryCount, LargeEntryCount int
	// Agreement is the sign agreement with the typical other update, in standard errors. Unrelated updates score about 0.
	Agreement float64
	// Dependence is how far the typical agreement or opposition with one other update exceeds that of random signs, in
	// standard errors. It is high for a member that agrees with some members and opposes others.
	Dependence float64
	// Similarity is a lower bound of the sign correlation with the closest other update, at the indices that both have.
	Similarity float64
}

// ScoreUpdates scores each update, in random order. Members must not be able to predict random.
func ScoreUpdates(p *codec.Partitioning, random *rand.Rand, updates []Update) ([]Score, error) {
	partitionCount := min(max(1, sampleLength/max(1, p.GetPartitionLength(0))), p.GetPartitionCount())
	firstPartition := random.IntN(p.GetPartitionCount() - partitionCount + 1)

	layout := bitmapLayout{stripeEnds: make([]int, (p.GetParameterCount()+codec.StripeLength-1)/codec.StripeLength)}
	var references []signBitmap
	scores := make([]Score, len(updates))
	for position, index := range random.Perm(len(updates)) {
		update := updates[index]
		sample, err := readSample(p, update, firstPartition, firstPartition+partitionCount)
		if err != nil {
			return nil, fmt.Errorf("read the update of member %d: %w", update.Member, err)
		}
		scores[position] = Score{
			Member: update.Member, Weight: update.Weight, IsFirst: update.IsFirst, Norm: update.Norm,
			EntryCount: len(sample.Indices), LargeEntryCount: countLargeLevels(sample.Levels),
		}
		if signs := layout.buildBitmap(sample); position < referenceLimit {
			references = append(references, signs)
		} else {
			scores[position].setComparison(signs.compareSigns(references))
		}
	}
	for position, signs := range references {
		scores[position].setComparison(slices.Delete(signs.compareSigns(references), position, position+1))
	}
	return scores, nil
}

func countLargeLevels(levels []int32) (count int) {
	for _, level := range levels {
		if level*level > 1 {
			count++
		}
	}
	return count
}

// setComparison sets Agreement, Dependence and Similarity from the overlaps with the other updates.
func (s *Score) setComparison(overlaps []overlap) {
	if len(overlaps) < 2 {
		return
	}
	zScores := make([]float64, len(overlaps))
	for index, pair := range overlaps {
		deviation := math.Sqrt(float64(max(1, pair.sharedCount)))
		zScores[index] = float64(pair.sharedCount-2*pair.opposedCount) / deviation
		s.Similarity = max(s.Similarity, (zScores[index]-clearAgreement)/deviation)
	}
	s.Dependence = (computeQuantile(zScores, 0.5, math.Abs) - medianAbsoluteZScore) * math.Sqrt(float64(len(zScores))) / medianAbsoluteDeviation
	s.Agreement = combineZScores(zScores)
}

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

// overlap counts the indices that two updates share, and those at which their signs differ.
type overlap struct{ sharedCount, opposedCount int }

func (b signBitmap) compareSigns(references []signBitmap) []overlap {
	overlaps := make([]overlap, len(references))
	for position, reference := range references {
		var sharedCount, opposedCount int
		for index := range min(len(b), len(reference)) {
			shared := b[index].present & reference[index].present
			sharedCount += bits.OnesCount64(shared)
			opposedCount += bits.OnesCount64(shared & (b[index].negative ^ reference[index].negative))
		}
		overlaps[position] = overlap{sharedCount, opposedCount}
	}
	return overlaps
}

// combineZScores returns the interquartile mean of zScores over its standard error, estimated from the winsorized values.
// Trimming keeps a cohort of up to a quarter of the updates from deciding the score of its own members or of others.
func combineZScores(zScores []float64) float64 {
	slices.Sort(zScores)
	trimmedCount, count := (len(zScores)+1)/4, float64(len(zScores))
	middle := zScores[trimmedCount : len(zScores)-trimmedCount]
	for index, value := range zScores {
		zScores[index] = min(max(value, middle[0]), middle[len(middle)-1])
	}
	var squareSum float64
	winsorizedMean := computeMean(zScores)
	for _, value := range zScores {
		squareSum += (value - winsorizedMean) * (value - winsorizedMean)
	}
	deviation := math.Sqrt(squareSum/(count-1)) * count / float64(len(middle))
	return computeMean(middle) * math.Sqrt(count) / max(deviation, minimumDeviation)
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value
	}
	return mean / float64(len(values))
}

// readSample returns the entries of update in partitions first to end-1.
func readSample(p *codec.Partitioning, update Update, first, end int) (codec.Entries, error) {
	payload, err := update.ReadPayload()
	if err != nil {
		return codec.Entries{}, err
	}
	parts, err := codec.SliceUpdate(p, payload, first, end)
	if err != nil {
		return codec.Entries{}, err
	}
	return codec.DecodeUpdate(p, slices.Concat(parts...))
}

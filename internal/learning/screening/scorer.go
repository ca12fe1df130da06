// Package screening finds members whose updates stay inside the bounds but oppose those of most other members, or
// repeat themselves.
//
// It never changes a merge: its results are a temporary suspension and a lower weight in later rounds. Only the leader
// scores updates, after publication, and the results are replicated. docs/screening.md lists what it does and does not stop.
package screening

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"sparsemerge/internal/format/codec"
)

const (
	// sampleLength is the number of parameters that are examined, if the adapter has that many. That is at least
	// 16 consecutive partitions, so it includes one that a round admits at any partition period.
	sampleLength = 1 << 21
	// sampleRoundCount is the number of rounds after which another sample is drawn, before members can infer its position.
	sampleRoundCount = 64
	// referenceLimit is the number of randomly chosen updates with which each update is compared.
	referenceLimit = 64
	// minimumPeerCount is the number of other members that an agreement covers, if the run has that many. A minority
	// can be most of a small round, so earlier rounds supply the missing comparisons.
	minimumPeerCount = 8
	// For normal values, the standard deviation over the median absolute deviation, and the standard error of the
	// median over that of the mean.
	deviationRatio, medianErrorRatio = 1.48, 1.25
	// In a small run, one or two attackers inflate the deviation between the n members. It is therefore multiplied by
	// 1 - deviationCorrection/n for a member's first earlyUpdateCount updates, in which honest members still agree.
	deviationCorrection, earlyUpdateCount = 4, 12
)

// Update is one saved update of a published round.
type Update struct {
	Member uint32
	// SavedCount is the number of the member's saved updates in the run, including this one.
	SavedCount int
	// ReadPayload returns the codec payload. It is called once.
	ReadPayload func() ([]byte, error)
}

// Score describes the signs of one update. It depends on nothing that the member reports.
type Score struct {
	Member     uint32
	SavedCount int
	// Agreement is the median sign agreement with the other members' updates, and MedianAgreement is that of the median
	// member. Their unit is the standard deviation between the members, and unrelated updates score about 0.
	Agreement, MedianAgreement float64
	// Repetition is the cosine with the member's previous update in the same partitions, minus that of the median member
	// if that is positive. It is 0 without a previous update.
	Repetition float64
}

// Scorer compares the updates of one run. Its history is not replicated: a new leader rebuilds it within a few rounds.
type Scorer struct {
	partitioning                 *codec.Partitioning
	random                       *rand.Rand
	roundCount                   int
	firstPartition, endPartition int
	hashSeed                     uint64
	histories                    map[uint32]*memberHistory
}

// memberHistory holds a member's latest measurements on the current sample.
type memberHistory struct {
	// zScores is keyed by the other member, and sketches by partition.
	zScores  map[uint32]float64
	sketches map[int]*signSketch
	// medianZScore has the standard error samplingError if all signs are random.
	medianZScore, samplingError float64
	// cosine compares the last two updates, or is NaN.
	cosine float64
}

// NewScorer returns a Scorer without history. Members must not be able to predict random.
func NewScorer(partitioning *codec.Partitioning, random *rand.Rand) *Scorer {
	return &Scorer{partitioning: partitioning, random: random}
}

// ScoreRound scores the updates that have an entry in the sample. memberCount is the size of the roster.
func (s *Scorer) ScoreRound(updates []Update, memberCount int) ([]Score, error) {
	if s.roundCount%sampleRoundCount == 0 {
		s.drawSample()
	}
	s.roundCount++
	scores, err := s.compareUpdates(updates, min(minimumPeerCount, memberCount-1))
	if err != nil {
		return nil, err
	}
	center := s.computeMemberMedian(func(history *memberHistory) float64 { return history.medianZScore })
	deviation := deviationRatio * s.computeMemberMedian(func(history *memberHistory) float64 { return math.Abs(history.medianZScore - center) })
	medianCosine := s.computeMemberMedian(func(history *memberHistory) float64 { return history.cosine })
	for index := range scores {
		score := &scores[index]
		history := s.histories[score.Member]
		unit := deviation
		if score.SavedCount <= earlyUpdateCount {
			unit *= 1 - deviationCorrection/float64(max(1, memberCount))
		}
		unit = max(unit, history.samplingError)
		score.Agreement, score.MedianAgreement = history.medianZScore/unit, center/unit
		if !math.IsNaN(history.cosine) {
			score.Repetition = history.cosine - max(0, medianCosine)
		}
	}
	return scores, nil
}

func (s *Scorer) drawSample() {
	p := s.partitioning
	partitionCount := min(max(1, sampleLength/max(1, p.GetPartitionLength(0))), p.GetPartitionCount())
	s.firstPartition = s.random.IntN(p.GetPartitionCount() - partitionCount + 1)
	s.endPartition, s.hashSeed = s.firstPartition+partitionCount, s.random.Uint64()
	s.histories = map[uint32]*memberHistory{}
}

// compareUpdates adds the updates to their members' histories, and returns scores that only name the members.
func (s *Scorer) compareUpdates(updates []Update, peerCount int) (scores []Score, _ error) {
	p := s.partitioning
	layout := bitmapLayout{stripeEnds: make([]int, (p.GetParameterCount()+codec.StripeLength-1)/codec.StripeLength)}
	references := map[uint32]signBitmap{}
	for _, index := range s.random.Perm(len(updates)) {
		update := updates[index]
		sample, err := readSample(p, update, s.firstPartition, s.endPartition)
		if err != nil {
			return nil, fmt.Errorf("read the update of member %d: %w", update.Member, err)
		}
		if len(sample.Indices) == 0 {
			continue
		}
		scores = append(scores, Score{Member: update.Member, SavedCount: update.SavedCount})
		if s.histories[update.Member] == nil {
			s.histories[update.Member] = &memberHistory{zScores: map[uint32]float64{}, sketches: map[int]*signSketch{}}
		}
		history, sketches := s.histories[update.Member], buildSketches(p, sample, s.hashSeed)
		history.cosine = computeCosine(sketches, history.sketches)
		maps.Copy(history.sketches, sketches)
		if signs := layout.buildBitmap(sample); len(references) < referenceLimit {
			references[update.Member] = signs
		} else {
			s.compareWithPeers(update.Member, signs, references, peerCount)
		}
	}
	for member, signs := range references {
		s.compareWithPeers(member, signs, references, peerCount)
	}
	return scores, nil
}

// compareWithPeers sets the member's medianZScore, which is negative only if it opposes most of at least peerCount others.
func (s *Scorer) compareWithPeers(member uint32, signs signBitmap, references map[uint32]signBitmap, peerCount int) {
	history := s.histories[member]
	if len(history.zScores) > minimumPeerCount {
		clear(history.zScores)
	}
	for peer, reference := range references {
		if peer != member {
			history.zScores[peer] = signs.computeZScore(reference)
		}
	}
	zScores := slices.Collect(maps.Values(history.zScores))
	// A peer without a comparison is assumed to agree, as strongly as any other agrees or disagrees.
	for len(zScores) > 0 && len(zScores) < peerCount {
		zScores = append(zScores, max(slices.Max(zScores), -slices.Min(zScores)))
	}
	history.medianZScore, history.samplingError = computeUpperMedian(zScores), medianErrorRatio/math.Sqrt(float64(max(1, len(zScores))))
}

// computeMemberMedian returns the upper median over the members whose value is not NaN.
func (s *Scorer) computeMemberMedian(getValue func(*memberHistory) float64) float64 {
	var values []float64
	for _, history := range s.histories {
		values = append(values, getValue(history))
	}
	return computeUpperMedian(slices.DeleteFunc(values, math.IsNaN))
}

// computeUpperMedian sorts values, and returns 0 if there are none.
func computeUpperMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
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

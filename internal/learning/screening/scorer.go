// Package screening finds members whose updates stay inside the bounds but oppose those of most other members, or
// repeat themselves.
//
// It never changes a merge: its only result is a lower weight in later rounds. After publication, any server
// measures the updates, the leader scores the measurements, and the results are replicated.
// docs/screening.md lists what it does and does not stop.
package screening

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/learning/statistics"
)

const (
	// sampleLength is the number of parameters that are examined, if the adapter has that many. That is at least
	// 16 consecutive partitions, so it includes one that a round admits at any partition period.
	sampleLength = 1 << 21
	// sampleRoundCount is the number of rounds after which another sample is drawn, before members can infer its position.
	sampleRoundCount = 64
	// minimumPeerCount is the number of other members that an agreement covers, if the run has that many. A minority
	// can be most of a small round, so earlier rounds supply the missing comparisons.
	minimumPeerCount = 8
	// For normal values, the standard deviation over the median absolute deviation, and the standard error of the
	// median over that of the mean.
	deviationRatio, medianErrorRatio = 1.48, 1.25
	// In a small run, one or two attackers inflate the deviation between the n members, and cancel the others' mean agreement.
	// For a member's first earlyUpdateCount updates, in which honest members still agree, the deviation is therefore
	// multiplied by 1 - deviationCorrection/n, and the mean does not limit MedianAgreement.
	deviationCorrection, earlyUpdateCount = 4, 12
	// missingCosine is assumed for a member that sends nothing. An honest member reaches it only if the bounds clip it.
	missingCosine = 0.3
)

// Update is one saved update of a published round.
type Update struct {
	Member uint32
	// SavedCount is the number of the member's saved updates in the run, including this one.
	SavedCount int
}

// Population counts the run's members without a weight limit, and lists those of them that send updates.
type Population struct {
	MemberCount int
	Senders     []uint32
	// LimitedCount counts the run's other members.
	LimitedCount int
	// HasDisjointRounds is true if consecutive rounds need no common member. The same groups can then take turns, so
	// that no member is ever compared with half of the others.
	HasDisjointRounds bool
}

// Report has the results of SelectReferences, and of References.MeasureUpdate for some updates.
type Report struct {
	References   []int
	Measurements []Measurement
}

// HasShape reports whether a Scorer can use a report from another process.
func (r Report) HasShape(candidateCount, updateCount int) bool {
	return len(r.Measurements) == updateCount && len(r.References) <= referenceLimit &&
		!slices.ContainsFunc(r.References, func(index int) bool { return index < 0 || index >= candidateCount })
}

// MeasureFunc returns the Report for all updates of a round. candidates are indices of updates, and Report.References of candidates.
type MeasureFunc func(sample Sample, candidates []int) (Report, error)

// Score describes the signs of one update. It depends on nothing that the member reports.
type Score struct {
	Member     uint32
	SavedCount int
	// Agreement is the median sign agreement with the other members' updates. MedianAgreement is that of the median member,
	// but at most its mean agreement, which is 0 once honest members with different data cancel each other. Their unit is
	// the standard deviation between the members, and unrelated updates score about 0.
	Agreement, MedianAgreement float64
	// Repetition is the cosine with the member's previous update in the same partitions, minus that of the median member
	// if that is positive. It is 0 without a previous update.
	Repetition float64
	// IsOppositionUnconfirmed is true if the members that the update opposes can be a minority of the run.
	IsOppositionUnconfirmed bool
}

// FormatReason describes the score that has limited a member's weight, for the audit log.
func (s Score) FormatReason() string {
	return fmt.Sprintf("the updates opposed most other members' or repeated themselves; the last had an agreement of %.1f standard deviations "+
		"(median %.1f) and a repetition of %.2f (expected about 0)", s.Agreement, s.MedianAgreement, s.Repetition)
}

// Scorer compares the updates of one run. Its history is not replicated: a new leader rebuilds it within a few rounds.
type Scorer struct {
	partitioning *codec.Partitioning
	random       *rand.Rand
	roundCount   int
	sample       Sample
	histories    map[uint32]*memberHistory
	// state is that of the round that is being scored.
	state State
}

// memberHistory holds a member's latest measurements on the current sample.
type memberHistory struct {
	// zScores is keyed by the other member, and sketches by partition.
	zScores  map[uint32]float64
	sketches map[int]*SignSketch
	// comparisons has the latest one with each of the last referenceLimit peers, oldest first.
	comparisons []peerComparison
	// medianZScore has the standard error samplingError if all signs are random.
	medianZScore, samplingError, meanZScore float64
	// cosine is that of the last update that had a previous one in its partitions, or NaN. Without the earlier values,
	// a member that is saved in every round would often be the only one with a cosine, and so the median member.
	cosine float64
}

type peerComparison struct {
	peer   uint32
	zScore float64
}

// NewScorer returns a Scorer without history. Members must not be able to predict random.
func NewScorer(partitioning *codec.Partitioning, random *rand.Rand) *Scorer {
	return &Scorer{partitioning: partitioning, random: random}
}

// ScoreRound scores the updates that have an entry in the sample. The members that state limits are scored, but nobody is
// compared with them, so that they cover no accomplice.
func (s *Scorer) ScoreRound(state State, updates []Update, population Population, measure MeasureFunc) ([]Score, error) {
	if s.roundCount%sampleRoundCount == 0 {
		s.drawSample()
	}
	s.state = state
	s.roundCount++
	scores, err := s.compareUpdates(updates, min(minimumPeerCount, len(population.Senders)-1), measure)
	if err != nil {
		return nil, err
	}
	center := s.computeMemberMedian(func(history *memberHistory) float64 { return history.medianZScore })
	deviation := deviationRatio * s.computeMemberMedian(func(history *memberHistory) float64 { return math.Abs(history.medianZScore - center) })
	meanCenter := s.computeMemberMedian(func(history *memberHistory) float64 { return history.meanZScore })
	medianCosine, agreeingSenders := s.computeMedianCosine(population), s.findAgreeingSenders(population)
	needsConfirmation := !population.HasDisjointRounds || 2*len(population.Senders) <= population.MemberCount+population.LimitedCount
	for index := range scores {
		score := &scores[index]
		history := s.histories[score.Member]
		unit, medianAgreement := deviation, min(center, meanCenter)
		if score.SavedCount <= earlyUpdateCount {
			unit *= 1 - deviationCorrection/float64(max(1, len(population.Senders)))
			medianAgreement = center
		}
		unit = max(unit, history.samplingError)
		score.Agreement, score.MedianAgreement = history.medianZScore/unit, medianAgreement/unit
		score.IsOppositionUnconfirmed = needsConfirmation && !history.opposesMajority(agreeingSenders, population)
		if score.Repetition -= max(0, medianCosine); math.IsNaN(score.Repetition) {
			score.Repetition = 0
		}
	}
	return scores, nil
}

func (s *Scorer) drawSample() {
	p := s.partitioning
	partitionCount := min(max(1, sampleLength/max(1, p.GetPartitionLength(0))), p.GetPartitionCount())
	first := s.random.IntN(p.GetPartitionCount() - partitionCount + 1)
	s.sample = Sample{HashSeed: s.random.Uint64()}
	for offset := range partitionCount {
		s.sample.Partitions = append(s.sample.Partitions, first+offset)
	}
	s.histories = map[uint32]*memberHistory{}
}

// compareUpdates adds the updates to their members' histories, and returns scores with the raw cosine as Repetition.
func (s *Scorer) compareUpdates(updates []Update, peerCount int, measure MeasureFunc) (scores []Score, _ error) {
	candidates := slices.DeleteFunc(s.random.Perm(len(updates)), func(index int) bool { return s.state.IsWeightLimited(updates[index].Member) })
	report, err := measure(s.sample, candidates)
	if err != nil {
		return nil, err
	}
	var references []uint32
	for _, index := range report.References {
		references = append(references, updates[candidates[index]].Member)
	}
	for index, update := range updates {
		measurement := &report.Measurements[index]
		if len(measurement.Sketches) == 0 {
			continue
		}
		if s.histories[update.Member] == nil {
			s.histories[update.Member] = &memberHistory{zScores: map[uint32]float64{}, sketches: map[int]*SignSketch{}, cosine: math.NaN()}
		}
		history := s.histories[update.Member]
		cosine := computeCosine(measurement.Sketches, history.sketches)
		if !math.IsNaN(cosine) {
			history.cosine = cosine
		}
		scores = append(scores, Score{Member: update.Member, SavedCount: update.SavedCount, Repetition: cosine})
		maps.Copy(history.sketches, measurement.Sketches)
		s.compareWithPeers(update.Member, measurement, references, peerCount)
	}
	return scores, nil
}

// compareWithPeers sets the member's medianZScore, which is negative only if it opposes most of at least peerCount others.
func (s *Scorer) compareWithPeers(member uint32, measurement *Measurement, references []uint32, peerCount int) {
	history := s.histories[member]
	if len(history.zScores) > minimumPeerCount {
		clear(history.zScores)
	}
	maps.DeleteFunc(history.zScores, func(peer uint32, _ float64) bool { return s.state.IsWeightLimited(peer) })
	for index, peer := range references {
		if peer != member {
			history.zScores[peer] = measurement.ZScores[index]
			history.comparisons = slices.DeleteFunc(history.comparisons, func(earlier peerComparison) bool { return earlier.peer == peer })
			history.comparisons = append(history.comparisons, peerComparison{peer, measurement.ZScores[index]})
		}
	}
	history.comparisons = slices.Delete(history.comparisons, 0, max(0, len(history.comparisons)-referenceLimit))
	zScores := slices.Collect(maps.Values(history.zScores))
	history.meanZScore = 0
	for _, zScore := range zScores {
		history.meanZScore += zScore / float64(len(zScores))
	}
	// The member itself and each peer without a comparison are assumed to agree, as strongly as any other agrees or disagrees.
	peerCount = max(1, peerCount, len(zScores))
	for len(zScores) > 0 && len(zScores) <= peerCount {
		zScores = append(zScores, max(slices.Max(zScores), -slices.Min(zScores)))
	}
	history.medianZScore, history.samplingError = statistics.ComputeMedian(zScores), medianErrorRatio/math.Sqrt(float64(peerCount))
}

// computeMedianCosine returns the median cosine of the population, in which those that send nothing have missingCosine.
func (s *Scorer) computeMedianCosine(population Population) float64 {
	cosines := s.listMemberValues(func(history *memberHistory) float64 { return history.cosine })
	missingCount := len(cosines) * (population.MemberCount - len(population.Senders)) / max(1, len(population.Senders))
	senderMedian := statistics.ComputeMedian(cosines)
	return max(senderMedian, statistics.ComputeMedian(append(cosines, slices.Repeat([]float64{missingCosine}, min(missingCount, len(cosines)+1))...)))
}

func (s *Scorer) computeMemberMedian(getValue func(*memberHistory) float64) float64 {
	return statistics.ComputeMedian(s.listMemberValues(getValue))
}

// listMemberValues returns the values of the members without a weight limit, except NaN.
func (s *Scorer) listMemberValues(getValue func(*memberHistory) float64) (values []float64) {
	for member, history := range s.histories {
		if !s.state.IsWeightLimited(member) {
			values = append(values, getValue(history))
		}
	}
	return slices.DeleteFunc(values, math.IsNaN)
}

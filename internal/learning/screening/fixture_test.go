package screening_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/screening"
	"sparsemerge/internal/learning/sparsify"
)

const parameterCount, partitionPeriod, fullWeight, minimumUpdates, seedCount = 16_384, 2, 100, 3, 3

// components are independent standard normal values at one parameter. common is shared by all members and cohort by a
// cohort, and both are constant. own is drawn for each member and round. merged is the sum of the earlier rounds' mean updates.
type components struct {
	common, cohort, own, merged float64
	round, index, member        int
}

// behavior returns a member's delta at one parameter.
type behavior func(components) float64

func getHonestValue(c components) float64   { return 0.15*c.common + c.own }
func getFlippedValue(c components) float64  { return -getHonestValue(c) }
func getNoise(c components) float64         { return c.own }
func getInflatedNoise(c components) float64 { return 100 * c.own }

// limitToRounds returns a behavior that follows attack from round first to round last, and is honest otherwise.
func limitToRounds(first, last int, attack behavior) behavior {
	return func(c components) float64 {
		if c.round < first || c.round > last {
			return getHonestValue(c)
		}
		return attack(c)
	}
}

// scenario is a run in which the members 0 to cohortSize-1 follow cohortBehavior, and the others otherBehavior.
type scenario struct {
	memberCount, cohortSize, roundCount int
	cohortBehavior, otherBehavior       behavior
}

// outcome lists for each member the rounds after which its weight was limited.
type outcome map[uint32][]int

// checkSeeds runs the scenario as one parallel subtest per seed.
func (s scenario) checkSeeds(t *testing.T, name string, checkOutcome func(t *testing.T, seedIndex int, result outcome)) {
	// With fixed ties, some members of a large coalition never meet half of the others.
	order := shift{hasRandomTies: 4*s.cohortSize > s.memberCount}
	for seedIndex := range seedCount {
		t.Run(fmt.Sprintf("%s, seed %d", name, seedIndex+1), func(t *testing.T) {
			t.Parallel()
			checkOutcome(t, seedIndex, s.runShift(t, uint64(seedIndex+1), 1, order))
		})
	}
}

// runRounds builds the updates as agents do, with error feedback and decay. A round saves the 60% of its roster that have waited
// longest, among equals the cohort, and further members until minimumUpdates have no weight limit.
func (s scenario) runRounds(t *testing.T, seed uint64, decay float32) outcome {
	return s.runShift(t, seed, decay, shift{})
}

// shift describes the members that do not send in every round.
type shift struct {
	// silentCount further members never send.
	silentCount int
	// The last awayCount members send nothing after awayRound. The first departedCount leave the run after departureRound.
	awayCount, awayRound, departedCount, departureRound int
	// hasRandomTies orders members that have waited equally long at random, as the coordinator does.
	hasRandomTies bool
	// quorumPercent is 60 if it is 0.
	quorumPercent int
}

// runShift is runRounds with absences.
func (s scenario) runShift(t *testing.T, seed uint64, decay float32, absences shift) outcome {
	p, err := codec.NewPartitioning(parameterCount)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(seed, 2))
	scorer, state := screening.NewScorer(p, random), screening.State{}
	shared := make([]components, parameterCount)
	for index := range shared {
		shared[index] = components{common: random.NormFloat64(), cohort: random.NormFloat64(), index: index}
	}
	residuals, lastSavedRounds, savedCounts := make([][parameterCount]float32, s.memberCount), make([]int, s.memberCount), make([]int, s.memberCount)
	result := outcome{}
	for round := 1; round <= s.roundCount; round++ {
		var roster []uint32
		awayCount := absences.silentCount
		for member := range uint32(s.memberCount) {
			if int(member) < absences.departedCount && round > absences.departureRound {
				continue
			}
			if int(member) >= s.memberCount-absences.awayCount && round > absences.awayRound {
				awayCount++
				continue
			}
			roster = append(roster, member)
			getValue := s.otherBehavior
			if int(member) < s.cohortSize {
				getValue = s.cohortBehavior
			}
			for index, values := range shared {
				values.own, values.round, values.member = random.NormFloat64(), round, int(member)
				residuals[member][index] += float32(getValue(values))
			}
		}
		if absences.hasRandomTies {
			random.Shuffle(len(roster), func(i, j int) { roster[i], roster[j] = roster[j], roster[i] })
		}
		slices.SortStableFunc(roster, func(a, b uint32) int { return lastSavedRounds[a] - lastSavedRounds[b] })
		quorum := roster[:(len(roster)*cmp.Or(absences.quorumPercent, 60)+99)/100]
		for len(quorum) < len(roster) && len(slices.DeleteFunc(slices.Clone(quorum), state.IsWeightLimited)) < minimumUpdates {
			quorum = roster[:len(quorum)+1]
		}
		var updates []testUpdate
		for _, member := range quorum {
			lastSavedRounds[member], savedCounts[member] = round, savedCounts[member]+1
			weight, residual := uint32(fullWeight), residuals[member]
			if state.IsWeightLimited(member) {
				weight = state.ComputeWeightLimit(member, weight)
			}
			payload := buildPayload(t, p, residuals[member][:], round, weight, random)
			for index, remainder := range residuals[member] {
				shared[index].merged += float64(residual[index]-remainder) * float64(weight) / float64(fullWeight*len(quorum))
				residuals[member][index] *= decay
			}
			updates = append(updates, testUpdate{screening.Update{Member: member, SavedCount: savedCounts[member]}, payload})
		}
		senders := slices.DeleteFunc(slices.Clone(roster), state.IsWeightLimited)
		population := screening.Population{MemberCount: len(senders) + awayCount, Senders: senders, LimitedCount: len(roster) - len(senders)}
		population.HasDisjointRounds = 2*len(quorum) <= len(roster)
		scores, err := scoreRound(scorer, p, state, updates, population)
		require.NoError(t, err)
		state = screening.AccumulateEvidence(state, scores)
		for member := range state.EvidenceSums {
			if state.IsWeightLimited(member) {
				result[member] = append(result[member], round)
			}
		}
	}
	return result
}

type testUpdate struct {
	screening.Update
	payload []byte
}

func newFullPopulation(memberCount int) screening.Population {
	population := screening.Population{MemberCount: memberCount}
	for member := range uint32(memberCount) {
		population.Senders = append(population.Senders, member)
	}
	return population
}

// scoreRound measures the updates in this goroutine.
func scoreRound(scorer *screening.Scorer, p *codec.Partitioning, state screening.State, updates []testUpdate, population screening.Population) (_ []screening.Score, err error) {
	members, parsed := make([]screening.Update, len(updates)), make([]*codec.Update, len(updates))
	for index, update := range updates {
		members[index] = update.Update
		if parsed[index], err = codec.ParseUpdate(p, update.payload); err != nil {
			return nil, err
		}
	}
	return scorer.ScoreRound(state, members, population, func(sample screening.Sample, candidates []int) (screening.Report, error) {
		references, indices, err := screening.SelectReferences(p, sample, len(candidates), func(start, end int) (batch []*codec.Update, _ error) {
			for _, index := range candidates[start:end] {
				batch = append(batch, parsed[index])
			}
			return batch, nil
		})
		report := screening.Report{References: indices, Measurements: make([]screening.Measurement, len(updates))}
		for index := 0; err == nil && index < len(parsed); index++ {
			report.Measurements[index], err = references.MeasureUpdate(parsed[index])
		}
		return report, err
	})
}

// buildPayload subtracts an update from residual. Its plan is that of a run whose deltas have the variance 1.
func buildPayload(t *testing.T, p *codec.Partitioning, residual []float32, round int, weight uint32, random *rand.Rand) []byte {
	const magnitude, entryLimit = 3, parameterCount / partitionPeriod / 4
	plan := protocol.Plan{
		Step: magnitude * fullWeight, ReferenceWeight: fullWeight, EntryBound: 4 * magnitude, NormBound: 1.65 * magnitude * math.Sqrt(entryLimit),
		PartitionPeriod: partitionPeriod, PartitionPhase: (round + round/(2*partitionPeriod)) % partitionPeriod, EntryLimit: entryLimit, ByteLimit: parameterCount,
	}
	update, err := sparsify.BuildUpdate(p, residual, plan, weight, random)
	require.NoError(t, err)
	sparsify.SubtractEntries(residual, 0, update.Entries, sparsify.GetLevelValue(plan, weight))
	return update.Payload
}

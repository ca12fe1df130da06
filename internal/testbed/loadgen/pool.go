package loadgen

import (
	"errors"
	"math"
	"math/rand/v2"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/testbed/history"
)

// A pool has at least as many segments as the smallest Partitioning with full partitions, and bounded memory.
const minimumPairCount, maximumPairCount = 32, 1024

// medianLevel makes nearly every selected entry a level of 1 or more, so that an update fills its byte limit.
const medianLevel = 1.1

// poolKey determines a pool, together with the workload's configuration.
type poolKey struct {
	// plan is that of a single partition.
	plan         recipe.Plan
	weight       uint32
	profileRound uint32
}

// segmentPool holds encoded segments from which an update is composed by copying. Segment 2k+1 is the negation of segment 2k.
//
// The segments are independent. Members agree with each other because, in one round and partition, they all use the same
// sign of each pair. See journal/load-generator.md.
type segmentPool struct {
	tables  []byte
	encoded [][]byte
	entries []codec.Entries
}

// getPoolKey divides the limits of plan among its partitions. All rounds that are not concentrated share a profile.
func getPoolKey(partitioning *codec.Partitioning, plan recipe.Plan, weight, round uint32) poolKey {
	period := max(1, plan.PartitionPeriod)
	partitionCount := (partitioning.GetPartitionCount() + period - 1) / period
	if !isConcentratedRound(round) {
		round = 1
	}
	return poolKey{recipe.Plan{
		Step: plan.Step, NormBound: plan.NormBound / math.Sqrt(float64(partitionCount)), EntryBound: plan.EntryBound, ReferenceWeight: plan.ReferenceWeight,
		EntryLimit: max(1, plan.EntryLimit/partitionCount), ByteLimit: math.MaxInt32,
	}, weight, round}
}

// buildPool draws each segment as the update of an adapter that is as long as the shortest partition. Every partition
// takes its stripes evenly from the whole adapter, so the hot layers of the two coincide.
func (g *generator) buildPool(key poolKey) (*segmentPool, error) {
	length := codec.MaximumPartitionLength
	for partition := range g.partitioning.GetPartitionCount() {
		length = min(length, g.partitioning.GetPartitionLength(partition))
	}
	miniature, err := codec.NewPartitioning(length)
	if err != nil {
		return nil, err
	}
	density := float64(key.plan.EntryLimit) / float64(length)
	shared := g.model.buildProfile(buildLayout(length), g.seed, key.profileRound, density)
	shared.signAgreement = 0.5
	// Two members draw the same segment with a probability that equals the model's cosine of their updates.
	pairCount := min(max(int(1/g.model.computeCosine(density)), minimumPairCount), maximumPairCount)
	pool, failures := &segmentPool{entries: make([]codec.Entries, 2*pairCount)}, make([]error, pairCount)
	parallel.RunLoop(pairCount, func(pair int) {
		random := rand.New(rand.NewPCG(g.seed, uint64(key.profileRound)<<32|1<<31|uint64(pair)))
		update, err := generateUpdate(updateRequest{miniature, shared, key.plan, key.weight, medianLevel * key.plan.Step / key.plan.ReferenceWeight}, random)
		failures[pair] = err
		entries, negated := update.Entries, make([]int32, len(update.Entries.Levels))
		for position, level := range entries.Levels {
			negated[position] = -level
		}
		pool.entries[2*pair], pool.entries[2*pair+1] = entries, codec.Entries{Indices: entries.Indices, Levels: negated}
	})
	return pool, errors.Join(errors.Join(failures...), pool.encodeSegments())
}

// encodeSegments encodes the pool as one update with a partition for each segment, so that they share their tables.
func (p *segmentPool) encodeSegments() error {
	whole, err := codec.NewPartitioning(len(p.entries) * codec.MaximumPartitionLength)
	if err != nil {
		return err
	}
	capacity := len(p.entries) * len(p.entries[0].Indices) * 9 / 8
	flat, positions := codec.Entries{Indices: make([]uint32, 0, capacity), Levels: make([]int32, 0, capacity)}, make([]int, len(p.entries))
	for stripe := range whole.GetParameterCount() / codec.StripeLength {
		partition := whole.GetStripePartition(stripe)
		segment, start, end := p.entries[partition], positions[partition], positions[partition]
		for ; end < len(segment.Indices) && int(segment.Indices[end])/codec.StripeLength == stripe/len(p.entries); end++ {
			flat.Indices = append(flat.Indices, uint32(stripe*codec.StripeLength)+segment.Indices[end]%codec.StripeLength)
		}
		flat.Levels, positions[partition] = append(flat.Levels, segment.Levels[start:end]...), end
	}
	payload, err := codec.EncodeUpdate(whole, flat)
	if err == nil {
		p.tables, p.encoded, err = codec.SplitSegments(whole, payload)
	}
	return err
}

// chooseSegments returns one segment for each admitted partition, as far as the byte limit of plan allows.
func (p *segmentPool) chooseSegments(partitionCount int, plan recipe.Plan, roundSeed uint64, random *rand.Rand) (history.Segments, [][]byte) {
	const frameOverhead, segmentOverhead = 16, 2 // The latter is what an occupied segment adds to its one-byte length.
	segments, encoded := make(history.Segments, partitionCount), make([][]byte, partitionCount)
	remainingSize := plan.ByteLimit - protocol.UpdateOverhead - frameOverhead - len(p.tables) - partitionCount
	for _, partition := range random.Perm(partitionCount) {
		if !plan.AdmitsPartition(partition) {
			continue
		}
		pair := random.IntN(len(p.entries) / 2)
		index := 2*pair + int(rand.NewPCG(roundSeed, uint64(partition)<<32|uint64(pair)).Uint64()>>63)
		if remainingSize -= segmentOverhead + len(p.encoded[index]); remainingSize >= 0 {
			segments[partition], encoded[partition] = &p.entries[index], p.encoded[index]
		}
	}
	return segments, encoded
}

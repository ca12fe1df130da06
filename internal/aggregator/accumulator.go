package aggregator

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/platform/parallel"
)

// accumulator sums the levels of one shard. Servers and the pool's local fallback both use it.
// It is not safe for concurrent use.
type accumulator struct {
	partitioning *codec.Partitioning
	shard        shard
	// sums holds each partition in local order; a partition is allocated on first use.
	sums        [][]int32
	updateCount int
	entryCount  atomic.Int64
}

func newAccumulator(partitioning *codec.Partitioning, shard shard) *accumulator {
	return &accumulator{partitioning: partitioning, shard: shard, sums: make([][]int32, shard.countPartitions())}
}

func (a *accumulator) getSums(position int) []int32 {
	if a.sums[position] == nil {
		a.sums[position] = make([]int32, a.partitioning.GetPartitionLength(a.shard.first+position))
	}
	return a.sums[position]
}

// addPayloads merges one partition at a time across all payloads, so that its sums stay in cache.
// After an error the accumulator must be discarded.
func (a *accumulator) addPayloads(payloads [][]byte) error {
	a.updateCount += len(payloads)
	if a.updateCount > codec.MaximumUpdateCount {
		return fmt.Errorf("%d updates exceed the limit of %d in one merge", a.updateCount, codec.MaximumUpdateCount)
	}
	updates := make([]*codec.Update, len(payloads))
	err := parallel.RunTasks(len(payloads), func(_ *struct{}, index int) (err error) {
		updates[index], err = codec.ParseUpdate(a.partitioning, payloads[index])
		return err
	})
	if err != nil {
		return err
	}
	return parallel.RunTasks(len(a.sums), func(decoder *codec.SegmentDecoder, position int) error {
		sums, total := a.getSums(position), 0
		for _, update := range updates {
			count, err := decoder.AddSegment(sums, update, a.shard.first+position)
			if err != nil {
				return err
			}
			total += count
		}
		a.entryCount.Add(int64(total))
		return nil
	})
}

// encodeSums returns the number of merged entries, then one frame with a block for each partition.
func (a *accumulator) encodeSums() []byte {
	parts := make([][]byte, 1+len(a.sums))
	parts[0] = binary.LittleEndian.AppendUint64(nil, uint64(a.entryCount.Load()))
	parallel.RunLoop(len(a.sums), func(position int) {
		frame, start := beginFrame(nil)
		frame = codec.AppendBlock(frame, a.getSums(position))
		endFrame(frame, start)
		parts[1+position] = frame
	})
	return slices.Concat(parts...)
}

// shardSummary describes the decoded sums of one shard.
type shardSummary struct {
	codec.SumStatistics
	entryCount int64
}

// decodeSums decodes the output of encodeSums into the shard's indices of flatSums.
func decodeSums(partitioning *codec.Partitioning, shard shard, encoded []byte, flatSums []int32) (shardSummary, error) {
	if len(encoded) < entryCountSize {
		return shardSummary{}, fmt.Errorf("%w: sums have only %d bytes", codec.ErrMalformed, len(encoded))
	}
	blocks, err := splitFrames(encoded[entryCountSize:], shard.countPartitions())
	if err != nil {
		return shardSummary{}, err
	}
	if len(blocks) != shard.countPartitions() {
		return shardSummary{}, fmt.Errorf("%w: sums have %d partitions, expected %d", codec.ErrMalformed, len(blocks), shard.countPartitions())
	}
	statistics := make([]codec.SumStatistics, len(blocks))
	err = parallel.RunTasks(len(blocks), func(buffer *[]int32, position int) error {
		partition := shard.first + position
		length := partitioning.GetPartitionLength(partition)
		*buffer = slices.Grow((*buffer)[:0], length)[:length]
		if err := codec.DecodeBlock(*buffer, blocks[position]); err != nil {
			return fmt.Errorf("sums of partition %d: %w", partition, err)
		}
		statistics[position] = partitioning.MeasurePartition(partition, *buffer)
		partitioning.ScatterPartition(partition, flatSums, *buffer)
		return nil
	})
	summary := shardSummary{entryCount: int64(binary.LittleEndian.Uint64(encoded))}
	for _, partitionStatistics := range statistics {
		summary.Add(partitionStatistics)
	}
	return summary, err
}

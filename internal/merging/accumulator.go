package merging

import (
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/shard"
)

// accumulator sums the levels of some partitions. It is not safe for concurrent use.
type accumulator struct {
	partitioning *codec.Partitioning
	partitions   []int
	// sums holds each partition in local order; a partition is allocated on first use.
	sums        [][]int32
	entryCounts []int64
}

func newAccumulator(partitioning *codec.Partitioning, partitions []int) *accumulator {
	return &accumulator{partitioning: partitioning, partitions: partitions, sums: make([][]int32, len(partitions)), entryCounts: make([]int64, len(partitions))}
}

// addUpdates merges one partition at a time across all updates, so that its sums stay in cache.
// After an error the accumulator must be discarded.
func (a *accumulator) addUpdates(updates []*codec.Update) error {
	return parallel.RunTasks(len(a.partitions), func(decoder *codec.SegmentDecoder, position int) error {
		partition := a.partitions[position]
		for _, update := range updates {
			if !update.HasEntries(partition) {
				continue
			}
			if a.sums[position] == nil {
				a.sums[position] = make([]int32, a.partitioning.GetPartitionLength(partition))
			}
			count, err := decoder.AddSegment(a.sums[position], update, partition)
			if err != nil {
				return err
			}
			a.entryCounts[position] += int64(count)
		}
		return nil
	})
}

// encodeSums passes each partition's frame to send, concurrently and as soon as it is encoded.
func (a *accumulator) encodeSums(send func(shard.Frame) error) error {
	return parallel.RunTasks(len(a.partitions), func(_ *struct{}, position int) error {
		frame := shard.Frame{Partition: a.partitions[position], Count: a.entryCounts[position]}
		if a.sums[position] != nil {
			frame.Content = codec.AppendBlock(nil, a.sums[position])
		}
		return send(frame)
	})
}

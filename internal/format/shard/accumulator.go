package shard

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/parallel"
)

// Accumulator sums the levels of one shard. It is not safe for concurrent use.
type Accumulator struct {
	Partitioning *codec.Partitioning
	Partitions   Range
	// sums holds each partition in local order; a partition is allocated on first use.
	sums        [][]int32
	UpdateCount int
	EntryCount  atomic.Int64
}

// NewAccumulator returns an accumulator whose sums are zero.
func NewAccumulator(partitioning *codec.Partitioning, partitions Range) *Accumulator {
	return &Accumulator{Partitioning: partitioning, Partitions: partitions, sums: make([][]int32, partitions.CountPartitions())}
}

func (a *Accumulator) getSums(position int) []int32 {
	if a.sums[position] == nil {
		a.sums[position] = make([]int32, a.Partitioning.GetPartitionLength(a.Partitions.First+position))
	}
	return a.sums[position]
}

// AddPayloads merges one partition at a time across all payloads, so that its sums stay in cache.
// After an error the accumulator must be discarded.
func (a *Accumulator) AddPayloads(payloads [][]byte) error {
	a.UpdateCount += len(payloads)
	if a.UpdateCount > codec.MaximumUpdateCount {
		return fmt.Errorf("%d updates exceed the limit of %d in one merge", a.UpdateCount, codec.MaximumUpdateCount)
	}
	updates := make([]*codec.Update, len(payloads))
	err := parallel.RunTasks(len(payloads), func(_ *struct{}, index int) (err error) {
		updates[index], err = codec.ParseUpdate(a.Partitioning, payloads[index])
		return err
	})
	if err != nil {
		return err
	}
	return parallel.RunTasks(len(a.sums), func(decoder *codec.SegmentDecoder, position int) error {
		total := 0
		for _, update := range updates {
			if !update.HasEntries(a.Partitions.First + position) {
				continue
			}
			count, err := decoder.AddSegment(a.getSums(position), update, a.Partitions.First+position)
			if err != nil {
				return err
			}
			total += count
		}
		a.EntryCount.Add(int64(total))
		return nil
	})
}

// EncodeSums returns the number of merged entries, then one frame with a block for each partition.
// With omitsEmpty, the frame of a partition without entries is empty.
func (a *Accumulator) EncodeSums(omitsEmpty bool) []byte {
	parts := make([][]byte, 1+2*len(a.sums))
	parts[0] = binary.LittleEndian.AppendUint64(nil, uint64(a.EntryCount.Load()))
	parallel.RunLoop(len(a.sums), func(position int) {
		var block []byte
		if a.sums[position] != nil || !omitsEmpty {
			block = codec.AppendBlock(nil, a.getSums(position))
		}
		parts[1+2*position], parts[2+2*position] = binary.LittleEndian.AppendUint32(nil, uint32(len(block))), block
	})
	return slices.Concat(parts...)
}

// Summary describes the decoded sums of one shard.
type Summary struct {
	codec.SumStatistics
	EntryCount int64
}

// DecodeSums decodes the output of EncodeSums into the shard's indices of flatSums.
func DecodeSums(partitioning *codec.Partitioning, partitions Range, encoded []byte, flatSums []int32) (Summary, error) {
	if len(encoded) < entryCountSize {
		return Summary{}, fmt.Errorf("%w: sums have only %d bytes", codec.ErrMalformed, len(encoded))
	}
	blocks, err := SplitFrames(encoded[entryCountSize:], partitions.CountPartitions())
	if err != nil {
		return Summary{}, err
	}
	if len(blocks) != partitions.CountPartitions() {
		return Summary{}, fmt.Errorf("%w: sums have %d partitions, expected %d", codec.ErrMalformed, len(blocks), partitions.CountPartitions())
	}
	statistics := make([]codec.SumStatistics, len(blocks))
	err = parallel.RunTasks(len(blocks), func(buffer *[]int32, position int) error {
		partition := partitions.First + position
		if len(blocks[position]) == 0 {
			partitioning.ClearPartition(partition, flatSums)
			return nil
		}
		length := partitioning.GetPartitionLength(partition)
		*buffer = slices.Grow((*buffer)[:0], length)[:length]
		if err := codec.DecodeBlock(*buffer, blocks[position]); err != nil {
			return fmt.Errorf("sums of partition %d: %w", partition, err)
		}
		statistics[position] = partitioning.MeasurePartition(partition, *buffer)
		partitioning.ScatterPartition(partition, flatSums, *buffer)
		return nil
	})
	summary := Summary{EntryCount: int64(binary.LittleEndian.Uint64(encoded))}
	for _, partitionStatistics := range statistics {
		summary.AddStatistics(partitionStatistics)
	}
	return summary, err
}

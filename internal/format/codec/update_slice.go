package codec

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// UpdateFile reads parts of a payload, without decoding them.
type UpdateFile struct {
	partitioning *Partitioning
	// body starts with the tables. Segment i lies between offsets[i] and offsets[i+1].
	body    *io.SectionReader
	offsets []int
}

// CheckUpdateHeader reads only the header of payload, which must be that of an update of parameterCount parameters.
func CheckUpdateHeader(payload io.ReaderAt, parameterCount int) error {
	header := make([]byte, headerSize)
	if _, err := payload.ReadAt(header, 0); err != nil {
		return fmt.Errorf("read the header of the update: %w", err)
	}
	if count := binary.LittleEndian.Uint32(header[1:]); int64(count) != int64(parameterCount) {
		return newMalformedError("update is for %d parameters, expected %d", count, parameterCount)
	}
	return nil
}

// OpenUpdateFile reads the lengths at the start of payload.
func OpenUpdateFile(p *Partitioning, payload *io.SectionReader) (UpdateFile, error) {
	prefix := make([]byte, min(payload.Size(), int64(headerSize+binary.MaxVarintLen64*(1+p.GetPartitionCount()))))
	if _, err := io.ReadFull(io.NewSectionReader(payload, 0, payload.Size()), prefix); err != nil {
		return UpdateFile{}, fmt.Errorf("read the lengths of the update: %w", err)
	}
	offsets, bodyStart, err := parseUpdateLengths(p, prefix, int(payload.Size()))
	return UpdateFile{partitioning: p, body: io.NewSectionReader(payload, int64(bodyStart), payload.Size()), offsets: offsets}, err
}

func (f UpdateFile) appendRange(output []byte, start, end int) ([]byte, error) {
	output = slices.Grow(output, end-start)[:len(output)+end-start]
	_, err := io.ReadFull(io.NewSectionReader(f.body, int64(start), int64(end-start)), output[len(output)-(end-start):])
	return output, err
}

// AppendSlice appends the payload that has only the entries of partitions, which must pass Partitioning.CheckPartitions.
func (f UpdateFile) AppendSlice(output []byte, partitions []int) (_ []byte, err error) {
	offsets := slices.Clone(f.offsets)
	for partition := range f.partitioning.GetPartitionCount() {
		offsets[partition+1] = offsets[partition]
		if _, isIncluded := slices.BinarySearch(partitions, partition); isIncluded {
			offsets[partition+1] += f.offsets[partition+1] - f.offsets[partition]
		}
	}
	output = slices.Grow(append(output, encodeUpdateLengths(f.partitioning, offsets)...), offsets[len(offsets)-1]+updatePaddingSize)
	start, end := 0, f.offsets[0] // Adjacent segments share one read.
	for _, partition := range partitions {
		if f.offsets[partition] != end {
			if output, err = f.appendRange(output, start, end); err != nil {
				return nil, err
			}
			start = f.offsets[partition]
		}
		end = f.offsets[partition+1]
	}
	output, err = f.appendRange(output, start, end)
	return append(output, make([]byte, updatePaddingSize)...), err
}

// CountEntries returns the number of entries that the payload declares in each partition.
func (f UpdateFile) CountEntries() (counts []int, err error) {
	var prefix []byte
	for partition, start := range f.offsets[:len(f.offsets)-1] {
		if prefix, err = f.appendRange(prefix[:0], start, min(start+binary.MaxVarintLen64, f.offsets[partition+1])); err != nil {
			return nil, err
		}
		count, _ := binary.Uvarint(prefix) // 0 for an empty segment
		counts = append(counts, int(min(count, uint64(f.partitioning.GetPartitionLength(partition)))))
	}
	return counts, nil
}

// CheckPartitions returns an error unless partitions exist and are strictly ascending.
func (p *Partitioning) CheckPartitions(partitions []int) error {
	previous := -1
	for _, partition := range partitions {
		if partition <= previous || partition >= p.GetPartitionCount() {
			return fmt.Errorf("partition %d is outside the range %d to %d", partition, previous+1, p.GetPartitionCount()-1)
		}
		previous = partition
	}
	return nil
}

// VisitSegment passes the entries that update has in partition to visit in chunks, with their local indices. An error can
// follow calls of visit, which must not retain a chunk.
func (d *SegmentDecoder) VisitSegment(update *Update, partition int, visit func(localIndices []uint32, levels []int32)) error {
	indices, levels := make([]uint32, chunkLength), make([]int32, chunkLength)
	_, err := d.decodeSegment(update, partition, func(entries []localEntry) {
		for position, entry := range entries {
			indices[position], levels[position] = entry.index, entry.level
		}
		visit(indices[:len(entries)], levels[:len(entries)])
	})
	return err
}

package codec

import (
	"bytes"
	"encoding/binary"
)

const (
	// MaximumLevel is the largest absolute value of a level.
	MaximumLevel = 32767
	// MaximumUpdateCount is the largest number of updates whose sum cannot overflow an int32.
	MaximumUpdateCount = 65536

	updateFormatVersion = 1
	// updatePaddingSize zero bytes end a payload, so that a decoder can load 8 bytes at any segment byte.
	updatePaddingSize = 7
)

// Entries is a sparse integer vector.
type Entries struct {
	// Indices are flat and strictly ascending.
	Indices []uint32
	// Levels are non-zero and at most MaximumLevel in absolute value.
	Levels []int32
}

// Summary holds the quantities that admission checks and records.
type Summary struct {
	EntryCount int
	// MaximumLevel is the largest absolute level.
	MaximumLevel int32
	// SquaredNorm is the sum of the squared levels.
	SquaredNorm uint64
	// Checksum is linear: the checksum of a sum of updates is the sum of their checksums mod 2^64.
	Checksum uint64
}

// updateFrame is a payload split into its parts, without entropy decoding.
type updateFrame struct {
	// tables holds the coded frequency tables.
	tables []byte
	// body holds the segments and the padding; segment i is body[offsets[i]:offsets[i+1]].
	body    []byte
	offsets []int
}

func parseUpdateFrame(p *Partitioning, payload []byte) (updateFrame, error) {
	rest, err := removeHeader(payload, "update", updateFormatVersion, p)
	if err != nil {
		return updateFrame{}, err
	}
	// The first length is that of the tables; the others are those of the segments.
	ends := make([]int, p.GetPartitionCount()+1)
	total := 0
	for part := range ends {
		length, size := binary.Uvarint(rest)
		if size <= 0 || length > uint64(len(payload)-total) {
			return updateFrame{}, newMalformedError("length %d of the update is truncated or exceeds the payload size %d", part, len(payload))
		}
		total += int(length)
		ends[part], rest = total, rest[size:]
	}
	if len(rest) != total+updatePaddingSize || !bytes.Equal(rest[total:], make([]byte, updatePaddingSize)) {
		return updateFrame{}, newMalformedError("update has %d bytes after its lengths, expected %d and %d zero bytes", len(rest), total, updatePaddingSize)
	}
	return updateFrame{tables: rest[:ends[0]], body: rest, offsets: ends}, nil
}

// listParts returns the parts of a payload whose partitions from firstPartition on have the frame's
// segments, and whose other partitions are empty.
func (f updateFrame) listParts(p *Partitioning, firstPartition int) [][]byte {
	segmentCount := len(f.offsets) - 1
	head := appendHeader(make([]byte, 0, 2*(headerSize+p.GetPartitionCount()+len(f.tables))), updateFormatVersion, p)
	head = binary.AppendUvarint(head, uint64(len(f.tables)))
	head = append(head, make([]byte, firstPartition)...)
	for segment := range segmentCount {
		head = binary.AppendUvarint(head, uint64(f.offsets[segment+1]-f.offsets[segment]))
	}
	head = append(head, make([]byte, p.GetPartitionCount()-firstPartition-segmentCount)...)
	return [][]byte{append(head, f.tables...), f.body[f.offsets[0]:f.offsets[segmentCount]], make([]byte, updatePaddingSize)}
}

// SliceUpdate returns parts whose concatenation is the payload that has only the entries of
// partitions first to end-1 of payload. It refers to their segments without decoding or copying them.
func SliceUpdate(p *Partitioning, payload []byte, first, end int) ([][]byte, error) {
	frame, err := parseUpdateFrame(p, payload)
	if err != nil {
		return nil, err
	}
	frame.offsets = frame.offsets[first : end+1]
	return frame.listParts(p, first), nil
}

// CountPartitionEntries returns the number of entries that payload declares in each partition, without decoding them.
func CountPartitionEntries(p *Partitioning, payload []byte) ([]int, error) {
	frame, err := parseUpdateFrame(p, payload)
	if err != nil {
		return nil, err
	}
	counts := make([]int, p.GetPartitionCount())
	for partition := range counts {
		count, _ := binary.Uvarint(frame.body[frame.offsets[partition]:frame.offsets[partition+1]]) // 0 for an empty segment
		counts[partition] = int(min(count, uint64(p.GetPartitionLength(partition))))
	}
	return counts, nil
}

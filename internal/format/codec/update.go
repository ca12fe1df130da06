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
	offsets, bodyStart, err := parseUpdateLengths(p, payload, len(payload))
	if err != nil {
		return updateFrame{}, err
	}
	if !bytes.HasSuffix(payload, make([]byte, updatePaddingSize)) {
		return updateFrame{}, newMalformedError("update does not end with %d zero bytes", updatePaddingSize)
	}
	body := payload[bodyStart:]
	return updateFrame{tables: body[:offsets[0]], body: body, offsets: offsets}, nil
}

// parseUpdateLengths returns updateFrame.offsets and the position of updateFrame.body, from a prefix of a payload.
func parseUpdateLengths(p *Partitioning, prefix []byte, payloadSize int) (offsets []int, bodyStart int, _ error) {
	rest, err := removeHeader(prefix, "update", updateFormatVersion, p)
	if err != nil {
		return nil, 0, err
	}
	// The first length is that of the tables; the others are those of the segments.
	offsets = make([]int, p.GetPartitionCount()+1)
	total := 0
	for part := range offsets {
		length, size := binary.Uvarint(rest)
		if size <= 0 || length > uint64(payloadSize-total) {
			return nil, 0, newMalformedError("length %d of the update is truncated or exceeds the payload size %d", part, payloadSize)
		}
		total += int(length)
		offsets[part], rest = total, rest[size:]
	}
	if bodyStart = len(prefix) - len(rest); payloadSize-bodyStart != total+updatePaddingSize {
		return nil, 0, newMalformedError("update has %d bytes after its lengths, expected %d and %d zero bytes", payloadSize-bodyStart, total, updatePaddingSize)
	}
	return offsets, bodyStart, nil
}

// encodeUpdateLengths is the inverse of parseUpdateLengths.
func encodeUpdateLengths(p *Partitioning, offsets []int) []byte {
	output, previous := appendHeader(make([]byte, 0, headerSize+2*len(offsets)), updateFormatVersion, p), 0
	for _, offset := range offsets {
		output, previous = binary.AppendUvarint(output, uint64(offset-previous)), offset
	}
	return output
}

package codec

import (
	"encoding/binary"
	"slices"
)

// SplitSegments returns the coded tables of payload and the segment of each partition, without copying or decoding them.
func SplitSegments(p *Partitioning, payload []byte) (tables []byte, segments [][]byte, err error) {
	frame, err := parseUpdateFrame(p, payload)
	for partition := 1; partition < len(frame.offsets); partition++ {
		segments = append(segments, frame.body[frame.offsets[partition-1]:frame.offsets[partition]])
	}
	return frame.tables, segments, err
}

// JoinSegments inverts SplitSegments. A segment is valid in any partition that contains its local indices.
func JoinSegments(p *Partitioning, tables []byte, segments [][]byte) []byte {
	head, parts := appendHeader(nil, updateFormatVersion, p), slices.Concat([][]byte{tables}, segments)
	for _, part := range parts {
		head = binary.AppendUvarint(head, uint64(len(part)))
	}
	return slices.Concat(slices.Concat([][]byte{head}, parts, [][]byte{make([]byte, updatePaddingSize)})...)
}

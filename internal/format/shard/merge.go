// Package shard defines the messages with which coordinators and aggregators share the merge and the downloads.
package shard

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

const (
	// RouteMerge is one session on an aggregator, in full duplex. The request is a JSON Assignment and then JSON Batches; its
	// end closes the round. The response is Frames: the progress, and finally the sums of each partition.
	RouteMerge protocol.Route = "POST /v1/merge/sessions"

	// ProgressInterval is the period of a session's progress frames.
	ProgressInterval = 150 * time.Millisecond
)

// Assignment selects a part of the index space.
type Assignment struct {
	ParameterCount int `json:"parameter_count"`
	// Partitions is strictly ascending.
	Partitions []int `json:"partitions"`
}

// Batch adds updates to a session. Directory is present in the first batch, and whenever it has changed.
type Batch struct {
	Directory *placement.Directory `json:"directory,omitempty"`
	Payloads  []placement.Payload  `json:"payloads"`
}

// Values of Frame.Partition that are not partitions.
const (
	// FrameProgress has the number of merged updates as Count.
	FrameProgress = -1
	// FrameFailure ends a session, and has the cause as Content.
	FrameFailure = -2
)

// Frame has the sums of one partition as a codec block, and the number of merged entries. Content is empty if that is 0.
type Frame struct {
	Partition int
	Count     int64
	Content   []byte
}

const frameHeaderSize = 16

// EncodeFrame returns the partition (int32), the content's size (uint32), the count (int64) and the content.
func EncodeFrame(frame Frame) []byte {
	output := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderSize+len(frame.Content)), uint32(frame.Partition))
	output = binary.LittleEndian.AppendUint32(output, uint32(len(frame.Content)))
	return append(binary.LittleEndian.AppendUint64(output, uint64(frame.Count)), frame.Content...)
}

// ReadFrame is the inverse of EncodeFrame, for untrusted input.
func ReadFrame(input io.Reader) (Frame, error) {
	// maximumSize allows for a token, an escape and a table entry for each sum.
	const maximumSize = 16 * codec.MaximumPartitionLength
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return Frame{}, err
	}
	size := binary.LittleEndian.Uint32(header[4:])
	if size > maximumSize {
		return Frame{}, fmt.Errorf("%w: a frame declares %d bytes, more than %d", codec.ErrMalformed, size, maximumSize)
	}
	frame := Frame{Partition: int(int32(binary.LittleEndian.Uint32(header[:]))), Count: int64(binary.LittleEndian.Uint64(header[8:])), Content: make([]byte, size)}
	_, err := io.ReadFull(input, frame.Content)
	return frame, err
}

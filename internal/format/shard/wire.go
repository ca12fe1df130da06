// Package shard defines the messages between coordinators and aggregators, and the summation of a range of
// partitions, which both of them run.
package shard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"strconv"

	"sparsemerge/internal/format/codec"
)

const (
	// UpdatesPath is the route of an aggregator that adds a batch of update slices to a session.
	UpdatesPath = "/v1/merge/updates"
	// SumsPath is the route of an aggregator that ends a session and returns its encoded sums.
	SumsPath = "/v1/merge/sums"
	// OmitEmptyParameter in the query of SumsPath allows an empty frame for a partition without entries.
	OmitEmptyParameter = "omit_empty"

	// MaximumControlSize bounds a heartbeat, its reply and an error message.
	MaximumControlSize = 16 << 10
	// BatchSize is the number of payload bytes after which a batch takes no further group of updates.
	BatchSize = 16 << 20
	// GroupSize is the number of payloads that a batch takes at a time; it divides MaximumBatchCount.
	GroupSize = 8
	// MaximumBatchCount bounds the updates in one request, and so the memory of their decoding tables.
	MaximumBatchCount = 64
	// FrameLengthSize is the size of the length that precedes each frame.
	FrameLengthSize = 4
	entryCountSize  = 8
)

// Range is the partitions from First to End-1.
type Range struct {
	First, End int
}

// CountPartitions returns the length of the range.
func (s Range) CountPartitions() int { return s.End - s.First }

// SessionQuery is the query string of UpdatesPath and SumsPath.
type SessionQuery struct {
	ID             string
	ParameterCount int
	Partitions     Range
	// UpdateCount is the number of updates that the session must hold already. It detects a
	// restarted server and a lost or repeated request.
	UpdateCount int
}

func (q *SessionQuery) listIntegers() map[string]*int {
	return map[string]*int{"parameters": &q.ParameterCount, "first": &q.Partitions.First, "end": &q.Partitions.End, "updates": &q.UpdateCount}
}

// FormatQuery returns the query string.
func (q *SessionQuery) FormatQuery() string {
	values := url.Values{"session": {q.ID}, OmitEmptyParameter: {"1"}}
	for name, field := range q.listIntegers() {
		values.Set(name, strconv.Itoa(*field))
	}
	return values.Encode()
}

// ParseSessionQuery is the inverse of FormatQuery.
func ParseSessionQuery(values url.Values) (SessionQuery, error) {
	query := SessionQuery{ID: values.Get("session")}
	for name, field := range query.listIntegers() {
		var err error
		if *field, err = strconv.Atoi(values.Get(name)); err != nil || *field < 0 {
			return SessionQuery{}, fmt.Errorf("query parameter %s=%.20q is not a non-negative integer", name, values.Get(name))
		}
	}
	return query, nil
}

// AppendFrame appends content behind its 32-bit length.
func AppendFrame(output, content []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(output, uint32(len(content))), content...)
}

// SplitFrames returns the contents of at most maximumCount frames, each behind a 32-bit length.
func SplitFrames(input []byte, maximumCount int) ([][]byte, error) {
	var frames [][]byte
	for len(input) > 0 {
		if len(frames) == maximumCount {
			return nil, fmt.Errorf("%w: more than %d frames", codec.ErrMalformed, maximumCount)
		}
		if len(input) < FrameLengthSize || int64(binary.LittleEndian.Uint32(input)) > int64(len(input)-FrameLengthSize) {
			return nil, fmt.Errorf("%w: frame %d is truncated", codec.ErrMalformed, len(frames))
		}
		end := FrameLengthSize + int(binary.LittleEndian.Uint32(input))
		frames, input = append(frames, input[FrameLengthSize:end]), input[end:]
	}
	return frames, nil
}

// CountBytes returns the total length of parts.
func CountBytes(parts [][]byte) (count int) {
	for _, part := range parts {
		count += len(part)
	}
	return count
}

// ErrSessionLost means that a server does not hold the updates that a request presumes.
var ErrSessionLost = errors.New("aggregator does not hold the session")

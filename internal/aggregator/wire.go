// Package aggregator merges a round's updates on any number of processes. A Server is one aggregator
// process; a Pool, which lives in every coordinator, assigns ranges of partitions to the servers,
// verifies their sums and encodes the version delta. Servers hold only recomputable state.
package aggregator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"sparsemerge/internal/format/codec"
)

const (
	// HeartbeatPath is the route of a Pool: POST heartbeat -> heartbeatReply.
	HeartbeatPath = "/v1/aggregation/heartbeats"
	// UpdatesPath is the route of a Server that adds a batch of update slices to a session.
	UpdatesPath = "/v1/merge/updates"
	// SumsPath is the route of a Server that ends a session and returns its encoded sums.
	SumsPath = "/v1/merge/sums"

	heartbeatInterval = time.Second
	// busyHeartbeatInterval applies while a request is in progress, when the pool must tell a busy
	// aggregator from a paused one.
	busyHeartbeatInterval = 200 * time.Millisecond
	// maximumControlSize bounds a heartbeat, its reply and an error message.
	maximumControlSize = 16 << 10
	// batchSize is the number of payload bytes after which a batch takes no further group of updates.
	batchSize = 16 << 20
	// maximumBatchCount bounds the updates in one request, and so the memory of their decoding tables.
	maximumBatchCount = 64
	frameLengthSize   = 4
	entryCountSize    = 8
)

type heartbeat struct {
	Address string `json:"address"`
	// Instance differs after every restart of the aggregator.
	Instance string `json:"instance"`
}

type heartbeatReply struct {
	Coordinators []string `json:"coordinators"`
}

// shard is the range of partitions from first to end-1.
type shard struct {
	first, end int
}

func (s shard) countPartitions() int { return s.end - s.first }

// sessionQuery is the query string of UpdatesPath and SumsPath.
type sessionQuery struct {
	id             string
	parameterCount int
	shard          shard
	// updateCount is the number of updates that the session must hold already. It detects a
	// restarted server and a lost or repeated request.
	updateCount int
}

func (q *sessionQuery) listIntegers() map[string]*int {
	return map[string]*int{"parameters": &q.parameterCount, "first": &q.shard.first, "end": &q.shard.end, "updates": &q.updateCount}
}

func (q *sessionQuery) formatQuery() string {
	values := url.Values{"session": {q.id}}
	for name, field := range q.listIntegers() {
		values.Set(name, strconv.Itoa(*field))
	}
	return values.Encode()
}

func parseSessionQuery(values url.Values) (sessionQuery, error) {
	query := sessionQuery{id: values.Get("session")}
	for name, field := range query.listIntegers() {
		var err error
		if *field, err = strconv.Atoi(values.Get(name)); err != nil || *field < 0 {
			return sessionQuery{}, fmt.Errorf("query parameter %s=%.20q is not a non-negative integer", name, values.Get(name))
		}
	}
	return query, nil
}

// beginFrame reserves the length of a frame, whose content the caller appends before endFrame.
func beginFrame(output []byte) (extended []byte, start int) {
	return append(output, make([]byte, frameLengthSize)...), len(output)
}

func endFrame(output []byte, start int) {
	binary.LittleEndian.PutUint32(output[start:], uint32(len(output)-start-frameLengthSize))
}

// splitFrames returns the contents of at most maximumCount frames, each behind a 32-bit length.
func splitFrames(input []byte, maximumCount int) ([][]byte, error) {
	var frames [][]byte
	for len(input) > 0 {
		if len(frames) == maximumCount {
			return nil, fmt.Errorf("%w: more than %d frames", codec.ErrMalformed, maximumCount)
		}
		if len(input) < frameLengthSize || int64(binary.LittleEndian.Uint32(input)) > int64(len(input)-frameLengthSize) {
			return nil, fmt.Errorf("%w: frame %d is truncated", codec.ErrMalformed, len(frames))
		}
		end := frameLengthSize + int(binary.LittleEndian.Uint32(input))
		frames, input = append(frames, input[frameLengthSize:end]), input[end:]
	}
	return frames, nil
}

func countBytes(parts [][]byte) (count int) {
	for _, part := range parts {
		count += len(part)
	}
	return count
}

// errSessionLost means that a server does not hold the updates that a request presumes.
var errSessionLost = errors.New("aggregator does not hold the session")

// postRequest returns the response if its status is 200. The caller closes its body.
func postRequest(ctx context.Context, client *http.Client, address, target string, body net.Buffers) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+target, nil)
	if err != nil {
		return nil, err
	}
	if request.ContentLength = int64(countBytes(body)); request.ContentLength > 0 {
		// Reading consumes a net.Buffers, and the transport may send the body again on a new connection.
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(struct{ io.Reader }{new(slices.Clone(body))}), nil }
		request.Body, _ = request.GetBody()
	}
	response, err := client.Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusConflict {
		return nil, errSessionLost
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maximumControlSize)) // The status is the error; the message only adds detail.
	return nil, fmt.Errorf("%s replied with status %d: %.200q", address, response.StatusCode, message)
}

package aggregator

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"sparsemerge/internal/codec"
)

// requestTimeout ends a request to an aggregator that never answers. A merge does not wait for it:
// it starts another session much sooner.
const requestTimeout = time.Minute

// localMerger merges a shard in this process.
type localMerger struct {
	accumulator *accumulator
	batch       [][]byte
	size        int
}

func (m *localMerger) queuePayload(payload []byte) (int, error) {
	m.batch, m.size = append(m.batch, payload), m.size+len(payload)
	// Larger batches than on the network make better use of each partition's time in the cache.
	return m.size / 8, nil
}

func (m *localMerger) mergeBatch(context.Context) error {
	batch := m.batch
	m.batch, m.size = nil, 0
	return m.accumulator.addPayloads(batch)
}

func (m *localMerger) finishSums(context.Context) ([]byte, error) {
	return m.accumulator.encodeSums(), nil
}

// remoteMerger merges a shard in a Server.
type remoteMerger struct {
	client         *http.Client
	address        string
	partitioning   *codec.Partitioning
	query          sessionQuery
	recordProgress func()
	batch          []byte
	batchCount     int
}

func (m *remoteMerger) queuePayload(payload []byte) (int, error) {
	if m.batch == nil {
		m.batch = make([]byte, 0, readGroupSize*len(payload)/m.partitioning.PartitionCount()*m.query.shard.countPartitions())
	}
	batch, start := beginFrame(m.batch)
	batch, err := codec.AppendUpdateSlice(batch, m.partitioning, payload, m.query.shard.first, m.query.shard.end)
	if err != nil {
		return 0, err
	}
	endFrame(batch, start)
	m.batch, m.batchCount = batch, m.batchCount+1
	return len(batch), nil
}

func (m *remoteMerger) mergeBatch(ctx context.Context) error {
	_, err := m.sendRequest(ctx, UpdatesPath, m.batch, 0)
	m.query.updateCount += m.batchCount
	// The transport may still read the buffer after the response, so it is not reused.
	m.batch, m.batchCount = nil, 0
	return err
}

func (m *remoteMerger) finishSums(ctx context.Context) ([]byte, error) {
	return m.sendRequest(ctx, SumsPath, nil, m.partitioning.GetMaximumEncodedSize())
}

// sendRequest returns the response body, which must declare a size of at most maximumSize.
func (m *remoteMerger) sendRequest(ctx context.Context, path string, body []byte, maximumSize int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := postRequest(ctx, m.client, m.address, path+"?"+m.query.formatQuery(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.ContentLength > maximumSize {
		return nil, fmt.Errorf("%w: response has %d bytes, more than %d", codec.ErrMalformed, response.ContentLength, maximumSize)
	}
	var content bytes.Buffer
	content.Grow(int(max(response.ContentLength, 0)) + bytes.MinRead)
	limited := io.LimitReader(response.Body, maximumSize)
	for {
		m.recordProgress()
		count, err := content.ReadFrom(io.LimitReader(limited, progressSize))
		if err != nil || count < progressSize {
			return content.Bytes(), err
		}
	}
}

// progressSize is the number of response bytes that count as progress.
const progressSize = 256 << 10

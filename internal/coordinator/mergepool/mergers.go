package mergepool

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/shard"
)

// requestTimeout ends a request to an aggregator that never answers. A merge does not wait for it:
// it starts another session much sooner.
const requestTimeout = time.Minute

// progressSize is the number of response bytes that count as progress.
const progressSize = 256 << 10

// localMerger merges a shard in this process.
type localMerger struct {
	accumulator *shard.Accumulator
}

func (m *localMerger) mergeBatch(_ context.Context, payloads [][]byte) error {
	return m.accumulator.AddPayloads(payloads)
}

func (m *localMerger) finishSums(context.Context) ([]byte, error) {
	return m.accumulator.EncodeSums(true), nil
}

// remoteMerger merges a shard in a Server.
type remoteMerger struct {
	client         *http.Client
	address        string
	partitioning   *codec.Partitioning
	query          shard.SessionQuery
	recordProgress func()
}

func (m *remoteMerger) mergeBatch(ctx context.Context, payloads [][]byte) error {
	// The body refers to the payloads' bytes, so they are copied only into the connection.
	var parts net.Buffers
	for _, payload := range payloads {
		slice, err := codec.SliceUpdate(m.partitioning, payload, m.query.Partitions.First, m.query.Partitions.End)
		if err != nil {
			return err
		}
		parts = append(append(parts, binary.LittleEndian.AppendUint32(nil, uint32(shard.CountBytes(slice)))), slice...)
	}
	_, err := m.sendRequest(ctx, shard.UpdatesPath, parts, 0)
	m.query.UpdateCount += len(payloads)
	return err
}

func (m *remoteMerger) finishSums(ctx context.Context) ([]byte, error) {
	partitionSize := m.partitioning.GetMaximumEncodedSize() / int64(m.partitioning.GetPartitionCount())
	return m.sendRequest(ctx, shard.SumsPath, nil, partitionSize*int64(m.query.Partitions.CountPartitions()))
}

// sendRequest returns the response body, which must declare a size of at most maximumSize.
func (m *remoteMerger) sendRequest(ctx context.Context, path string, body net.Buffers, maximumSize int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := client.PostMergeRequest(ctx, m.client, m.address, path+"?"+m.query.FormatQuery(), body)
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

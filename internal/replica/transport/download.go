package transport

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"time"

	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/consensus"
)

const (
	// A blob is read in ranges of rangeSize, up to rangeConcurrency at a time, which fill 1 Gbit/s
	// through a relay in another region. maximumRangeCount bounds the ranges of all downloads, and so their memory.
	rangeSize         = 2 << 20
	rangeConcurrency  = 24
	maximumRangeCount = 64
	// rangeStallTimeout ends a request that receives neither a byte nor a heartbeat.
	rangeStallTimeout = 10 * time.Second
)

// downloadBlob makes a blob of source durable on the local disk.
func (t *Transport) downloadBlob(session context.Context, source *peer, fetch consensus.Fetch) (err error) {
	ctx, cancel := context.WithCancel(session)
	defer cancel()
	if err := t.rangeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.rangeSlots.Release(1)
	isOffered, first := fetch.Size > rangeSize && source.id == fetch.Source, rangeResult{size: fetch.Size}
	if !isOffered { // With a known size, all ranges start a round trip sooner.
		if first = t.readRange(ctx, source, rangeID{fetch.Digest, 0}, 0); first.err != nil {
			return first.err
		}
	}
	reader := &rangeReader{current: first.content, nextOffset: int64(len(first.content)), size: first.size, concurrency: 1, read: func(offset int64) rangeResult {
		return t.readRange(ctx, source, rangeID{fetch.Digest, offset}, 0)
	}}
	if count := min(first.size/rangeSize, rangeConcurrency-1); count > 0 && t.rangeSlots.TryAcquire(count) {
		defer t.rangeSlots.Release(count)
		reader.concurrency += int(count)
	}
	if isOffered && fetch.Size >= minimumRelayedSize {
		if download := t.planRelayedDownload(source, fetch.Size, reader.concurrency); download != nil {
			reader.read = func(offset int64) rangeResult { return download.readRange(ctx, rangeID{fetch.Digest, offset}) }
		}
	}
	return t.storeBlob(fetch.Digest, reader)
}

// readRange also returns the size of the blob. A peer of an earlier release sends all of it. Unless origin is 0, source
// relays a range that it lacks from that replica.
func (t *Transport) readRange(ctx context.Context, source *peer, id rangeID, origin uint64) (result rangeResult) {
	ctx, timer, cancel := wait.WithProgressTimeout(ctx, rangeStallTimeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { timer.RecordProgress(); return nil },
	})
	response, err := t.callPeer(ctx, source, http.MethodGet, blobsPath+"/"+id.blob.String(), url.Values{"offset": {fmt.Sprint(id.offset)}, "origin": {fmt.Sprint(origin)}}, nil)
	if err != nil {
		return rangeResult{err: err}
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.ContentLength < 0 {
		return rangeResult{err: fmt.Errorf("replica %d %w with %s", source.id, errRefused, response.Status)}
	}
	result = rangeResult{content: make([]byte, response.ContentLength), size: response.ContentLength}
	_, _ = fmt.Sscan(response.Header.Get(sizeHeader), &result.size)
	_, result.err = io.ReadFull(timer.ObserveReader(response.Body), result.content)
	return result
}

// rangeReader yields the ranges of a blob in order, while it reads the next ones.
type rangeReader struct {
	read             func(offset int64) rangeResult
	concurrency      int
	current          []byte
	nextOffset, size int64
	pending          []chan rangeResult
}

func (r *rangeReader) Read(buffer []byte) (count int, err error) {
	for ; len(r.pending) < r.concurrency && r.nextOffset < r.size; r.nextOffset += rangeSize {
		result, offset := make(chan rangeResult, 1), r.nextOffset
		r.pending = append(r.pending, result)
		go func() { result <- r.read(offset) }()
	}
	if len(r.current) == 0 {
		if len(r.pending) == 0 {
			return 0, io.EOF
		}
		next := <-r.pending[0]
		if r.current, r.pending = next.content, r.pending[1:]; next.err != nil {
			return 0, next.err
		}
	}
	count = copy(buffer, r.current)
	r.current = r.current[count:]
	return count, nil
}

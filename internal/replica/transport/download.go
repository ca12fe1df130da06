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

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/monitoring"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/replica/consensus"
)

const (
	// A blob is read in ranges of rangeSize, up to rangeConcurrency at a time, because one connection between regions
	// carries about a quarter of 1 Gbit/s. maximumRangeCount bounds the ranges of all downloads, and so their memory.
	rangeSize         = 2 << 20
	rangeConcurrency  = 8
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
	defer monitoring.ObservePhase("blob_fetch", time.Now())
	name, first, size := fetch.Digest, []byte(nil), fetch.Size
	if size <= rangeSize || source.id != fetch.Source { // With a known size, all ranges start a round trip sooner.
		if first, size, err = t.readRange(ctx, source, name, 0); err != nil {
			return err
		}
	}
	reader := &rangeReader{current: first, nextOffset: int64(len(first)), size: size, concurrency: 1, read: func(offset int64) ([]byte, error) {
		content, _, err := t.readRange(ctx, source, name, offset)
		return content, err
	}}
	if size > rangeSize && t.rangeSlots.TryAcquire(rangeConcurrency-1) {
		defer t.rangeSlots.Release(rangeConcurrency - 1)
		reader.concurrency = rangeConcurrency
	}
	return t.storeBlob(name, reader)
}

// readRange also returns the size of the blob. A peer of an earlier release sends all of it.
func (t *Transport) readRange(ctx context.Context, source *peer, name digest.Digest, offset int64) (content []byte, size int64, err error) {
	ctx, timer, cancel := wait.WithProgressTimeout(ctx, rangeStallTimeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { timer.RecordProgress(); return nil },
	})
	response, err := t.callPeer(ctx, source, http.MethodGet, blobsPath+"/"+name.String(), url.Values{"offset": {fmt.Sprint(offset)}}, nil)
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.ContentLength < 0 {
		return nil, 0, fmt.Errorf("replica %d %w with %s", source.id, errRefused, response.Status)
	}
	size, content = response.ContentLength, make([]byte, response.ContentLength)
	_, _ = fmt.Sscan(response.Header.Get(sizeHeader), &size)
	_, err = io.ReadFull(timer.ObserveReader(response.Body), content)
	return content, size, err
}

// rangeReader yields the ranges of a blob in order, while it reads the next ones.
type rangeReader struct {
	read             func(offset int64) ([]byte, error)
	concurrency      int
	current          []byte
	nextOffset, size int64
	pending          []chan rangeResult
}

type rangeResult struct {
	content []byte
	err     error
}

func (r *rangeReader) Read(buffer []byte) (count int, err error) {
	for ; len(r.pending) < r.concurrency && r.nextOffset < r.size; r.nextOffset += rangeSize {
		result, offset := make(chan rangeResult, 1), r.nextOffset
		r.pending = append(r.pending, result)
		go func() {
			content, err := r.read(offset)
			result <- rangeResult{content, err}
		}()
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

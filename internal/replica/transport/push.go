package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/wait"
)

const (
	// maximumQueuedBytes bounds the content that waits in memory for one peer, or for the local disk.
	// A peer that is further behind fetches the remainder.
	maximumQueuedBytes  = 256 << 20
	pushQueueLength     = 16384
	pushConnectionCount = 8
	// A push request takes further queued blobs until it reaches either limit.
	pushBatchBytes     = 4 << 20
	pushBatchBlobCount = 64
)

// pushHeader precedes each blob in the body of a push request.
type pushHeader struct {
	Digest digest.Digest
	Size   int64
}

type pushedBlob struct {
	name    digest.Digest
	content []byte
}

// pushQueue holds the blobs that are on their way to one peer.
type pushQueue struct {
	blobs chan pushedBlob

	mutex     sync.Mutex
	pending   map[digest.Digest]bool // queued or in flight
	byteCount int
}

func newPushQueue() *pushQueue {
	return &pushQueue{blobs: make(chan pushedBlob, pushQueueLength), pending: make(map[digest.Digest]bool)}
}

func (q *pushQueue) addBlob(pushed pushedBlob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.pending[pushed.name] && q.byteCount < maximumQueuedBytes && len(q.pending) < pushQueueLength {
		q.pending[pushed.name] = true
		q.byteCount += len(pushed.content)
		q.blobs <- pushed
	}
}

// takeBatch waits for one blob and adds those that are already queued. It returns nil once ctx ends.
func (q *pushQueue) takeBatch(ctx context.Context) (batch []pushedBlob) {
	select {
	case <-ctx.Done():
		return nil
	case first := <-q.blobs:
		batch = append(batch, first)
	}
	for byteCount := len(batch[0].content); byteCount < pushBatchBytes && len(batch) < pushBatchBlobCount; {
		select {
		case next := <-q.blobs:
			batch, byteCount = append(batch, next), byteCount+len(next.content)
		default:
			return batch
		}
	}
	return batch
}

func (q *pushQueue) finishBatch(batch []pushedBlob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, pushed := range batch {
		delete(q.pending, pushed.name)
		q.byteCount -= len(pushed.content)
	}
}

func (q *pushQueue) isPending(name digest.Digest) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.pending[name]
}

// DistributeBlob starts to write content to the local disk and to push it to every reachable peer, all in
// parallel. It waits only while too much content is queued for the local disk. Whoever misses the blob
// fetches it when an entry refers to it.
func (t *Transport) DistributeBlob(ctx context.Context, name digest.Digest, content []byte) error {
	weight := min(int64(len(content)), maximumQueuedBytes)
	if err := t.localWriteBytes.Acquire(ctx, weight); err != nil {
		return err
	}
	if !t.addWorker() {
		t.localWriteBytes.Release(weight)
		return errClosed
	}
	for _, target := range t.listReachableMembers() {
		target.pushes.addBlob(pushedBlob{name: name, content: content})
	}
	release := t.claimBlob(name, content)
	go func() {
		defer t.workers.Done()
		defer t.localWriteBytes.Release(weight)
		if release != nil {
			defer release()
		} else if t.waitForBlob(t.lifetime, name, 0) { // The other writer may be a transfer that fails.
			return
		}
		if err := t.storeBlob(name, bytes.NewReader(content)); err != nil {
			t.config.Logger.Error("storing a blob failed", "error", err)
		}
	}()
	return nil
}

func (t *Transport) runPusher(target *peer) {
	for {
		batch := target.pushes.takeBatch(target.lifetime)
		if batch == nil {
			return
		}
		if err := t.pushBatch(target, batch); err != nil {
			t.config.Logger.Debug("push failed", "peer", target.id, "blob_count", len(batch), "error", err)
		}
		target.pushes.finishBatch(batch)
	}
}

func (t *Transport) pushBatch(target *peer, batch []pushedBlob) error {
	var body net.Buffers
	for _, pushed := range batch {
		header, err := binary.Append(nil, binary.LittleEndian, pushHeader{Digest: pushed.name, Size: int64(len(pushed.content))})
		if err != nil {
			return err
		}
		body = append(body, header, pushed.content)
	}
	ctx, watchdog, stop := wait.WithProgressTimeout(target.getSession(), transferStallTimeout)
	defer stop()
	response, err := t.callPeer(ctx, target, http.MethodPost, blobsPath, url.Values{}, watchdog.ObserveReader(&body))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// servePush streams each blob into its file, and syncs the files concurrently while it reads on.
// It aborts when the sender becomes unreachable, because a half-received blob blocks the fetch from others.
func (t *Transport) servePush(writer http.ResponseWriter, request *http.Request, from uint64) error {
	sender := t.findPeer(from)
	if sender == nil {
		return fmt.Errorf("replica %d is not a member", from)
	}
	sender.incomingPushCount.Add(1)
	defer sender.incomingPushCount.Add(-1)
	session := sender.getSession()
	defer interruptOnCancel(session, writer)()
	controller := http.NewResponseController(writer)
	body := progressReader{reader: inflowReader{request.Body, &sender.inflow}, extendDeadline: func() error { return extendDeadline(session, controller.SetReadDeadline) }}
	var commits errgroup.Group
	commits.SetLimit(pushBatchBlobCount)
	for {
		var header pushHeader
		err := binary.Read(body, binary.LittleEndian, &header)
		if errors.Is(err, io.EOF) {
			return commits.Wait()
		}
		if err == nil {
			err = t.receivePushedBlob(sender, header.Digest, io.LimitReader(body, header.Size), &commits)
		}
		if err != nil {
			return errors.Join(err, commits.Wait())
		}
	}
}

func (t *Transport) receivePushedBlob(sender *peer, name digest.Digest, content io.Reader, commits *errgroup.Group) error {
	release := t.claimBlobFromPeer(sender, name)
	if release == nil {
		_, err := io.Copy(io.Discard, content)
		return err
	}
	staged, err := t.config.Store.StageBlob(name, content)
	if err != nil {
		release()
		return err
	}
	commits.Go(func() error {
		defer release()
		return staged.CommitBlob()
	})
	return nil
}

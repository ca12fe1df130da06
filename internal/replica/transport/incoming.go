package transport

import (
	"context"
	"io"
	"sync"
	"time"

	"sparsemerge/internal/format/digest"
)

// incomingBlob coordinates the local write, the push and the fetch of one blob, so that it is written once.
type incomingBlob struct {
	// writer holds a token while a goroutine writes the blob.
	writer chan struct{}
	// done is closed when a write has succeeded.
	done     chan struct{}
	markDone func()

	// These are guarded by Transport.mutex.
	userCount int
	// content is set on the origin, which serves the blob from memory while its own disk is busy.
	content []byte
}

// joinIncomingBlob pins the blob and returns its shared state. The caller must call leave.
func (t *Transport) joinIncomingBlob(name digest.Digest) (joined *incomingBlob, leave func()) {
	release := t.config.Store.PinBlobs(name)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if joined = t.incomingBlobs[name]; joined == nil {
		done := make(chan struct{})
		joined = &incomingBlob{writer: make(chan struct{}, 1), done: done, markDone: sync.OnceFunc(func() { close(done) })}
		t.incomingBlobs[name] = joined
	}
	joined.userCount++
	return joined, func() {
		release()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if joined.userCount--; joined.userCount == 0 {
			delete(t.incomingBlobs, name)
		}
	}
}

func (t *Transport) findBufferedContent(name digest.Digest) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.incomingBlobs[name]; found != nil {
		return found.content
	}
	return nil
}

// claimBlob makes the caller the only writer of a blob, who must then call release. It returns nil if the
// blob is present or has a writer. content is nil unless the caller has it in memory.
func (t *Transport) claimBlob(name digest.Digest, content []byte) (release func()) {
	joined, leave := t.joinIncomingBlob(name)
	select {
	case joined.writer <- struct{}{}:
	default:
		leave()
		return nil
	}
	release = func() {
		if t.config.Store.HasBlob(name) {
			joined.markDone()
		}
		<-joined.writer
		leave()
	}
	if t.config.Store.HasBlob(name) {
		release()
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	joined.content = content
	return release
}

// claimBlobFromPeer is claimBlob, but gives a failing source no exclusive claim, which would block a working one.
func (t *Transport) claimBlobFromPeer(source *peer, name digest.Digest) (release func()) {
	if source.inflow.isFailing() {
		return t.config.Store.PinBlobs(name)
	}
	return t.claimBlob(name, nil)
}

// waitForBlob returns once the blob is present, or timeout has passed and it has no writer.
func (t *Transport) waitForBlob(ctx context.Context, name digest.Digest, timeout time.Duration) (isPresent bool) {
	joined, leave := t.joinIncomingBlob(name)
	defer leave()
	if t.config.Store.HasBlob(name) {
		return true
	}
	select {
	case <-joined.done:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	for len(joined.writer) > 0 && ctx.Err() == nil {
		select {
		case <-joined.done:
			return t.config.Store.HasBlob(name)
		case <-time.After(pushWait):
		}
	}
	return t.config.Store.HasBlob(name)
}

func (t *Transport) storeBlob(name digest.Digest, source io.Reader) error {
	staged, err := t.config.Store.StageBlob(name, source)
	if err != nil {
		return err
	}
	return staged.CommitBlob()
}

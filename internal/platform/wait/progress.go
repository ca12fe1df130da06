package wait

import (
	"context"
	"errors"
	"io"
	"time"
)

// ErrNoProgress is the cause with which a context of WithProgressTimeout ends.
var ErrNoProgress = errors.New("the transfer made no progress")

// ProgressTimer cancels an operation of any duration once it makes no progress for its timeout.
type ProgressTimer struct {
	timer   *time.Timer
	timeout time.Duration
}

// WithProgressTimeout returns a context that ends after timeout without a call of RecordProgress. The caller must call cancel.
func WithProgressTimeout(parent context.Context, timeout time.Duration) (ctx context.Context, started *ProgressTimer, cancel func()) {
	ctx, cancelWithCause := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancelWithCause(ErrNoProgress) })
	return ctx, &ProgressTimer{timer: timer, timeout: timeout}, func() {
		timer.Stop()
		cancelWithCause(nil)
	}
}

// RecordProgress restarts the timeout.
func (t *ProgressTimer) RecordProgress() {
	t.timer.Reset(t.timeout)
}

// SetTimeout applies from the next RecordProgress, with which it must not run concurrently.
func (t *ProgressTimer) SetTimeout(timeout time.Duration) { t.timeout = timeout }

// ObserveReader returns a reader that records progress with each read from reader.
func (t *ProgressTimer) ObserveReader(reader io.Reader) io.Reader {
	return observedReader{reader: reader, timer: t}
}

type observedReader struct {
	reader io.Reader
	timer  *ProgressTimer
}

func (r observedReader) Read(buffer []byte) (int, error) {
	r.timer.RecordProgress()
	return r.reader.Read(buffer)
}

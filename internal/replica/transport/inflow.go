package transport

import (
	"container/list"
	"context"
	"io"
	"sync"
)

const (
	// stalledIntervalCount is the number of monitor intervals for which a transfer may wait while no transfer from
	// that peer receives anything. A slow link never reaches it.
	stalledIntervalCount = 20
	// failedIntervalCount is how long one failure counts. Small blobs may still arrive, so a success does not end it.
	failedIntervalCount = 3 * stalledIntervalCount
)

// inflow observes all blob transfers from one peer. Its clock is the number of monitor intervals.
type inflow struct {
	mutex sync.Mutex
	// waits holds the start interval of each wait for the network, the oldest first.
	waits                                          list.List
	interval, progressInterval, failureEndInterval int
}

// startWait covers a step that waits only for the peer. The caller must call finish.
func (f *inflow) startWait() (finish func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	element := f.waits.PushBack(f.interval)
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.waits.Remove(element)
	}
}

func (f *inflow) recordProgress() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.progressInterval = f.interval
}

func (f *inflow) recordFailure() (isFirst bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isFirst = f.interval >= f.failureEndInterval
	f.failureEndInterval = f.interval + failedIntervalCount
	return isFirst
}

func (f *inflow) isFailing() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.interval < f.failureEndInterval
}

func (f *inflow) advanceInterval() (isStalled bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.interval++
	oldest := f.waits.Front()
	return oldest != nil && f.interval-max(oldest.Value.(int), f.progressInterval) > stalledIntervalCount
}

// inflowReader reports the reads of a transfer's body.
type inflowReader struct {
	reader io.Reader
	inflow *inflow
}

func (r inflowReader) Read(buffer []byte) (int, error) {
	defer r.inflow.startWait()()
	byteCount, err := r.reader.Read(buffer)
	if byteCount > 0 {
		r.inflow.recordProgress()
	}
	return byteCount, err
}

// IsFailingSource reports whether blob transfers from the peer have recently failed while its messages arrived.
func (t *Transport) IsFailingSource(id uint64) bool {
	found := t.findPeer(id)
	return found != nil && found.inflow.isFailing()
}

func (t *Transport) markFailingSource(source *peer, cause error) {
	if source.inflow.recordFailure() {
		t.config.Logger.Warn("blob transfers from a reachable peer fail", "peer", source.id, "error", cause)
	}
}

// abortStalledTransfers starts a new session, because a half-received blob blocks the fetch from others.
func (t *Transport) abortStalledTransfers(source *peer) {
	t.markFailingSource(source, errStalled)
	t.config.Client.CloseIdleConnections()
	source.mutex.Lock()
	defer source.mutex.Unlock()
	if source.session.Err() == nil {
		source.endSession()
		source.session, source.endSession = context.WithCancel(source.lifetime)
	}
}

package httpserver

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	// A client must transfer progressSize bytes within each readIdleTimeout or writeIdleTimeout that the handler waits for it.
	progressSize     = 32 << 10
	readIdleTimeout  = 20 * time.Second
	writeIdleTimeout = time.Minute
	// A request with a low priority yields its core once per yieldSize bytes.
	yieldSize = 128 << 10
)

// exchange is the response writer and the request body that a handler receives. It times out a client that makes no
// progress, and sends the requested heartbeats until the handler first uses it as a response writer.
// A deadline that the handler sets with http.ResponseController replaces the idle timeout of that direction.
type exchange struct {
	// ctx is the handler's context.
	ctx context.Context

	mutex sync.Mutex
	// attempt changes only if the client resumes its upload.
	attempt                                         *attempt
	heartbeat                                       *time.Timer
	isResponding, hasReadDeadline, hasWriteDeadline bool
	// upload is nil unless the request is resumable.
	upload *upload
	// isHeld is true while the client waits until the handler reads beyond the header of its update.
	isHeld atomic.Bool

	// idleDuration is how long the handler has waited for the current progressSize bytes.
	idleDuration                    time.Duration
	receivedBytes, transferredBytes atomic.Int64
	isReceived                      atomic.Bool
}

// attempt is one HTTP request of an exchange.
type attempt struct {
	writer     http.ResponseWriter
	controller *http.ResponseController
	// bodyMutex guards body, which is nil once net/http may have reused its buffer.
	bodyMutex sync.Mutex
	body      io.Reader
	// offset is the position of body in the whole upload.
	offset int64
	// replaced closes when a newer attempt takes over.
	replaced chan struct{}
}

func newAttempt(writer http.ResponseWriter, request *http.Request, offset int64) *attempt {
	return &attempt{writer: writer, controller: http.NewResponseController(writer), body: request.Body, offset: offset, replaced: make(chan struct{})}
}

// serveRequest calls handler with a copy of request that has the context ctx.
func (e *exchange) serveRequest(ctx context.Context, handler http.Handler, request *http.Request) {
	defer func() { e.extendWriteDeadline(e.startResponse()) }() // net/http flushes the response after the handler.
	if request = request.WithContext(ctx); request.ContentLength != 0 {
		request.Body = io.NopCloser(e)
	}
	if RequestsHeartbeat(request) {
		e.startHeartbeats(request)
	}
	e.ctx = ctx
	wait.YieldProcessor(ctx)
	handler.ServeHTTP(e, request)
}

func (e *exchange) extendWriteDeadline(current *attempt) *attempt {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.hasWriteDeadline {
		_ = current.controller.SetWriteDeadline(time.Now().Add(writeIdleTimeout)) // The write reports a closed connection.
	}
	return current
}

func (e *exchange) Header() http.Header {
	return e.startResponse().writer.Header()
}

func (e *exchange) WriteHeader(status int) {
	e.extendWriteDeadline(e.startResponse()).writer.WriteHeader(status)
}

func (e *exchange) Write(content []byte) (totalCount int, _ error) {
	current := e.startResponse()
	for chunk := range slices.Chunk(content, progressSize) {
		byteCount, err := e.extendWriteDeadline(current).writer.Write(chunk)
		if totalCount += byteCount; err != nil {
			return totalCount, err
		}
		e.countTransfer(byteCount)
	}
	return totalCount, nil
}

func (e *exchange) countTransfer(byteCount int) {
	if total := e.transferredBytes.Add(int64(byteCount)); total%yieldSize < int64(byteCount) {
		wait.YieldProcessor(e.ctx)
	}
}

// FlushError serves http.ResponseController, like the next three methods.
func (e *exchange) FlushError() error {
	return e.extendWriteDeadline(e.startResponse()).controller.Flush()
}

func (e *exchange) EnableFullDuplex() error {
	return e.getAttempt().controller.EnableFullDuplex()
}

func (e *exchange) SetWriteDeadline(deadline time.Time) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.hasWriteDeadline = true
	return e.attempt.controller.SetWriteDeadline(deadline)
}

// SetReadDeadline also prevents the resumption of the upload.
func (e *exchange) SetReadDeadline(deadline time.Time) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.upload != nil && !e.hasReadDeadline {
		close(e.upload.interrupted)
	}
	e.hasReadDeadline = true
	return e.attempt.controller.SetReadDeadline(deadline)
}

func (e *exchange) Read(buffer []byte) (int, error) {
	if e.isHeld.Load() && e.receivedBytes.Load() >= int64(protocol.UpdateOverhead) {
		e.releaseClient()
	}
	for !e.isReceived.Load() && len(buffer) > 0 { // A read deadline after the end of the body would cancel the request.
		current := e.getAttempt()
		repeatedCount := e.receivedBytes.Load() - current.offset
		byteCount, err := e.readBody(current, buffer)
		byteCount = copy(buffer, buffer[min(repeatedCount, int64(byteCount)):byteCount])
		e.receivedBytes.Add(int64(byteCount))
		e.countTransfer(byteCount)
		switch {
		case err == io.EOF: //nolint:errorlint // io.Reader returns io.EOF itself.
			e.isReceived.Store(true)
			return byteCount, err
		case err != nil && (e.upload == nil || !e.upload.waitForReplacement(current)):
			return byteCount, err
		case byteCount > 0:
			return byteCount, nil
		}
	}
	if len(buffer) == 0 {
		return 0, nil
	}
	return 0, io.EOF
}

func (e *exchange) getAttempt() *attempt {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.attempt
}

func (e *exchange) readBody(current *attempt, buffer []byte) (int, error) {
	current.bodyMutex.Lock()
	defer current.bodyMutex.Unlock()
	if current.body == nil {
		return 0, http.ErrBodyReadAfterClose
	}
	startTime := time.Now()
	if e.mutex.Lock(); current == e.attempt && !e.hasReadDeadline {
		_ = current.controller.SetReadDeadline(startTime.Add(readIdleTimeout - e.idleDuration)) // The read reports a closed connection.
	}
	e.mutex.Unlock()
	byteCount, err := current.body.Read(buffer)
	previousOffset := current.offset
	current.offset += int64(byteCount)
	if e.idleDuration += time.Since(startTime); err != nil || current.offset/progressSize > previousOffset/progressSize {
		e.idleDuration = 0
	}
	return byteCount, err
}

package coordinator

import (
	"net/http"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
)

const (
	// A request body must arrive within bodyBaseTimeout plus its size at minimumBytesPerSecond.
	bodyBaseTimeout       = 20 * time.Second
	minimumBytesPerSecond = 16 << 10
	// writeTimeout drops a client that accepts none of the response for this long.
	writeTimeout = time.Minute
	// readHeartbeatPeriod ends the heartbeats of a GET request, so that a hung disk does not hold its client for ever.
	readHeartbeatPeriod = viewTimeout + 10*time.Second
)

// response is an http.ResponseWriter that bounds slow clients and, on request, sends heartbeats until the handler
// starts to answer.
type response struct {
	writer     http.ResponseWriter
	controller *http.ResponseController

	mutex     sync.Mutex
	heartbeat *time.Timer // nil once stopped
	// heartbeatEnd is zero if the heartbeats continue until the response.
	heartbeatEnd time.Time
}

func newResponse(writer http.ResponseWriter, request *http.Request) *response {
	r := &response{writer: writer, controller: http.NewResponseController(writer)}
	// net/http clears the read deadline at the end of the body. Without a body, it would cancel the request.
	if request.ContentLength != 0 {
		transferSeconds := min(max(request.ContentLength, 0), maximumBlobSize) / minimumBytesPerSecond
		r.setReadDeadline(time.Now().Add(bodyBaseTimeout + time.Duration(transferSeconds)*time.Second))
	}
	if requestsHeartbeat(request) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if request.Method == http.MethodGet {
			r.heartbeatEnd = time.Now().Add(readHeartbeatPeriod)
		}
		r.heartbeat = time.AfterFunc(protocol.HeartbeatInterval, r.sendHeartbeat)
	}
	return r
}

func requestsHeartbeat(request *http.Request) bool {
	// net/http writes "100 Continue" from the goroutine that reads the body, which would race with a heartbeat.
	return request.Header.Get(protocol.HeaderHeartbeat) != "" && request.Header.Get("Expect") == ""
}

func (r *response) sendHeartbeat() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.heartbeat != nil && (r.heartbeatEnd.IsZero() || time.Now().Before(r.heartbeatEnd)) {
		r.extendWriteDeadline()
		r.writer.WriteHeader(http.StatusProcessing)
		r.heartbeat.Reset(protocol.HeartbeatInterval)
	}
}

func (r *response) stopHeartbeat() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.heartbeat != nil {
		r.heartbeat.Stop()
		r.heartbeat = nil
	}
}

// Setting a deadline fails only on a closed connection, where the next read or write reports the error.
func (r *response) setReadDeadline(deadline time.Time) {
	_ = r.controller.SetReadDeadline(deadline)
}

func (r *response) extendWriteDeadline() {
	_ = r.controller.SetWriteDeadline(time.Now().Add(writeTimeout))
}

func (r *response) Header() http.Header {
	r.stopHeartbeat()
	return r.writer.Header()
}

func (r *response) WriteHeader(status int) {
	r.stopHeartbeat()
	r.extendWriteDeadline()
	r.writer.WriteHeader(status)
}

func (r *response) Write(content []byte) (int, error) {
	r.stopHeartbeat()
	r.extendWriteDeadline()
	return r.writer.Write(content)
}

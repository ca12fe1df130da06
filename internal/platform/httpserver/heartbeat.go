package httpserver

import (
	"net/http"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"sparsemerge/internal/format/protocol"
)

const (
	// getHeartbeatDuration ends the heartbeats of a GET request, so that a hung disk does not block its client for ever.
	// It exceeds the duration of a long poll.
	getHeartbeatDuration = 40 * time.Second
	// Each core sends at most one heartbeat per heartbeatSpacing, which takes about 2% of its time.
	heartbeatSpacing         = 2 * time.Millisecond
	maximumHeartbeatInterval = 10 * time.Second
)

// waitingCount is the number of this process's requests that receive heartbeats.
var waitingCount atomic.Int64

// GetLoadDelay returns how much the number of waiting requests lengthens the interval of heartbeats. It is usually 0.
func GetLoadDelay() time.Duration {
	interval := time.Duration(waitingCount.Load()) * heartbeatSpacing / time.Duration(runtime.GOMAXPROCS(0))
	return max(0, min(interval, maximumHeartbeatInterval)-protocol.HeartbeatInterval)
}

// RequestsHeartbeat reports whether the client of request receives heartbeats while the handler waits.
func RequestsHeartbeat(request *http.Request) bool {
	// net/http writes "100 Continue" from the goroutine that reads the body, which would race with a heartbeat.
	return request.Header.Get(protocol.HeaderHeartbeat) != "" && request.Header.Get("Expect") == ""
}

func (e *exchange) startHeartbeats(request *http.Request) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	waitingCount.Add(1)
	e.isHeld.Store(request.Header.Get(protocol.HeaderUpdateDigest) != "")
	startTime, isGet, isAdaptive := time.Now(), request.Method == http.MethodGet, request.Header.Get(protocol.HeaderHeartbeat) == protocol.AdaptiveHeartbeat
	e.heartbeat = time.AfterFunc(protocol.HeartbeatInterval, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if e.isResponding || isGet && time.Since(startTime) >= getHeartbeatDuration {
			return
		}
		writer, interval := e.attempt.writer, protocol.HeartbeatInterval
		if e.upload != nil {
			writer.Header().Set(protocol.HeaderUploadOffset, strconv.FormatInt(e.receivedBytes.Load(), 10))
			defer writer.Header().Del(protocol.HeaderUploadOffset)
		}
		if e.isHeld.Load() {
			writer.Header().Set(protocol.HeaderUploadHold, "1")
			defer writer.Header().Del(protocol.HeaderUploadHold)
		}
		if delay := GetLoadDelay(); isAdaptive && delay > 0 {
			interval += delay
			writer.Header().Set(protocol.HeaderHeartbeatSeconds, strconv.FormatFloat(interval.Seconds(), 'f', 3, 64))
			defer writer.Header().Del(protocol.HeaderHeartbeatSeconds)
		}
		_ = e.attempt.controller.SetWriteDeadline(time.Now().Add(writeIdleTimeout)) // It fails only on a closed connection.
		writer.WriteHeader(http.StatusProcessing)
		e.heartbeat.Reset(interval)
	})
}

// releaseClient sends the first heartbeat without protocol.HeaderUploadHold at once.
func (e *exchange) releaseClient() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isHeld.Store(false); !e.isResponding {
		e.heartbeat.Reset(0)
	}
}

// startResponse ends the heartbeats, and returns the attempt that receives the response.
func (e *exchange) startResponse() *attempt {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isResponding && e.heartbeat != nil {
		e.heartbeat.Stop()
		waitingCount.Add(-1)
		if e.isHeld.Load() { // Otherwise net/http would first wait for the rest of the body.
			e.attempt.writer.Header().Set("Connection", "close")
		}
	}
	e.isResponding = true
	return e.attempt
}

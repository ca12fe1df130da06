package httpserver

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"path"
	"strconv"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
)

// upload is the state of a resumable request. Its handler runs once, reads the bodies of all attempts as one, and answers
// the last attempt. So resumption stores no bytes, and no handler is aware of it.
type upload struct {
	size       int64
	startTime  time.Time
	isOperator bool
	// hasReturned is valid once finished is closed. It is false after a panic of the handler.
	hasReturned bool
	// ctx is the handler's context. interrupted closes when the handler sets a read deadline, and finished when it returns.
	ctx                   context.Context
	cancel                context.CancelFunc
	interrupted, finished chan struct{}
}

// uploadKey includes the client's identity, so that no other client can continue an upload.
type uploadKey struct {
	peerName, memberKey, method, target, id string
}

// supervisor gives each request an exchange.
type supervisor struct {
	// lifetime ends with the server.
	lifetime     context.Context
	handler      http.Handler
	identifyPeer func(*tls.ConnectionState) identity.Peer
	memberQueue  wait.YieldQueue
	// uploads maps each uploadKey to its *exchange.
	uploads sync.Map
}

func (s *supervisor) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	peer, id := s.identifyPeer(request.TLS), request.Header.Get(protocol.HeaderUpload)
	offsetText := request.Header.Get(protocol.HeaderUploadOffset)
	offset, err := strconv.ParseInt(offsetText, 10, 64)
	isStart := err == nil && offset == 0
	if id == "" || request.ContentLength < 0 || !RequestsHeartbeat(request) || isStart && !canResume(peer, request) {
		(&exchange{attempt: newAttempt(writer, request, 0)}).serveRequest(s.setPriority(request.Context(), peer), s.handler, request)
		return
	}
	key := uploadKey{peer.Name, string(peer.MemberKey), request.Method, request.RequestURI, id}
	current := newAttempt(writer, request, offset)
	if isStart {
		s.startUpload(s.setPriority(s.lifetime, peer), key, peer.Role == identity.RoleOperator, current, request)
	} else if found, _ := s.uploads.Load(key); err != nil || found == nil || !found.(*exchange).resumeUpload(current, request) {
		if found != nil && offset == protocol.CanceledUploadOffset {
			found.(*exchange).upload.cancel()
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(protocol.CodeIncomplete.GetHTTPStatus())
		_ = json.NewEncoder(writer).Encode(protocol.NewRefusal(protocol.CodeIncomplete, // The client has gone or will retry.
			"the upload cannot resume at offset %.20q; send it from offset 0", offsetText))
	}
}

// canResume reports whether the handler of request may outlast its connection. An update is the only large body of a member,
// and an aggregator resumes none.
func canResume(peer identity.Peer, request *http.Request) bool {
	isUpdate, _ := path.Match(protocol.RouteSubmitUpdate.FormatPath("*"), request.URL.Path) // The pattern is well-formed.
	return peer.Role != identity.RoleAggregator && (peer.Role != identity.RoleMember || isUpdate)
}

func (s *supervisor) setPriority(ctx context.Context, peer identity.Peer) context.Context {
	if peer.Role == identity.RoleMember {
		return wait.WithLowPriority(ctx, s.memberQueue)
	}
	return ctx
}

func (s *supervisor) startUpload(ctx context.Context, key uploadKey, isOperator bool, first *attempt, request *http.Request) {
	ctx, cancel := context.WithCancel(ctx)
	started := &exchange{attempt: first, upload: &upload{
		size: request.ContentLength, startTime: time.Now(), isOperator: isOperator, ctx: ctx, cancel: cancel,
		interrupted: make(chan struct{}), finished: make(chan struct{}),
	}}
	s.uploads.Store(key, started)
	defer s.uploads.CompareAndDelete(key, started)
	defer cancel()
	defer close(started.upload.finished)
	defer context.AfterFunc(request.Context(), func() { started.handleDisconnect(first) })()
	started.serveRequest(ctx, s.handler, request)
	started.upload.hasReturned = true
	started.endAttempt(first)
}

// resumeUpload makes next the current attempt unless it cannot continue the upload, and waits until it has ended.
func (e *exchange) resumeUpload(next *attempt, request *http.Request) (isResumed bool) {
	e.mutex.Lock()
	if e.isResponding || e.hasReadDeadline || e.upload.ctx.Err() != nil ||
		next.offset < 0 || next.offset > e.receivedBytes.Load() || request.ContentLength != e.upload.size-next.offset {
		e.mutex.Unlock()
		return false
	}
	_ = e.attempt.controller.SetReadDeadline(time.Now()) // It fails only on a closed connection.
	close(e.attempt.replaced)
	e.attempt = next
	e.mutex.Unlock()
	defer context.AfterFunc(request.Context(), func() { e.handleDisconnect(next) })()
	if e.isReceived.Load() { // The handler no longer reads, but the client waits until its body is read.
		_, _ = io.Copy(io.Discard, request.Body)
	}
	select {
	case <-next.replaced:
	case <-e.upload.finished:
	}
	e.endAttempt(next)
	return true
}

// endAttempt closes the connection of an attempt without a complete response, for which net/http would send a success.
func (e *exchange) endAttempt(ended *attempt) {
	ended.bodyMutex.Lock()
	ended.body = nil
	ended.bodyMutex.Unlock()
	if ended != e.getAttempt() || !e.upload.hasReturned {
		panic(http.ErrAbortHandler)
	}
}

// handleDisconnect cancels the handler of a complete upload, and that of an incomplete one unless it resumes.
func (e *exchange) handleDisconnect(ended *attempt) {
	if ended == e.getAttempt() && (e.isReceived.Load() || !e.upload.waitForReplacement(ended)) {
		e.upload.cancel()
	}
}

func (u *upload) waitForReplacement(failed *attempt) bool {
	select {
	case <-failed.replaced:
		return true
	case <-u.interrupted:
	case <-u.ctx.Done():
	case <-time.After(protocol.GetResumeTimeout(time.Since(u.startTime), u.isOperator)):
	}
	return false
}

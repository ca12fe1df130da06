package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const maximumRefusalSize = 64 << 10

var errHeaderTimeout = errors.New("the server sent only heartbeats")

// request is the part of an HTTP request that stays the same between attempts.
type request struct {
	method, path   string
	content        io.ReaderAt
	contentSize    int64
	idempotencyKey string
	counts         *commandCounts
	offset         int64
	isDownload     bool
	isForCache     bool
	isView         bool
	isManifest     bool
	isStagedBlob   bool
	// untrustedTimeout is set for a server that may be malicious. It bounds the wait for the response's header, and the
	// server's silences do not lengthen the client's other timeouts.
	untrustedTimeout time.Duration
	// upload is set if the body is resumable. Earlier attempts have then sent it up to uploadOffset, within uploadDuration.
	upload         *uploadProgress
	uploadOffset   int64
	uploadDuration time.Duration
	// hold is set for a large update, whose SHA-256 is updateDigest.
	hold         *uploadHold
	updateDigest digest.Digest
	// onResponse, if set, receives the header of a successful response and the time since the attempt got its connection.
	onResponse func(header http.Header, duration time.Duration)
}

func newRequest(route protocol.Route, values ...any) request {
	return request{method: route.GetMethod(), path: route.FormatPath(values...)}
}

// newCommand returns a request that takes effect once however often it is retried.
func newCommand(route protocol.Route, values ...any) request {
	message := newRequest(route, values...)
	message.idempotencyKey, message.counts = rand.Text(), new(commandCounts)
	return message
}

func (r *request) setContent(content []byte) {
	r.content, r.contentSize = bytes.NewReader(content), int64(len(content))
}

// sendRequest makes one attempt and returns the body of a successful response. The attempt fails with errStalled once the
// replica has sent neither a heartbeat nor a body byte for stallTimeout.
func (c *Client) sendRequest(ctx context.Context, address string, stallTimeout time.Duration, message request) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var hasConnection atomic.Bool
	abort := func(cause error) {
		// After a NAT has lost its table, each idle connection would cost another stall timeout. A slow handshake is no such
		// sign but one of overload, and closing would also cancel it.
		if cause != nil && !errors.Is(cause, ErrSlowTransfer) && hasConnection.Load() {
			c.getHTTPClient(message).CloseIdleConnections()
		}
		cancel(cause)
	}
	timer := &stallTimer{timeout: stallTimeout, cancel: abort, silence: c.silence, getDownloadTime: func() *time.Time { return c.getDownloadTime(address, message.isForCache) }}
	if message.untrustedTimeout > 0 {
		timer.silence = new(silenceEstimate)
		defer time.AfterFunc(message.untrustedTimeout, func() { cancel(errHeaderTimeout) }).Stop()
	}
	timer.probeServer = func() bool {
		if message.isForCache { // A lost store would answer no probe, and so keep its upload while downloads continue.
			return c.probeServer(ctx, c.getAddress())
		}
		return c.probeServer(ctx, address)
	}
	if message.isDownload {
		timer.getDownloadTime = func() *time.Time { return nil }
		stop := context.AfterFunc(c.departures.WatchServer(address), func() { cancel(ErrSlowTransfer) })
		context.AfterFunc(ctx, func() { stop() })
	}
	onRead := func(received transfer) bool {
		if message.isDownload && received.byteCount > 0 {
			c.downloadTime.Store(new(time.Now()))
		}
		return c.recordTransfer(transferPath{address: address}, received)
	}
	timer.restartTimeout()
	defer timer.stopTimeout()
	searchContext, endSearch := context.WithCancel(ctx)
	defer endSearch()
	if stallTimeout > c.getFirstStallTimeout() && c.config.AttemptLimit == 0 && !message.isForCache {
		go c.searchDuringSilence(searchContext, address, timer)
	}
	var connectionTime time.Time
	var handshakeTime atomic.Pointer[time.Time]
	keepConnection := func() bool { return false }
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		// A dial continues after the attempt has got another connection, or has ended.
		TLSHandshakeStart: func() {
			if handshakeTime.Store(new(time.Now())); !hasConnection.Load() {
				timer.restartTimeout()
			}
		},
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			if err == nil {
				timer.silence.addSample(time.Since(*handshakeTime.Load()))
			}
		},
		GotConn: func(info httptrace.GotConnInfo) {
			// The transport would close it with a TLS alert, which waits up to 5 s behind the unsent part of a body.
			if connection, isTLS := info.Conn.(*tls.Conn); isTLS && message.contentSize > 0 {
				keepConnection()
				keepConnection = context.AfterFunc(ctx, func() { _ = connection.NetConn().Close() })
			}
			if message.hold != nil {
				message.hold.connection.Store(&info.Conn)
			}
			connectionTime = time.Now()
			hasConnection.Store(true)
			// On a slow link, the first TLS record of a large response takes longer than the view of a search.
			if timer.restartTimeout(); message.method == http.MethodGet && !message.isView {
				endSearch()
			}
		},
		Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
			if message.upload != nil {
				message.upload.confirmOffset(header.Get(protocol.HeaderUploadOffset))
			}
			if message.hold != nil && header.Get(protocol.HeaderUploadHold) == "" {
				message.hold.releaseBody()
			}
			// An absent header means 0.
			intervalSeconds, _ := strconv.ParseFloat(header.Get(protocol.HeaderHeartbeatSeconds), 64)
			if timer.restartAfter(protocol.ConvertSeconds(min(max(intervalSeconds, 0), maximumStallTimeout.Seconds()))); message.contentSize > 0 {
				endSearch() // Another server would need the whole upload, so it keeps its whole timeout once it has begun.
			}
			return nil
		},
	})
	response, err := c.roundTrip(traced, address, message)
	if err == nil && ctx.Err() != nil { // This may be the server's reaction to the cancellation.
		_ = response.Body.Close()
		err = context.Cause(ctx)
	}
	if err != nil {
		cancel(nil)
		return nil, err
	}
	keepConnection()
	timer.restartTimeout()
	body := &watchedBody{ReadCloser: response.Body, ctx: ctx, timer: timer, onRead: onRead}
	expectedStatus := http.StatusOK
	if message.offset > 0 {
		expectedStatus = http.StatusPartialContent
	}
	if response.StatusCode == expectedStatus {
		if message.isManifest || message.isDownload { // A replica with a delayed link to its peers, and a cache of it, answer late but send fast.
			delay, declaredSize := max(0, time.Since(connectionTime)-roundTripAllowance), response.ContentLength
			// A stream has no Content-Length, so its size is known only at the end.
			body.onClose = sync.OnceFunc(func() {
				c.recordTransfer(transferPath{address: address, isHeaderDelay: true}, transfer{max(body.byteCount.Load(), declaredSize), delay})
			})
		}
		if message.onResponse != nil {
			message.onResponse(response.Header, message.uploadDuration+time.Since(connectionTime))
		}
		return body, nil
	}
	defer body.Close()
	content, _ := io.ReadAll(io.LimitReader(body, maximumRefusalSize)) // A truncated body fails to decode below.
	refusal := new(protocol.Refusal)
	if json.Unmarshal(content, refusal) != nil || refusal.Code == "" {
		if response.StatusCode == http.StatusNotFound {
			return nil, fmt.Errorf("%s %s: %w", message.method, message.path, ErrUnknownRoute)
		}
		return nil, fmt.Errorf("%s %s: unexpected response %s: %.200q", message.method, message.path, response.Status, content)
	}
	return nil, refusal
}

func (c *Client) roundTrip(ctx context.Context, address string, message request) (*http.Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, message.method, "https://"+address+message.path, nil)
	if err != nil {
		return nil, err
	}
	if size := message.contentSize - message.uploadOffset; size > 0 {
		httpRequest.Body, httpRequest.ContentLength = openBody(ctx, message, size), size
	}
	if message.hold != nil {
		httpRequest.Header.Set(protocol.HeaderUpdateDigest, message.updateDigest.String())
		if message.uploadOffset == 0 {
			httpRequest.Body = message.hold.holdBody(ctx, httpRequest.Body, message.contentSize)
		} else { // The server sends no second release.
			message.hold.releaseBody()
		}
	}
	if message.upload != nil {
		httpRequest.Header.Set(protocol.HeaderUpload, message.upload.id)
		httpRequest.Header.Set(protocol.HeaderUploadOffset, strconv.FormatInt(message.uploadOffset, 10))
	}
	httpRequest.Header.Set(protocol.HeaderHeartbeat, protocol.AdaptiveHeartbeat)
	httpRequest.Header.Set(protocol.HeaderProtocol, strconv.Itoa(protocol.CurrentLevel))
	if message.idempotencyKey != "" {
		httpRequest.Header.Set(protocol.HeaderIdempotencyKey, message.idempotencyKey)
	}
	if message.offset > 0 {
		httpRequest.Header.Set("Range", fmt.Sprintf("bytes=%d-", message.offset))
	}
	return c.getHTTPClient(message).Do(httpRequest)
}

func (c *Client) getHTTPClient(message request) *http.Client {
	if message.isForCache {
		return c.config.CacheHTTP
	}
	return c.config.HTTP
}

// watchedBody cancels its request when one Read stalls, or the client leaves the server as slow. Time between reads does not count.
type watchedBody struct {
	io.ReadCloser
	ctx    context.Context
	timer  *stallTimer
	onRead func(received transfer) (hasLeftServer bool)
	// onClose may be nil.
	onClose   func()
	byteCount atomic.Int64
}

func (b *watchedBody) Read(buffer []byte) (int, error) {
	b.timer.restartTimeout()
	defer b.timer.stopTimeout()
	startTime := time.Now()
	count, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) && b.ctx.Err() != nil { // The server may have ended its stream because of the cancellation.
		err = context.Cause(b.ctx)
	}
	if b.byteCount.Add(int64(count)); count > 0 {
		b.timer.silence.addSample(time.Since(startTime))
	}
	if b.onRead(transfer{int64(count), time.Since(startTime)}) && err == nil {
		b.timer.cancel(ErrSlowTransfer)
	}
	return count, err
}

func (b *watchedBody) Close() error {
	defer b.timer.cancel(nil)
	if b.onClose != nil {
		b.onClose()
	}
	return b.ReadCloser.Close()
}

package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"

	"sparsemerge/internal/format/protocol"
)

const maximumRefusalSize = 64 << 10

var errStalled = errors.New("the coordinator sent nothing within the stall timeout")

// request is the part of an HTTP request that stays the same between attempts.
type request struct {
	method, path   string
	content        io.ReaderAt
	contentSize    int64
	idempotencyKey string
	offset         int64
}

func newRequest(route protocol.Route, values ...any) request {
	return request{method: route.GetMethod(), path: route.FormatPath(values...)}
}

// newCommand returns a request that takes effect once however often it is retried.
func newCommand(route protocol.Route, values ...any) request {
	message := newRequest(route, values...)
	message.idempotencyKey = rand.Text()
	return message
}

func (r *request) setContent(content []byte) {
	r.content, r.contentSize = bytes.NewReader(content), int64(len(content))
}

// send makes one attempt and returns the body of a successful response. The attempt fails with errStalled once the
// replica has sent neither a heartbeat nor a body byte for stallTimeout.
func (c *Client) send(ctx context.Context, address string, stallTimeout time.Duration, message request) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { timer.Reset(stallTimeout) },
		GotConn:           func(httptrace.GotConnInfo) { timer.Reset(stallTimeout) },
		Got1xxResponse:    func(int, textproto.MIMEHeader) error { timer.Reset(stallTimeout); return nil },
	})
	response, err := c.roundTrip(traced, address, message) //nolint:bodyclose // watchedBody closes it.
	if err != nil {
		cancel(nil)
		return nil, err
	}
	body := &watchedBody{ReadCloser: response.Body, stallTimeout: stallTimeout, cancel: cancel}
	expectedStatus := http.StatusOK
	if message.offset > 0 {
		expectedStatus = http.StatusPartialContent
	}
	if response.StatusCode == expectedStatus {
		return body, nil
	}
	defer body.Close()
	content, _ := io.ReadAll(io.LimitReader(body, maximumRefusalSize)) // A truncated body fails to decode below.
	refusal := new(protocol.Refusal)
	if json.Unmarshal(content, refusal) != nil || refusal.Code == "" {
		return nil, fmt.Errorf("%s %s: unexpected response %s: %.200q", message.method, message.path, response.Status, content)
	}
	return nil, refusal
}

func (c *Client) roundTrip(ctx context.Context, address string, message request) (*http.Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, message.method, "https://"+address+message.path, nil)
	if err != nil {
		return nil, err
	}
	if message.contentSize > 0 {
		httpRequest.Body = io.NopCloser(io.NewSectionReader(message.content, 0, message.contentSize))
		httpRequest.ContentLength = message.contentSize
	}
	httpRequest.Header.Set(protocol.HeaderHeartbeat, "1")
	if message.idempotencyKey != "" {
		httpRequest.Header.Set(protocol.HeaderIdempotencyKey, message.idempotencyKey)
	}
	if message.offset > 0 {
		httpRequest.Header.Set("Range", fmt.Sprintf("bytes=%d-", message.offset))
	}
	return c.config.HTTP.Do(httpRequest)
}

// watchedBody cancels its request when one Read blocks for stallTimeout. Time between reads does not count.
type watchedBody struct {
	io.ReadCloser
	stallTimeout time.Duration
	cancel       context.CancelCauseFunc
	timer        *time.Timer
}

func (b *watchedBody) Read(buffer []byte) (int, error) {
	if b.timer == nil {
		b.timer = time.AfterFunc(b.stallTimeout, func() { b.cancel(errStalled) })
	} else {
		b.timer.Reset(b.stallTimeout)
	}
	defer b.timer.Stop()
	return b.ReadCloser.Read(buffer)
}

func (b *watchedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

package member

import (
	"context"
	"io"
	"net/http"
)

type uploadGateKey struct{}

// withUploadGate makes each request with a body call gate before the body's last byte. After an error of gate, the
// server cannot have the whole body. It needs a gatedTransport.
func withUploadGate(ctx context.Context, gate func() error) context.Context {
	return context.WithValue(ctx, uploadGateKey{}, gate)
}

type gatedTransport struct{ http.RoundTripper }

func (t gatedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if gate, hasGate := request.Context().Value(uploadGateKey{}).(func() error); hasGate && request.Body != nil {
		request = request.Clone(request.Context())
		request.Body = &gatedBody{ReadCloser: request.Body, remainingBytes: request.ContentLength, gate: gate}
	}
	return t.RoundTripper.RoundTrip(request)
}

// CloseIdleConnections is optional for a transport, so embedding does not forward it.
func (t gatedTransport) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}

type gatedBody struct {
	io.ReadCloser
	remainingBytes int64
	gate           func() error
}

func (b *gatedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if b.remainingBytes -= int64(count); count > 0 && b.remainingBytes <= 0 {
		if err := b.gate(); err != nil {
			return 0, err
		}
	}
	return count, err
}

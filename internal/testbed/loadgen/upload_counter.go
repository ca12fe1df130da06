package loadgen

import (
	"io"
	"net/http"
	"sync/atomic"
)

// uploadCounterKey is the context key of an *atomic.Int64 to which countingTransport adds the bytes of request bodies.
type uploadCounterKey struct{}

// countingTransport counts every attempt of an upload, as far as it was sent.
type countingTransport struct{ http.RoundTripper }

func (t countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	counter, _ := request.Context().Value(uploadCounterKey{}).(*atomic.Int64)
	if body := request.Body; counter != nil && body != nil && body != http.NoBody {
		request = request.Clone(request.Context())
		request.Body = struct {
			io.Reader
			io.Closer
		}{readerFunc(func(buffer []byte) (int, error) {
			count, err := body.Read(buffer)
			counter.Add(int64(count))
			return count, err
		}), body}
	}
	return t.RoundTripper.RoundTrip(request)
}

// CloseIdleConnections is what http.Client.CloseIdleConnections looks for.
func (t countingTransport) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}

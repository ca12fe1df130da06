package loadgen

import (
	"io"
	"net/http"
	"sync/atomic"

	"sparsemerge/internal/format/protocol"
)

// uploadCounterKey is the context key of an *atomic.Int64 to which memberTransport adds the bytes of request bodies.
type uploadCounterKey struct{}

// Above crowdedMemberCount members, their eight connections each would approach a usual limit of 20,000 file descriptors.
const crowdedMemberCount = 1500

// memberTransport counts every attempt of an upload, as far as it was sent.
type memberTransport struct {
	http.RoundTripper
	// closesProbes ends the connection of a store's or cache's probe at once, and not after the idle timeout.
	closesProbes bool
}

func (t memberTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if path := request.URL.Path; t.closesProbes && (path == protocol.RouteProbeStore.FormatPath() || path == protocol.RouteCacheIndex.FormatPath()) {
		request = request.Clone(request.Context())
		request.Close = true
	}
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
func (t memberTransport) CloseIdleConnections() {
	(&http.Client{Transport: t.RoundTripper}).CloseIdleConnections()
}

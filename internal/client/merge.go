package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"

	"sparsemerge/internal/format/shard"
)

// PostMergeRequest sends a request between a coordinator and an aggregator, and returns the response if its status is
// 200. The caller closes its body.
func PostMergeRequest(ctx context.Context, client *http.Client, address, target string, body net.Buffers) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+target, nil)
	if err != nil {
		return nil, err
	}
	if request.ContentLength = int64(shard.CountBytes(body)); request.ContentLength > 0 {
		// Reading consumes a net.Buffers, and the transport may send the body again on a new connection.
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(struct{ io.Reader }{new(slices.Clone(body))}), nil }
		request.Body, _ = request.GetBody()
	}
	response, err := client.Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusConflict {
		return nil, shard.ErrSessionLost
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, shard.MaximumControlSize)) // The status is the error; the message only adds detail.
	return nil, fmt.Errorf("%s replied with status %d: %.200q", address, response.StatusCode, message)
}

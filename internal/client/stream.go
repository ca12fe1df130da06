package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"sparsemerge/internal/format/protocol"
)

// streamStallTimeout is long because a stream, unlike a download, cannot resume at every byte.
const streamStallTimeout = 10 * time.Second

// OpenWeights returns the response of protocol.RouteWeights. The caller verifies the weights that it assembles.
func (c *Client) OpenWeights(ctx context.Context, run protocol.RunID, start, end int) (io.ReadCloser, error) {
	message := newRequest(protocol.RouteWeights, run)
	message.path += fmt.Sprintf("?start=%d&end=%d", start, end)
	return c.openStream(ctx, message)
}

// OpenDeltaPrefix returns the response of protocol.RouteDeltaPrefix. The caller verifies the weights that it assembles.
func (c *Client) OpenDeltaPrefix(ctx context.Context, run protocol.RunID, version uint32, length int) (io.ReadCloser, error) {
	message := newRequest(protocol.RouteDeltaPrefix, run, version)
	message.path += fmt.Sprintf("?length=%d", length)
	return c.openStream(ctx, message)
}

func (c *Client) openStream(ctx context.Context, message request) (io.ReadCloser, error) {
	message.isDownload = true
	result := &stream{ctx: ctx, client: c}
	if err := c.retryAttempts(ctx, func(address string, stallTimeout time.Duration) (err error) {
		result.address = address
		result.ReadCloser, err = c.sendRequest(ctx, address, max(stallTimeout, streamStallTimeout), message)
		return err
	}); err != nil {
		return nil, err
	}
	return result, nil
}

// stream is a response body whose failure makes the client leave its replica.
type stream struct {
	io.ReadCloser
	ctx     context.Context
	client  *Client
	address string
}

func (s *stream) Read(buffer []byte) (int, error) {
	count, err := s.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) && s.ctx.Err() == nil {
		s.client.reportFailure(s.address, err)
	}
	return count, err
}

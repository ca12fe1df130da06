package client

import (
	"context"

	"sparsemerge/internal/format/protocol"
)

// GetRevocations returns the revoked certificates of nodes, operator and monitor.
func (c *Client) GetRevocations(ctx context.Context) (protocol.Revocations, error) {
	return callJSON[protocol.Revocations](ctx, c, newRequest(protocol.RouteGetRevocations), nil)
}

// AddRevocations returns once revocations are committed. It is idempotent.
func (c *Client) AddRevocations(ctx context.Context, revocations protocol.Revocations) error {
	_, err := callJSON[struct{}](ctx, c, newRequest(protocol.RouteAddRevocations), revocations)
	return err
}

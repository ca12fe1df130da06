package client

import (
	"context"

	"sparsemerge/internal/format/protocol"
)

// GetKeyRecords returns the key rotations that the replica at address has stored outside its data directory.
func (c *Client) GetKeyRecords(ctx context.Context, address string) (protocol.KeyRecords, error) {
	const attemptLimit = 5
	return callJSON[protocol.KeyRecords](ctx, c.SelectReplica(address, attemptLimit), newRequest(protocol.RouteKeyRecords), nil)
}

package client

import (
	"context"

	"sparsemerge/internal/format/protocol"
)

// UpdateRun changes the settings of run from its next round on.
func (c *Client) UpdateRun(ctx context.Context, run protocol.RunID, update protocol.RunUpdate) error {
	return c.sendCommand(ctx, newCommand(protocol.RouteUpdateRun, run), update)
}

package client

import (
	"context"
	"log/slog"

	"sparsemerge/internal/format/protocol"
)

// WaitForResult returns the result of run once it is not pending.
func (c *Client) WaitForResult(ctx context.Context, run protocol.RunID) (protocol.RunResult, error) {
	for {
		result, err := callJSON[protocol.RunResult](ctx, c, newRequest(protocol.RouteResult, run), nil)
		if err != nil || !result.IsPending {
			return result, err
		}
		slog.Info("waiting for the members to evaluate the last version", "version", result.LastVersion)
	}
}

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

// GetCandidate returns the earlier version, if any, that this member must evaluate.
func (c *Client) GetCandidate(ctx context.Context, run protocol.RunID) (protocol.Candidate, error) {
	return callJSON[protocol.Candidate](ctx, c, newRequest(protocol.RouteCandidate, run), nil)
}

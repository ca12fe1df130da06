package client

import (
	"context"

	"sparsemerge/internal/format/protocol"
)

// ReportTaskScores replaces the member's task scores in run.
func (c *Client) ReportTaskScores(ctx context.Context, run protocol.RunID, report protocol.TaskReport) error {
	return c.postMessage(ctx, newRequest(protocol.RouteTaskScores, run), report)
}

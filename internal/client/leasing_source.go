package client

import (
	"context"
	"io"
	"net/url"

	"sparsemerge/internal/format/protocol"
)

// LeasingSource is the operator's source of versions. A plan's blobs outlast the run's retention on the replica that returned it.
type LeasingSource struct {
	*Client
	hasLease bool
}

// GetPlan also leases the plan's blobs.
func (s *LeasingSource) GetPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32) (protocol.DownloadPlan, error) {
	s.hasLease = true
	return s.requestPlan(ctx, run, version, from, url.Values{protocol.QueryLease: {"true"}})
}

// OpenDelta requests a leased delta by its digest, because the state may no longer list it.
func (s *LeasingSource) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	if !s.hasLease {
		return s.Client.OpenDelta(ctx, manifest)
	}
	return s.openDownload(ctx, newRequest(protocol.RouteGetBlob, manifest.Delta.Digest), manifest.Delta)
}

// OpenCheckpoint requests the checkpoint by its digest.
func (s *LeasingSource) OpenCheckpoint(ctx context.Context, _ protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error) {
	return s.openDownload(ctx, newRequest(protocol.RouteGetBlob, plan.Checkpoint.Digest), plan.Checkpoint)
}

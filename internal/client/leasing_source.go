package client

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"sync"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	leaseRenewalInterval = 30 * time.Second
	// The stall timeouts of minimumBlobAttemptLimit attempts add up to a minute.
	minimumBlobAttemptLimit = 5
)

// LeasingSource is the operator's source of versions. Every replica keeps the blobs and updates that the state retained at its
// start, so a download outlasts the run's retention and the loss of a replica.
type LeasingSource struct {
	*Client
	id       string
	cancel   context.CancelFunc
	renewals sync.WaitGroup
	hasPlan  bool
}

// LeaseBlobs returns once a replica has granted the lease. The caller must call EndLease.
func (c *Client) LeaseBlobs(ctx context.Context) (*LeasingSource, error) {
	source := &LeasingSource{Client: c, id: rand.Text()}
	ctx, source.cancel = context.WithCancel(ctx)
	for _, address := range c.GetCoordinators() {
		source.renewals.Go(func() {
			// The lease on any one replica may fail, and it ends by itself.
			for isActive := true; isActive; isActive = wait.SleepForDuration(ctx, leaseRenewalInterval) {
				_ = c.callReplica(ctx, address, probeStallTimeout, newRequest(protocol.RouteRenewLease, source.id), ignoreContent)
			}
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), initialStallTimeout)
			defer cancel()
			_ = c.callReplica(ctx, address, initialStallTimeout, newRequest(protocol.RouteEndLease, source.id), ignoreContent)
		})
	}
	if err := source.CheckQuorum(ctx); err != nil && !errors.Is(err, ErrUnknownRoute) {
		source.EndLease()
		return nil, err
	}
	return source, nil
}

// EndLease lets the replicas delete the blobs that have expired.
func (s *LeasingSource) EndLease() {
	s.cancel()
	s.renewals.Wait()
}

// OpenBackup adds the backup's blobs to the lease. The client is for OpenBlob, and fails after a few attempts at each replica.
func (s *LeasingSource) OpenBackup(ctx context.Context) (protocol.Backup, *Client, error) {
	backup, err := s.getBackup(ctx, s.id)
	config := s.config
	config.Coordinators = s.GetCoordinators()
	config.AttemptLimit = max(minimumBlobAttemptLimit, 2*len(config.Coordinators))
	source := NewClient(config)
	source.keys, source.silence, source.current = s.keys, s.silence, s.getAddress()
	return backup, source, err
}

// CheckQuorum returns nil once a replica has answered from the current state.
func (s *LeasingSource) CheckQuorum(ctx context.Context) error {
	return s.callRoute(ctx, newRequest(protocol.RouteRenewLease, s.id), ignoreContent)
}

// GetPlan fails for a version that the run no longer retains.
func (s *LeasingSource) GetPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32) (protocol.DownloadPlan, error) {
	s.hasPlan = true
	return s.Client.GetPlan(ctx, run, version, from)
}

// OpenDelta requests the delta of a plan by its digest, because the state may no longer list it.
func (s *LeasingSource) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	if !s.hasPlan { // An expired delta is not leased, even if its file still exists.
		return s.Client.OpenDelta(ctx, manifest)
	}
	return s.openDownload(ctx, newRequest(protocol.RouteGetBlob, manifest.Delta.Digest), manifest.Delta)
}

// OpenCheckpoint requests the checkpoint by its digest.
func (s *LeasingSource) OpenCheckpoint(ctx context.Context, _ protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error) {
	return s.openDownload(ctx, newRequest(protocol.RouteGetBlob, plan.Checkpoint.Digest), plan.Checkpoint)
}

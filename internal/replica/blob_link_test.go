package replica

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
)

const bulkBlobSize = 256 << 10

func TestLeaderWhoseBlobsDoNotArriveIsReplaced(t *testing.T) {
	for name, failWrite := range map[string]func(ctx context.Context) error{
		"reset": func(context.Context) error { return errors.New("connection reset") },
		"stall": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, 3)
			leader, followers := cluster.findRoles()
			cluster.replicas[leader].beforeBulkWrite.Store(new(func() error { return failWrite(t.Context()) }))
			submitted := newRandomBlob(bulkBlobSize)
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			for range 2 { // first as the leader, then as a follower
				_, err := cluster.getNode(leader).SubmitCommand(ctx, submitted.Digest[:], submitted)
				require.ErrorIs(t, err, ErrUnavailable)
			}
			require.NoError(t, cluster.submitBlob(followers[0], submitted))
			cluster.requireReplicated(followers[1], []digest.Digest{submitted.Digest})
		})
	}
}

// The transfer lasts longer than the stall timeout of 5 s, but never pauses for that long.
func TestSlowBlobLinksDoNotCountAsFailing(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	for _, replica := range cluster.replicas {
		replica.beforeBulkWrite.Store(new(func() error { time.Sleep(500 * time.Millisecond); return nil }))
	}
	require.NoError(t, cluster.submitBlob(leader, newRandomBlob(bulkBlobSize)))
	for _, id := range followers {
		require.Empty(t, cluster.getNode(id).GetStatus().FailingSources)
	}
}

func TestLeaderOnASlowLinkIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	cluster.replicas[leader].beforeBulkWrite.Store(new(func() error { time.Sleep(500 * time.Millisecond); return nil }))
	require.NoError(t, cluster.submitBlob(followers[0], newRandomBlob(bulkBlobSize)))
	cluster.waitForStatus(leader, func(status Status) bool { return status.Leader != leader && status.Leader != 0 })
}

func TestSourceThatWaitsForItsDiskDoesNotCountAsFailing(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	source, requester := cluster.getNode(1), cluster.getNode(2)
	stored := newRandomBlob(1000)
	defer source.GetStore().PinBlobs(stored.Digest)()
	_, err := source.GetStore().PutBlob(stored.Content)
	require.NoError(t, err)
	path := cluster.getBlobPath(1, stored.Digest)
	require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600))) // Opening it blocks until it has a writer.
	t.Cleanup(func() {
		writer, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, errors.Join(os.Remove(path), writer.Close()))
	})
	cluster.waitForStatus(1, func(status Status) bool { // A disk error takes 10 s, twice the stall timeout.
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, _ = requester.ReadBlob(ctx, stored.Digest) // The fetch continues after the timeout.
		return status.DiskError != ""
	})
	require.Empty(t, requester.GetStatus().FailingSources)
}

func TestFollowersRelayALargeBlobAndSurviveAFailingRelay(t *testing.T) {
	for name, writeRange := range map[string]func(ctx context.Context) error{
		"healthy": func(context.Context) error { return nil },
		"reset":   func(context.Context) error { return errors.New("connection reset") },
		"stall":   func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, 3)
			leader, followers := cluster.findRoles()
			var hasRelayed atomic.Bool
			cluster.replicas[followers[0]].beforeBulkWrite.Store(new(func() error { hasRelayed.Store(true); return writeRange(t.Context()) }))
			large := newRandomBlob(17 << 20)
			for id := range cluster.replicas { // A follower asks no relay to which it is not connected yet.
				cluster.waitForStatus(id, func(status Status) bool {
					return !slices.ContainsFunc(status.Voters, func(voter Voter) bool { return !voter.Reachable })
				})
			}
			require.NoError(t, cluster.submitBlob(leader, large))
			for _, id := range followers {
				cluster.requireReplicated(id, []digest.Digest{large.Digest})
			}
			require.Eventually(t, hasRelayed.Load, testTimeout, time.Millisecond)
		})
	}
}

func TestRelayThatWaitsForASlowOriginIsNotLate(t *testing.T) {
	t.Parallel()
	// The origin's pause exceeds a relay's timeout, and extends that timeout by as much, which leaves a loaded machine enough time.
	const pause, blobSize = 2 * time.Second, 17 << 20
	for attemptCount, isSentOnce := 0, false; !isSentOnce; attemptCount++ { // A follower asks no relay to which it is not connected yet.
		require.Less(t, attemptCount, 3, "expected the origin to send one of the blobs once")
		cluster := startTestCluster(t, 3) // The pause costs the origin its role, and the blobs of a follower are mostly not relayed.
		leader, followers := cluster.findRoles()
		var sentCount atomic.Int64
		large, getResumeTime := newRandomBlob(blobSize), sync.OnceValue(func() time.Time { return time.Now().Add(pause) })
		cluster.replicas[leader].beforeBulkWrite.Store(new(func() error { sentCount.Add(1); time.Sleep(time.Until(getResumeTime())); return nil }))
		require.NoError(t, cluster.submitBlob(leader, large))
		for _, id := range followers {
			cluster.requireReplicated(id, []digest.Digest{large.Digest})
		}
		const recordSize = 16 << 10 // TLS writes one record at a time.
		isSentOnce = sentCount.Load()*recordSize < blobSize*5/4
	}
}

func TestFirstBlobOfACommandIsSentOnceAlthoughTheSecondOutlastsTheGracePeriod(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	origin, first, second := cluster.getNode(leader), newRandomBlob(3<<20), newRandomBlob(3<<20)
	defer origin.GetStore().PinBlobs(first.Digest, second.Digest)()
	for _, stored := range []Blob{first, second} {
		_, err := origin.GetStore().PutBlob(stored.Content)
		require.NoError(t, err)
	}
	for _, replica := range cluster.replicas { // Each write stands for the end of the grace period.
		replica.beforeBulkWrite.Store(new(func() error {
			for _, id := range followers {
				_ = cluster.getNode(id).GetStore().CollectGarbage(0)
			}
			return nil
		}))
	}
	_, err := origin.SubmitCommand(t.Context(), first.Digest[:], Blob{Digest: first.Digest}, Blob{Digest: second.Digest})
	require.NoError(t, err)
	for _, id := range followers {
		cluster.requireReplicated(id, []digest.Digest{first.Digest})
		require.EqualValues(t, len(first.Content)+len(second.Content), cluster.replicas[id].receivedBytes.Load())
	}
}

func TestPeersUnpinTheBlobsOfAnOfferThatHasEnded(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	origin, stored, receiver := cluster.getNode(leader), newRandomBlob(1000), cluster.getNode(followers[0]).GetStore()
	defer origin.GetStore().PinBlobs(stored.Digest)()
	_, err := origin.GetStore().PutBlob(stored.Content)
	require.NoError(t, err)
	cluster.waitForStatus(leader, func(status Status) bool { return status.Voters[followers[0]-1].Reachable })
	release, err := origin.transport.OfferBlobs(t.Context(), []digest.Digest{stored.Digest}, testTimeout)
	require.NoError(t, err)
	require.NoError(t, receiver.CollectGarbage(0))
	require.True(t, receiver.HasBlob(stored.Digest))
	release()
	require.Eventually(t, func() bool { return receiver.CollectGarbage(0) == nil && !receiver.HasBlob(stored.Digest) }, testTimeout, 10*time.Millisecond)
}

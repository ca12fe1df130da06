package replica

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"sparsemerge/internal/operator/localcluster/clustertest"
)

// Only the leader has space. A command without blobs ends the references to the others, as a lower retention does.
func TestCommandWithoutBlobsCommitsAndFreesSpaceWhileAMajorityIsFull(t *testing.T) {
	t.Parallel()
	const blobSize, blobCount = 2 << 20, 4
	cluster := newTestCluster(t, 3)
	cluster.retainedCount = blobCount
	for _, replica := range cluster.replicas {
		directory := replica.config.DataDirectory
		replica.config.SnapshotEntryCount = 1000
		require.NoError(t, os.MkdirAll(directory, 0o700))
		clustertest.SkipIfUnavailable(t, "a small file system needs root", unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1g"))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	}
	cluster.startAll()
	leader, followers := cluster.findRoles()
	for range blobCount {
		require.NoError(t, cluster.submitBlob(leader, newRandomBlob(blobSize)))
	}
	for index, id := range followers {
		if index > 0 { // The first follower is full already, and falls behind by more than its disk can hold.
			for range 3 * blobCount {
				require.NoError(t, cluster.submitBlob(leader, newRandomBlob(blobSize)))
			}
		}
		require.NoError(t, cluster.retryWhileUnavailable(cluster.getNode(id).WaitForReadIndex))
		require.NoError(t, unix.Mount("", cluster.replicas[id].config.DataDirectory, "", unix.MS_REMOUNT, "size=64m"))
		require.ErrorIs(t, os.WriteFile(cluster.replicas[id].config.DataDirectory+"/filler", make([]byte, 64<<20), 0o600), unix.ENOSPC)
	}
	cluster.waitForStatus(leader, func(status Status) bool { return status.HasPeerLowOnSpace })

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	refused := newRandomBlob(blobSize)
	_, err := cluster.getNode(leader).SubmitCommand(ctx, refused.Digest[:], refused)
	require.ErrorContains(t, err, "no space left on device")
	for _, id := range []uint64{leader, followers[1]} { // The first follower cannot append that command.
		replica := cluster.replicas[id]
		replica.machine.mutex.Lock()
		replica.machine.retainedCount = 0
		replica.machine.mutex.Unlock()
	}
	require.NoError(t, cluster.retryWhileUnavailable(func(ctx context.Context) error {
		_, err := cluster.getNode(leader).SubmitCommand(ctx, refused.Digest[:])
		return err
	}))
	require.Eventually(t, func() bool {
		_, err := cluster.getNode(leader).SubmitCommand(ctx, refused.Digest[:], refused)
		return err == nil
	}, testTimeout, 200*time.Millisecond)
	commitIndex := cluster.getNode(leader).GetStatus().CommitIndex
	cluster.waitForStatus(followers[0], func(status Status) bool { return status.AppliedIndex >= commitIndex })
}

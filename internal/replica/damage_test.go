package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/replica/consensus"
	"sparsemerge/internal/replica/wal"
)

func TestOnlyReplicaServesBlobAgainAfterTransientReadError(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	name := cluster.submitBlobs(1, 1)[0]
	path, movedPath := cluster.getBlobPath(1, name), filepath.Join(t.TempDir(), "blob")
	require.NoError(t, os.Rename(path, movedPath))
	require.NoError(t, os.Symlink(path, path)) // ELOOP, also for root
	_, err := cluster.getNode(1).ReadBlob(t.Context(), name)
	require.Error(t, err)
	cluster.waitForStatus(1, func(status Status) bool { return status.LostBlobCount == 1 })

	require.NoError(t, os.Rename(movedPath, path))
	_, err = cluster.getNode(1).ReadBlob(t.Context(), name)
	require.NoError(t, err)
	cluster.waitForStatus(1, func(status Status) bool { return status.LostBlobCount == 0 })
}

func TestNodeRefusesDataDirectoryOfAnotherCluster(t *testing.T) {
	t.Parallel()
	replica := startTestCluster(t, 1).replicas[1]
	replica.stop()
	replica.config.ClusterID = "other"
	_, err := OpenNode(replica.config)
	require.ErrorContains(t, err, "belongs to the cluster with the id test, expected other")
}

// Without a marker, only the damage shows that the log is old, and the first write removes the damage.
func TestTruncatedLogIsStoredAsIncomplete(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	for _, replica := range cluster.replicas {
		replica.config.SnapshotEntryCount = 1 << 20 // keeps the entries out of the first record
	}
	cluster.startAll()
	names := cluster.submitBlobs(1, 4)
	cluster.requireReplicated(1, names)
	for _, replica := range cluster.replicas {
		replica.stop()
	}
	config := cluster.replicas[1].config
	path := filepath.Join(config.DataDirectory, "raft.log")
	damaged, err := os.ReadFile(path)
	require.NoError(t, err)
	damaged[bytes.Index(damaged, names[0][:])] ^= 1
	require.NoError(t, os.WriteFile(path, damaged, 0o600))
	require.NoError(t, os.RemoveAll(config.RuntimeDirectory))

	cluster.startReplica(1)
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(path)
		return !bytes.Equal(content, damaged)
	}, testTimeout, 10*time.Millisecond)
	cluster.replicas[1].stop()
	log, state, err := wal.OpenLog(1, config.DataDirectory, config.RuntimeDirectory, config.Logger)
	require.NoError(t, err)
	defer log.Close()
	require.False(t, state.IsTruncated)
	require.Zero(t, state.Disk.WriteID.Epoch, "the epoch of an incomplete log")
}

// A snapshot has a blob for every version. The test is not parallel, because it counts the goroutines of the process.
func TestCatchUpBoundsItsGoroutines(t *testing.T) {
	node := startTestCluster(t, 1).getNode(1)
	fetches := make([]consensus.Fetch, 4*maximumFetchBatch)
	for index := range fetches {
		fetches[index].Digest = digest.Digest{byte(index), byte(index >> 8)}
	}
	initialCount, finished := runtime.NumGoroutine(), make(chan struct{})
	go func() { node.runFetches(t.Context(), fetches); close(finished) }()
	for peakCount := 0; ; {
		select {
		case <-time.After(time.Millisecond):
			peakCount = max(peakCount, runtime.NumGoroutine()-initialCount)
		case <-finished:
			require.Less(t, peakCount, len(fetches))
			return
		}
	}
}

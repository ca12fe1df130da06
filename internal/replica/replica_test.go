package replica

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/replica/blob"
)

func TestConcurrentSubmitsReachEveryReplicaOnce(t *testing.T) {
	const blobCount, blobSize = 60, 200_000
	for _, voterCount := range []uint64{1, 3, 5} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			cluster := startTestCluster(t, voterCount)
			var names []digest.Digest
			var submits errgroup.Group
			for index := range uint64(blobCount) {
				submitted := newRandomBlob(blobSize)
				names = append(names, submitted.Digest)
				submits.Go(func() error { return cluster.submitBlob(index%voterCount+1, submitted) })
			}
			// A replica correctly deletes an offered blob whose entry takes longer than collectionGracePeriod, and fetches it again.
			for id := range cluster.replicas {
				store := cluster.getNode(id).GetStore()
				defer time.AfterFunc(collectionGracePeriod/2, func() { store.PinBlobs(names...) }).Stop()
			}
			require.NoError(t, submits.Wait())
			cluster.requireReplicated(1, names) // The others are compared with its order.
			for id, replica := range cluster.replicas {
				cluster.requireReplicated(id, names)
				require.Equal(t, cluster.replicas[1].machine.listNames(), replica.machine.listNames())
				expectedBytes := blobSize * (blobCount - blobCount/int64(voterCount))
				require.Equal(t, expectedBytes, replica.receivedBytes.Load())
			}
		})
	}
}

func TestRepeatedDistributionOpensOneOfferForEachPeer(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	origin, repeated := cluster.replicas[1], newRandomBlob(200_000)
	origin.beforeBulkWrite.Store(new(func() error { <-t.Context().Done(); return t.Context().Err() }))
	for repeatCount := 0; repeatCount < 20; time.Sleep(10 * time.Millisecond) {
		_, err := cluster.getNode(1).StartDistribution(t.Context(), repeated)
		require.NoError(t, err)
		openCount := origin.openOfferCount.Load()
		require.LessOrEqual(t, openCount, int64(2))
		if openCount > 0 {
			repeatCount++
		}
	}
}

func TestMajorityContinuesWithoutAnyOneReplica(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, 3)
			isolated, others := cluster.findRoles()
			if role == "follower" {
				isolated, others[0] = others[0], isolated
			}
			names := cluster.submitBlobs(isolated, 3)
			heal := cluster.isolateReplica(isolated)
			names = append(names, cluster.submitBlobs(others[1], 40)...)
			require.ErrorIs(t, cluster.getNode(isolated).WaitForReadIndex(t.Context()), ErrUnavailable)
			heal()
			cluster.requireReplicated(isolated, names)
		})
	}
}

func TestProcessRestartNeedsOnlyMajority(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	names := cluster.submitBlobs(1, 20)
	for _, replica := range cluster.replicas {
		replica.stop()
	}
	require.False(t, cluster.startReplica(1).GetStatus().Recovering)
	require.False(t, cluster.startReplica(2).GetStatus().Recovering)
	cluster.requireReplicated(2, names)
}

func TestClusterRecoversAfterAllMachinesReboot(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	names := cluster.submitBlobs(1, 20)
	for _, replica := range cluster.replicas {
		replica.stop()
		require.NoError(t, os.RemoveAll(replica.config.RuntimeDirectory))
	}
	cluster.startAll()
	cluster.requireReplicated(3, names)
}

// The schedule that loses acknowledged entries in plain Raft: they are on replicas 1 and 2, replica 2 loses
// them, and only replicas 2 and 3 run.
func TestReplicaWithDamagedDiskWaitsForEveryVoter(t *testing.T) {
	for _, damage := range []string{"empty", "old"} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, 3)
			dataDirectory, oldCopy := cluster.replicas[2].config.DataDirectory, t.TempDir()
			names := cluster.submitBlobs(1, 5)
			cluster.replicas[2].stop()
			if damage == "old" {
				require.NoError(t, os.CopyFS(oldCopy, os.DirFS(dataDirectory)))
			}
			cluster.startReplica(2)
			cluster.replicas[3].stop()
			names = append(names, cluster.submitBlobs(1, 40)...)
			cluster.replicas[1].stop()
			cluster.replicas[2].stop()
			require.NoError(t, os.RemoveAll(dataDirectory))
			require.NoError(t, os.Rename(oldCopy, dataDirectory))

			cluster.startReplica(2)
			cluster.startReplica(3)
			cluster.waitForStatus(2, func(status Status) bool { return slices.Equal(status.AwaitedPeers, []uint64{1}) })
			require.ErrorIs(t, cluster.getNode(3).WaitForReadIndex(t.Context()), ErrUnavailable)
			require.ErrorContains(t, cluster.getNode(2).WaitForReadIndex(t.Context()), "recovering")
			cluster.startReplica(1)
			cluster.requireReplicated(2, names)
			cluster.requireReplicated(3, names)
		})
	}
}

func TestOverrideContinuesWithoutAwaitedPeer(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	names := cluster.submitBlobs(1, 5)
	cluster.requireReplicated(3, names)
	require.ErrorIs(t, cluster.getNode(2).OverrideRecovery(), ErrNotRecovering)
	cluster.replicas[1].stop()
	cluster.replicas[2].stop()
	require.NoError(t, os.RemoveAll(cluster.replicas[2].config.DataDirectory))
	require.NoError(t, cluster.startReplica(2).OverrideRecovery())
	cluster.requireReplicated(2, names)
}

func TestFirstBootWaitsForEveryVoter(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.startReplica(1)
	require.ErrorIs(t, cluster.startReplica(2).WaitForReadIndex(t.Context()), ErrUnavailable)
	require.Equal(t, []uint64{3}, cluster.getNode(2).GetStatus().AwaitedPeers)
	cluster.startReplica(3)
	cluster.requireReplicated(3, cluster.submitBlobs(1, 1))
}

func TestReplaceVoter(t *testing.T) {
	for _, role := range []string{"stopped follower", "running leader"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, 3)
			names := cluster.submitBlobs(1, 20)
			replaced, others := cluster.findRoles()
			if role == "stopped follower" {
				replaced, others[0] = others[0], replaced
				cluster.replicas[replaced].stop()
			}
			address := cluster.addReplica(4, true).server.Listener.Addr().String()
			replaceVoter := func(oldID, newID uint64) error {
				return cluster.retryWhileUnavailable(func(ctx context.Context) error {
					return cluster.getNode(others[1]).ReplaceVoter(ctx, oldID, newID, address)
				})
			}
			require.ErrorIs(t, replaceVoter(9, 4), ErrInvalidReplacement)
			require.ErrorIs(t, replaceVoter(replaced, others[0]), ErrInvalidReplacement)
			require.NoError(t, replaceVoter(replaced, 5), "a mistaken ID")
			require.NoError(t, replaceVoter(replaced, 4))
			cluster.startReplica(4)
			cluster.waitForStatus(4, func(status Status) bool { return status.Role != "learner" && len(status.Voters) == 3 && status.Ready })
			require.NoError(t, replaceVoter(replaced, 4), "a repeated call")
			require.ErrorIs(t, replaceVoter(4, replaced), ErrInvalidReplacement)

			// An empty disk knows only the initial voters, of which one is gone.
			cluster.replicas[replaced].stop()
			cluster.replicas[others[0]].stop()
			names = append(names, cluster.submitBlobs(4, 3)...)
			require.NoError(t, os.RemoveAll(cluster.replicas[others[0]].config.DataDirectory))
			cluster.startReplica(others[0])
			cluster.requireReplicated(others[0], names)
		})
	}
}

func TestCorruptBlobIsRepairedFromPeer(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	names := cluster.submitBlobs(1, 2)
	for id := range cluster.replicas {
		cluster.requireReplicated(id, names) // Submit can return before the origin's own copy is durable
	}
	for _, id := range []uint64{1, 2} {
		directory := filepath.Join(cluster.replicas[id].config.DataDirectory, "blobs")
		require.NoError(t, os.WriteFile(filepath.Join(directory, names[0].String()[:1], names[0].String()), make([]byte, 1000), 0o600))
		require.NoError(t, os.Remove(filepath.Join(directory, names[1].String()[:1], names[1].String())))
	}
	content, err := cluster.getNode(1).ReadBlob(t.Context(), names[0])
	require.NoError(t, err)
	require.Equal(t, names[0], digest.ComputeSHA256(content))
	file, err := cluster.getNode(1).OpenBlob(t.Context(), names[1])
	require.NoError(t, err)
	require.NoError(t, file.Close())
	cluster.requireReplicated(1, names)

	_, err = cluster.getNode(1).ReadBlob(t.Context(), digest.ComputeSHA256([]byte("unknown")))
	require.ErrorIs(t, err, blob.ErrNotFound)
}

func TestStoredBlobIsSentOnlyToPeersThatLackIt(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	checkpoint := newRandomBlob(8 << 20)
	require.ErrorIs(t, cluster.submitBlob(1, Blob{Digest: checkpoint.Digest}), blob.ErrNotFound)
	for _, id := range []uint64{1, 2} {
		_, _, release, err := cluster.getNode(id).GetStore().PutStream(func(writer io.Writer) error {
			_, err := writer.Write(checkpoint.Content)
			return err
		})
		require.NoError(t, err)
		defer release()
	}
	require.NoError(t, cluster.submitBlob(1, Blob{Digest: checkpoint.Digest}))
	cluster.requireReplicated(2, []digest.Digest{checkpoint.Digest})
	cluster.requireReplicated(3, []digest.Digest{checkpoint.Digest})
	require.Zero(t, cluster.replicas[2].receivedBytes.Load())
	require.EqualValues(t, len(checkpoint.Content), cluster.replicas[3].receivedBytes.Load())
}

func TestCompactionReleasesBlobs(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.retainedCount = 4
	cluster.startAll()
	names := cluster.submitBlobs(1, 100)
	store := cluster.getNode(2).GetStore()
	require.Eventually(t, func() bool {
		err := store.CollectGarbage(0)
		blobCount, _ := store.GetUsage()
		return err == nil && blobCount <= 3*16+4 && store.HasBlob(names[99])
	}, testTimeout, 10*time.Millisecond)
	require.False(t, store.HasBlob(names[0]))
}

// Without the blob directory every blob write fails, as on a full disk.
func TestLeaderWithFailingDiskTransfersLeadershipAndCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, _ := cluster.findRoles()
	directory := filepath.Join(cluster.replicas[leader].config.DataDirectory, "blobs")
	require.NoError(t, os.Rename(directory, directory+".moved"))
	names := cluster.submitBlobs(leader, 5)
	status := cluster.getNode(leader).GetStatus()
	require.NotEqual(t, leader, status.Leader)
	require.NotEmpty(t, status.DiskError)

	require.NoError(t, os.Rename(directory+".moved", directory))
	cluster.requireReplicated(leader, names)
}

func TestTransferLeadership(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	require.NoError(t, cluster.getNode(leader).TransferLeadership(t.Context()))
	require.Contains(t, followers, cluster.getNode(leader).GetStatus().Leader)
}

func TestOpenRefusesUnsafeConfiguration(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 1)
	config := cluster.replicas[1].config
	_, err := OpenNode(config)
	require.ErrorIs(t, err, durable.ErrLocked)
	cluster.replicas[1].stop()

	otherID, nestedRuntime := config, config
	otherID.ID, otherID.Join = 2, true
	_, err = OpenNode(otherID)
	require.ErrorContains(t, err, "belongs to replica 1")
	nestedRuntime.RuntimeDirectory = filepath.Join(config.DataDirectory, "runtime")
	_, err = OpenNode(nestedRuntime)
	require.ErrorContains(t, err, "outside the data directory")
}

// A transfer reads 8 ranges of 2 MiB at a time.
func TestBlobsOfAnyNumberOfRangesAreReplicated(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	leader, followers := cluster.findRoles()
	var names []digest.Digest
	for _, size := range []int{0, 2 << 20, 2<<20 + 1, 21 << 20} {
		submitted := newRandomBlob(size)
		require.NoError(t, cluster.submitBlob(leader, submitted))
		names = append(names, submitted.Digest)
	}
	cluster.requireReplicated(followers[0], names)
}

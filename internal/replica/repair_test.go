package replica

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/testbed/knownbug"
)

func (c *testCluster) getBlobPath(id uint64, name digest.Digest) string {
	return filepath.Join(c.replicas[id].config.DataDirectory, "blobs", name.String()[:1], name.String())
}

func TestScrubberRepairsBlobThatNobodyReads(t *testing.T) {
	t.Parallel()
	cluster := newTestCluster(t, 3)
	cluster.replicas[1].config.ScrubInterval = 10 * time.Millisecond
	cluster.startAll()
	names := cluster.submitBlobs(1, 1)
	cluster.requireReplicated(1, names)
	path := cluster.getBlobPath(1, names[0])
	require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(path)
		return digest.ComputeSHA256(content) == names[0]
	}, testTimeout, 10*time.Millisecond)
}

func TestStatusCountsMissingAndLostBlobs(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	names := cluster.submitBlobs(1, 2)
	for id := range cluster.replicas {
		cluster.requireReplicated(id, names)
	}
	for id, replica := range cluster.replicas {
		replica.stop()
		require.NoError(t, os.Remove(cluster.getBlobPath(id, names[0])))
	}
	require.NoError(t, os.Remove(cluster.getBlobPath(1, names[1])))
	require.Equal(t, 2, cluster.startReplica(1).GetStatus().MissingBlobCount)
	cluster.startReplica(2)
	status := cluster.waitForStatus(1, func(status Status) bool { return status.MissingBlobCount < 2 })
	require.Zero(t, status.LostBlobCount, "replica 3 may have the blob")
	cluster.startReplica(3)
	cluster.waitForStatus(1, func(status Status) bool { return status.MissingBlobCount == 0 && status.LostBlobCount == 1 })
	require.FileExists(t, cluster.getBlobPath(1, names[1]))
}

func TestLeaderWhoseRepairCannotBeWrittenTransfersLeadership(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	names := cluster.submitBlobs(1, 1)
	for id := range cluster.replicas {
		cluster.requireReplicated(id, names)
	}
	leader, _ := cluster.findRoles()
	require.NoError(t, os.RemoveAll(filepath.Join(cluster.replicas[leader].config.DataDirectory, "blobs")))
	_, err := cluster.getNode(leader).ReadBlob(t.Context(), names[0])
	require.Error(t, err)
	cluster.waitForStatus(leader, func(status Status) bool { return status.DiskError != "" && status.Leader != leader })
}

func TestReplicaThatMissedReplacementFetchesFromNewVoter(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.replicas[1].stop()
	address := cluster.addReplica(4, true).server.Listener.Addr().String()
	require.NoError(t, cluster.retryWhileUnavailable(func(ctx context.Context) error { return cluster.getNode(2).ReplaceVoter(ctx, 3, 4, address) }))
	cluster.startReplica(4)
	names := cluster.submitBlobs(2, 40)
	cluster.waitForStatus(4, func(status Status) bool { return len(status.RetiredIDs) > 0 })
	cluster.requireReplicated(4, names)
	for _, id := range []uint64{2, 3, 4} {
		cluster.replicas[id].stop()
	}
	cluster.startReplica(4) // without the entries before its snapshot
	cluster.startReplica(1)
	cluster.requireReplicated(1, append(names, cluster.submitBlobs(4, 1)...))
}

// Replica 1 cannot tell this from a cluster without the revocation whose other voters have crashed.
func TestUninformedReplicaDoesNotObeyRevokedMajority(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	for _, replica := range cluster.replicas {
		replica.stop()
	}
	for _, id := range []uint64{2, 3} {
		cluster.replicas[id].credentials.CommitRevocations(protocol.Revocations{identity.FormatNodeName(identity.RoleCoordinator, 9): identity.PermanentCutoff})
		cluster.replicas[id].server.Close()
	}
	var err error
	if cluster.deliverFromMock(9, newHeartbeat(9)).Term >= mockTerm {
		err = errors.New("replica 1 obeyed the revoked replica 9")
	}
	knownbug.ExpectFailure(t, "Revoked and uninformed coordinators can be a majority", err)
}

// A replica that restarts more often than ScrubInterval must still verify its blobs.
func TestScrubberStartsSoonAfterRestart(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	names := cluster.submitBlobs(1, 1)
	for id := range cluster.replicas {
		cluster.requireReplicated(id, names)
	}
	cluster.replicas[1].stop()
	path := cluster.getBlobPath(1, names[0])
	require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	cluster.replicas[1].config.ScrubInterval = testTimeout + time.Second
	cluster.startReplica(1)
	require.Eventually(t, func() bool {
		content, _ := os.ReadFile(path)
		return digest.ComputeSHA256(content) == names[0]
	}, testTimeout, 10*time.Millisecond)
}

func TestIdleReplicaReportsADiskThatRefusesWrites(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	_, followers := cluster.findRoles()
	directory := filepath.Dir(cluster.getBlobPath(followers[0], digest.Digest{}))
	require.NoError(t, os.Remove(directory))
	cluster.waitForStatus(followers[0], func(status Status) bool { return status.DiskError != "" })
	require.NoError(t, os.Mkdir(directory, 0o700))
	cluster.waitForStatus(followers[0], func(status Status) bool { return status.DiskError == "" })
}

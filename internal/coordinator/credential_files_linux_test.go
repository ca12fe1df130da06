package coordinator_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/testbed/knownbug"
)

// mountSmallDisk moves the content of directory to a tmpfs. fillDisk uses up its free space.
func mountSmallDisk(t *testing.T, directory string) (fillDisk func()) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	clustertest.SkipIfUnavailable(t, "a small file system needs root", unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1m,mode=700"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	require.NoError(t, os.CopyFS(directory, os.DirFS(copyDirectory)))
	return func() {
		require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 2<<20), 0o600), unix.ENOSPC)
	}
}

func TestRevocationFilesAreWrittenOnceTheDiskAllowsIt(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 3, 0)
	revoked, observer := cluster.Coordinators[0], cluster.Coordinators[1]
	paths := []string{filepath.Join(observer.Directory, identity.RevocationFile), filepath.Join(observer.Directory, identity.SignedRevocationFile)}
	for _, path := range paths {
		require.NoError(t, os.Mkdir(path, 0o700)) // No file can replace a directory.
	}
	revocations := protocol.Revocations{revoked.Name: identity.GetWallTime()}
	require.NoError(t, revoked.StopProcess())
	require.NoError(t, cluster.Operator.Client.AddRevocations(t.Context(), revocations))
	signed, err := provision.SignRevocations(cluster.Directory, cluster.Operator.Cluster, revocations)
	require.NoError(t, err)
	require.NoError(t, cluster.Operator.Credentials.AddSignedRevocations(signed))
	_, err = cluster.Operator.Client.SelectReplica(observer.Address, 0).GetRevocations(t.Context()) // The observer attempts both writes first.
	require.NoError(t, err)

	for _, path := range paths {
		require.NoError(t, os.Remove(path))
		require.Eventually(t, func() bool {
			content, _ := os.ReadFile(path)
			return strings.Contains(string(content), revoked.Name)
		}, time.Minute, 20*time.Millisecond, path)
	}
}

func TestHealthCheckAfterAKeyRotationNeedsNoSpaceInTheClusterDirectory(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 1, 0)
	_, err := cluster.Operator.RotateSigningKey(t.Context())
	require.NoError(t, err)
	mountSmallDisk(t, filepath.Join(cluster.Directory, provision.OperatorDirectory))()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, cluster.Operator.WaitUntilHealthy(ctx))
}

func TestKeyRotatesWhileTheDisksAreFull(t *testing.T) {
	t.Parallel()
	cluster := clustertest.CreateCluster(t, 1, 0)
	fillDisk := mountSmallDisk(t, filepath.Join(cluster.Coordinators[0].Directory, "data", "signing-keys"))
	clustertest.StartNodes(t, cluster)
	_, err := cluster.Operator.RotateSigningKey(t.Context())
	require.NoError(t, err)
	fillDisk()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = cluster.Operator.RotateSigningKey(ctx)
	knownbug.ExpectFailure(t, "The signing key cannot be replaced while most disks are full", err)
}

package operator_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"sparsemerge/internal/operator/localcluster/clustertest"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/testbed/knownbug"
)

// singleHostTransport refuses the connection to every host except address.
type singleHostTransport struct {
	http.RoundTripper
	address string
}

func (s singleHostTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host != s.address {
		return nil, syscall.ECONNREFUSED
	}
	return s.RoundTripper.RoundTrip(request)
}

// `cluster revoke` has the same requirement, because both commands use callReplicas.
func TestKeyRotatesIfTheOperatorReachesOneCoordinatorOfAHealthyCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, 3, 0)
	_, err := cluster.Operator.RotateSigningKey(t.Context())
	require.NoError(t, err)
	cluster.Operator.CoordinatorHTTP.Transport = singleHostTransport{cluster.Operator.CoordinatorHTTP.Transport, cluster.Coordinators[0].Address}
	_, err = cluster.Operator.Client.GetSigningKeyState(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err = cluster.Operator.RotateSigningKey(ctx)
	knownbug.ExpectFailure(t, "`cluster revoke` and `rotate-key` fail unless they themselves reach a majority", err)
}

func TestRoundsContinueIfTheLastCoordinatorOfTheEarlierReleaseHasAFullDisk(t *testing.T) {
	t.Parallel()
	cluster := clustertest.CreateCluster(t, 3, 0)
	outdated := cluster.Coordinators[2]
	directory := filepath.Join(outdated.Directory, "data", "blobs")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	clustertest.SkipIfUnavailable(t, "a small file system needs root", unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1g,mode=700"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	previousBinary := buildRelease(t, "0135bd31")
	for _, node := range cluster.Coordinators {
		node.Binary = previousBinary
	}
	clustertest.StartNodes(t, cluster)
	c := &consortium{shell: shell{t: t, directory: filepath.Dir(cluster.Directory)}, cluster: cluster}
	trained := c.inviteFirm("firm")
	c.writeAdapter("initial")
	run := c.createRun("initial")
	for _, node := range cluster.Coordinators[:2] {
		require.NoError(t, node.StopProcess())
		node.Binary = clustertest.GetBinary(t)
		require.NoError(t, node.StartProcess())
		c.runCommand("cluster", "wait")
	}
	task := c.waitForTask(trained, run)

	// The run retains all its blobs, so the garbage collection frees no space.
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &status))
	require.NoError(t, unix.Mount("", directory, "", unix.MS_REMOUNT, fmt.Sprint("size=", int64(status.Blocks-status.Bfree)*status.Bsize)))
	c.submitDelta(trained, task, 0)
	waitForVersion := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		for wait.SleepForDuration(ctx, pollInterval) {
			if view, err := cluster.Operator.Client.GetView(ctx, ""); err == nil && view.Version > run.Version {
				return nil
			}
		}
		return fmt.Errorf("no version was published within %s", timeout)
	}
	knownbug.ExpectFailure(t, "During an upgrade, rounds stop if the last coordinator of the earlier release has a full disk", waitForVersion(8*time.Second))
	require.NoError(t, outdated.StopProcess())
	require.NoError(t, waitForVersion(waitTimeout))
}

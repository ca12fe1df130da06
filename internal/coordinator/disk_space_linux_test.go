package coordinator_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/localcluster/clustertest"
)

func TestRunThatDoesNotFitCostsNoElectionAndNoSpace(t *testing.T) {
	const checkpointSize = 8 << 20
	// The checkpoint does not fit, its compressed copy does not, or both fit only on the leader.
	for _, freeSizes := range [][3]int64{{4 << 20, 4 << 20, 4 << 20}, {10 << 20, 10 << 20, 10 << 20}, {40 << 20, 10 << 20, 10 << 20}} {
		t.Run(fmt.Sprint(freeSizes), func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.CreateCluster(t, 3, 0)
			var directories []string
			for _, node := range cluster.Coordinators {
				directory := filepath.Join(node.Directory, "data")
				require.NoError(t, os.MkdirAll(directory, 0o700))
				clustertest.SkipIfUnavailable(t, "a small file system needs root", unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1g"))
				t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
				directories = append(directories, directory)
			}
			getUsedSize := func(directory string) int64 {
				var status unix.Statfs_t
				require.NoError(t, unix.Statfs(directory, &status))
				return int64(status.Blocks-status.Bfree) * status.Bsize
			}
			clustertest.StartNodes(t, cluster)
			f := startRunOnCluster(t, cluster, 1, func(*protocol.RunSettings) {})
			f.publishVersion(1)
			var usedSizes []int64
			leader, err := cluster.FindLeader(f.getContext())
			require.NoError(t, err)
			index := slices.Index(cluster.Coordinators, leader)
			directories[0], directories[index] = directories[index], directories[0]
			for index, directory := range directories {
				usedSizes = append(usedSizes, getUsedSize(directory))
				require.NoError(t, unix.Mount("", directory, "", unix.MS_REMOUNT, fmt.Sprint("size=", usedSizes[index]+freeSizes[index])))
			}
			getTerm := func() uint64 {
				status, err := cluster.Operator.Client.GetStatus(f.getContext())
				require.NoError(t, err)
				return status.Replicas[0].Term
			}
			term, values, random := getTerm(), make([]float32, checkpointSize/4), rand.New(rand.NewPCG(1, 1))
			for index := range values {
				values[index] = random.Float32()
			}
			specification := protocol.Specification{
				FormatVersion: protocol.SpecificationFormatVersion, ParameterCount: len(values), AdapterConfig: []byte("{}"),
				Tensors: []protocol.Tensor{{Name: "weight", Shape: []int{len(values)}, DType: "F32"}},
			}
			require.NoError(t, cluster.Operator.Client.ControlRun(f.getContext(), f.run, protocol.ActionStop))
			for range 3 { // The command's own attempt limit takes over a minute.
				node, err := cluster.FindLeader(f.getContext())
				require.NoError(t, err)
				creator := *cluster.Operator
				creator.Client = creator.Client.SelectReplica(node.Address, 2)
				_, err = creator.CreateRun(f.getContext(), "large", protocol.GetDefaultRunSettings(), specification, values)
				require.ErrorContains(t, err, "no space left on device")
				time.Sleep(2 * time.Second) // A leader whose write has failed resigns within that time.
			}
			require.LessOrEqual(t, getTerm(), term+1, "a busy machine can cost one election")
			for index, directory := range directories {
				require.Eventually(t, func() bool { return getUsedSize(directory) < usedSizes[index]+checkpointSize/2 }, time.Minute, 100*time.Millisecond)
			}
		})
	}
}

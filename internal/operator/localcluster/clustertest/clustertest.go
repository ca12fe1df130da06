// Package clustertest builds the sparsemerge binary and starts local clusters for tests.
package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/localcluster"
)

// BinaryVariable names the environment variable with the path of an already built binary. `make test` sets it.
const BinaryVariable = "SPARSEMERGE_TEST_BINARY"

const startTimeout = time.Minute

var (
	buildDirectory string
	buildBinary    = sync.OnceValues(func() (string, error) {
		if path := os.Getenv(BinaryVariable); path != "" {
			return path, nil
		}
		if buildDirectory == "" {
			return "", fmt.Errorf("the package's TestMain must call clustertest.RunTests, or %s must be set", BinaryVariable)
		}
		path := filepath.Join(buildDirectory, "sparsemerge")
		if output, err := exec.Command("go", "build", "-tags=faults", "-o", path, "sparsemerge/cmd/sparsemerge").CombinedOutput(); err != nil {
			return "", fmt.Errorf("build sparsemerge: %w\n%s", err, output)
		}
		return path, nil
	})
)

// RunTests runs a package's tests and then deletes the binary that they built. Call it from TestMain.
func RunTests(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "sparsemerge-test-"); err != nil {
		panic(err)
	}
	m.Run() // The test binary exits with this result when TestMain returns.
	if err := os.RemoveAll(buildDirectory); err != nil {
		panic(err)
	}
}

// GetBinary returns the path of the sparsemerge binary with the build tag "faults", which is built once per test process.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// CreateCluster provisions a cluster that is closed with the test, and starts no node. A failed test logs the end of
// each node's output.
func CreateCluster(t testing.TB, coordinatorCount, aggregatorCount int) *localcluster.Cluster {
	t.Helper()
	return CreateClusterWithOptions(t, localcluster.Options{CoordinatorCount: coordinatorCount, AggregatorCount: aggregatorCount})
}

// CreateClusterWithOptions is CreateCluster for any options. It sets their Binary.
func CreateClusterWithOptions(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.Binary = GetBinary(t)
	cluster, err := localcluster.CreateCluster(filepath.Join(t.TempDir(), "cluster"), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, cluster.Close())
		if t.Failed() {
			for _, node := range cluster.ListNodes() {
				t.Logf("log of %s:\n%s", node.Name, node.ReadLogTail())
			}
		}
	})
	return cluster
}

// StartCluster returns a new cluster whose nodes are all healthy.
func StartCluster(t testing.TB, coordinatorCount, aggregatorCount int) *localcluster.Cluster {
	t.Helper()
	cluster := CreateCluster(t, coordinatorCount, aggregatorCount)
	StartNodes(t, cluster)
	return cluster
}

// StartNodes starts the nodes of cluster that are not running, and waits until all are healthy.
func StartNodes(t testing.TB, cluster *localcluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	require.NoError(t, cluster.StartNodes(ctx))
}

// SkipIfUnavailable skips the test if err, the result of acquiring a privilege or a tool, is not nil. If the environment
// variable CI is set, the test fails instead.
func SkipIfUnavailable(t testing.TB, requirement string, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s: %v", requirement, err)
	}
	require.NoError(t, err, requirement)
}

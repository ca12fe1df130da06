package operator

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/testbed/filemode"
)

func TestOpenDirectoryToleratesCoordinatorDirectoryOfAnotherUser(t *testing.T) {
	directory, cluster := filepath.Join(t.TempDir(), "cluster"), config.NewCluster()
	cluster.Coordinators = []config.Server{{ID: 1, Address: "127.0.0.1:7400"}}
	require.NoError(t, provision.CreateCluster(directory, cluster))
	filemode.RestrictDirectory(t, provision.ListNodes(directory, cluster)[0].Directory, 0)
	_, err := OpenDirectory(directory)
	require.NoError(t, err)
}

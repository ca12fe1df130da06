package operator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
)

func TestInitializationIgnoresTheReplacementOfAnotherCluster(t *testing.T) {
	t.Parallel()
	definition, directory := config.NewCluster(), t.TempDir()
	definition.Coordinators = []config.Server{{ID: 2, Address: "c2.example:7400", Join: true, PreviousAddress: "c1.example:7400"}}
	require.NoError(t, provision.CreateCluster(directory, definition))
	created, err := provision.LoadCluster(directory)
	require.NoError(t, err)
	require.Equal(t, []config.Server{{ID: 2, Address: "c2.example:7400"}}, created.Coordinators)
	node, err := config.LoadNode(provision.ListNodes(directory, created)[0].Directory)
	require.NoError(t, err)
	require.False(t, node.Join)
}

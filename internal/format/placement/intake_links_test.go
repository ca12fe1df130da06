package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIntakeLinksIncludeSlowStoresButNoRelievedCoordinator(t *testing.T) {
	directory := Directory{ReplicaCount: 1, Stores: []Store{
		{Name: "coordinator-1", Replica: 1, LinkMbit: 1},
		{Name: "aggregator-1", Replica: 1, LinkMbit: 0.5, IsSlow: true},
		{Name: "aggregator-2", Replica: 1, LinkMbit: 20},
	}}
	require.Equal(t, map[string]float64{"aggregator-1": 0.5, "aggregator-2": 20}, directory.GetIntakeLinks())
	require.True(t, directory.Stores[1].IsSlow)
}

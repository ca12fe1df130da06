package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultLinkPacesOnlyACoordinatorThatOtherMachinesReach(t *testing.T) {
	for _, test := range []struct {
		address                                           string
		linkMbit, expectedCoordinator, expectedAggregator float64
	}{
		{"c1.example:7443", 0, 1000, 0},
		{"c1.example:7443", 300, 300, 300},
		{"127.0.0.1:7443", 0, 0, 0},
		{"localhost:7443", 0, 0, 0},
		{"[::1]:7443", 1000, 1000, 1000},
	} {
		directory := t.TempDir()
		require.NoError(t, WriteNode(directory, Node{ID: 1, Address: test.address, LinkMbit: test.linkMbit, Coordinators: map[uint64]string{1: test.address}}))
		node, err := LoadNode(directory)
		require.NoError(t, err)
		require.Equal(t, []float64{test.expectedCoordinator, test.expectedAggregator}, []float64{node.GetPacedMbit(true), node.GetPacedMbit(false)}, test.address)
	}
}

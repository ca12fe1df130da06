package placement

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/testbed/knownbug"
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

func TestStoreWithALowLinkTakesNoPayloadsIfItsReplicaHasAnother(t *testing.T) {
	planLinks := func(storeCount int, links map[string]float64) Directory {
		directory := newDirectory(storeCount, storeCount, storeCount)
		observation := Observation{ReplicaCount: 3, Responses: map[string]Response{}, Successors: map[string]string{"coordinator-1": "", "coordinator-2": "", "coordinator-3": ""}}
		for _, store := range directory.Stores {
			report := Report{Instance: store.Instance, LinkMbit: cmp.Or(links[store.Name], 1000)}
			observation.Responses[store.Name] = Response{Name: store.Name, Address: store.Address, Replica: store.Replica, Report: report}
		}
		directory, _ = directory.PlanRevision(observation)
		_, isChanged := directory.PlanRevision(observation)
		require.False(t, isChanged)
		return directory
	}
	for storeCount := 1; storeCount <= 4; storeCount++ {
		_, fullRate := planLinks(storeCount, nil).GetIntake()
		degraded := planLinks(storeCount, map[string]float64{"aggregator-1-0": 10, "aggregator-2-0": 50})
		_, rate := degraded.GetIntake()
		require.GreaterOrEqual(t, rate, fullRate/2)
		require.Equal(t, []string{"aggregator-1-0", "aggregator-2-0"}, degraded.ListSlowAddresses())
		require.Empty(t, planLinks(storeCount, map[string]float64{"aggregator-1-0": 600, "aggregator-2-0": 100_000}).ListSlowAddresses())
	}
	alone := planLinks(0, map[string]float64{"coordinator-1": 10})
	require.Len(t, alone.ListTargets(), 3, "every replica keeps each payload")
	require.Empty(t, alone.ListSlowAddresses())
	_, fullRate := planLinks(0, nil).GetIntake()
	var err error
	if _, rate := alone.GetIntake(); rate < fullRate/2 {
		err = fmt.Errorf("the intake is %g bytes/s, expected at least half of %g", rate, fullRate)
	}
	knownbug.ExpectFailure(t, "A low `link_mbit` of a replica's only store slows every round", err)
}

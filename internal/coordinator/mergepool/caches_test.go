package mergepool

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func createCaches(count int) (caches []Cache) {
	for index := range count {
		caches = append(caches, Cache{Address: strconv.Itoa(index), LinkMbit: 1000, IsHealthy: true})
	}
	return caches
}

// countMembers returns the number of members that prefer each address; "" stands for the coordinators.
func countMembers(caches []Cache, memberCount int, demandMbit float64) map[string]int {
	counts := map[string]int{}
	for member := range uint32(memberCount) {
		counts[append(AssignCaches(caches, member+1, demandMbit, 1500), "")[0]]++
	}
	return counts
}

func TestMembersSpreadOverCachesByCapacity(t *testing.T) {
	caches := createCaches(25)
	caches[3].LinkMbit = 3000
	counts := countMembers(caches, 405, 20_000)
	require.Len(t, counts, len(caches))
	for _, cache := range caches {
		require.InDelta(t, 15*cache.LinkMbit/1000, counts[cache.Address], 2)
	}
}

func TestLostCacheMovesOnlyItsMembersAndSpreadsThem(t *testing.T) {
	healthy, degraded := createCaches(27), createCaches(27)
	degraded[5].IsHealthy = false
	for member := range uint32(4000) {
		before, after := AssignCaches(healthy, member, 0, 1500), AssignCaches(degraded, member, 0, 1500)
		require.Len(t, after, assignedCacheCount)
		require.NotContains(t, after, "5")
		if before[0] == "5" {
			before = before[1:]
		}
		require.Equal(t, before[0], after[0])
	}
	for _, count := range countMembers(degraded, 4000, 0) {
		require.InDelta(t, 4000/26, count, 5)
	}
}

func TestCoordinatorsServeOnlyWhatTheCachesCannot(t *testing.T) {
	for demandMbit, expectedCount := range map[float64]int{1000: 0, 2000: 0, 2500: 80, 20_000: 171} {
		require.InDelta(t, expectedCount, countMembers(createCaches(2), 400, demandMbit)[""], 2, demandMbit)
	}
	require.Equal(t, map[string]int{"": 400}, countMembers(nil, 400, 0))
}

func TestFalseLinkSpeedMovesFewMembers(t *testing.T) {
	for _, cacheCount := range []int{2, 3, 5, 27} {
		for _, falseMbit := range []float64{1e-9, 1e4, 1e308} {
			caches := createCaches(cacheCount)
			caches[1].LinkMbit = falseMbit
			counts := countMembers(LimitLinks(caches, 1000), 400, 1000)
			require.LessOrEqual(t, counts["1"], min(200, 400*maximumLinkRatio/cacheCount)+2, "%d caches, %g Mbit/s", cacheCount, falseMbit)
			require.Zero(t, counts[""], "%d caches, %g Mbit/s", cacheCount, falseMbit)
		}
	}
	honest := createCaches(5)
	honest[0].LinkMbit, honest[1].LinkMbit = 2500, 100
	require.Equal(t, honest, LimitLinks(honest, 100))
}

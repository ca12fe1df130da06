package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// newDirectory has three replicas, whose stores are aggregator-R-INDEX.
func newDirectory(storeCounts ...int) Directory {
	responses, successors := map[string]Response{}, map[string]string{}
	for index, storeCount := range storeCounts {
		names := []string{fmt.Sprint("coordinator-", index+1)}
		successors[names[0]] = ""
		for storeIndex := range storeCount {
			names = append(names, fmt.Sprintf("aggregator-%d-%d", index+1, storeIndex))
		}
		for _, name := range names {
			responses[name] = Response{Name: name, Address: name, Replica: uint64(index + 1), Report: Report{Instance: "first"}}
		}
	}
	directory, _ := Directory{}.PlanRevision(Observation{ReplicaCount: len(storeCounts), Responses: responses, Successors: successors})
	return directory
}

func (d Directory) markUnavailable(names ...string) Directory {
	d.Stores = slices.Clone(d.Stores)
	for index, store := range d.Stores {
		d.Stores[index].IsUnavailable = slices.Contains(names, store.Name)
	}
	return d
}

func listNames(stores []Store) (names []string) {
	for _, store := range stores {
		names = append(names, store.Name)
	}
	return names
}

func TestConfirmationsCountOncePerReplicaAndOnlyFromCurrentStores(t *testing.T) {
	directory := newDirectory(2, 2, 2).PlanRemoval("aggregator-3-0")
	for second, expected := range map[Confirmation]bool{
		{"aggregator-2-0", "first"}: true, {"coordinator-3", "first"}: true,
		{"aggregator-1-1", "first"}: false, {"aggregator-2-0", "earlier"}: false, {"aggregator-3-0", "first"}: false, {"unknown", ""}: false,
	} {
		require.Equal(t, expected, directory.IsDurable([]Confirmation{{"aggregator-1-0", "first"}, second}), "%v", second)
	}
	require.False(t, Directory{}.IsDurable(nil))
}

func TestCoordinatorWithStoresTakesPayloadsOnlyIfAMajorityNeedsIt(t *testing.T) {
	listTargets := func(directory Directory) []string {
		return slices.Sorted(slices.Values(listNames(slices.Concat(slices.Collect(maps.Values(directory.ListTargets()))...))))
	}
	directory := newDirectory(2, 2, 0).markUnavailable("aggregator-1-1", "aggregator-2-1")
	require.Equal(t, []string{"aggregator-1-0", "aggregator-2-0", "coordinator-3"}, listTargets(directory))
	require.Equal(t, []string{"aggregator-2-0", "coordinator-3"}, listTargets(directory.markUnavailable("aggregator-1-0", "aggregator-1-1", "aggregator-2-1")))
	require.Equal(t, []string{"aggregator-2-0", "coordinator-1"}, listTargets(directory.markUnavailable("aggregator-1-0", "aggregator-1-1", "aggregator-2-1", "coordinator-3")))
}

func TestCoordinatorIsReplacedWhileAllStoresOfItsReplicaAreDown(t *testing.T) {
	directory := newDirectory(2, 2, 2)
	observation := Observation{
		ReplicaCount: 3, Responses: map[string]Response{}, Abandoned: map[string]bool{"aggregator-1-0": true, "aggregator-1-1": true},
		Successors: map[string]string{"coordinator-1": "coordinator-4", "coordinator-2": "", "coordinator-3": "", "coordinator-4": ""},
	}
	stores := append(slices.Clone(directory.Stores), Store{Name: "coordinator-4", Replica: 1})
	advanceDirectory := func(missingCount int) {
		for range 3 {
			for _, store := range stores {
				if report := (Report{Revision: directory.Revision}); !observation.Abandoned[store.Name] {
					report.MissingCount = missingCount
					observation.Responses[store.Name] = Response{Name: store.Name, Replica: store.Replica, Report: report}
				}
			}
			directory, _ = directory.PlanRevision(observation)
		}
	}
	advanceDirectory(1)
	require.Equal(t, []string{"coordinator-4"}, listNames(directory.ListTargets()[1]))
	require.False(t, directory.CanRetire("coordinator-1"), "its successor lacks a payload")
	advanceDirectory(0)
	require.True(t, directory.CanRetire("coordinator-1"))
}

func TestCoordinatorSharesUploadsAndCopiesWithASingleStore(t *testing.T) {
	directory, uploadCounts, copyCounts := newDirectory(1, 1, 1), map[string]int{}, map[string]int{}
	for member := range uint32(600) {
		origin := append(directory.ListUploadAddresses(member), fmt.Sprint("coordinator-", member%3+1))[0]
		uploadCounts[origin]++
		for _, stores := range directory.ListCandidates(origin, member) {
			copyCounts[stores[0].Name]++
		}
	}
	for _, store := range directory.Stores {
		require.Equal(t, []int{100, 300}, []int{uploadCounts[store.Name], copyCounts[store.Name]}, store.Name)
	}
}

func TestUploadsAndCopiesAreSpreadEvenly(t *testing.T) {
	const memberCount = 400
	interleaved := newDirectory(3, 3, 3) // A local cluster numbers its stores in this way.
	for index := range 9 {
		interleaved.Stores[index].Replica = uint64(index%3 + 1)
	}
	for _, directory := range []Directory{newDirectory(9, 9, 9), newDirectory(9, 9, 9).markUnavailable("aggregator-2-4"), newDirectory(2, 4, 6), interleaved} {
		copyCounts, uploadCounts, targets := map[string]int{}, map[string]int{}, directory.ListTargets()
		for member := range uint32(memberCount) {
			addresses := directory.ListUploadAddresses(member)
			first, _ := directory.FindStore(addresses[0])
			second, _ := directory.FindStore(addresses[1])
			uploadCounts[first.Name]++
			require.NotEqual(t, first.Replica, second.Replica)
			candidates := directory.ListCandidates(first.Name, member)
			require.Equal(t, first, candidates[first.Replica][0])
			for _, stores := range candidates {
				copyCounts[stores[0].Name]++
			}
		}
		for _, stores := range targets {
			for _, store := range stores {
				require.InDelta(t, memberCount/len(stores), copyCounts[store.Name], 3, store.Name)
				require.InDelta(t, memberCount/3/len(stores), uploadCounts[store.Name], 2, store.Name)
			}
		}
	}
}

func TestOnlyTheShareOfALostStoreMovesAndItSpreadsOverItsReplica(t *testing.T) {
	directory := newDirectory(5, 5, 5)
	var payloads []Payload
	for index := range 1000 {
		payloads = append(payloads, Payload{Digest: digest.ComputeSHA256(fmt.Append(nil, index)), Stores: []string{"aggregator-1-0", "aggregator-2-0", "aggregator-3-0"}})
	}
	require.Len(t, directory.AssignPayloads(payloads), 3)
	directory = directory.markUnavailable("aggregator-1-0")
	require.Len(t, directory.AssignPayloads(payloads), 3, "expected no repair for a short outage")
	directory.Stores[0].IsAbandoned = true
	assigned := directory.AssignPayloads(payloads)
	require.Len(t, assigned, 6)
	for index := 1; index < 5; index++ {
		require.InDelta(t, 250, len(assigned[fmt.Sprint("aggregator-1-", index)]), 50)
	}
	require.Empty(t, directory.AssignPayloads([]Payload{{}}), "every coordinator has a payload without stores")
}

func TestReaderAsksItsOwnReplicaFirstAndAnUnavailableStoreLast(t *testing.T) {
	directory := newDirectory(2, 1, 1)
	payload := Payload{Stores: []string{"aggregator-3-0", "aggregator-2-0", "aggregator-1-1"}}
	require.Equal(t, "aggregator-1-1", directory.ListSources(payload, "aggregator-1-0")[0].Name)
	sources := listNames(directory.markUnavailable("aggregator-1-1").ListSources(payload, "aggregator-1-0"))
	require.ElementsMatch(t, payload.Stores[:2], sources[:2])
	require.Equal(t, "aggregator-1-1", sources[len(directory.Stores)-1])
	require.Equal(t, "coordinator-1", directory.ListSources(Payload{}, "aggregator-1-0")[0].Name)
}

func TestStoreOfALostCoordinatorTakesOnlyItsReplicasShareOfTheUploads(t *testing.T) {
	directory, uploadCounts := newDirectory(1, 1, 1).markUnavailable("coordinator-1"), map[string]int{}
	for member := range uint32(600) {
		uploadCounts[append(directory.ListUploadAddresses(member), "a coordinator")[0]]++
	}
	require.Equal(t, map[string]int{"aggregator-1-0": 200, "aggregator-2-0": 100, "aggregator-3-0": 100, "a coordinator": 200}, uploadCounts)
}

func TestListingDeletesNoPayloadOfARoundThatItSkipsOrThatIsOpenAgain(t *testing.T) {
	var references References
	addListing := func(first, version uint32) {
		references.AddAssignment(Assignment{Listings: map[protocol.RunID]Listing{{}: NewListing(nil, first, version)}})
	}
	addListing(0, 1)
	addListing(3, 3)
	require.False(t, references.IsNeeded(digest.Digest{}, protocol.RunID{}, 1))
	require.True(t, references.IsNeeded(digest.Digest{}, protocol.RunID{}, 2))
	addListing(0, 0)
	require.True(t, references.IsNeeded(digest.Digest{}, protocol.RunID{}, 1))
}

func TestCoordinatorTakesOverOnceTheStoresOfItsReplicaAreAbandoned(t *testing.T) {
	directory := newDirectory(2, 2, 2).markUnavailable("aggregator-1-0", "aggregator-1-1")
	payloads := []Payload{{Stores: []string{"aggregator-1-0", "aggregator-2-0", "aggregator-3-0"}}}
	require.Empty(t, directory.AssignPayloads(payloads)["coordinator-1"])
	directory.Stores[0].IsAbandoned, directory.Stores[1].IsAbandoned = true, true
	require.Equal(t, payloads, directory.AssignPayloads(payloads)["coordinator-1"])
}

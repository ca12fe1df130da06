// Package placement decides which stores hold an update's payload, and when its copies suffice for a receipt.
// It performs no I/O. See docs/replication.md.
package placement

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Store is a process that keeps payloads for one replica: an aggregator of that replica, or its coordinator.
type Store struct {
	// Name is the common name of its certificate.
	Name    string `json:"name"`
	Address string `json:"address"`
	Replica uint64 `json:"replica"`
	// Instance differs after every start of the process, which may have an old or empty disk.
	Instance string `json:"instance"`
	// LinkMbit is the speed below which it paces its transfers, or 0.
	LinkMbit float64 `json:"link_mbit,omitzero"`
	// IsUnavailable is true while the store does not answer the leader, or cannot write to its disk.
	IsUnavailable bool `json:"is_unavailable,omitzero"`
	// IsAbandoned is true once that has lasted so long that the other stores of its replica should fetch its payloads.
	IsAbandoned bool `json:"is_abandoned,omitzero"`
	// IsSlow is true for a while after the store was late in a merge or in an answer to the leader, and while its LinkMbit would hold
	// all uploads back.
	IsSlow bool `json:"is_slow,omitzero"`
	// IsLeaving is true for a store that is being removed, and IsDrained once the other stores of its replica have its payloads.
	IsLeaving bool `json:"is_leaving,omitzero"`
	IsDrained bool `json:"is_drained,omitzero"`
}

// IsCoordinator reports whether the store is a part of a coordinator's process.
func (s Store) IsCoordinator() bool {
	return protocol.IsCoordinatorName(s.Name)
}

func (s Store) isActive() bool {
	return !s.IsUnavailable && !s.IsLeaving
}

// Directory is the replicated list of stores. Stores is sorted by name, and never modified in place.
type Directory struct {
	// Revision increases by 1 with every change.
	Revision     uint64  `json:"revision"`
	ReplicaCount int     `json:"replica_count"`
	Stores       []Store `json:"stores"`
}

// Payload identifies a saved or pending update, header included.
type Payload struct {
	Digest digest.Digest `json:"digest"`
	Size   int           `json:"size"`
	Round  uint32        `json:"round"`
	Member uint32        `json:"member"`
	// Stores names at most one store of each replica: those that had confirmed the payload when it was saved, and then those
	// that were still receiving it. It is empty for a payload from an earlier release or a backup, which every coordinator has.
	Stores []string `json:"stores,omitempty"`
}

// Confirmation states that one process has fsynced a payload.
type Confirmation struct {
	Store    string `json:"store"`
	Instance string `json:"instance"`
}

// FindStore returns the store with the given name.
func (d Directory) FindStore(name string) (store Store, isFound bool) {
	index, isFound := slices.BinarySearchFunc(d.Stores, name, func(store Store, name string) int { return cmp.Compare(store.Name, name) })
	if isFound {
		store = d.Stores[index]
	}
	return store, isFound
}

// Equal reports whether both are the same revision of the same cluster's directory.
func (d Directory) Equal(other Directory) bool {
	return d.Revision == other.Revision && slices.Equal(d.Stores, other.Stores)
}

// IsMajority reports whether replicaCount replicas are a majority.
func (d Directory) IsMajority(replicaCount int) bool {
	return d.ReplicaCount > 0 && replicaCount > d.ReplicaCount/2
}

// IsDurable reports whether the confirmations are from a majority of the replicas. It ignores a process that has been
// superseded and a store that is leaving: the repair that follows either event covers only the payloads saved before it.
func (d Directory) IsDurable(confirmations []Confirmation) bool {
	replicas := map[uint64]bool{}
	for _, confirmation := range confirmations {
		if store, isFound := d.FindStore(confirmation.Store); isFound && store.Instance == confirmation.Instance && !store.IsLeaving {
			replicas[store.Replica] = true
		}
	}
	return d.IsMajority(len(replicas))
}

// Targets lists, by replica, the stores that take new payloads. It omits a replica without any.
type Targets map[uint64][]Store

// offloadingStoreCount other stores relieve their coordinator of payloads. A single one would only move the bottleneck to its link.
const offloadingStoreCount = 2

// ListTargets includes a coordinator only if its replica has fewer than offloadingStoreCount other stores, or if a majority needs it,
// or if nothing else in its replica can take over the payloads of an abandoned store or of the coordinator that it replaces.
// It includes a slow store only if its replica has no other target.
func (d Directory) ListTargets() Targets {
	targets, otherStoreCounts := Targets{}, map[uint64]int{}
	for _, store := range d.Stores {
		if !store.IsCoordinator() && !store.IsLeaving {
			if otherStoreCounts[store.Replica]++; store.isActive() {
				targets[store.Replica] = append(targets[store.Replica], store)
			}
		}
	}
	for _, isLastResort := range []bool{false, true} {
		for _, store := range d.Stores {
			isNeeded := otherStoreCounts[store.Replica] < offloadingStoreCount ||
				isLastResort && targets[store.Replica] == nil && (!d.IsMajority(len(targets)) || d.hasOrphanedPayloads(store.Replica))
			if store.IsCoordinator() && store.isActive() && isNeeded && !slices.ContainsFunc(targets[store.Replica], Store.IsCoordinator) {
				targets[store.Replica] = append(targets[store.Replica], store)
			}
		}
	}
	for replica, stores := range targets {
		if fastStores := slices.DeleteFunc(slices.Clone(stores), func(store Store) bool { return store.IsSlow }); len(fastStores) > 0 {
			targets[replica] = fastStores
		}
	}
	return targets
}

// ListSlowAddresses returns the addresses of the slow and the unavailable stores.
func (d Directory) ListSlowAddresses() (addresses []string) {
	for _, store := range d.Stores {
		if store.IsSlow || store.IsUnavailable {
			addresses = append(addresses, store.Address)
		}
	}
	return addresses
}

func (d Directory) hasOrphanedPayloads(replica uint64) bool {
	return slices.ContainsFunc(d.Stores, func(store Store) bool {
		return store.Replica == replica && (store.IsAbandoned || store.IsLeaving && store.IsCoordinator())
	})
}

func rotateSlice[T any](elements []T, start int) []T {
	start %= max(1, len(elements))
	return slices.Concat(elements[start:], elements[:start])
}

// getStoreIndex selects a member's store in every replica. Members with the same one upload to different replicas, so
// all stores of a replica receive equally many uploads and copies.
func (d Directory) getStoreIndex(member uint32) int {
	return int(member) / max(1, d.ReplicaCount)
}

// ListCandidates returns, for each replica, the stores to try for an update of member that the store origin receives.
// If the targets are no majority, it adds the unavailable stores, which may have returned.
func (d Directory) ListCandidates(origin string, member uint32) Targets {
	targets := d.ListTargets()
	if !d.IsMajority(len(targets)) {
		for _, store := range d.Stores {
			if store.IsUnavailable && !store.IsLeaving && !slices.ContainsFunc(targets[store.Replica], Store.isActive) {
				targets[store.Replica] = append(targets[store.Replica], store)
			}
		}
	}
	for replica, stores := range targets {
		index := slices.IndexFunc(stores, func(store Store) bool { return store.Name == origin })
		if index < 0 {
			index = d.getStoreIndex(member)
		}
		targets[replica] = rotateSlice(stores, index)
	}
	return targets
}

// ListUploadAddresses returns the aggregators, of two replicas if possible, to which member should upload. The replicas take
// the members in turn, and the result is empty if the member's store in its own replica is the coordinator.
func (d Directory) ListUploadAddresses(member uint32) (addresses []string) {
	targets := d.ListTargets()
	for _, replica := range rotateSlice(slices.Sorted(maps.Keys(targets)), int(member)) {
		if store := targets[replica][d.getStoreIndex(member)%len(targets[replica])]; store.IsCoordinator() && addresses == nil {
			return nil
		} else if !store.IsCoordinator() && !store.IsSlow {
			addresses = append(addresses, store.Address)
		}
	}
	return addresses[:min(len(addresses), 2)]
}

// ListAssignedStores returns the one store of each replica that must have the payload: the one that the payload names
// unless that is abandoned or leaving, and otherwise one of targets by rendezvous hashing.
func (d Directory) ListAssignedStores(payload Payload, targets Targets) map[uint64]Store {
	assigned := map[uint64]Store{}
	for _, name := range payload.Stores {
		if store, isFound := d.FindStore(name); isFound && !store.IsAbandoned && !store.IsLeaving {
			assigned[store.Replica] = store
		}
	}
	getScore := func(store Store) uint64 {
		hash := digest.ComputeSHA256(append(payload.Digest[:], store.Name...))
		return binary.LittleEndian.Uint64(hash[:])
	}
	for replica, stores := range targets {
		if _, isAssigned := assigned[replica]; !isAssigned && len(payload.Stores) > 0 {
			assigned[replica] = slices.MaxFunc(stores, func(left, right Store) int { return cmp.Compare(getScore(left), getScore(right)) })
		}
	}
	return assigned
}

// ListSources returns all stores in the order in which the node with the name reader should ask them for the payload:
// the available ones that should have it, the nearest first, and then the rest.
func (d Directory) ListSources(payload Payload, reader string) []Store {
	own, _ := d.FindStore(reader)
	getRank := func(store Store) (rank int) {
		isNamed := slices.Contains(payload.Stores, store.Name) || len(payload.Stores) == 0 && store.IsCoordinator()
		for _, isWorse := range []bool{store.IsUnavailable, !isNamed, store.IsSlow && store.Name != reader, store.Replica != own.Replica, store.Name != reader} {
			if rank *= 2; isWorse {
				rank++
			}
		}
		return rank
	}
	sources := rotateSlice(d.Stores, int(binary.LittleEndian.Uint16(payload.Digest[:])))
	slices.SortStableFunc(sources, func(left, right Store) int { return getRank(left) - getRank(right) })
	return sources
}

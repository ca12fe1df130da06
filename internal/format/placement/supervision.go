package placement

import (
	"cmp"
	"slices"

	"sparsemerge/internal/format/protocol"
)

// Assignment is the leader's message to one store. All its fields are from one committed state.
type Assignment struct {
	Store     string    `json:"store"`
	Directory Directory `json:"directory"`
	// Retention includes Leases, the rounds of which a backup or an export needs every payload.
	Retention Retention                  `json:"retention"`
	Leases    Retention                  `json:"leases,omitempty"`
	Listings  map[protocol.RunID]Listing `json:"listings,omitempty"`
	// Payloads are those that the store must have, by run. If IsIncremental, they add to the earlier ones of the same revision.
	Payloads      map[protocol.RunID][]Payload `json:"payloads"`
	IsIncremental bool                         `json:"is_incremental,omitzero"`
}

// Report is a store's description of itself.
type Report struct {
	Instance string `json:"instance"`
	// Revision is that of the directory for which the store knows its payloads. It is 0 until a directory lists Instance.
	Revision uint64 `json:"revision"`
	// LinkMbit is that of Store.
	LinkMbit float64 `json:"link_mbit,omitzero"`
	protocol.StoreUsage
	// ReachedStoreCount, for a coordinator, counts the aggregators' stores from which it receives heartbeats.
	ReachedStoreCount int `json:"reached_store_count,omitzero"`
	// UnreachablePeers is that of protocol.StoreStatus.
	UnreachablePeers []string `json:"unreachable_peers,omitempty"`
	// Leases are the rounds that a backup through this coordinator still needs.
	Leases []RoundRange `json:"leases,omitempty"`
}

// Response is a Report together with the identity that the store's certificate proves.
type Response struct {
	Report
	Name, Address string
	Replica       uint64
}

// Observation is what the leader knows about the stores and the coordinators. Its keys are names.
type Observation struct {
	ReplicaCount int
	// Responses has the latest response of each store that is not silent.
	Responses map[string]Response
	// Abandoned has the stores that have been unavailable for long.
	Abandoned map[string]bool
	// SlowAddresses are those of the stores that have recently been late.
	SlowAddresses []string
	// Successors maps each coordinator that is a member to the one that is replacing it, or to "".
	Successors map[string]string
}

// AssignPayloads returns the payloads that each store must have, by name.
func (d Directory) AssignPayloads(payloads []Payload) map[string][]Payload {
	assignments, targets := map[string][]Payload{}, d.ListTargets()
	for _, payload := range payloads {
		for _, store := range d.ListAssignedStores(payload, targets) {
			assignments[store.Name] = append(assignments[store.Name], payload)
		}
	}
	return assignments
}

// IsComplete reports whether the store has every payload that this revision assigns to it and that still exists.
func (d Directory) IsComplete(report Report) bool {
	return report.Revision == d.Revision && report.MissingCount == 0
}

// PlanRevision returns the directory that follows from an observation.
func (d Directory) PlanRevision(observation Observation) (next Directory, isChanged bool) {
	responses, successors := observation.Responses, observation.Successors
	next = Directory{Revision: d.Revision + 1, ReplicaCount: observation.ReplicaCount, Stores: slices.Clone(d.Stores)}
	for name := range responses {
		if _, isFound := d.FindStore(name); !isFound {
			next.Stores = append(next.Stores, Store{Name: name})
		}
	}
	isAvailable := func(name string) bool {
		response, isFound := responses[name]
		return isFound && response.DiskError == ""
	}
	targets := d.ListTargets()
	for index := range next.Stores {
		store := &next.Stores[index]
		if response, isFound := responses[store.Name]; isFound {
			store.Address, store.Replica, store.Instance, store.LinkMbit = response.Address, response.Replica, response.Instance, response.LinkMbit
		}
		store.IsUnavailable, store.IsSlow = !isAvailable(store.Name), slices.Contains(observation.SlowAddresses, store.Address)
		store.IsAbandoned = store.IsUnavailable && (store.IsAbandoned || observation.Abandoned[store.Name])
		wasLeaving := store.IsLeaving
		if successor, isMember := successors[store.Name]; store.IsCoordinator() {
			store.IsLeaving = !isMember || isAvailable(successor)
		}
		isIncomplete := func(other Store) bool {
			return other.Replica == store.Replica && !other.IsLeaving && !other.IsAbandoned && !d.IsComplete(responses[other.Name].Report)
		}
		isReplicaComplete := len(targets[store.Replica]) > 0 && !slices.ContainsFunc(d.Stores, isIncomplete)
		store.IsDrained = wasLeaving && store.IsLeaving && (store.IsDrained || isReplicaComplete)
	}
	next.Stores = slices.DeleteFunc(next.Stores, func(store Store) bool {
		_, hasResponded := responses[store.Name]
		return store.IsDrained && !hasResponded && successors[store.Name] == ""
	})
	slices.SortFunc(next.Stores, func(left, right Store) int { return cmp.Compare(left.Name, right.Name) })
	next = next.markLowLinks()
	return next, next.ReplicaCount != d.ReplicaCount || !slices.Equal(next.Stores, d.Stores)
}

// CanRetire reports whether the cluster no longer needs the store with the given name.
func (d Directory) CanRetire(name string) bool {
	store, isFound := d.FindStore(name)
	return !isFound || store.IsDrained
}

// PlanRemoval returns the directory in which the store with the given name is leaving.
func (d Directory) PlanRemoval(name string) Directory {
	d.Revision, d.Stores = d.Revision+1, slices.Clone(d.Stores)
	for index := range d.Stores {
		d.Stores[index].IsLeaving = d.Stores[index].IsLeaving || d.Stores[index].Name == name
	}
	return d
}

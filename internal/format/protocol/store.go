package protocol

const (
	// RouteProbeStore succeeds if the store takes uploads at RouteSubmitUpdate.
	RouteProbeStore Route = "GET /v1/intake"
	// RouteDrainStore starts the removal of a store. StoreStatus.IsDrained then tells when it may be stopped.
	RouteDrainStore Route = "POST /v1/operator/stores/{name}/drain"
)

// StoreUsage describes the payloads on one store's disk.
type StoreUsage struct {
	PayloadCount int   `json:"payload_count"`
	ByteCount    int64 `json:"byte_count"`
	// MissingCount is the number of payloads that the store is fetching, and LostCount of those that no store has.
	MissingCount int    `json:"missing_count"`
	LostCount    int    `json:"lost_count"`
	DiskError    string `json:"disk_error,omitempty"`
}

// StoreStatus describes a process that keeps payloads for a replica.
type StoreStatus struct {
	Name      string `json:"name"`
	Address   string `json:"address"`
	Replica   uint64 `json:"replica"`
	IsLeaving bool   `json:"is_leaving,omitzero"`
	IsDrained bool   `json:"is_drained,omitzero"`
	// IsAbandoned is true once the other stores of its replica have been told to fetch its payloads.
	IsAbandoned bool `json:"is_abandoned,omitzero"`
	StoreUsage
	// Problem says why the store does not count as a complete copy of its share, or is empty.
	Problem string `json:"problem,omitempty"`
	// IsUnreachable is true if Problem is the error of the request to the store.
	IsUnreachable bool `json:"is_unreachable,omitzero"`
	// IntakeLinkMbit is the store's link_mbit if it is paced and takes uploads unless it is slow, or 0.
	IntakeLinkMbit float64 `json:"intake_link_mbit,omitzero"`
	// UnreachablePeers are the names of the available stores that this one cannot reach.
	UnreachablePeers []string `json:"unreachable_peers,omitempty"`
}

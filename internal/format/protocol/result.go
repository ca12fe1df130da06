package protocol

// RouteResult returns the RunResult of a run to members and operators.
const RouteResult Route = "GET /v1/runs/{run}/result"

// RunResult names the version that a run delivers.
type RunResult struct {
	// Version is LastVersion, unless that is clearly worse than the best version or IsLastUnconfirmed.
	Version     uint32 `json:"version"`
	LastVersion uint32 `json:"last_version"`
	// IsLastUnconfirmed is true if too few members accepted LastVersion. Version is then the newest that enough did.
	IsLastUnconfirmed bool `json:"is_last_unconfirmed,omitzero"`
	// IsPending is true while a finished run awaits evaluations of LastVersion. The client then repeats the request.
	IsPending bool `json:"is_pending,omitzero"`
}

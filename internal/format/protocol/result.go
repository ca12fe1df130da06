package protocol

// RouteResult returns the RunResult of a run to members and operators.
const RouteResult Route = "GET /v1/runs/{run}/result"

// RunResult names the version that a run delivers.
type RunResult struct {
	// Version is the best version if LastVersion is clearly worse, and otherwise LastVersion.
	Version     uint32 `json:"version"`
	LastVersion uint32 `json:"last_version"`
	// IsPending is true while a finished run awaits evaluations of LastVersion. The client then repeats the request.
	IsPending bool `json:"is_pending,omitzero"`
}

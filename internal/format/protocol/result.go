package protocol

// RouteResult returns the RunResult of a run to members and operators.
const RouteResult Route = "GET /v1/runs/{run}/result"

// RunResult names the version that a run delivers.
type RunResult struct {
	// Version is LastVersion or the best version. If IsUndecided, it is the newest that most members have confirmed, or else the start.
	Version     uint32 `json:"version"`
	LastVersion uint32 `json:"last_version"`
	// IsUndecided is true if too few members have compared LastVersion with the start. The run then delivers no version.
	IsUndecided bool `json:"is_undecided,omitzero"`
	// UnconfirmedVersion is the best version of an undecided result if too few members have evaluated it exactly, or else 0.
	UnconfirmedVersion uint32 `json:"unconfirmed_version,omitzero"`
	// IsInherited is true if a release before 0.7.0 has selected Version, and no stored scores confirm it.
	IsInherited bool `json:"is_inherited,omitzero"`
	// IsPublic is true if the versions were compared only on public text, as in a private run.
	IsPublic bool `json:"is_public,omitzero"`
	// IsLastUnconfirmed is true if Version is not LastVersion although the members have not rejected that.
	IsLastUnconfirmed bool `json:"is_last_unconfirmed,omitzero"`
	// IsPending is true while a finished run awaits evaluations of LastVersion. The client then repeats the request.
	IsPending bool `json:"is_pending,omitzero"`
}

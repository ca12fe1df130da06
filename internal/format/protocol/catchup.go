package protocol

// Routes by which a client without previews can download the newest version from front to back.
const (
	// RouteWeights takes ?start=INDEX&end=INDEX. Its response is the newest version's number as a little-endian uint32,
	// then that version's segments from start until they cover end. It ends early once another version is published.
	RouteWeights Route = "GET /v1/runs/{run}/weights"
	// RouteDeltaPrefix takes ?length=COUNT. Its response is the whole delta.
	RouteDeltaPrefix Route = "GET /v1/runs/{run}/versions/{version}/delta-prefix"
)

// ParameterRequiredLink is the optional query parameter of RouteView by which a member whose link is too slow for the
// rounds reports the slowest_link_mbit that would admit it.
const ParameterRequiredLink = "required_link_mbit"

package protocol

// Routes for a member that has no recent version. It downloads the vector from front to back, always from the newest
// version, and advances the prefix that it has with the same prefix of each new delta.
const (
	// RouteWeights takes ?start=INDEX&end=INDEX. Its response is the newest version's number as a little-endian uint32,
	// then that version's segments from start until they cover end. It ends early once another version is published.
	RouteWeights Route = "GET /v1/runs/{run}/weights"
	// RouteDeltaPrefix takes ?length=COUNT. Its response is a delta for the first COUNT or more parameters.
	RouteDeltaPrefix Route = "GET /v1/runs/{run}/versions/{version}/delta-prefix"
)

// ParameterRequiredLink is the optional query parameter of RouteView by which a member whose link is too slow for the
// rounds reports the slowest_link_mbit that would admit it.
const ParameterRequiredLink = "required_link_mbit"

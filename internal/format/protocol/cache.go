package protocol

// Routes of the download cache, which a member calls on an aggregator.
const (
	// RouteCacheIndex returns the []BlobReference that the cache has recently served.
	RouteCacheIndex Route = "GET /v1/cache"
	// RouteCacheBlob returns any blob that the member may download from a coordinator, and supports Range.
	RouteCacheBlob Route = "GET /v1/cache/{digest}"
)

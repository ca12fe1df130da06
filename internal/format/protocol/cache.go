package protocol

// Routes of the download cache. A member calls them on an aggregator, which calls them on a coordinator.
const (
	// RouteCacheIndex returns the []BlobReference that a member may download from a cache: the coordinate map and the
	// newest deltas. An aggregator names the member in QueryMemberKey.
	RouteCacheIndex Route = "GET /v1/cache"
	// RouteCacheBlob returns one of those blobs, and supports Range.
	RouteCacheBlob Route = "GET /v1/cache/{digest}"
)

// QueryMemberKey is a member's public key in hexadecimal.
const QueryMemberKey = "member_key"

// FindCachedBlob returns the entry of index whose digest has the text form name.
func FindCachedBlob(index []BlobReference, name string) (BlobReference, error) {
	for _, blob := range index {
		if blob.Digest.String() == name {
			return blob, nil
		}
	}
	return BlobReference{}, NewRefusal(CodeGone, "caches do not hold blob %.80q; download it from a coordinator", name)
}

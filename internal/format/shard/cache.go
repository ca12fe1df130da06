package shard

import (
	"crypto/ed25519"
	"net/http"
	"strconv"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

const (
	// RouteHeartbeat is served by a coordinator. It takes a Heartbeat and returns a HeartbeatReply.
	RouteHeartbeat protocol.Route = "POST /v1/aggregation/heartbeats"
	// RouteGrant is served by a coordinator. It takes a GrantRequest. It returns the blob's ChunkIndex if the member may download it.
	RouteGrant protocol.Route = "POST /v1/aggregation/grants"
	// RouteChunk returns one chunk of a blob to an aggregator. A coordinator reads it, and an aggregator asks a coordinator.
	RouteChunk protocol.Route = "GET /v1/aggregation/chunks/{digest}/{index}"

	// HeartbeatInterval is how long a coordinator holds a heartbeat for which it has no news.
	HeartbeatInterval = 500 * time.Millisecond
	// ChunkSize is the unit in which caches fetch, verify and evict blobs. The last chunk of a blob can be shorter.
	ChunkSize = 256 << 10
)

// Heartbeat announces an aggregator to a coordinator.
type Heartbeat struct {
	Address string `json:"address"`
	// Instance differs after every restart of the aggregator.
	Instance string `json:"instance"`
	// LinkMbit is the capacity of the aggregator's cache.
	LinkMbit float64 `json:"link_mbit,omitzero"`
	// CertificateExpiry is that of the aggregator's current certificate. An open connection keeps an earlier one.
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	// CacheState is from this coordinator's last reply. The aggregator has applied it.
	CacheState
}

// CacheState is what a cache must learn without delay.
type CacheState struct {
	// KeyRevision changes whenever a member's key may have become invalid. Each coordinator has its own.
	KeyRevision string `json:"key_revision,omitempty"`
	// NewestBlob is the blob that all members are about to download.
	NewestBlob digest.Digest `json:"newest_blob,omitzero"`
}

// HeartbeatReply lists the current servers.
type HeartbeatReply struct {
	Coordinators []string `json:"coordinators"`
	// Caches are the addresses of the healthy caches, in ascending order.
	Caches []string `json:"caches,omitempty"`
	CacheState
	// NewestIndex is that of NewestBlob, if the heartbeat named another blob.
	NewestIndex *ChunkIndex `json:"newest_index,omitempty"`
	// HeldDuration is the part of the request's time that the coordinator has spent.
	HeldDuration time.Duration `json:"held_nanoseconds,omitzero"`
}

// GrantRequest names a member, and a blob unless the member only probes the cache.
type GrantRequest struct {
	MemberKey ed25519.PublicKey `json:"member_key"`
	Blob      digest.Digest     `json:"blob,omitzero"`
}

// ChunkIndex has the digest of each chunk of a blob, so that a faulty cache cannot corrupt the others.
type ChunkIndex struct {
	protocol.BlobReference
	Chunks []digest.Digest `json:"chunks"`
}

// ChunkID names one chunk of a blob.
type ChunkID struct {
	Blob  digest.Digest
	Index int
}

// ParseChunkID returns the chunk that a request to RouteChunk names.
func ParseChunkID(request *http.Request) (ChunkID, error) {
	blob, err := digest.ParseHex(request.PathValue("digest"))
	index, indexError := strconv.ParseUint(request.PathValue("index"), 10, 31)
	if err != nil || indexError != nil {
		return ChunkID{}, protocol.NewRefusal(protocol.CodeMalformed, "path %.120q does not end with a digest and a chunk index", request.URL.Path)
	}
	return ChunkID{Blob: blob, Index: int(index)}, nil
}

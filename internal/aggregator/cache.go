package aggregator

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/monitoring"
	"sparsemerge/internal/platform/wait"
)

const (
	// grantedBlobCount bounds the chunk indices in memory. Each takes 1/8192 of its blob's size.
	grantedBlobCount = 64
	// memberRequestLimit bounds the concurrent requests of one member key.
	memberRequestLimit = 4
)

// downloadCache serves members the blobs that they could download from a coordinator.
type downloadCache struct {
	*scatter
	grants      atomic.Pointer[grantSet]
	grantHedger wait.Hedger

	mutex         sync.Mutex
	requestCounts map[string]int
}

// grantSet holds the member keys and the blobs that a coordinator has approved. It is replaced when a heartbeat reply has
// another KeyRevision, and used only while all coordinators reply. So it outlives a revocation by at most identity.LeaseDuration.
type grantSet struct {
	memberKeys sync.Map
	blobs      *lru.Cache[digest.Digest, shard.ChunkIndex]
	// served omits a blob that was only announced. Its version may not be committed, and no member can guess its digest.
	served *lru.Cache[digest.Digest, protocol.BlobReference]
}

func newDownloadCache(config ServerConfig, coordinators *coordinatorSet) *downloadCache {
	cache := &downloadCache{scatter: newScatter(config, coordinators), requestCounts: map[string]int{}}
	cache.discardGrants()
	return cache
}

func (c *downloadCache) discardGrants() {
	blobs, _ := lru.New[digest.Digest, shard.ChunkIndex](grantedBlobCount) // Only a size below 1 fails.
	served, _ := lru.New[digest.Digest, protocol.BlobReference](grantedBlobCount)
	c.grants.Store(&grantSet{blobs: blobs, served: served})
}

// applyReply takes a coordinator's reply to a heartbeat that had the state previous.
func (c *downloadCache) applyReply(coordinator string, previous shard.CacheState, reply shard.HeartbeatReply) {
	c.caches.Store(&reply.Caches)
	if reply.KeyRevision != previous.KeyRevision {
		c.discardGrants()
	}
	if index := reply.NewestIndex; index != nil {
		if isKnown, _ := c.grants.Load().blobs.ContainsOrAdd(index.Digest, *index); isKnown {
			return
		}
		c.announcement.Store(&announcement{blob: index.Digest, coordinator: coordinator})
		go func() {
			startTime := time.Now()
			if err := c.fillBlob(*index); err != nil {
				c.config.Logger.Warn("the cache could not fetch the newest blob", "error", err)
			} else {
				c.config.Logger.Info("cache filled", "bytes", index.Size, "seconds", monitoring.ObservePhase("cache_fill", startTime).Sub(startTime).Seconds())
			}
		}()
	}
}

// getGrant asks a coordinator only if the member or the blob, which may be zero, is not granted yet.
func (c *downloadCache) getGrant(ctx context.Context, request shard.GrantRequest) (shard.ChunkIndex, error) {
	isCurrent := c.coordinators.hasRecentReplies() // The set that is loaded afterwards reflects those replies.
	grants := c.grants.Load()                      // A grant that overlaps a revocation must enter the discarded set.
	index, hasBlob := grants.blobs.Get(request.Blob)
	if _, hasMember := grants.memberKeys.Load(string(request.MemberKey)); isCurrent && hasMember && (hasBlob || request.Blob.IsZero()) {
		return index, nil
	}
	type answer struct {
		index   shard.ChunkIndex
		refusal error
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	first, err := wait.FetchHedged(ctx, &c.grantHedger, c.coordinators.listNearestFirst(), func(ctx context.Context, address string) (answer, error) {
		index, err := client.CallServer[shard.ChunkIndex](ctx, c.config.Client, address, shard.RouteGrant, request)
		if protocol.IsConclusive(err) {
			return answer{index, err}, nil
		}
		return answer{}, err
	})
	if err != nil {
		return index, protocol.NewRefusal(protocol.CodeUnavailable, "no coordinator has granted the download: %v", err)
	}
	if first.refusal == nil {
		if grants.memberKeys.Store(string(request.MemberKey), nil); !request.Blob.IsZero() {
			grants.blobs.Add(request.Blob, first.index)
		}
	}
	return first.index, first.refusal
}

// handleRefusals answers with the refusal that serve returns.
func handleRefusals(serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := serve(writer, request); err != nil {
			refusal := protocol.ConvertToRefusal(err)
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(refusal.Code.GetHTTPStatus())
			_ = json.NewEncoder(writer).Encode(refusal) // The client continues with another server in any case.
		}
	}
}

// serveMember serves protocol.RouteCacheIndex and protocol.RouteCacheBlob. The caller admits only member keys.
func (c *downloadCache) serveMember(writer http.ResponseWriter, request *http.Request) (err error) {
	grant := shard.GrantRequest{MemberKey: request.TLS.PeerCertificates[0].PublicKey.(ed25519.PublicKey)}
	defer c.addRequests(string(grant.MemberKey), -1)
	if c.addRequests(string(grant.MemberKey), 1) > memberRequestLimit {
		return protocol.NewRefusal(protocol.CodeUnavailable, "this member already has %d requests in progress", memberRequestLimit)
	}
	if name := request.PathValue("digest"); name != "" {
		if grant.Blob, err = digest.ParseHex(name); err != nil {
			return protocol.NewRefusal(protocol.CodeMalformed, "%v", err)
		}
	}
	index, err := c.getGrant(request.Context(), grant)
	if err != nil {
		return err
	}
	if grant.Blob.IsZero() {
		writer.Header().Set("Content-Type", "application/json")
		return json.NewEncoder(writer).Encode(c.grants.Load().served.Values())
	}
	c.grants.Load().served.Add(grant.Blob, index.BlobReference)
	// The first use of writer ends the heartbeats, without which a member would leave a cache that is still filling.
	if request.Header.Get("Range") == "" && index.Size > 0 {
		if _, err := c.startFetch(index, 0)(); err != nil {
			return protocol.NewRefusal(protocol.CodeUnavailable, "fetch blob %s: %v", grant.Blob, err)
		}
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(writer, request, "", time.Time{}, c.openBlob(index))
	return nil
}

// serveChunk serves shard.RouteChunk. The caller admits only aggregators.
func (c *downloadCache) serveChunk(writer http.ResponseWriter, request *http.Request) error {
	id, err := shard.ParseChunkID(request)
	if err != nil {
		return err
	}
	content, err := c.readOwnedChunk(id)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
	_, _ = writer.Write(content) // A cache that stops reading has the chunk from elsewhere.
	return nil
}

// addRequests returns the new number of the member's requests in progress.
func (c *downloadCache) addRequests(memberKey string, count int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.requestCounts[memberKey] += count; c.requestCounts[memberKey] == 0 {
		delete(c.requestCounts, memberKey)
	}
	return c.requestCounts[memberKey]
}

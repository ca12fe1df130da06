package aggregator

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

const (
	// cachedBlobCount exceeds the length of the cache index, so no request evicts a blob that is still in demand.
	cachedBlobCount = 4
	// memberRequestLimit bounds the concurrent requests of one member key.
	memberRequestLimit = 4
	// A transfer must end within baseTransferTimeout plus its size at minimumBytesPerSecond.
	baseTransferTimeout   = time.Minute
	minimumBytesPerSecond = 64 << 10
)

// downloadCache serves the newest deltas and the coordinate map to members. A coordinator authorizes each request, so
// the cache holds no roster, and serves nothing once the member or this aggregator is revoked.
type downloadCache struct {
	credentials *identity.Credentials
	origin      *client.Client

	mutex         sync.Mutex
	blobs         *lru.Cache[protocol.BlobReference, *cachedBlob]
	requestCounts map[string]int
}

func newDownloadCache(credentials *identity.Credentials, origin *client.Client) (*downloadCache, error) {
	blobs, err := lru.New[protocol.BlobReference, *cachedBlob](cachedBlobCount)
	return &downloadCache{credentials: credentials, origin: origin, blobs: blobs, requestCounts: map[string]int{}}, err
}

// ServeHTTP serves protocol.RouteCacheIndex and protocol.RouteCacheBlob. The caller admits only member keys.
func (c *downloadCache) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	if err := c.serveMember(writer, request); err != nil {
		refusal := protocol.ConvertToRefusal(err)
		writer.WriteHeader(refusal.Code.GetHTTPStatus())
		_ = json.NewEncoder(writer).Encode(refusal) // The member continues with a coordinator in any case.
	}
}

func (c *downloadCache) serveMember(writer http.ResponseWriter, request *http.Request) error {
	memberKey := c.credentials.IdentifyPeer(request.TLS).MemberKey
	defer c.addRequests(string(memberKey), -1)
	if c.addRequests(string(memberKey), 1) > memberRequestLimit {
		return protocol.NewRefusal(protocol.CodeUnavailable, "this member already has %d requests in progress", memberRequestLimit)
	}
	index, err := c.origin.GetCacheIndex(request.Context(), memberKey)
	if err != nil {
		return err
	}
	if request.Pattern == string(protocol.RouteCacheIndex) {
		return json.NewEncoder(writer).Encode(index)
	}
	reference, err := protocol.FindCachedBlob(index, request.PathValue("digest"))
	if err != nil {
		return err
	}
	if err := http.NewResponseController(writer).SetWriteDeadline(getTransferDeadline(reference)); err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(writer, request, "", time.Time{}, io.NewSectionReader(c.getBlob(reference), 0, reference.Size))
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

// getBlob starts to fetch a blob that is not cached. The fetch outlives the request, because other members share it.
func (c *downloadCache) getBlob(reference protocol.BlobReference) *cachedBlob {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	blob, found := c.blobs.Get(reference)
	if found {
		return blob
	}
	blob = newCachedBlob(reference.Size)
	c.blobs.Add(reference, blob)
	go func() {
		if err := c.fetchBlob(reference, blob); err != nil {
			c.blobs.Remove(reference)
			blob.setFailure(err)
		}
	}()
	return blob
}

func (c *downloadCache) fetchBlob(reference protocol.BlobReference, destination io.Writer) error {
	ctx, cancel := context.WithDeadline(context.Background(), getTransferDeadline(reference))
	defer cancel()
	source, err := c.origin.OpenCacheBlob(ctx, reference)
	if err != nil {
		return err
	}
	defer source.Close()
	_, err = io.CopyN(destination, source, reference.Size)
	return err
}

func getTransferDeadline(reference protocol.BlobReference) time.Time {
	return time.Now().Add(baseTransferTimeout + time.Duration(reference.Size/minimumBytesPerSecond)*time.Second)
}

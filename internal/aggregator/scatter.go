package aggregator

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/wait"
)

const (
	// ownerCount is the number of caches that are asked for a chunk before a coordinator is.
	ownerCount = 2
	// readAheadCount chunks cover a fetch of 0.3 s for a member at 100 Mbit/s.
	readAheadCount = 16
	// maximumFetchCount stops all reading ahead. It covers a second of 250 Mbit/s, or one round trip of any link.
	maximumFetchCount = 128
)

// scatter fills the caches from each other. The chunks of a blob belong to the caches in turn. Only its owner fetches a chunk
// from a coordinator, so the coordinators send a blob once, and each cache receives and forwards it once, in two hops.
type scatter struct {
	config       ServerConfig
	coordinators *coordinatorSet
	// caches holds the addresses from the last heartbeat reply. Caches that disagree about them only fetch a chunk twice.
	caches       atomic.Pointer[[]string]
	announcement atomic.Pointer[announcement]
	// owned has the chunks from the coordinators, and verified those for members. Because they are separate, no cycle of
	// caches can wait for each other, and a member's long download does not evict what the other caches need.
	owned, verified                *chunkCache
	coordinatorHedger, cacheHedger wait.Hedger
}

// announcement names the coordinator that first announced the newest blob. Before the commit, no other serves it.
type announcement struct {
	blob        digest.Digest
	coordinator string
	// hedger has no demotion of coordinator from an earlier blob.
	hedger wait.Hedger
}

func newScatter(config ServerConfig, coordinators *coordinatorSet) *scatter {
	s := &scatter{config: config, coordinators: coordinators, owned: newChunkCache(), verified: newChunkCache()}
	s.caches.Store(new([]string))
	return s
}

func requestChunk(ctx context.Context, httpClient *http.Client, address string, id shard.ChunkID) ([]byte, error) {
	return client.ReadFromServer(ctx, httpClient, http.MethodGet, address, shard.RouteChunk.FormatPath(id.Blob, id.Index), nil, shard.ChunkSize)
}

// readOwnedChunk returns a chunk as a coordinator has sent it.
func (s *scatter) readOwnedChunk(id shard.ChunkID) ([]byte, error) {
	return s.owned.startFetch(id, func(ctx context.Context) ([]byte, error) {
		sources, hedger := s.coordinators.listNearestFirst(), &s.coordinatorHedger
		if newest := s.announcement.Load(); newest != nil && newest.blob == id.Blob {
			hedger = &newest.hedger
			sources = append([]string{newest.coordinator}, slices.DeleteFunc(sources, func(address string) bool { return address == newest.coordinator })...)
		}
		return wait.FetchHedged(ctx, hedger, sources, func(ctx context.Context, address string) ([]byte, error) {
			return requestChunk(ctx, s.config.Client, address, id)
		})
	})()
}

// listSources returns the owners of a chunk, and this cache as the last.
func (s *scatter) listSources(id shard.ChunkID) (sources []string) {
	caches := *s.caches.Load()
	for rank := range min(ownerCount, len(caches)) {
		sources = append(sources, caches[(int(id.Blob[0])+id.Index+rank)%len(caches)])
	}
	if !slices.Contains(sources, s.config.Address) {
		sources = append(sources, s.config.Address)
	}
	return sources
}

func (s *scatter) startFetch(index shard.ChunkIndex, chunkIndex int) func() ([]byte, error) {
	id := shard.ChunkID{Blob: index.Digest, Index: chunkIndex}
	return s.verified.startFetch(id, func(ctx context.Context) ([]byte, error) {
		return wait.FetchHedged(ctx, &s.cacheHedger, s.listSources(id), func(ctx context.Context, address string) (content []byte, err error) {
			if address == s.config.Address {
				content, err = s.readOwnedChunk(id)
			} else {
				content, err = requestChunk(ctx, s.config.PeerClient, address, id)
			}
			if err == nil && digest.ComputeSHA256(content) != index.Chunks[chunkIndex] {
				err = fmt.Errorf("chunk %d of blob %s has a wrong digest", chunkIndex, index.Digest)
			}
			return content, err
		})
	})
}

// fillBlob fetches as much of a blob as the cache holds.
func (s *scatter) fillBlob(index shard.ChunkIndex) error {
	reader := blobReader{scatter: s, index: index, readAheadCount: maximumFetchCount}
	for chunkIndex := range min(len(index.Chunks), chunkCacheSize/shard.ChunkSize-maximumFetchCount) {
		if err := reader.loadChunk(chunkIndex); err != nil {
			return err
		}
	}
	return nil
}

// openBlob returns a reader for one goroutine.
func (s *scatter) openBlob(index shard.ChunkIndex) io.ReadSeeker {
	return io.NewSectionReader(&blobReader{scatter: s, index: index, readAheadCount: readAheadCount}, 0, index.Size)
}

type blobReader struct {
	scatter        *scatter
	index          shard.ChunkIndex
	readAheadCount int
	// content is that of the chunk at chunkIndex, or nil.
	content    []byte
	chunkIndex int
	// readAheadEnd is the first chunk whose fetch this reader has not started.
	readAheadEnd int
}

func (r *blobReader) loadChunk(chunkIndex int) (err error) {
	if r.content != nil && r.chunkIndex == chunkIndex {
		return nil
	}
	waitForContent := r.scatter.startFetch(r.index, chunkIndex)
	end := min(chunkIndex+r.readAheadCount, len(r.index.Chunks))
	for r.readAheadEnd = max(r.readAheadEnd, chunkIndex+1); r.readAheadEnd < end && r.scatter.verified.fetchCount.Load() < maximumFetchCount; r.readAheadEnd++ {
		r.scatter.startFetch(r.index, r.readAheadEnd)
	}
	r.chunkIndex = chunkIndex
	r.content, err = waitForContent()
	return err
}

// ReadAt requires a range within the blob.
func (r *blobReader) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for count < len(buffer) {
		position := offset + int64(count)
		if err := r.loadChunk(int(position / shard.ChunkSize)); err != nil {
			return count, err
		}
		count += copy(buffer[count:], r.content[position%shard.ChunkSize:])
	}
	return count, nil
}

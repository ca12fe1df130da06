package aggregator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"sparsemerge/internal/format/shard"
)

const (
	// chunkCacheSize bounds the bytes of one chunkCache, and chunkLifetime frees those of earlier rounds sooner.
	chunkCacheSize = 256 << 20
	chunkLifetime  = time.Minute
	// fetchTimeout ends a fetch that no source answers.
	fetchTimeout = 10 * time.Second
)

// chunkCache fetches each chunk once for all its readers, and evicts the least recently used first.
type chunkCache struct {
	mutex sync.Mutex
	// chunks holds functions that wait for the end of the fetch.
	chunks *lru.Cache[shard.ChunkID, func() ([]byte, error)]
	// fetchCount is the number of fetches in progress.
	fetchCount atomic.Int64
}

func newChunkCache() *chunkCache {
	chunks, _ := lru.New[shard.ChunkID, func() ([]byte, error)](chunkCacheSize / shard.ChunkSize) // Only a size below 1 fails.
	return &chunkCache{chunks: chunks}
}

// startFetch calls fetch in the background unless the chunk is cached or being fetched, and returns a function that waits for the content.
func (c *chunkCache) startFetch(id shard.ChunkID, fetch func(context.Context) ([]byte, error)) func() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	waitForContent, isCached := c.chunks.Get(id)
	if isCached {
		return waitForContent
	}
	var content []byte
	var err error
	done := make(chan struct{})
	waitForContent = func() ([]byte, error) {
		<-done
		return content, err
	}
	c.chunks.Add(id, waitForContent)
	c.fetchCount.Add(1)
	time.AfterFunc(chunkLifetime, func() { c.chunks.Remove(id) })
	go func() {
		defer close(done)
		defer c.fetchCount.Add(-1)
		ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
		defer cancel()
		if content, err = fetch(ctx); err != nil {
			c.chunks.Remove(id)
		}
	}()
	return waitForContent
}

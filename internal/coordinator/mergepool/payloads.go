package mergepool

import (
	"context"
	"fmt"
	"sync"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/parallel"
	"sparsemerge/internal/format/shard"
)

const (
	// payloadCacheSize bounds the payload bytes that one merge keeps in memory.
	payloadCacheSize = 96 << 20
	// minimumCachedCount takes precedence, so that the current and the next batch fit however large the adapter is.
	minimumCachedCount = 3 * shard.GroupSize
)

// payloadCache lets the sessions of a merge, which read the same payloads at about the same time,
// share one verified read of each. It evicts the oldest payload first.
type payloadCache struct {
	read func(digest.Digest) ([]byte, error)

	mutex   sync.Mutex
	loaders map[digest.Digest]func() ([]byte, error)
	loaded  []loadedPayload
	size    int
}

type loadedPayload struct {
	update digest.Digest
	size   int
}

// newPayloadCache reads under ctx, not a session's context, because a read serves several sessions.
func newPayloadCache(ctx context.Context, read func(context.Context, digest.Digest) ([]byte, error)) *payloadCache {
	return &payloadCache{
		read:    func(update digest.Digest) ([]byte, error) { return read(ctx, update) },
		loaders: map[digest.Digest]func() ([]byte, error){},
	}
}

func (c *payloadCache) readPayloads(updates []digest.Digest) ([][]byte, error) {
	payloads := make([][]byte, len(updates))
	return payloads, parallel.RunTasks(len(updates), func(_ *struct{}, index int) (err error) {
		payloads[index], err = c.getLoader(updates[index])()
		return err
	})
}

func (c *payloadCache) getLoader(update digest.Digest) func() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loaders[update] == nil {
		c.loaders[update] = sync.OnceValues(func() ([]byte, error) { return c.loadPayload(update) })
	}
	return c.loaders[update]
}

func (c *payloadCache) loadPayload(update digest.Digest) ([]byte, error) {
	payload, err := c.read(update)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		delete(c.loaders, update)
		return nil, fmt.Errorf("read update %s: %w", update, err)
	}
	c.loaded, c.size = append(c.loaded, loadedPayload{update, len(payload)}), c.size+len(payload)
	for c.size > payloadCacheSize && len(c.loaded) > minimumCachedCount {
		delete(c.loaders, c.loaded[0].update)
		c.loaded, c.size = c.loaded[1:], c.size-c.loaded[0].size
	}
	return payload, nil
}

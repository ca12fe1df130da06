package aggregator

import "sync"

// cachedBlob is readable while it arrives. On a coordinator's busy link the fetch can take as long as a member's own
// download, so waiting for its end would double that time.
type cachedBlob struct {
	mutex   sync.RWMutex
	changed *sync.Cond
	content []byte
	failure error
}

func newCachedBlob(size int64) *cachedBlob {
	blob := &cachedBlob{content: make([]byte, 0, size)}
	blob.changed = sync.NewCond(blob.mutex.RLocker())
	return blob
}

func (b *cachedBlob) Write(content []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.content = append(b.content, content...)
	b.changed.Broadcast()
	return len(content), nil
}

func (b *cachedBlob) setFailure(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.failure = err
	b.changed.Broadcast()
}

// ReadAt waits until the range, which must lie within the blob, has arrived or the fetch has failed.
func (b *cachedBlob) ReadAt(buffer []byte, offset int64) (int, error) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for int64(len(b.content)) < offset+int64(len(buffer)) {
		if b.failure != nil {
			return 0, b.failure
		}
		b.changed.Wait()
	}
	return copy(buffer, b.content[offset:]), nil
}

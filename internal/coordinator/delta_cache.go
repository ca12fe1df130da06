package coordinator

import (
	"io"
	"os"
	"sync/atomic"

	"sparsemerge/internal/format/digest"
)

// downloadChunkSize is how much of a download must be accepted within writeTimeout.
const downloadChunkSize = 256 << 10

// deltaCache holds the newest version's delta, which every member downloads at about the same time. Encrypting it
// straight from memory saves a copy per download; see journal/coordinator-speed.md.
type deltaCache struct {
	newest atomic.Pointer[cachedDelta]
}

type cachedDelta struct {
	name    digest.Digest
	content []byte
}

// cachedResponse is the response of one download. It looks the cache up for each chunk, so that a slow client does not
// keep an old delta in memory.
type cachedResponse struct {
	*response
	cache *deltaCache
	name  digest.Digest
	file  *os.File
}

// ReadFrom receives from http.ServeContent the requested range of the file.
func (r cachedResponse) ReadFrom(source io.Reader) (byteCount int64, err error) {
	remainder, isRange := source.(*io.LimitedReader)
	if isRange && remainder.R == r.file {
		if byteCount, err = r.writeCachedPart(remainder); err != nil {
			return byteCount, err
		}
	}
	copiedCount, err := io.Copy(r.response, source)
	return byteCount + copiedCount, err
}

// writeCachedPart sends from the cache for as long as it holds the blob, and advances remainder accordingly.
func (r cachedResponse) writeCachedPart(remainder *io.LimitedReader) (byteCount int64, err error) {
	start, err := r.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	for cached := r.cache.newest.Load(); remainder.N > 0 && cached != nil && cached.name == r.name; cached = r.cache.newest.Load() {
		size := min(remainder.N, downloadChunkSize)
		if _, err := r.Write(cached.content[start+byteCount:][:size]); err != nil {
			return byteCount, err
		}
		byteCount, remainder.N = byteCount+size, remainder.N-size
	}
	_, err = r.file.Seek(byteCount, io.SeekCurrent)
	return byteCount, err
}

package blob

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// Blobs up to unchunkedSize, such as deltas, are on the critical path and go to the disk at once.
	unchunkedSize  = 32 << 20
	flushChunkSize = 4 << 20
)

// flushInChunks writes a large file's dirty pages with little of it queued at a time. One fsync would fill
// the device queue, and the log's fsyncs would wait behind it. See journal/blob-write-path.md.
func flushInChunks(file *os.File, size int64, health *diskHealth) error {
	const flags = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
	for offset := int64(0); size > unchunkedSize && offset < size; offset += flushChunkSize {
		// A write error must be returned here, because the kernel does not report it to fsync again.
		err := health.runOperation(func() error { return unix.SyncFileRange(int(file.Fd()), offset, flushChunkSize, flags) })
		if err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, unix.EINTR) {
			return err
		}
	}
	return nil
}

package blob

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// Blobs up to unchunkedSize, such as deltas, are on the critical path and go to the disk at once.
	unchunkedSize    = 32 << 20
	flushChunkSize   = 4 << 20
	waitingSyncFlags = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
)

// flushInChunks writes a large file's dirty pages with little of it queued at a time. One fsync would fill
// the device queue, and the log's fsyncs would wait behind it. See journal/blob-write-path.md.
func flushInChunks(file *os.File, size int64, health *diskHealth) error {
	for offset := int64(0); size > unchunkedSize && offset < size; offset += flushChunkSize {
		if err := syncChunk(file, offset, waitingSyncFlags, health); err != nil {
			return err
		}
	}
	return nil
}

// flushCompletedChunks starts to write the chunks that an append from start to end has completed, each after it has waited
// for the one before. So the disk works during a download, with as little queued as in flushInChunks.
func flushCompletedChunks(file *os.File, start, end int64, health *diskHealth) (err error) {
	for offset := start - start%flushChunkSize; err == nil && offset+flushChunkSize <= end; offset += flushChunkSize {
		if offset > 0 {
			err = syncChunk(file, offset-flushChunkSize, waitingSyncFlags, health)
		}
		if err == nil {
			err = syncChunk(file, offset, unix.SYNC_FILE_RANGE_WRITE, health)
		}
	}
	return err
}

func syncChunk(file *os.File, offset int64, flags int, health *diskHealth) error {
	// A write error must be returned here, because the kernel does not report it to fsync again.
	err := health.runOperation(func() error { return unix.SyncFileRange(int(file.Fd()), offset, flushChunkSize, flags) })
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EINTR) {
		return nil
	}
	return err
}

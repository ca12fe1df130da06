package store

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/wait"
)

// spoolChunkSize is the unit in which an upload is passed on. Each chunk wakes one goroutine for each replica.
const spoolChunkSize = 128 << 10

// spool buffers one upload for its copies, which read it while it arrives. It is in memory while the budget lasts, and
// otherwise in a temporary file, so no upload ever waits for another member's connection.
type spool struct {
	size    int64
	content []byte
	file    *durable.Temporary
	// close frees the budget or the file.
	close func()

	receivedSize atomic.Int64
	progress     wait.Broadcaster
	// finished closes once name is final. name stays zero if the copies must discard the update.
	finished chan struct{}
	name     digest.Digest
}

func newSpool(budget *semaphore.Weighted, directory string, size int64) (_ *spool, err error) {
	s := &spool{size: size, finished: make(chan struct{})}
	if budget.TryAcquire(size) {
		s.content, s.close = make([]byte, size), func() { budget.Release(size) }
		return s, nil
	}
	if s.file, err = durable.CreateTemporary(directory); err != nil {
		return nil, fmt.Errorf("buffer the upload: %w", err)
	}
	s.close = s.file.DiscardFile
	return s, nil
}

// receiveContent fills the spool with readFull.
func (s *spool) receiveContent(readFull func([]byte) error) error {
	var buffer []byte
	if s.file != nil {
		buffer = make([]byte, spoolChunkSize)
	}
	for offset := int64(0); offset < s.size; offset += spoolChunkSize {
		if s.file == nil {
			buffer = s.content[offset:]
		}
		chunk := buffer[:min(s.size-offset, spoolChunkSize)]
		if err := readFull(chunk); err != nil {
			return err
		}
		if s.file != nil {
			if _, err := s.file.Write(chunk); err != nil {
				return fmt.Errorf("buffer the upload: %w", err)
			}
		}
		s.receivedSize.Add(int64(len(chunk)))
		s.progress.NotifySubscribers()
	}
	return nil
}

// loadContent returns the whole upload, which the caller must not modify.
func (s *spool) loadContent() ([]byte, error) {
	if s.file == nil {
		return s.content, nil
	}
	content := make([]byte, s.size)
	_, err := s.file.ReadAt(content, 0)
	return content, err
}

// spoolReader yields the input of writePayload.
type spoolReader struct {
	ctx    context.Context
	spool  *spool
	offset atomic.Int64
}

func (r *spoolReader) Read(buffer []byte) (count int, err error) {
	s, offset := r.spool, r.offset.Load()
	defer func() { r.offset.Add(int64(count)) }()
	for {
		progress := s.progress.GetChannel()
		if available := s.receivedSize.Load() - offset; available > 0 && s.file != nil {
			return s.file.ReadAt(buffer[:min(available, int64(len(buffer)))], offset)
		} else if available > 0 {
			return copy(buffer, s.content[offset:offset+available]), nil
		}
		select {
		case <-progress:
		case <-r.ctx.Done():
			return 0, context.Cause(r.ctx)
		case <-s.finished:
			switch nameOffset := offset - s.size; {
			case offset < s.receivedSize.Load():
			case nameOffset < 0:
				return 0, io.ErrUnexpectedEOF
			case nameOffset < int64(len(s.name)):
				return copy(buffer, s.name[nameOffset:]), nil
			default:
				return 0, io.EOF
			}
		}
	}
}

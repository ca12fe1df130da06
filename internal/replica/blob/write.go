package blob

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/durable"
)

// ErrWriteFailed reports a failure of the local disk, as opposed to a failure of the content's source.
var ErrWriteFailed = errors.New("blob write failed")

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 256<<10) }}

// Staged is content that is written but not yet durable. The caller must call CommitBlob or DiscardBlob.
type Staged struct {
	name  digest.Digest
	size  int64
	store *Store
	file  *durable.Temporary
}

// PutBlob durably stores content. To keep the blob beyond the grace period of CollectGarbage, pin it.
func (s *Store) PutBlob(content []byte) (digest.Digest, error) {
	name, _, release, err := s.PutStream(func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	})
	if err == nil {
		release()
	}
	return name, err
}

// PutStream durably stores the bytes that write produces. The blob is pinned until release is called.
func (s *Store) PutStream(write func(io.Writer) error) (name digest.Digest, size int64, release func(), err error) {
	staged, err := s.stageStream(0, write)
	if err != nil {
		return digest.Digest{}, 0, nil, err
	}
	release = s.PinBlobs(staged.name)
	if err := staged.CommitBlob(); err != nil {
		release()
		return digest.Digest{}, 0, nil, err
	}
	return staged.name, staged.size, release, nil
}

// StageBlob copies source and checks that its digest is name, without waiting for the disk. A caller that
// receives many blobs in sequence stages each one and commits them concurrently.
func (s *Store) StageBlob(name digest.Digest, source io.Reader) (*Staged, error) {
	staged, err := s.stageStream(getSubdirectoryIndex(name), func(writer io.Writer) error {
		_, err := io.Copy(writer, source)
		return err
	})
	if err == nil && staged.name != name {
		staged.file.DiscardFile()
		return nil, fmt.Errorf("%d bytes for blob %s have the digest %s", staged.size, name, staged.name)
	}
	return staged, err
}

// StageStream is StageBlob for content whose digest is not known yet.
func (s *Store) StageStream(source io.Reader) (*Staged, error) {
	return s.stageStream(rand.IntN(subdirectoryCount), func(writer io.Writer) error {
		_, err := io.Copy(writer, source)
		return err
	})
}

// GetDigest returns the digest of the staged content.
func (b *Staged) GetDigest() digest.Digest {
	return b.name
}

// DiscardBlob deletes the content unless CommitBlob has succeeded.
func (b *Staged) DiscardBlob() {
	b.file.DiscardFile()
}

func (s *Store) stageStream(subdirectoryIndex int, write func(io.Writer) error) (*Staged, error) {
	finish := s.health.startOperation()
	file, err := durable.CreateTemporary(s.getSubdirectory(subdirectoryIndex))
	if finish(); err != nil {
		return nil, s.recordWriteFailure(err)
	}
	staged := &Staged{store: s, file: file}
	hash := sha256.New()
	buffer := writeBuffers.Get().(*bufio.Writer)
	defer writeBuffers.Put(buffer)
	buffer.Reset(io.MultiWriter(stagedWriter{staged}, hash))
	if err = write(buffer); err == nil {
		err = buffer.Flush()
	}
	if err != nil {
		file.DiscardFile()
		return nil, err
	}
	staged.name = digest.Digest(hash.Sum(nil))
	return staged, nil
}

// RestoreFromFile makes a blob present if its file is intact, as after a transient read error. It stores the
// content again, because the file may never have been synced.
func (s *Store) RestoreFromFile(name digest.Digest) error {
	file, err := os.Open(s.getPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := new(record).verifyFile(name, file, 0, &s.health); err != nil {
		return err
	}
	staged, err := s.StageBlob(name, file)
	if err != nil {
		return err
	}
	return staged.CommitBlob()
}

// CheckFreeSpace fails with ErrWriteFailed if size bytes do not fit. Unlike a failed write, that fills no disk, and PollHealth does not report it.
func (s *Store) CheckFreeSpace(size int64) error {
	if size > 0 && !s.HasFreeSpace(uint64(size)) {
		return fmt.Errorf("%w: %w for %d bytes", ErrWriteFailed, syscall.ENOSPC, size)
	}
	return nil
}

// ProbeWrite writes and deletes a small file. PollHealth does not report its failure.
func (s *Store) ProbeWrite() error {
	const probeSize = 8 << 10 // A smaller file can fit into its inode.
	file, err := durable.CreateTemporary(s.getSubdirectory(0))
	if err != nil {
		return err
	}
	defer file.DiscardFile()
	_, err = file.Write(make([]byte, probeSize))
	return err
}

func (s *Store) recordWriteFailure(err error) error {
	return s.health.recordFailure(fmt.Errorf("%w: %w", ErrWriteFailed, err))
}

type stagedWriter struct{ staged *Staged }

func (w stagedWriter) Write(content []byte) (int, error) {
	defer w.staged.store.health.startOperation()()
	byteCount, err := w.staged.file.Write(content)
	w.staged.size += int64(byteCount)
	if err != nil {
		err = w.staged.store.recordWriteFailure(err)
	}
	return byteCount, err
}

// CommitBlob makes the blob durable and present. It replaces a corrupt copy.
func (b *Staged) CommitBlob() error {
	store := b.store
	defer b.file.DiscardFile()
	defer store.PinBlobs(b.name)()
	if existing, err := store.OpenFile(b.name); err == nil { // Its name alone does not show that a file is intact.
		return existing.Close()
	}
	info, err := b.file.Stat()
	if err == nil {
		err = flushInChunks(b.file.File, b.size, &store.health)
	}
	defer store.health.startOperation()()
	if err == nil {
		err = durable.SyncOpenFile(b.file.File)
	}
	if err == nil {
		store.nameLocks[b.name[0]].Lock()
		err = b.file.RenameFile(store.getPath(b.name))
		store.nameLocks[b.name[0]].Unlock()
	}
	if err == nil {
		err = store.directorySyncs[getSubdirectoryIndex(b.name)].waitForSync()
	}
	if err != nil {
		store.recordUnusableFile(b.name, b.size) // the rename may have succeeded
		return store.recordWriteFailure(err)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.records[b.name] = &record{size: b.size}
	store.records[b.name].verified.Store(&verification{time.Now(), info.ModTime()})
	return nil
}

// groupSync lets concurrent callers share one call of sync.
type groupSync struct {
	sync func() error

	running sync.Mutex
	mutex   sync.Mutex
	next    func() error // the shared call that has not started yet
}

// waitForSync returns the result of a call of sync that started after waitForSync was called.
func (g *groupSync) waitForSync() error {
	g.mutex.Lock()
	if g.next == nil {
		g.next = sync.OnceValue(func() error {
			g.running.Lock()
			defer g.running.Unlock()
			g.mutex.Lock()
			g.next = nil
			g.mutex.Unlock()
			return g.sync()
		})
	}
	call := g.next
	g.mutex.Unlock()
	return call()
}

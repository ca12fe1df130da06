// Package blob stores immutable files under their SHA-256 digest.
//
// A blob is present only once it is durable. It is verified on read, and deleted by CollectGarbage once no pin
// refers to it. Pin followed by Has is free of races: a pinned blob that is present stays on disk.
package blob

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/durable"
)

// subdirectoryCount spreads the files by the first digit of their digest. The kernel serializes creations and
// renames within one directory, which limited a burst of uploads. See journal/blob-write-path.md.
const subdirectoryCount = 16

// Store is a directory of blobs. It is safe for concurrent use by one process.
type Store struct {
	directory      string
	directorySyncs [subdirectoryCount]groupSync
	health         diskHealth

	// nameLocks order the rename and the unlink of one file name. They are separate from mutex, so that
	// Pin and Has never wait for the disk.
	nameLocks [256]sync.Mutex

	mutex     sync.Mutex
	records   map[digest.Digest]*record
	pinCounts map[digest.Digest]int
}

// record describes one file. A repair replaces the record together with the file.
type record struct {
	size       int64
	corrupt    bool      // guarded by Store.mutex
	releasedAt time.Time // guarded by Store.mutex

	// hashing lets concurrent readers share one verification.
	hashing  sync.Mutex
	verified atomic.Pointer[verification]
}

type verification struct {
	time       time.Time
	modifiedAt time.Time // the file's modification time then
}

// OpenStore opens the store in directory, creating it if needed. No blob is pinned.
func OpenStore(directory string) (*Store, error) {
	store := &Store{directory: directory, records: make(map[digest.Digest]*record), pinCounts: make(map[digest.Digest]int)}
	if err := durable.MakeDirectory(directory); err != nil {
		return nil, err
	}
	var loads errgroup.Group
	for index := range subdirectoryCount {
		subdirectory := store.getSubdirectory(index)
		store.directorySyncs[index].sync = func() error { return durable.SyncDirectory(subdirectory) }
		loads.Go(func() error { return store.loadSubdirectory(subdirectory) })
	}
	if err := loads.Wait(); err != nil {
		return nil, fmt.Errorf("open the blob store: %w", err)
	}
	return store, nil
}

func (s *Store) loadSubdirectory(path string) error {
	if err := durable.MakeDirectory(path); err != nil {
		return err
	}
	_ = durable.RemoveTemporaries(path) // a file that cannot be deleted costs only its space
	// The previous process may have ended between a rename and the directory fsync.
	if err := durable.SyncDirectory(path); err != nil {
		return err
	}
	files, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, file := range files {
		name, err := digest.ParseHex(file.Name())
		if err != nil {
			continue // not a blob
		}
		info, err := file.Info()
		if err != nil {
			s.recordUnusableFile(name, 0)
			continue
		}
		s.mutex.Lock()
		s.records[name] = &record{size: info.Size(), releasedAt: time.Now()}
		s.mutex.Unlock()
	}
	return nil
}

// HasBlob reports whether the blob is durable and not known to be corrupt.
func (s *Store) HasBlob(name digest.Digest) bool {
	return s.findRecord(name) != nil
}

// GetSize returns the size of the blob in bytes, or 0 if it is not present.
func (s *Store) GetSize(name digest.Digest) int64 {
	if found := s.findRecord(name); found != nil {
		return found.size
	}
	return 0
}

// GetUsage returns the number of blob files and their total size in bytes.
func (s *Store) GetUsage() (blobCount int, byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, found := range s.records {
		byteCount += found.size
	}
	return len(s.records), byteCount
}

// PinBlobs protects the blobs from CollectGarbage until release is called. They need not be present yet.
// Further calls of release do nothing. The caller must not modify names.
func (s *Store) PinBlobs(names ...digest.Digest) (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, name := range names {
		s.pinCounts[name]++
	}
	return sync.OnceFunc(func() {
		now := time.Now()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, name := range names {
			if s.pinCounts[name]--; s.pinCounts[name] > 0 {
				continue
			}
			delete(s.pinCounts, name)
			if found := s.records[name]; found != nil {
				found.releasedAt = now
			}
		}
	})
}

// CollectGarbage deletes every blob that has had no pin for at least gracePeriod.
func (s *Store) CollectGarbage(gracePeriod time.Duration) error {
	cutoff := time.Now().Add(-gracePeriod)
	var candidates []digest.Digest
	s.mutex.Lock()
	for name := range s.records {
		if s.isGarbage(name, cutoff) {
			candidates = append(candidates, name)
		}
	}
	s.mutex.Unlock()
	var firstError error
	for _, name := range candidates {
		firstError = cmp.Or(firstError, s.removeGarbage(name, cutoff))
	}
	return firstError
}

// isGarbage requires s.mutex.
func (s *Store) isGarbage(name digest.Digest, cutoff time.Time) bool {
	found := s.records[name]
	return found != nil && s.pinCounts[name] == 0 && !found.releasedAt.After(cutoff)
}

func (s *Store) removeGarbage(name digest.Digest, cutoff time.Time) error {
	s.nameLocks[name[0]].Lock()
	defer s.nameLocks[name[0]].Unlock()
	s.mutex.Lock()
	garbage, removed := s.isGarbage(name, cutoff), s.records[name]
	if garbage {
		delete(s.records, name)
	}
	s.mutex.Unlock()
	if !garbage {
		return nil
	}
	if err := os.Remove(s.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.recordUnusableFile(name, removed.size)
		return fmt.Errorf("delete blob: %w", err)
	}
	return nil
}

// recordUnusableFile lets CollectGarbage delete a file that must not count as present.
func (s *Store) recordUnusableFile(name digest.Digest, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records[name] == nil {
		s.records[name] = &record{size: size, corrupt: true, releasedAt: time.Now()}
	}
}

// ListBlobs returns the blobs that are present.
func (s *Store) ListBlobs() []digest.Digest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.records)), func(name digest.Digest) bool { return s.records[name].corrupt })
}

// ListFiles returns the blobs that have a file, even an unusable one.
func (s *Store) ListFiles() []digest.Digest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.records))
}

func (s *Store) findRecord(name digest.Digest) *record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.records[name]; found != nil && !found.corrupt {
		return found
	}
	return nil
}

func (s *Store) getPath(name digest.Digest) string {
	return filepath.Join(s.getSubdirectory(getSubdirectoryIndex(name)), name.String())
}

func (s *Store) getSubdirectory(index int) string {
	return filepath.Join(s.directory, strconv.FormatInt(int64(index), subdirectoryCount))
}

func getSubdirectoryIndex(name digest.Digest) int {
	return int(name[0] >> 4)
}

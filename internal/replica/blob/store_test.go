package blob

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/digest"
)

var testContent = []byte("content")

func openTestStore(t *testing.T) (*Store, digest.Digest) {
	store, err := OpenStore(t.TempDir())
	require.NoError(t, err)
	name, err := store.PutBlob(testContent)
	require.NoError(t, err)
	require.Equal(t, digest.ComputeSHA256(testContent), name)
	return store, name
}

func TestReopenKeepsOnlyCommittedBlobs(t *testing.T) {
	store, name := openTestStore(t)
	uncommitted := digest.ComputeSHA256([]byte("uncommitted"))
	_, err := store.StageBlob(uncommitted, strings.NewReader("uncommitted"))
	require.NoError(t, err)
	require.False(t, store.HasBlob(uncommitted))
	_, err = store.StageBlob(uncommitted, strings.NewReader("truncated"))
	require.ErrorContains(t, err, "have the digest")

	store, err = OpenStore(store.directory)
	require.NoError(t, err)
	content, err := store.ReadBlob(name)
	require.NoError(t, err)
	require.Equal(t, testContent, content)
	files, err := filepath.Glob(filepath.Join(store.directory, "*", "*"))
	require.NoError(t, err)
	require.Len(t, files, 1)
}

func TestCorruptBlobIsAbsentUntilStoredAgain(t *testing.T) {
	readers := map[string]func(*Store, digest.Digest) error{
		"Read":     func(store *Store, name digest.Digest) error { _, err := store.ReadBlob(name); return err },
		"OpenFile": func(store *Store, name digest.Digest) error { _, err := store.OpenFile(name); return err },
	}
	for readerName, read := range readers {
		t.Run(readerName, func(t *testing.T) {
			store, name := openTestStore(t)
			require.NoError(t, os.WriteFile(store.getPath(name), []byte("CONTENT"), 0o600))
			require.NoError(t, os.Chtimes(store.getPath(name), time.Time{}, time.Now().Add(time.Second)))
			require.ErrorIs(t, read(store, name), ErrCorrupt)
			require.False(t, store.HasBlob(name))
			require.ErrorIs(t, read(store, name), ErrNotFound)
			_, err := store.PutBlob(testContent)
			require.NoError(t, err)
			require.NoError(t, read(store, name))
		})
	}
}

func TestCollectRespectsPinsAndGracePeriod(t *testing.T) {
	store, name := openTestStore(t)
	releaseFirst, releaseSecond := store.PinBlobs(name), store.PinBlobs(name)
	releaseFirst()
	releaseFirst()
	require.NoError(t, store.CollectGarbage(0))
	require.True(t, store.HasBlob(name))
	releaseSecond()
	require.NoError(t, store.CollectGarbage(time.Hour))
	require.True(t, store.HasBlob(name))
	require.NoError(t, store.CollectGarbage(0))
	require.False(t, store.HasBlob(name))
	require.NoFileExists(t, store.getPath(name))
}

func TestPinnedBlobSurvivesConcurrentCollection(t *testing.T) {
	store, name := openTestStore(t)
	var isFinished atomic.Bool
	var collector, writers errgroup.Group
	collector.Go(func() (err error) {
		for err == nil && !isFinished.Load() {
			err = store.CollectGarbage(0)
		}
		return err
	})
	for range 2 {
		writers.Go(func() (err error) {
			for iteration := 0; iteration < 100 && err == nil; iteration++ {
				release := store.PinBlobs(name)
				if _, err = store.PutBlob(testContent); err == nil {
					_, err = store.ReadBlob(name)
				}
				release()
				time.Sleep(time.Duration(iteration) * time.Microsecond)
			}
			return err
		})
	}
	err := writers.Wait()
	isFinished.Store(true)
	require.NoError(t, err)
	require.NoError(t, collector.Wait())
}

func TestGroupSyncStartsAfterEachCall(t *testing.T) {
	const callerCount = 100
	var writeCount, syncedCount, syncCount, earlyCount atomic.Int64
	group := groupSync{sync: func() error {
		coveredCount := writeCount.Load()
		time.Sleep(5 * time.Millisecond)
		syncedCount.Store(coveredCount)
		syncCount.Add(1)
		return nil
	}}
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			if position := writeCount.Add(1); group.waitForSync() != nil || syncedCount.Load() < position {
				earlyCount.Add(1)
			}
		})
	}
	callers.Wait()
	require.Zero(t, earlyCount.Load())
	require.Less(t, syncCount.Load(), int64(callerCount))
}

func TestRangeOfALargeBlobWaitsForNoRepeatedVerification(t *testing.T) {
	store, _ := openTestStore(t)
	name, err := store.PutBlob(make([]byte, 30*slowestTransferRate))
	require.NoError(t, err)
	found := store.findRecord(name)
	found.verified.Store(&verification{time.Now().Add(-verificationLifetime), found.verified.Load().modifiedAt})
	found.hashing.Lock() // Another reader is hashing the file.
	defer found.hashing.Unlock()
	file, err := store.OpenForRange(name)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

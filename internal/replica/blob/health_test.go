package blob

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
)

func TestUnreadableFileIsCorruptAndIsReplaced(t *testing.T) {
	store, name := openTestStore(t)
	path := store.getPath(name)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Symlink(path, path)) // ELOOP, also for root
	_, err := store.ReadBlob(name)
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = store.PutBlob(testContent)
	require.NoError(t, err)
	_, err = store.ReadBlob(name)
	require.NoError(t, err)
}

func TestOpenSurvivesTemporaryFileThatCannotBeDeleted(t *testing.T) {
	store, name := openTestStore(t)
	require.NoError(t, os.MkdirAll(filepath.Join(store.getSubdirectory(0), ".temporary-1", "child"), 0o700))
	store, err := OpenStore(store.directory)
	require.NoError(t, err)
	require.True(t, store.HasBlob(name))
}

func TestHealthReportsFailuresOfEveryCaller(t *testing.T) {
	store, name := openTestStore(t)
	operation, err := store.PollHealth()
	require.Zero(t, operation)
	require.NoError(t, err)

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	_, readError := store.ReadBlob(name)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.ErrorIs(t, readError, syscall.EMFILE)
	require.True(t, store.HasBlob(name))
	_, err = store.PollHealth()
	require.ErrorIs(t, err, syscall.EMFILE)

	require.NoError(t, os.RemoveAll(store.directory))
	_, err = store.PutBlob([]byte("other"))
	require.Error(t, err)
	_, err = store.PollHealth()
	require.ErrorIs(t, err, ErrWriteFailed)
	_, err = store.PollHealth()
	require.NoError(t, err)
}

func TestHealthReportsOperationInProgress(t *testing.T) {
	store, _ := openTestStore(t)
	var operation uint64
	store.directorySyncs[getSubdirectoryIndex(digest.ComputeSHA256(nil))].sync = func() error {
		operation, _ = store.PollHealth()
		return nil
	}
	_, err := store.PutBlob(nil)
	require.NoError(t, err)
	require.NotZero(t, operation)
}

func TestCollectorRepeatsFailedDeletion(t *testing.T) {
	store, name := openTestStore(t)
	path := store.getPath(name)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.MkdirAll(filepath.Join(path, "child"), 0o700)) // ENOTEMPTY, also for root
	require.Error(t, store.CollectGarbage(0))
	require.False(t, store.HasBlob(name))
	require.NoError(t, os.Remove(filepath.Join(path, "child")))
	require.NoError(t, store.CollectGarbage(0))
	require.NoDirExists(t, path)
}

func TestCollectorDeletesFileWhoseDirectorySyncFailed(t *testing.T) {
	store, _ := openTestStore(t)
	name := digest.ComputeSHA256(nil)
	store.directorySyncs[getSubdirectoryIndex(name)].sync = func() error { return syscall.EIO }
	_, err := store.PutBlob(nil)
	require.ErrorIs(t, err, syscall.EIO)
	require.False(t, store.HasBlob(name))
	require.FileExists(t, store.getPath(name))
	require.NoError(t, store.CollectGarbage(0))
	require.NoFileExists(t, store.getPath(name))
}

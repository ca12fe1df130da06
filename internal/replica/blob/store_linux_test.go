package blob

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/testbed/filemode"
)

// Without the search permission, a directory lists its files and lstat fails, as it does for a damaged inode.
func TestFileWithUnreadableInodeCountsAsMissingAtStart(t *testing.T) {
	store, name := openTestStore(t)
	clear(store.records)
	subdirectory := filepath.Dir(store.getPath(name))
	filemode.RestrictDirectory(t, subdirectory, 0o600)
	_, err := os.Lstat(store.getPath(name))
	require.ErrorIs(t, err, fs.ErrPermission)

	require.NoError(t, store.loadSubdirectory(subdirectory))
	require.False(t, store.HasBlob(name))
}

func TestOnlyAFileSystemThatStatesItsSizeRefusesAWriteInAdvance(t *testing.T) {
	store, _ := openTestStore(t)
	require.ErrorIs(t, store.CheckFreeSpace(math.MaxInt64), ErrWriteFailed)
	// procfs states 0 blocks, as a tmpfs without a limit does. statfs fails for the second directory.
	for _, directory := range []string{"/proc", filepath.Join(t.TempDir(), "missing")} {
		require.NoError(t, (&Store{directory: directory}).CheckFreeSpace(1), directory)
	}
}

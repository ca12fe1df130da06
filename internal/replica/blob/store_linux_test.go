package blob

import (
	"io/fs"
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

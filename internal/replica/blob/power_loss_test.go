package blob

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/durable/durabletest"
)

// The writes are concurrent, so that several share one directory fsync.
func TestStoredBlobsSurvivePowerLoss(t *testing.T) {
	const blobCount = 4 * subdirectoryCount
	disk := durabletest.NewDisk(t)
	store, err := OpenStore(filepath.Join(disk.Directory, "blobs"))
	require.NoError(t, err)
	var writes errgroup.Group
	for index := range byte(blobCount) {
		writes.Go(func() error {
			_, err := store.PutBlob([]byte{index})
			return err
		})
	}
	require.NoError(t, writes.Wait())

	store, err = OpenStore(filepath.Join(disk.CopySyncedState(), "blobs"))
	require.NoError(t, err)
	for index := range byte(blobCount) {
		content, err := store.ReadBlob(digest.ComputeSHA256([]byte{index}))
		require.NoError(t, err)
		require.Equal(t, []byte{index}, content)
	}
}

// A process that is killed between the rename and the directory fsync leaves a blob that its successor reports.
func TestOpenSyncsTheNamesThatItReports(t *testing.T) {
	disk, content := durabletest.NewDisk(t), []byte("content")
	store, err := OpenStore(disk.Directory)
	require.NoError(t, err)
	name := digest.ComputeSHA256(content)
	require.NoError(t, errors.Join(os.WriteFile(store.getPath(name), content, 0o600), durable.SyncFile(store.getPath(name))))
	_, err = OpenStore(disk.Directory)
	require.NoError(t, err)

	store, err = OpenStore(disk.CopySyncedState())
	require.NoError(t, err)
	require.True(t, store.HasBlob(name))
}

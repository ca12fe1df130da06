package blob

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/durable/durabletest"
)

// The writes are concurrent, so that several share one directory fsync.
func TestStoredBlobsSurvivePowerLoss(t *testing.T) {
	const blobCount = 4 * subdirectoryCount
	disk := durabletest.NewDisk(t)
	store, err := Open(filepath.Join(disk.Directory, "blobs"))
	require.NoError(t, err)
	var writes errgroup.Group
	for index := range byte(blobCount) {
		writes.Go(func() error {
			_, err := store.Put([]byte{index})
			return err
		})
	}
	require.NoError(t, writes.Wait())

	store, err = Open(filepath.Join(disk.CopySyncedState(), "blobs"))
	require.NoError(t, err)
	for index := range byte(blobCount) {
		content, err := store.Read(digest.Compute([]byte{index}))
		require.NoError(t, err)
		require.Equal(t, []byte{index}, content)
	}
}

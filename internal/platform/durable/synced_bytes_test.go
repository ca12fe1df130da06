package durable

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendedBytesCountOnce(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer file.Close()
	before := GetSyncedBytes()
	for range 3 {
		_, err = file.Write(make([]byte, 100))
		require.NoError(t, err)
		require.NoError(t, SyncOpenFile(file))
	}
	require.NoError(t, WriteFile(file.Name()+".copy", make([]byte, 50)))
	require.Equal(t, int64(350), GetSyncedBytes()-before)
}

package durable_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/durable/durabletest"
)

func TestFileInNewDirectoriesSurvivesPowerLoss(t *testing.T) {
	const name = "parent/child/file"
	disk := durabletest.NewDisk(t)
	path := filepath.Join(disk.Directory, name)
	require.NoError(t, durable.MakeDirectory(filepath.Dir(path)))
	for _, expected := range []string{"first", "second"} {
		require.NoError(t, durable.WriteFile(path, []byte(expected)))
		require.NoError(t, os.WriteFile(path, []byte("not synced"), 0o600))
		content, err := os.ReadFile(filepath.Join(disk.CopySyncedState(), name))
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}

// Package durabletest relies on this. The kernel refuses to sync a pipe, so the error shows that it was asked.
func TestSyncOpenFileCallsFsync(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var failure *os.PathError
	require.ErrorAs(t, durable.SyncOpenFile(writer), &failure)
	require.Equal(t, "sync", failure.Op)
}

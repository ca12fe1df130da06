package durable

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedWriteKeepsPreviousContent(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "state")
	require.NoError(t, WriteFile(path, []byte("first")))
	require.NoError(t, WriteFile(path, []byte("second")))
	err := WriteStream(path, func(writer io.Writer) error {
		_, err := writer.Write(make([]byte, 2*writeBufferSize))
		require.NoError(t, err)
		return io.ErrUnexpectedEOF
	})
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "second", string(content))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, files, 1)
}

func TestRemoveTemporariesKeepsOtherFiles(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "glob[a]*")
	require.NoError(t, MakeDirectory(directory))
	require.NoError(t, WriteFile(filepath.Join(directory, "state"), nil))
	abandoned, err := CreateTemporary(directory)
	require.NoError(t, err)
	require.NoError(t, abandoned.Close())
	require.NoError(t, RemoveTemporaries(directory))
	require.NoFileExists(t, abandoned.Name())
	require.FileExists(t, filepath.Join(directory, "state"))
}

func TestMakeDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "parent", "child")
	require.NoError(t, MakeDirectory(path))
	require.NoError(t, MakeDirectory(path))
	info, err := os.Stat(filepath.Dir(path))
	require.NoError(t, err)
	require.Equal(t, os.ModeDir|0o700, info.Mode())
	require.NoError(t, WriteFile(filepath.Join(path, "file"), nil))
	require.ErrorIs(t, MakeDirectory(filepath.Join(path, "file")), os.ErrExist)
}

func TestLockDirectoryIsExclusive(t *testing.T) {
	directory := t.TempDir()
	lock, err := LockDirectory(directory)
	require.NoError(t, err)
	_, err = LockDirectory(directory)
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, lock.Close())
	lock, err = LockDirectory(directory)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}

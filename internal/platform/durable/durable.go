// Package durable holds the file operations that survive a crash or a power loss.
package durable

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

const (
	temporaryPattern = ".temporary-*"
	writeBufferSize  = 256 << 10
)

// ErrLocked reports that another process holds the lock of a directory.
var ErrLocked = errors.New("directory is in use by another process")

// WriteFile atomically replaces path with data. The file has mode 0600 and is durable on return.
func WriteFile(path string, data []byte) error {
	return WriteStream(path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// WriteWithDirectory is WriteStream after MakeDirectory for the directory of path.
func WriteWithDirectory(path string, write func(io.Writer) error) error {
	if err := MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return WriteStream(path, write)
}

// WriteStream is WriteFile for content that write produces. If write fails, path is unchanged.
func WriteStream(path string, write func(io.Writer) error) error {
	directory := filepath.Dir(path)
	file, err := CreateTemporary(directory)
	if err != nil {
		return fmt.Errorf("write %q: %w", path, err)
	}
	defer file.DiscardFile()
	buffer := bufio.NewWriterSize(file, writeBufferSize)
	if err = write(buffer); err == nil {
		err = buffer.Flush()
	}
	if err == nil {
		err = SyncOpenFile(file.File)
	}
	if err == nil {
		err = file.RenameFile(path)
	}
	if err != nil {
		return fmt.Errorf("write %q: %w", path, err)
	}
	return SyncDirectory(directory)
}

// Temporary is a file that has no final name yet. To publish it, call SyncOpenFile, Rename and SyncDirectory.
type Temporary struct {
	*os.File
	renamed bool
}

// CreateTemporary creates an empty file with mode 0600 in directory.
func CreateTemporary(directory string) (*Temporary, error) {
	file, err := os.CreateTemp(directory, temporaryPattern)
	if err != nil {
		return nil, err
	}
	return &Temporary{File: file}, nil
}

// RenameFile closes the file and moves it to path, replacing any existing file.
func (t *Temporary) RenameFile(path string) error {
	if err := t.Close(); err != nil {
		return err
	}
	err := os.Rename(t.Name(), path)
	t.renamed = err == nil
	return err
}

// DiscardFile deletes the file unless RenameFile succeeded. RemoveTemporaries deletes what it cannot.
func (t *Temporary) DiscardFile() {
	if !t.renamed {
		_ = t.Close()
		_ = os.Remove(t.Name())
	}
}

// RemoveTemporaries deletes the temporary files that a crash left in directory.
// The caller must be the only writer of directory.
func RemoveTemporaries(directory string) error {
	names, err := fs.Glob(os.DirFS(directory), temporaryPattern)
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
	}
	return err
}

// MakeDirectory durably creates path and its missing parents with mode 0700.
func MakeDirectory(path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	err := os.Mkdir(path, 0o700)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = MakeDirectory(parent); err == nil {
			err = os.Mkdir(path, 0o700)
		}
	}
	if err == nil {
		return SyncDirectory(parent)
	}
	if info, statErr := os.Stat(path); statErr == nil && info.IsDir() {
		return nil
	}
	return fmt.Errorf("create directory %q: %w", path, err)
}

// SyncDirectory makes the creations, renames and deletions in the directory at path durable.
func SyncDirectory(path string) error {
	if err := SyncFile(path); err != nil {
		return fmt.Errorf("sync directory %q: %w", path, err)
	}
	return nil
}

// SyncFile makes the content of the file at path durable, whichever process wrote it.
func SyncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(SyncOpenFile(file), file.Close())
}

// SyncObserver is nil, or receives the path of each file before its fsync. Only package durabletest sets it.
var SyncObserver func(path string)

// SyncOpenFile calls fsync. Use it instead of os.File.Sync, so that package durabletest detects a missing call.
func SyncOpenFile(file *os.File) error {
	addSyncCalls(1)
	defer addSyncCalls(-1)
	if SyncObserver != nil {
		SyncObserver(file.Name())
	}
	defer countSyncedBytes(file)
	return file.Sync()
}

// LockDirectory takes the exclusive lock of the existing directory at path, or returns ErrLocked.
// Closing the result or the end of the process releases the lock.
func LockDirectory(path string) (io.Closer, error) {
	lock := flock.New(filepath.Join(path, "lock"))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("lock %q: %w", path, err)
	}
	return lock, nil
}

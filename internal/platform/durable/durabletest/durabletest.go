// Package durabletest simulates a power loss without privileges. It keeps only what POSIX promises: the content that a
// file had at its last fsync, under the names that its directory had at the directory's last fsync.
package durabletest

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/platform/durable"
)

// Disk records the synced state of a temporary directory.
type Disk struct {
	Directory string

	t        testing.TB
	mutex    sync.Mutex
	contents map[inode][]byte
	entries  map[inode]map[string]inode
}

type inode struct {
	number      uint64
	isDirectory bool
}

// NewDisk observes every durable.SyncOpenFile until the test ends. The test must not be parallel.
func NewDisk(t testing.TB) *Disk {
	disk := &Disk{Directory: t.TempDir(), t: t, contents: map[inode][]byte{}, entries: map[inode]map[string]inode{}}
	durable.SyncObserver = func(path string) { assert.NoError(t, disk.recordSync(path)) }
	t.Cleanup(func() { durable.SyncObserver = nil })
	return disk
}

// retainInode keeps the file open until the test ends, so that its inode number is not reused.
func (d *Disk) retainInode(path string) (inode, error) {
	file, err := os.Open(path)
	if err != nil {
		return inode{}, err
	}
	d.t.Cleanup(func() { _ = file.Close() })
	info, err := file.Stat()
	if err != nil {
		return inode{}, err
	}
	return inode{number: info.Sys().(*syscall.Stat_t).Ino, isDirectory: info.IsDir()}, nil
}

func (d *Disk) recordSync(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	synced, err := d.retainInode(path)
	if err != nil {
		return err
	}
	if !synced.isDirectory {
		d.contents[synced], err = os.ReadFile(path)
		return err
	}
	entries, err := os.ReadDir(path)
	d.entries[synced] = map[string]inode{}
	for _, entry := range entries {
		if child, err := d.retainInode(filepath.Join(path, entry.Name())); err == nil { // A concurrent writer may have renamed it.
			d.entries[synced][entry.Name()] = child
		}
	}
	return err
}

// CopySyncedState returns a new directory with what a power loss would leave of Directory now.
func (d *Disk) CopySyncedState() string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	root, err := d.retainInode(d.Directory)
	require.NoError(d.t, err)
	destination := d.t.TempDir()
	d.copyInode(root, destination)
	return destination
}

func (d *Disk) copyInode(source inode, destination string) {
	if !source.isDirectory {
		require.NoError(d.t, os.WriteFile(destination, d.contents[source], 0o600))
		return
	}
	require.NoError(d.t, os.MkdirAll(destination, 0o700))
	for name, child := range d.entries[source] {
		d.copyInode(child, filepath.Join(destination, name))
	}
}

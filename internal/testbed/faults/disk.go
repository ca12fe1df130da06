package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

const (
	fillerName     = "filler"
	refillInterval = 10 * time.Millisecond
)

// loopDisk is an ext4 file system in a sparse image file. Mounting it needs root on Linux.
type loopDisk struct {
	imagePath, mountPath string
}

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

func createLoopDisk(mountPath string, size int64) (*loopDisk, error) {
	disk := &loopDisk{imagePath: mountPath + ".img", mountPath: mountPath}
	if err := errors.Join(os.MkdirAll(mountPath, 0o700), os.WriteFile(disk.imagePath, nil, 0o600), os.Truncate(disk.imagePath, size)); err != nil {
		return nil, err
	}
	if err := runCommand("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-E", "lazy_itable_init=1,lazy_journal_init=1", disk.imagePath); err != nil {
		return nil, err
	}
	return disk, disk.mountImage()
}

// mountImage turns off the periodic journal commit and the implicit flush on rename, which would hide a missing fsync.
func (d *loopDisk) mountImage() error {
	return runCommand("mount", "-t", "ext4", "-o", "loop,commit=3600,noauto_da_alloc,noinit_itable", d.imagePath, d.mountPath)
}

// unmountImage retries, because a child that another goroutine is starting briefly holds copies of this process's open files.
func (d *loopDisk) unmountImage() (err error) {
	for range 50 {
		if err = runCommand("umount", d.mountPath); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

// discardUnsyncedWrites leaves the disk as a power loss would. No process may have a file open on it.
func (d *loopDisk) discardUnsyncedWrites() error {
	directory, err := os.Open(d.mountPath)
	if err != nil {
		return err
	}
	if err := errors.Join(shutDownFileSystem(directory), directory.Close()); err != nil {
		return fmt.Errorf("shut down %s: %w", d.mountPath, err)
	}
	if err := d.unmountImage(); err != nil {
		return err
	}
	// A mount namespace that was created meanwhile still holds the file system that was shut down, and mount would reuse
	// it. Deleting the mount point detaches it from every namespace.
	if err := errors.Join(os.Remove(d.mountPath), os.Mkdir(d.mountPath, 0o700)); err != nil {
		return err
	}
	return d.mountImage()
}

// fillFreeSpace takes all free space, and all that is freed later, until the returned function is called.
func (d *loopDisk) fillFreeSpace() (func() error, error) {
	filler, err := os.Create(filepath.Join(d.mountPath, fillerName))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	size, err := allocateFreeSpace(filler, 0)
	go func() {
		for ; err == nil && ctx.Err() == nil; size, err = allocateFreeSpace(filler, size) {
			time.Sleep(refillInterval)
		}
		result <- err
	}()
	return func() error {
		cancel()
		// The sync commits the journal, without which ext4 does not reuse the blocks.
		return errors.Join(<-result, filler.Truncate(0), filler.Sync(), filler.Close(), os.Remove(filler.Name()))
	}, nil
}

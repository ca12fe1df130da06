package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/member"
)

const (
	// corruptedBlobCount is the number of blobs that one fault corrupts.
	corruptedBlobCount = 21
	// exitGracePeriod is how long a process may take to exit after its last failed write.
	exitGracePeriod = 500 * time.Millisecond
)

// KillTargets ends the targets at once with SIGKILL. The returned function starts them again.
func KillTargets(targets ...*Target) (restart func() error) {
	for _, target := range targets {
		_ = target.SendSignal(syscall.SIGKILL) // The only failure is that the process has exited.
	}
	for _, target := range targets {
		target.KillProcess()
	}
	return func() (err error) {
		for _, target := range targets {
			err = errors.Join(err, target.StartProcess())
		}
		return err
	}
}

// RebootTargets is KillTargets that also deletes the runtime directories. Unlike CutPower, it keeps unsynced writes.
func RebootTargets(targets ...*Target) (restart func() error, err error) {
	restart = killWithTrainers(targets...)
	for _, target := range targets {
		err = errors.Join(err, os.RemoveAll(target.RuntimeDirectory))
	}
	return restart, err
}

// killWithTrainers is KillTargets for a fault of the whole machine, on which an agent's trainer runs too.
func killWithTrainers(targets ...*Target) (restart func() error) {
	restartProcesses := KillTargets(targets...)
	var restarts []func()
	for _, target := range targets {
		if target.Trainer != nil {
			restarts = append(restarts, target.Trainer.SimulateCrash())
		}
	}
	return func() error {
		for _, restartTrainer := range restarts {
			restartTrainer()
		}
		return restartProcesses()
	}
}

// PauseTarget stops target with SIGSTOP until the returned function is called.
func PauseTarget(target *Target) (resume func() error, err error) {
	return func() error { return target.SendSignal(syscall.SIGCONT) }, target.SendSignal(syscall.SIGSTOP)
}

// FillDisk makes every write of target that needs a new block fail. A process may exit when it cannot write, so the
// returned function frees the space and then restarts it if necessary.
func (b *Testbed) FillDisk(target *Target) (heal func() error, err error) {
	if b.DiskError != nil {
		return nil, b.DiskError
	}
	release, err := target.disk.fillFreeSpace()
	return func() error {
		if err := release(); err != nil {
			return err
		}
		select {
		case <-target.GetExitChannel():
			return target.StartProcess()
		case <-time.After(exitGracePeriod):
			return nil
		}
	}, err
}

// EraseDisk kills target and deletes its data. An agent keeps its key and its configuration.
func EraseDisk(target *Target) (restart func() error, err error) {
	restart = killWithTrainers(target)
	if target.Trainer == nil {
		return restart, os.RemoveAll(target.DataDirectory)
	}
	target.Trainer.ExpectStateLoss()
	entries, err := os.ReadDir(target.DataDirectory)
	for _, entry := range entries {
		if entry.Name() != member.ConfigFileName && entry.Name() != member.KeyFileName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(target.DataDirectory, entry.Name())))
		}
	}
	return restart, err
}

// CopyDisk restarts target and copies its data meanwhile. The returned function kills it again and puts the copy back.
func (b *Testbed) CopyDisk(target *Target) (rollBack func() (restart func() error, err error), err error) {
	copyPath := filepath.Join(b.directory, target.Name+"-copy")
	restart := KillTargets(target)
	err = errors.Join(runCommand("cp", "-a", target.DataDirectory, copyPath), restart())
	return func() (func() error, error) {
		restart := killWithTrainers(target)
		if target.Trainer != nil {
			target.Trainer.ExpectStateLoss()
		}
		// Restoring a backup ends with a sync; otherwise a later power loss would tear the copy.
		return restart, errors.Join(os.RemoveAll(target.DataDirectory), runCommand("cp", "-a", copyPath, target.DataDirectory),
			syncFileSystem(target), os.RemoveAll(copyPath))
	}, err
}

func syncFileSystem(target *Target) error {
	if target.disk == nil {
		return nil
	}
	return runCommand("sync", "--file-system", target.DataDirectory)
}

// CorruptBlobs flips one bit in the largest blobs, the newest blobs and random blobs of a coordinator. It corrupts each
// blob on at most one replica, ever, because no system survives the loss of every copy.
func (b *Testbed) CorruptBlobs(target *Target, random *rand.Rand) error {
	type blobFile struct {
		path string
		fs.FileInfo
	}
	var blobs []blobFile
	err := filepath.WalkDir(target.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if _, parseError := digest.ParseHex(filepath.Base(path)); err == nil && parseError == nil && !b.corruptedBlobs[entry.Name()] {
			if info, err := entry.Info(); err == nil && info.Size() > 0 { // The replica may have deleted the file.
				blobs = append(blobs, blobFile{path, info})
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("list the blobs of %s: %w", target.Name, err)
	}
	orders := []func(){
		func() { slices.SortFunc(blobs, func(a, b blobFile) int { return int(b.Size() - a.Size()) }) },
		func() { slices.SortFunc(blobs, func(a, b blobFile) int { return b.ModTime().Compare(a.ModTime()) }) },
		func() { random.Shuffle(len(blobs), func(i, j int) { blobs[i], blobs[j] = blobs[j], blobs[i] }) },
	}
	for _, sortBlobs := range orders {
		sortBlobs()
		count := min(len(blobs), corruptedBlobCount/len(orders))
		for _, blob := range blobs[:count] {
			b.corruptedBlobs[blob.Name()] = true
			if err := flipBit(blob.path, random.Int64N(blob.Size())); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		blobs = blobs[count:]
	}
	return nil
}

func flipBit(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	content := make([]byte, 1)
	if _, err := file.ReadAt(content, offset); err != nil {
		return err
	}
	content[0] ^= 1
	_, err = file.WriteAt(content, offset)
	return err
}

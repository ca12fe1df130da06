package member

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// minimumMapDownloadTime lets a fast link complete the map's file before the first task.
const minimumMapDownloadTime = 2 * time.Second

// coordinateMapStore downloads a run's coordinate map. Training needs only the head of the file. The rest is the
// preconditioner, which can arrive while the member trains.
type coordinateMapStore struct {
	mutex sync.Mutex // serializes the downloads, which append to one file
	// verified is the file that this process has verified last.
	verified atomic.Pointer[coordinateMapFile]
}

type coordinateMapFile struct {
	run        protocol.RunID
	path       string
	isComplete bool
}

// getFile returns the verified file of run, whose path is empty if there is none or it has been deleted. The second
// load tells that file from one that a download has created since.
func (s *coordinateMapStore) getFile(run *runState) coordinateMapFile {
	if file := s.verified.Load(); file != nil && file.run == run.ID && isFilePresent(file.path) && s.verified.Load() == file {
		return *file
	}
	return coordinateMapFile{}
}

// isUsable reports whether a trainer can start: the head is verified, or run has no map.
func (s *coordinateMapStore) isUsable(run *runState) bool {
	return run.CoordinateMap.Digest.IsZero() || s.getFile(run).path != ""
}

// downloadFile continues the download into directory. With a head that has a size, it may stop after that part.
func (s *coordinateMapStore) downloadFile(ctx context.Context, cluster *client.Client, directory string, run *runState, head protocol.BlobReference, onProgress func(size int64)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.verified.Load(); previous != nil && (previous.isComplete || head.Size > 0) { // Its path is written again.
		s.verified.Store(nil)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	file, startTime := coordinateMapFile{run.ID, filepath.Join(directory, run.getCoordinateMapName()), true}, time.Now()
	var headPath string
	var writtenSize int64
	err := cluster.DownloadCoordinateMap(ctx, run.ID, run.CoordinateMap, file.path, func(size int64) {
		onProgress(size)
		if head.Size > 0 && writtenSize >= head.Size && time.Since(startTime) >= minimumMapDownloadTime {
			// After a failure the download goes on, and its own check reports a wrong digest.
			if path := filepath.Join(directory, run.getCoordinateMapHeadName()); copyHead(path, file.path, head, run.CoordinateMap.Size) == nil {
				headPath = path
				cancel()
			}
			head.Size = 0
		}
		writtenSize = size
	})
	if err != nil && headPath == "" {
		return fmt.Errorf("download the coordinate map: %w", err)
	}
	if err != nil {
		file.path, file.isComplete = headPath, false
	}
	s.verified.Store(&file)
	return nil
}

// copyHead verifies the head of the file at source, and pads it with zeros to a valid safetensors file of totalSize.
func copyHead(destination, source string, head protocol.BlobReference, totalSize int64) error {
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, head.Size))
	if err != nil {
		return err
	}
	if actual := digest.ComputeSHA256(content); actual != head.Digest {
		return fmt.Errorf("the head has digest %s, expected %s", actual, head.Digest)
	}
	if err := os.WriteFile(destination, content, 0o600); err != nil {
		return err
	}
	return os.Truncate(destination, totalSize)
}

// synchronizeCoordinateMap returns once a trainer can use the run's map.
func (d *downloader) synchronizeCoordinateMap(ctx context.Context) error {
	run := &d.store.getState().Run
	if d.coordinateMaps.isUsable(run) {
		return nil
	}
	defer d.store.changes.NotifySubscribers()
	defer d.progress.Store(nil)
	return d.coordinateMaps.downloadFile(ctx, d.cluster, d.store.tensorDirectory, run, run.CoordinateMapHead, func(size int64) {
		total := run.CoordinateMapHead.Size
		if total == 0 || size > total {
			total = run.CoordinateMap.Size
		}
		d.progress.Store(&DownloadProgress{Name: "coordinate map", ReceivedBytes: size, TotalBytes: total})
	})
}

// completeCoordinateMap downloads the preconditioner. It waits for the member's first version, which is more urgent.
func (d *downloader) completeCoordinateMap(ctx context.Context, view *timedView) error {
	run := &d.store.getState().Run
	if file := d.coordinateMaps.getFile(run); file.path == "" || file.isComplete || view.Run != run.ID || !d.hasCaughtUp(run, view) || d.config.isOutsideWindow() {
		return nil
	}
	ctx, cancel := d.createDownloadContext(ctx, run.ID)
	defer cancel()
	err := d.coordinateMaps.downloadFile(ctx, d.cluster, d.store.tensorDirectory, run, protocol.BlobReference{}, func(int64) {})
	if err == nil {
		d.store.changes.NotifySubscribers()
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The run has been replaced, the window has ended, or the agent stops.
	}
	return err
}

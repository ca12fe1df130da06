package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/protocol"
)

// DownloadProgress describes the download in progress.
type DownloadProgress struct {
	Name          string `json:"name"`
	ReceivedBytes int64  `json:"received_bytes"`
	TotalBytes    int64  `json:"total_bytes"`
}

// versionSource is a model.PreviewSource that takes compressed checkpoints, and reports the progress of its downloads.
type versionSource struct {
	*client.Client
	progress *atomic.Pointer[DownloadProgress]
}

// downloader brings the map and the version of a run up to the view.
type downloader struct {
	store    *runStore
	versions *versionStore
	config   *liveConfig
	cluster  *client.Client
	planner  *schedule.Planner
	retries  *retryLoops
	logger   *slog.Logger

	// runMutex keeps the state in its run during a download.
	runMutex       sync.Mutex
	coordinateMaps coordinateMapStore
	progress       atomic.Pointer[DownloadProgress]
}

func (d *downloader) getVersionSource() versionSource { return versionSource{d.cluster, &d.progress} }

func (s versionSource) GetPlan(ctx context.Context, run protocol.RunID, version uint32, from *uint32) (protocol.DownloadPlan, error) {
	return s.GetCompressedPlan(ctx, run, version, from)
}

func (s versionSource) OpenDelta(ctx context.Context, manifest protocol.Manifest) (io.ReadCloser, error) {
	reader, err := s.Client.OpenDelta(ctx, manifest)
	return s.reportProgress(reader, fmt.Sprint("version ", manifest.Version), manifest.Delta), err
}

func (s versionSource) OpenCheckpoint(ctx context.Context, run protocol.RunID, plan protocol.DownloadPlan) (io.ReadCloser, error) {
	reader, err := s.Client.OpenCheckpoint(ctx, run, plan)
	return s.reportProgress(reader, fmt.Sprint("version ", plan.BaseVersion), plan.Checkpoint), err
}

func (s versionSource) OpenDownload(ctx context.Context, run protocol.RunID, blob protocol.BlobReference) (io.ReadCloser, error) {
	reader, err := s.Client.OpenDownload(ctx, run, blob)
	return s.reportProgress(reader, "preview", blob), err
}

func (s versionSource) reportProgress(reader io.ReadCloser, name string, blob protocol.BlobReference) io.ReadCloser {
	var receivedBytes int64
	return struct {
		io.Reader
		io.Closer
	}{io.TeeReader(reader, client.ByteCounter(func(count int) {
		receivedBytes += int64(count)
		s.progress.Store(&DownloadProgress{Name: name, ReceivedBytes: receivedBytes, TotalBytes: blob.Size})
	})), reader}
}

// createDownloadContext returns a context that ends with run, or with the member's training window.
func (d *downloader) createDownloadContext(ctx context.Context, run protocol.RunID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		d.store.waitUntil(ctx, func() bool { return d.store.view.Load().Run != run || d.config.isOutsideWindow() })
	}()
	return ctx, cancel
}

// downloadView downloads the map and the version of view, once applyView has entered its run.
func (d *downloader) downloadView(ctx context.Context, view *timedView) error {
	d.runMutex.Lock()
	defer d.runMutex.Unlock()
	if current := d.store.getState(); view.Run.IsZero() || current.Run.ID != view.Run || checkRollback(current, view) != nil || d.config.isOutsideWindow() || d.isUnused() {
		return nil
	}
	ctx, cancel := d.createDownloadContext(ctx, view.Run) // enterRun needs runMutex.
	defer cancel()
	err := errors.Join(d.synchronizeCoordinateMap(ctx), d.synchronizeVersion(ctx, d.getVersionSource(), view))
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The run has been replaced, the window has ended, or the agent stops.
	}
	return err
}

// isUnused reports whether the run has no trainer, and would take the link from another run.
func (d *downloader) isUnused() bool {
	return len(d.store.getState().Experiments) > 0 && d.store.trainer.getReadiness() == protocol.ReadinessIdle
}

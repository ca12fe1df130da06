package member

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/protocol"
)

// downloader brings the map and the version of a run up to the view.
type downloader struct {
	store    *runStore
	versions *versionStore
	config   *liveConfig
	cluster  *client.Client
	planner  *schedule.Planner
	retries  *retryLoops

	// runMutex keeps the state in its run during a download.
	runMutex       sync.Mutex
	resumable      *resumableDownloads
	coordinateMaps coordinateMapStore
	progress       atomic.Pointer[DownloadProgress]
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
	err := errors.Join(d.synchronizeCoordinateMap(ctx), d.synchronizeVersion(ctx, view))
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The run has been replaced, the window has ended, or the agent stops.
	}
	return err
}

// isUnused reports whether the run has no trainer, and would take the link from another run.
func (d *downloader) isUnused() bool {
	return len(d.store.getState().Experiments) > 0 && d.store.trainer.getReadiness() == protocol.ReadinessIdle
}

package loadgen

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
)

// timedCollectionThreshold is the parameter count from which a collection of the generator's garbage, which would
// otherwise fall into the timed phase, is worth its cost.
const timedCollectionThreshold = 1 << 20

// runLockstepRound generates all updates, times the round, and then checks its version. Only the timed phase overlaps
// with the servers' work.
func (w *Workload) runLockstepRound(ctx context.Context, mayUpload func(ctx context.Context, index int) bool) error {
	uploads, views := make([]*upload, len(w.members)), make([]client.View, len(w.members))
	err := w.runOnMembers(ctx, func(ctx context.Context, m *member) (err error) {
		views[m.index], err = w.waitForView(ctx, m.client, func(view client.View) bool { return view.RoundOpen })
		if err == nil && canContribute(views[m.index]) {
			uploads[m.index], err = m.prepareUpload(views[m.index])
		}
		return err
	})
	if err != nil {
		return err
	}
	if w.config.ParameterCount >= timedCollectionThreshold {
		runtime.GC()
	}

	w.recorder.recordQuorumTrained(views[0].Round.Round, time.Now())
	err = w.runOnMembers(ctx, func(ctx context.Context, m *member) error {
		if update := uploads[m.index]; update != nil && mayUpload(ctx, m.index) {
			if _, err := m.sendTimedUpload(ctx, update); err != nil {
				return err
			}
		}
		view, err := w.waitForView(ctx, m.client, func(view client.View) bool { return view.Version > views[m.index].Version })
		if err != nil {
			return err
		}
		return m.downloadVersion(ctx, view.Version)
	})
	if err != nil {
		return err
	}

	w.reviewStatus(ctx)
	var newestVersion uint32
	for _, m := range w.members {
		newestVersion = max(newestVersion, m.version)
	}
	return w.checkVersionsThrough(ctx, newestVersion, true)
}

func (w *Workload) runOnMembers(ctx context.Context, function func(context.Context, *member) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, m := range w.members {
		group.Go(func() error { return function(ctx, m) })
	}
	return group.Wait()
}

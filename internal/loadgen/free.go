package loadgen

import (
	"context"
	"time"

	"sparsemerge/internal/client"
)

const (
	// maximumCheckLag is how many versions the checker may be behind before members wait for it. It bounds the memory of
	// the history, and keeps the checker within the cluster's retention.
	maximumCheckLag = 4
	checkPollPeriod = 5 * time.Millisecond
)

// runFreely runs every member on its own and checks the versions concurrently.
func (w *Workload) runFreely(ctx context.Context, isDone func() bool) error {
	publications := make(chan struct{}, 1)
	background := []func(context.Context) error{func(ctx context.Context) error {
		for {
			select {
			case <-publications:
				w.recordPublication(ctx)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}}
	for _, m := range w.members {
		views := make(chan client.View, 1)
		background = append(background,
			func(ctx context.Context) error { return m.watchViews(ctx, views) },
			func(ctx context.Context) error { return m.runRounds(ctx, views) })
	}
	return runWithBackground(ctx, func(ctx context.Context) error {
		for !isDone() {
			version := w.checkedVersion.Load() + 1
			if _, err := w.waitForView(ctx, w.operator.Client, func(view client.View) bool { return view.Version >= version }); err != nil {
				return err
			}
			select {
			case publications <- struct{}{}:
			default:
			}
			if err := w.checkVersionsThrough(ctx, version, true); err != nil {
				return err
			}
		}
		return nil
	}, background)
}

// watchViews keeps the newest view in views, which has a capacity of 1.
func (m *member) watchViews(ctx context.Context, views chan client.View) error {
	_, err := m.workload.waitForView(ctx, m.client, func(view client.View) bool {
		select {
		case <-views:
		default:
		}
		views <- view
		return false
	})
	return err
}

// runRounds is the cycle of an agent: download the newest version, train, wait for the hold, upload.
func (m *member) runRounds(ctx context.Context, views <-chan client.View) (err error) {
	var view client.View
	for attemptedRound := uint32(0); err == nil; {
		select {
		case view = <-views:
		default:
		}
		switch {
		case view.Version > m.version:
			err = m.downloadVersion(ctx, view)
		case view.Version > m.workload.checkedVersion.Load()+maximumCheckLag:
			sleep(ctx, checkPollPeriod)
			err = ctx.Err()
		case canContribute(view) && view.Round.Round > attemptedRound:
			attemptedRound = view.Round.Round
			view, err = m.contributeUpdate(ctx, view, views)
		default:
			select {
			case view = <-views:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
	}
	return err
}

// contributeUpdate trains and uploads, unless the round of view closes first. It returns the newest view.
func (m *member) contributeUpdate(ctx context.Context, view client.View, views <-chan client.View) (client.View, error) {
	descriptor, trained := view.Round, time.After(m.trainingTime)
	update, err := m.prepareUpload(view)
	if err != nil {
		return view, err
	}
	// The hold of a view counts from its arrival, so ask again: this one may be as old as the download.
	if view, err = m.workload.readView(ctx, m.client, ""); err != nil {
		return view, err
	}
	released := time.After(convertSeconds(view.Member.HoldSeconds))
	for trained != nil || released != nil {
		if !view.RoundOpen || view.Round.Round != descriptor.Round {
			return view, nil
		}
		select {
		case <-trained:
			trained = nil
			m.workload.recorder.recordTrained(descriptor)
		case <-released:
			released = nil
		case next := <-views:
			if next.Version >= view.Version {
				view, released = next, time.After(convertSeconds(next.Member.HoldSeconds))
			}
		case <-ctx.Done():
			return view, ctx.Err()
		}
	}
	if err := m.sendTimedUpload(ctx, update); err != nil || m.random.IntN(resendPeriod) > 0 {
		return view, err
	}
	return view, m.resendFirstUpload(ctx)
}

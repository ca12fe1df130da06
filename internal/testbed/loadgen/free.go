package loadgen

import (
	"context"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	// maximumCheckLag is how many versions the checker may be behind before members wait for it. It bounds the memory of
	// the history, and keeps the checker within the cluster's retention.
	maximumCheckLag = 4
	checkPollPeriod = 5 * time.Millisecond
)

// timedView is a view and the time of its arrival, from which its hold counts.
type timedView struct {
	client.View
	arrival time.Time
}

func (v timedView) startHoldTimer() <-chan time.Time {
	return time.After(time.Until(v.arrival.Add(protocol.ConvertSeconds(v.Member.HoldSeconds))))
}

// runFreely runs every member on its own and checks the versions concurrently.
func (w *Workload) runFreely(ctx context.Context, isDone func() bool) error {
	publications := make(chan struct{}, 1)
	background := []func(context.Context) error{func(ctx context.Context) error {
		for {
			select {
			case <-publications:
				w.reviewStatus(ctx)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}}
	for _, m := range w.members {
		views := make(chan timedView, 1)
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
func (m *member) watchViews(ctx context.Context, views chan timedView) error {
	_, err := m.workload.waitForView(ctx, m.client, func(view client.View) bool {
		select {
		case <-views:
		default:
		}
		views <- timedView{view, time.Now()}
		return false
	})
	return err
}

// runRounds is the cycle of an agent: download the newest version, train, wait for the hold, upload.
func (m *member) runRounds(ctx context.Context, views <-chan timedView) (err error) {
	var view timedView
	for attemptedRound := uint32(0); err == nil; {
		select {
		case view = <-views:
		default:
		}
		switch {
		case view.Version > m.version:
			err = m.downloadVersion(ctx, view.Version)
		case view.Version > m.workload.checkedVersion.Load()+maximumCheckLag:
			wait.Sleep(ctx, checkPollPeriod)
			err = ctx.Err()
		case canContribute(view.View) && view.Round.Round > attemptedRound:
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
func (m *member) contributeUpdate(ctx context.Context, view timedView, views <-chan timedView) (timedView, error) {
	descriptor, trained := view.Round, time.After(m.trainingTime)
	update, err := m.prepareUpload(view.View)
	if err != nil {
		return view, err
	}
	released := view.startHoldTimer()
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
		case view = <-views:
			released = view.startHoldTimer()
		case <-ctx.Done():
			return view, ctx.Err()
		}
	}
	if err := m.sendTimedUpload(ctx, update); err != nil || m.random.IntN(resendPeriod) > 0 {
		return view, err
	}
	return view, m.resendFirstUpload(ctx)
}

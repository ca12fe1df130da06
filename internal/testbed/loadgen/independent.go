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

	// A delaying member uploads in one round of delayingUploadPeriod, and so has a reservation in the others.
	delayingUploadPeriod = 4
	// In each outagePeriod versions, the cohort sends no request from version outageStart until version outageEnd.
	outagePeriod, outageStart, outageEnd = 20, 2, 8
)

// timedView is a view and the time at which it was received, from which its durations count.
type timedView struct {
	client.View
	receiveTime time.Time
}

// runIndependentMembers runs every member on its own and checks the versions concurrently.
func (w *Workload) runIndependentMembers(ctx context.Context, isDone func() bool) error {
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
		defer w.recorder.recordEnd()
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

// isOffline reports whether the member is in an outage while version is the newest.
func (m *member) isOffline(version uint32) bool {
	return m.isInCohort && version%outagePeriod >= outageStart && version%outagePeriod < outageEnd
}

// watchViews keeps the newest view in views, which has a capacity of 1.
func (m *member) watchViews(ctx context.Context, views chan timedView) error {
	for tag := ""; ctx.Err() == nil; {
		if m.isInCohort && m.isOffline(m.workload.GetProgress().Version) {
			wait.SleepForDuration(ctx, checkPollPeriod)
			continue
		}
		view, err := m.workload.readView(ctx, m.client, tag, protocol.ReadinessReady)
		if err != nil {
			return err
		}
		if tag = view.Tag; m.isOffline(view.Version) {
			continue
		}
		select {
		case <-views:
		default:
		}
		views <- timedView{view, time.Now()}
	}
	return ctx.Err()
}

// runRounds is the cycle of an agent: download the newest version, train, upload.
func (m *member) runRounds(ctx context.Context, views <-chan timedView) (err error) {
	var view timedView
	for attemptedRound := uint32(0); err == nil; {
		select {
		case view = <-views:
		default:
		}
		switch {
		case ctx.Err() != nil:
			err = ctx.Err()
		case view.Version > m.version:
			err = m.downloadVersion(ctx, view.Version)
		case view.Version > m.workload.checkedVersion.Load()+maximumCheckLag:
			wait.SleepForDuration(ctx, checkPollPeriod)
			err = ctx.Err()
		case canContribute(view.View) && view.Round.Round > attemptedRound:
			if attemptedRound = view.Round.Round; !m.isDelaying || attemptedRound%delayingUploadPeriod == 1 {
				view, err = m.contributeUpdate(ctx, view, views)
			}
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
	descriptor, startTime, trainingTime := view.Round, time.Now(), m.fixedTrainingTime
	if planned := m.planner.PlanTraining(view.View, time.Since(view.receiveTime)); m.isScheduled {
		trainingTime = planned
	}
	update, err := m.prepareUpload(view.View)
	if err != nil {
		return view, err
	}
	isTrained := false
	for !isTrained && ctx.Err() == nil && view.RoundOpen && view.Round.Round == descriptor.Round {
		select {
		case <-time.After(trainingTime - time.Since(startTime)):
			isTrained = true
		case view = <-views:
		case <-ctx.Done():
		}
	}
	m.workload.recorder.recordTrainingTime(m.id, startTime, min(trainingTime, time.Since(startTime)))
	if !isTrained {
		return view, ctx.Err()
	}
	m.planner.RecordSubmission(time.Since(startTime) - trainingTime)
	m.workload.recorder.recordTrained(descriptor)
	transferTime, err := m.sendTimedUpload(ctx, update)
	m.planner.RecordUpload(descriptor.Plan.ByteLimit, transferTime)
	if err != nil || m.random.IntN(resendPeriod) > 0 {
		return view, err
	}
	return view, m.resendFirstUpload(ctx)
}

package loadgen

import (
	"context"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/schedule"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	// maximumCheckLag is how many versions the checker may be behind before members wait for it. It bounds the memory of
	// the history, and keeps the checker within the cluster's retention.
	maximumCheckLag = 4
	checkPollPeriod = 5 * time.Millisecond

	// A simulated member takes an agent's time to build an update, but at most that for largestSelectionSize parameters.
	selectionTimePerParameter, largestSelectionSize = 10 * time.Nanosecond, 40_000_000

	// A delaying member uploads in one round of delayingUploadPeriod, and so has priority in the others.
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
		m.view.Store(new(timedView))
		background = append(background, m.watchViews, m.downloadVersions, m.runRounds)
	}
	return runWithBackground(ctx, func(ctx context.Context) error {
		defer w.recorder.recordEnd()
		for _, trainer := range w.trainers {
			defer trainer.isAbsent.Store(false) // The final checks need a task of every agent.
		}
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
			w.rotateShifts(version)
		}
		return nil
	}, background)
}

// isOffline reports whether the member is in an outage while version is the newest.
func (m *member) isOffline(version uint32) bool {
	return m.isInCohort && version%outagePeriod >= outageStart && version%outagePeriod < outageEnd
}

func (m *member) watchViews(ctx context.Context) error {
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
		m.view.Store(&timedView{view, time.Now()})
		m.changes.NotifySubscribers()
	}
	return ctx.Err()
}

// waitUntil returns the first view for which condition holds, or nil when ctx ends.
func (m *member) waitUntil(ctx context.Context, condition func(*timedView) bool) *timedView {
	for ctx.Err() == nil {
		changed := m.changes.GetChannel()
		if view := m.view.Load(); condition(view) {
			return view
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (m *member) downloadVersions(ctx context.Context) (err error) {
	for err == nil {
		view := m.waitUntil(ctx, func(view *timedView) bool { return view.Version > m.version && !m.isAbsent.Load() })
		if view == nil {
			return ctx.Err()
		}
		err = m.downloadVersion(ctx, view.Version)
	}
	return err
}

// runRounds contributes to each round for which an agent would issue a task.
func (m *member) runRounds(ctx context.Context) (err error) {
	defer func() { m.recordOverlap(time.Now()) }()
	if m.unansweredUpload != nil { // An earlier call was canceled.
		_, err = m.sendUpload(ctx, m.unansweredUpload)
	}
	for attemptedRound := m.uploadedRound; err == nil; {
		var isShifting bool
		view := m.waitUntil(ctx, func(view *timedView) bool {
			if isShifting = m.mustAnnounceShift(view); isShifting || m.isWithdrawn || !canContribute(view.View) || view.Round.Round <= attemptedRound {
				return isShifting
			}
			lag := view.Version - m.heldVersion.Load()
			return lag == 0 || (lag <= schedule.MaximumVersionLag && m.isScheduled && schedule.IsPipelined(view.Round))
		})
		if view == nil {
			return ctx.Err()
		}
		if isShifting {
			err = m.announceShift(ctx)
			continue
		}
		m.workload.Checker.RecordAttempt(m.id, view.Round.Round)
		if view.Version > m.workload.checkedVersion.Load()+maximumCheckLag {
			wait.SleepForDuration(ctx, checkPollPeriod)
		} else if attemptedRound = view.Round.Round; !m.isDelaying || attemptedRound%delayingUploadPeriod == 1 {
			err = m.contributeUpdate(ctx, view)
		}
	}
	return err
}

// planTraining returns the time until the member's submission in the round of view.
func (m *member) planTraining(view *timedView) time.Duration {
	if !m.isScheduled {
		return m.fixedTrainingTime
	}
	viewAge, stepTime := time.Since(view.receiveTime), protocol.ConvertSeconds(m.workload.config.StepSeconds)
	m.planner.SetStepSeconds(float32(stepTime.Seconds()))
	deltaTime := findSubmissionTime(m.planner.PlanTraining(view.View, viewAge), time.Duration(float64(stepTime)*m.random.Float64()), stepTime)
	if !schedule.IsPipelined(view.Round) || view.TargetSeconds == 0 {
		return deltaTime
	}
	uploadTime := max(0, m.planner.PlanUpload(view.View, viewAge))
	if m.planner.IsUploadFirst(view.View) {
		return uploadTime
	}
	return min(deltaTime, uploadTime)
}

// findSubmissionTime returns the last step boundary within trainingTime, or else firstBoundary.
func findSubmissionTime(trainingTime, firstBoundary, stepTime time.Duration) time.Duration {
	if stepTime == 0 {
		return trainingTime
	}
	return firstBoundary + max(0, trainingTime-firstBoundary).Truncate(stepTime)
}

// contributeUpdate trains and uploads, unless the round of view closes first. Only a scheduled member obeys its standby.
func (m *member) contributeUpdate(ctx context.Context, view *timedView) (err error) {
	descriptor, startTime, trainingTime := view.Round, time.Now(), m.planTraining(view)
	trainingContext, cancel := context.WithTimeout(ctx, trainingTime)
	defer cancel()
	var update *upload
	if !m.isScheduled || m.isOldClient || !view.Member.IsStandby {
		if update, err = m.prepareUpload(view.View); err != nil {
			return err
		}
	}
	hasClosed := func(view *timedView) bool { return !view.RoundOpen || view.Round.Round != descriptor.Round }
	isClosed := m.waitUntil(trainingContext, hasClosed) != nil
	m.recordOverlap(startTime)
	m.submissionTime = startTime.Add(min(trainingTime, time.Since(startTime)))
	m.workload.recorder.recordTrainingTime(m.id, startTime, m.submissionTime.Sub(startTime))
	if m.isScheduled {
		m.pauseTime = m.submissionTime.Add(schedule.GetOverlapLimit(descriptor))
	}
	if isClosed || ctx.Err() != nil {
		return ctx.Err()
	}
	if m.isScheduled { // An agent selects its entries now.
		selectionTime := time.Duration(min(m.workload.config.ParameterCount, largestSelectionSize)) * selectionTimePerParameter
		wait.SleepForDuration(ctx, time.Until(startTime.Add(trainingTime+selectionTime)))
	}
	m.planner.RecordSubmission(time.Since(startTime) - trainingTime)
	m.workload.recorder.recordTrained(descriptor, m.workload.config.GeneratorCount)
	if update == nil {
		if latest := m.waitUntil(ctx, func(view *timedView) bool { return hasClosed(view) || !view.Member.IsStandby }); latest == nil || hasClosed(latest) {
			return ctx.Err()
		}
		if update, err = m.prepareUpload(view.View); err != nil {
			return err
		}
	}
	uploadStart := time.Now()
	m.uploadedRound, m.unansweredUpload = update.round, update
	transferTime, err := m.sendTimedUpload(ctx, update)
	m.planner.RecordCommit(time.Since(uploadStart) - transferTime)
	if m.planner.RecordUpload(view.View, transferTime, descriptor.Plan.ByteLimit, 0); !m.isOldClient {
		m.client.SetLeadTime(m.planner.GetReportedLeadTime(view.View, m.heldVersion.Load()))
	}
	if err != nil || m.random.IntN(resendPeriod) > 0 {
		return err
	}
	return m.resendFirstUpload(ctx)
}

// recordOverlap records the training between the last submission and endTime.
func (m *member) recordOverlap(endTime time.Time) {
	m.workload.recorder.recordTrainingTime(m.id, m.submissionTime, max(0, min(endTime.Sub(m.submissionTime), m.pauseTime.Sub(m.submissionTime))))
}

package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	initialRetryInterval = 250 * time.Millisecond
	maximumRetryInterval = 30 * time.Second
	viewRetryInterval    = 5 * time.Second
)

// timedView is a view and the monotonic time at which it was received, from which its durations count.
type timedView struct {
	client.View
	receiveTime time.Time
}

// watchView keeps a.view current until ctx ends or the member is revoked.
func (a *agent) watchView(ctx context.Context) {
	for tag := ""; ctx.Err() == nil; {
		earlierMark := a.recordedMark.Load()
		view, err := a.pollView(ctx, tag)
		if err == nil {
			err = a.publishView(view, earlierMark)
		}
		if tag = view.Tag; err == nil || ctx.Err() != nil {
			continue
		}
		if protocol.GetCode(err) == protocol.CodeRevoked {
			a.stop(explainError(err))
			return
		}
		tag = ""
		a.reportError(err)
		wait.SleepForDuration(ctx, viewRetryInterval)
	}
}

// waitUntil evaluates condition now and after each change of the view or the state. It returns false if ctx ends first.
func (a *agent) waitUntil(ctx context.Context, condition func() bool) bool {
	for {
		changed := a.changes.GetChannel()
		if condition() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// publishView forgets earlierMark, which was recorded before the request for view, because a restore may have lost it.
func (a *agent) publishView(view client.View, earlierMark *protocol.StateMark) error {
	a.taskFloor.CompareAndSwap(nil, &runVersion{view.Run, view.Version}) // No earlier process has seen a later version.
	previous := a.view.Swap(&timedView{View: view, receiveTime: time.Now()})
	a.recordedMark.CompareAndSwap(earlierMark, nil)
	if held := a.state.Load().Run.Version; held != nil && view.Round != nil {
		a.cluster.SetLeadTime(a.planner.GetReportedLeadTime(view, held.Number))
	}
	if previous == nil || previous.RunState != view.RunState || previous.Member.State != view.Member.State {
		a.logger.Info("connected", "member", view.Member.Name, "member_state", view.Member.State, "run_state", view.RunState)
	}
	a.changes.NotifySubscribers()
	revocations, isChanged := a.storedRevocations.ComputeUnion(view.Revocations)
	if len(view.Coordinators) > 0 && !slices.Equal(slices.Sorted(slices.Values(view.Coordinators)), slices.Sorted(slices.Values(a.cluster.GetCoordinators()))) {
		a.cluster.SetCoordinators(view.Coordinators)
	} else if !isChanged {
		return nil
	}
	stored, err := LoadConfig(a.directory) // Reading it again keeps the user's edits.
	if err != nil {
		return err
	}
	stored.Coordinators, stored.Revocations = a.cluster.GetCoordinators(), revocations
	if err := stored.saveConfig(a.directory); err != nil {
		return err
	}
	a.storedRevocations = revocations
	return nil
}

// followCluster calls apply, which brings the state in line with the view, after each change of either.
func (a *agent) followCluster(ctx context.Context, apply func(context.Context, *timedView) error) {
	var err error
	for retryInterval := initialRetryInterval; ; {
		changed := a.changes.GetChannel()
		var wakeUp <-chan time.Time
		if view := a.view.Load(); view != nil {
			if err == nil {
				a.unfinishedCount.Add(1)
			}
			if err = apply(ctx, view); err == nil {
				if retryInterval = initialRetryInterval; a.unfinishedCount.Add(-1) == 0 {
					a.clearError(view)
				}
			} else if ctx.Err() == nil {
				a.reportError(err)
				wakeUp, retryInterval = time.After(retryInterval), min(2*retryInterval, maximumRetryInterval)
			}
		}
		select {
		case <-changed:
		case <-wakeUp:
		case <-ctx.Done():
			return
		}
	}
}

// applyView takes every step that view makes possible, except downloads. Each step is skipped when it has nothing to do.
func (a *agent) applyView(ctx context.Context, view *timedView) error {
	if view.Run.IsZero() {
		if a.state.Load().IsRecreated { // Without a run, the missing database held nothing.
			return a.changeState("run", func(next *state) []LedgerRecord { next.IsRecreated = false; return nil })
		}
		return nil
	}
	if err := a.enterRun(ctx, view); err != nil {
		return err
	}
	if err := checkRollback(a.state.Load(), a.view.Load()); err != nil {
		return err
	}
	// A refused upload does not stop the later steps: the round's manifest resolves the outbox.
	uploadError := errors.Join(a.fillOutbox(view), a.uploadOutbox(ctx, view))
	if latest := a.view.Load(); latest.Run == view.Run && latest.Version > view.Version { // The upload outlasted its round.
		view = latest
	}
	if err := a.resolveOutbox(ctx, view); err != nil {
		return err
	}
	if err := a.detectLoss(view); err != nil {
		return err
	}
	return errors.Join(uploadError, a.reportLoss(ctx))
}

// checkRollback requires a view that was loaded after the state, which an older view may seem to contradict.
func checkRollback(current *state, view *timedView) error {
	held := current.Run.Version
	if held == nil || view.Run != current.Run.ID || view.Version > held.Number || view.Manifest == held.Manifest {
		return nil
	}
	return fmt.Errorf("the cluster offers version %d with manifest %s, but this member has verified version %d with manifest %s; "+
		"tell the operator that the cluster was rolled back", view.Version, view.Manifest, held.Number, held.Manifest)
}

// createDownloadContext returns a context that ends with run, or with the member's training window.
func (a *agent) createDownloadContext(ctx context.Context, run protocol.RunID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		a.waitUntil(ctx, func() bool { return a.view.Load().Run != run || a.isOutsideWindow() })
	}()
	return ctx, cancel
}

// downloadView downloads the map and the version of view, once applyView has entered its run.
func (a *agent) downloadView(ctx context.Context, view *timedView) error {
	a.runMutex.Lock()
	defer a.runMutex.Unlock()
	if current := a.state.Load(); view.Run.IsZero() || current.Run.ID != view.Run || checkRollback(current, view) != nil || a.isOutsideWindow() {
		return nil
	}
	ctx, cancel := a.createDownloadContext(ctx, view.Run) // enterRun needs runMutex.
	defer cancel()
	err := errors.Join(a.synchronizeCoordinateMap(ctx), a.synchronizeVersion(ctx, a.getVersionSource(), view))
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The run has been replaced, the window has ended, or the agent stops.
	}
	return err
}

// isBehind reports whether the cluster has saved an update of this member that the state does not account for.
func (s *state) isBehind(view *timedView) bool {
	savedRound, outbox := view.Member.LastSavedRound, s.Run.GetOutbox()
	return savedRound > s.Run.LastSavedRound && (outbox == nil || outbox.Round != savedRound)
}

// describeLoss returns why the state is not the member's newest, or "".
func (s *state) describeLoss(view *timedView, missingMarks []protocol.StateMark) string {
	switch {
	case s.IsRecreated:
		return databaseFileName + " was missing"
	case s.isBehind(view):
		return fmt.Sprintf("the member directory is an old copy: its last saved round is %d, but the cluster's record is %d",
			s.Run.LastSavedRound, view.Member.LastSavedRound)
	case missingMarks != nil:
		return fmt.Sprintf("the member directory is an old copy: it lacks accepted deltas up to generation %d", missingMarks[0].Generation)
	}
	return ""
}

// describeLoss returns the reason of a loss that is known but not yet declared, or "".
func (a *agent) describeLoss(view *timedView) string {
	return a.state.Load().describeLoss(view, a.listMissingMarks())
}

// detectLoss discards the residual of a rolled-back disk, because an unknown part of it may have been sent.
func (a *agent) detectLoss(view *timedView) error {
	// The first test keeps a download from waiting for the mutex while a delta is being accepted.
	if a.describeLoss(view) == "" {
		return nil
	}
	a.transitionMutex.Lock()
	defer a.transitionMutex.Unlock()
	next, reason := *a.state.Load(), a.describeLoss(view)
	if reason == "" {
		return nil
	}
	next.Run.Task = nil // Its delta may have been merged too.
	if missing := a.listMissingMarks(); next.isLossDeclared(view, missing) {
		return a.extendLoss(next, view, missing, reason)
	}
	return a.declareLoss(next, max(next.Run.LastSavedRound, view.Member.LastSavedRound), reason)
}

func (a *agent) reportLoss(ctx context.Context) error {
	run := a.state.Load().Run
	if run.UnreportedLoss == nil {
		return nil
	}
	if err := a.cluster.ReportStateLoss(ctx, run.ID, *run.UnreportedLoss); err != nil {
		return fmt.Errorf("report state loss: %w", err)
	}
	return a.changeState("loss_report", func(next *state) []LedgerRecord {
		if next.Run.UnreportedLoss == run.UnreportedLoss {
			next.Run.UnreportedLoss = nil
		}
		return nil
	})
}

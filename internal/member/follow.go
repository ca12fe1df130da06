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

const viewRetryInterval = 5 * time.Second

// timedView is a view and the monotonic time at which it was received, from which its durations count.
type timedView struct {
	client.View
	receiveTime time.Time
}

// watchView keeps the view current until ctx ends or the member is revoked.
func (a *runAgent) watchView(ctx context.Context) {
	for tag := ""; ctx.Err() == nil; {
		earlierMark := a.marks.recordedMark.Load()
		var productionView *timedView
		if a.production != nil {
			productionView = a.production.store.view.Load()
		}
		view, err := a.pollView(ctx, tag)
		if err == nil {
			err = a.publishView(ctx, view, earlierMark)
		}
		if tag = view.Tag; err == nil && view.Run.IsZero() && a.production != nil {
			tag = ""
			a.waitForExperiment(ctx, productionView)
		}
		if err == nil || ctx.Err() != nil {
			continue
		}
		if protocol.GetCode(err) == protocol.CodeRevoked {
			a.store.stop(explainError(err))
			return
		}
		tag = ""
		a.retries.reportError(err)
		wait.SleepForDuration(ctx, viewRetryInterval)
	}
}

// waitForExperiment returns once a view of the production run that follows earlier lists the experiment. A long poll for
// each experiment that the cluster has replaced would use up the member's concurrent requests.
func (a *runAgent) waitForExperiment(ctx context.Context, earlier *timedView) {
	a.store.waitUntil(ctx, func() bool {
		view := a.production.store.view.Load()
		return view != earlier && slices.Contains(view.Experiments, a.store.experiment)
	})
	a.cluster.SetCoordinators(a.production.cluster.GetCoordinators())
}

// publishView takes the mark that was recorded before the request for view.
func (a *runAgent) publishView(ctx context.Context, view client.View, earlierMark *protocol.StateMark) error {
	a.tasks.versionFloor.CompareAndSwap(nil, &runVersion{view.Run, view.Version}) // No earlier process has seen a later version.
	a.marks.observeView(view, earlierMark)
	previous := a.store.view.Swap(&timedView{View: view, receiveTime: time.Now()})
	if local := a.store.getState().Run.Version; local != nil && view.Round != nil {
		a.cluster.SetLeadTime(a.planner.GetReportedLeadTime(view, local.Number))
	}
	if previous == nil || previous.RunState != view.RunState || previous.Member.State != view.Member.State {
		a.store.logger.Info("connected", "member", view.Member.Name, "member_state", view.Member.State, "run_state", view.RunState)
	}
	if view.RoundOpen && (previous == nil || previous.Tag != view.Tag) {
		a.store.logger.Info("round open", "round", view.Version+1, "standby", view.Member.IsStandby, "target_seconds", view.TargetSeconds, "timeout_count", view.Member.TimeoutCount)
	}
	a.store.changes.NotifySubscribers()
	revocations, isChanged := a.storedRevocations.ComputeUnion(view.Revocations)
	a.cluster.FollowCoordinators(ctx, view)
	coordinators := slices.Sorted(slices.Values(a.cluster.GetCoordinators()))
	isChanged = isChanged || !slices.Equal(coordinators, slices.Sorted(slices.Values(a.storedCoordinators)))
	if !isChanged || a.store.experiment != "" { // Only the production run's agent writes the file.
		return nil
	}
	stored, err := LoadConfig(a.store.directory) // Reading it again keeps the user's edits.
	if err != nil {
		return err
	}
	stored.Coordinators, stored.Revocations = coordinators, revocations
	if err := stored.saveConfig(a.store.directory); err != nil {
		return err
	}
	a.storedCoordinators, a.storedRevocations = coordinators, revocations
	return nil
}

// applyView takes every step that view makes possible, except downloads. Each step is skipped when it has nothing to do.
func (a *runAgent) applyView(ctx context.Context, view *timedView) error {
	if err := a.restoreFirstRun(ctx, view); err != nil {
		return err
	}
	if view.Run.IsZero() {
		if a.store.getState().IsRecreated && a.store.experiment == "" { // Without a run, the missing database had no residual.
			return a.store.changeState("run", func(next *state) []LedgerRecord { next.IsRecreated = false; return nil })
		}
		return nil
	}
	if err := a.enterRun(ctx, view); err != nil {
		return err
	}
	if err := checkRollback(a.store.getState(), a.store.view.Load()); err != nil {
		return err
	}
	// A refused upload does not stop the later steps: the round's manifest resolves the outbox.
	uploadError := errors.Join(a.updates.fillOutbox(view), a.uploads.uploadOutbox(ctx, view))
	if latest := a.store.view.Load(); latest.Run == view.Run && latest.Version > view.Version { // The upload outlasted its round.
		view = latest
	}
	if err := a.uploads.resolveOutbox(ctx, view); err != nil {
		return err
	}
	if err := a.losses.detectLoss(view); err != nil {
		return err
	}
	return errors.Join(uploadError, a.losses.reportLoss(ctx))
}

// checkRollback requires a view that was loaded after the state, which an older view may seem to contradict.
func checkRollback(current *state, view *timedView) error {
	local := current.Run.Version
	if local == nil || view.Run != current.Run.ID || view.Version > local.Number || view.Manifest == local.Manifest {
		return nil
	}
	return fmt.Errorf("the cluster offers version %d with manifest %s, but this member has verified version %d with manifest %s; "+
		"tell the operator that the cluster was rolled back", view.Version, view.Manifest, local.Number, local.Manifest)
}

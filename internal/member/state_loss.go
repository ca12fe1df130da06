package member

import (
	"context"
	"fmt"
	"slices"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
)

// lossDetector declares the residual of a lost, restored or corrupt directory lost, and reports that to the cluster.
type lossDetector struct {
	store   *runStore
	marks   *markTracker
	cluster *client.Client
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
func (d *lossDetector) describeLoss(view *timedView) string {
	return d.store.getState().describeLoss(view, d.marks.listMissingMarks())
}

// detectLoss discards the residual of a rolled-back disk, because an unknown part of it may have been sent.
func (d *lossDetector) detectLoss(view *timedView) error {
	// The first test keeps a download from waiting for the mutex while a delta is being accepted.
	if d.describeLoss(view) == "" || (d.store.getState().IsRecreated && d.store.experiment != "") { // The production run reports that.
		return nil
	}
	d.store.transitionMutex.Lock()
	defer d.store.transitionMutex.Unlock()
	next, reason := *d.store.getState(), d.describeLoss(view)
	if reason == "" {
		return nil
	}
	next.Run.Task = nil // Its delta may have been merged too.
	if missing := d.marks.listMissingMarks(); next.isLossDeclared(missing) {
		return d.extendLoss(next, view, missing, reason)
	}
	return d.declareLoss(next, max(next.Run.LastSavedRound, view.Member.LastSavedRound), reason)
}

func (d *lossDetector) reportLoss(ctx context.Context) error {
	run := d.store.getState().Run
	if run.UnreportedLoss == nil {
		return nil
	}
	if err := d.cluster.ReportStateLoss(ctx, run.ID, *run.UnreportedLoss); err != nil {
		return fmt.Errorf("report state loss: %w", err)
	}
	return d.store.changeState("loss_report", func(next *state) []LedgerRecord {
		if next.Run.UnreportedLoss == run.UnreportedLoss {
			next.Run.UnreportedLoss = nil
		}
		return nil
	})
}

// declareLoss commits next without its residual and outbox, and queues the report to the cluster. The marks that next
// adopts are the only evidence of a restore, so the same commit covers the other runs. The caller holds transitionMutex.
func (d *lossDetector) declareLoss(next state, clusterSavedRound uint32, reason string) error {
	missing := d.marks.listMissingMarks()
	if missing != nil {
		next.adoptMarks(missing)
	}
	next.IsRecreated = false
	records := []LedgerRecord{next.Run.dropLostMass(next.Generation, clusterSavedRound, reason)}
	next = d.store.mergeState(next)
	for experiment, run := range next.listRuns() {
		if missing != nil && experiment != d.store.experiment && run.hasTrained() {
			records, run.Task = append(records, run.dropLostMass(next.Generation, run.LastSavedRound, reason)), nil
			next.setRun(experiment, run)
		}
	}
	d.store.logger.Error("state loss: the residual is declared lost and restarts at zero; saved updates are not affected", "reason", reason)
	return d.store.commitDirectory("loss", next, records...)
}

func (r *runState) dropLostMass(generation uint64, clusterSavedRound uint32, reason string) LedgerRecord {
	r.UnreportedLoss = &protocol.StateLoss{LocalSavedRound: r.LastSavedRound, ClusterSavedRound: clusterSavedRound, Generation: generation}
	r.ClearMass()
	r.Residual, r.LastSavedRound = nil, clusterSavedRound
	r.StateLossCount, r.LossGeneration = r.StateLossCount+1, generation
	return LedgerRecord{Event: EventLost, Run: r.ID, Round: clusterSavedRound, Reason: reason}
}

// An update or a mark that the agent sent before its directory was restored can be committed after the restored agent has
// declared the loss. That evidence is no further loss.

// isLossDeclared reports whether the last declared loss covers missingMarks: no run has accepted a delta since,
// and no copy has had one confirmed, which would have left a mark of a later generation.
func (s *state) isLossDeclared(missingMarks []protocol.StateMark) bool {
	return s.Run.LossGeneration > 0 && s.Run.LossGeneration == s.Generation &&
		!slices.ContainsFunc(missingMarks, func(mark protocol.StateMark) bool { return mark.Generation > s.Generation })
}

// extendLoss commits next with the evidence for which isLossDeclared holds. The caller holds transitionMutex.
func (d *lossDetector) extendLoss(next state, view *timedView, missingMarks []protocol.StateMark, reason string) error {
	if missingMarks != nil {
		next.adoptMarks(missingMarks)
	}
	run := &next.Run
	run.LastSavedRound, run.LossGeneration = max(run.LastSavedRound, view.Member.LastSavedRound), next.Generation
	return d.store.commitState("loss", next, LedgerRecord{Event: EventLost, Run: run.ID, Round: run.LastSavedRound, Reason: reason, IsRepeated: true})
}

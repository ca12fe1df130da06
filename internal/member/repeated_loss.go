package member

import (
	"slices"

	"sparsemerge/internal/format/protocol"
)

// An update or a mark that the agent sent before its directory was restored can be committed after the restored agent has
// declared the loss. That evidence is no further loss.

// isLossDeclared reports whether the last declared loss covers view and missingMarks: the state has accepted no delta since,
// and no copy has had one confirmed, which would have left a mark of a later generation.
func (s *state) isLossDeclared(view *timedView, missingMarks []protocol.StateMark) bool {
	return view.Member.StateMark != nil && s.Run.LossGeneration > 0 && s.Run.LossGeneration == s.Generation &&
		!slices.ContainsFunc(missingMarks, func(mark protocol.StateMark) bool { return mark.Generation > s.Generation })
}

// extendLoss commits next with the evidence for which isLossDeclared holds. The caller holds transitionMutex.
func (a *agent) extendLoss(next state, view *timedView, missingMarks []protocol.StateMark, reason string) error {
	if missingMarks != nil {
		next.adoptMarks(missingMarks)
	}
	run := &next.Run
	run.LastSavedRound, run.LossGeneration = max(run.LastSavedRound, view.Member.LastSavedRound), next.Generation
	return a.commitState("loss", next, LedgerRecord{Event: EventLost, Run: run.ID, Round: run.LastSavedRound, Reason: reason, IsRepeated: true})
}

package round

import (
	"fmt"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/comparison"
)

// FinalVote is the progress of the vote on a finished run.
type FinalVote struct {
	// IsNominationClosed holds once voters ask for their candidates, after which none would evaluate another nominee.
	IsNominationClosed bool     `json:"is_nomination_closed,omitzero"`
	Wait               VoteWait `json:"wait,omitzero"`
	// Renewers are the voters whose reports have made an undecided result pending again.
	Renewers MemberSet `json:"renewers,omitempty"`
}

// VoteWait has the times of the wait for the votes, so that neither an outage nor a renewal restarts it.
type VoteWait struct {
	Elapsed time.Duration `json:"elapsed,omitzero"`
	// LastExpected is the value of Elapsed at which a further vote was last expected.
	LastExpected time.Duration `json:"last_expected,omitzero"`
	// IsExpired is true once Elapsed has reached its limit.
	IsExpired bool `json:"is_expired,omitzero"`
}

// renewWait follows a voter's report, because the others may be about to report too.
func (e *Evaluation) renewWait(member uint32) {
	if vote := &e.FinalVote; e.Result != nil && e.Result.IsUndecided && !vote.Wait.IsExpired && !vote.Renewers.HasMember(member) {
		e.Result, vote.Wait.LastExpected = nil, vote.Wait.Elapsed
		vote.Renewers.AddMember(member)
	}
}

// GetResult returns the recorded result. Without one, an active run has its confirmed version unless a newer one is the
// best, and any other trained run is undecided.
func (r *Run) GetResult() protocol.RunResult {
	e, selection := &r.Evaluation, r.Evaluation.GetSelection()
	result := protocol.RunResult{Version: selection.ConfirmedVersion, LastVersion: r.GetVersion()}
	switch {
	case r.HasResult() || (r.IsArchived && e.Result != nil):
		result = *e.Result
	case r.TrainedRoundCount == 0:
		result.Version = result.LastVersion
	default:
		if selection.BestVersion > selection.ConfirmedVersion {
			result.UnconfirmedVersion = selection.BestVersion
		}
		result.IsUndecided = e.Selection == nil || r.Ending != "" || result.UnconfirmedVersion > 0
		result.IsLastUnconfirmed = result.Version != result.LastVersion
	}
	result.IsPublic = r.Settings.Privacy.IsRequired() && r.TrainedRoundCount > 0 && !result.IsUndecided
	result.IsInherited = !result.IsUndecided && e.StartVersion > 0 && min(result.Version, r.findLastTrainedVersion()) <= e.StartVersion
	return result
}

// FindCandidate returns a version that member must evaluate in order to vote.
func (r *Run) FindCandidate(member uint32) (version uint32, isMissing bool) {
	switch {
	case r.HasResult():
		return 0, false
	case r.Ending == protocol.RunFinished:
		return r.GetComparison().FindFinalCandidate(member)
	}
	return r.GetComparison().FindCandidate(member)
}

// HasResult reports whether a version is recorded as the result. Only an extension of the run changes it.
func (r *Run) HasResult() bool {
	return r.Evaluation.Result != nil && !r.Evaluation.Result.IsUndecided
}

// IsResultPending reports whether the run has finished and has no recorded result, not even an undecided one.
func (r *Run) IsResultPending() bool {
	return !r.IsArchived && r.Ending == protocol.RunFinished && r.Evaluation.Result == nil
}

// RecordSelection records what package policy has selected from the reports. A zero field changes nothing.
type RecordSelection struct {
	Run protocol.RunID `json:"run"`
	// Revision and LastVersion are those of the run at the planning.
	Revision    uint64                   `json:"revision"`
	LastVersion uint32                   `json:"last_version"`
	Selection   *comparison.Selection    `json:"selection,omitempty"`
	Pause       *protocol.LossRegression `json:"pause,omitempty"`
	// The remaining fields apply only to a finished run. IsDecided makes the confirmed version the result.
	ClosesNomination bool     `json:"closes_nomination,omitzero"`
	IsDecided        bool     `json:"is_decided,omitzero"`
	IsUndecided      bool     `json:"is_undecided,omitzero"`
	Wait             VoteWait `json:"wait,omitzero"`
}

// computeDecision ignores a command that an entry after its planning has outdated.
func (c *RecordSelection) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.IsArchived || run.Ending == protocol.RunRestored || run.HasResult() || c.Revision != run.Evaluation.Revision {
		return decision{}, err
	}
	e, vote := &run.Evaluation, &run.Evaluation.FinalVote
	isFinal := run.Ending == protocol.RunFinished && c.LastVersion == run.GetVersion()
	isValid := c.Selection != nil && run.IsRetained(c.Selection.BestVersion) && run.IsRetained(c.Selection.ConfirmedVersion)
	selects := isValid && (e.Selection == nil || *c.Selection != *e.Selection)
	pauses := c.Pause != nil && c.Pause.Version > e.LastPauseVersion && !run.Paused && run.Ending == ""
	closes := isFinal && c.ClosesNomination && !vote.IsNominationClosed
	decides := isFinal && c.IsDecided && (isValid || c.Selection == nil)
	waits := isFinal && e.Result == nil && c.Wait.Elapsed > vote.Wait.Elapsed
	timesOut := isFinal && e.Result == nil && c.IsUndecided
	if !selects && !pauses && !closes && !decides && !waits && !timesOut {
		return decision{}, nil
	}
	return newEffect(func(log auditor) {
		if selects {
			e.Selection = new(*c.Selection)
		}
		if pauses {
			run.Paused, e.LastPauseVersion = true, c.Pause.Version
			log(protocol.AuditRecord{Event: protocol.EventRunPausedByLoss, Run: run.ID, Round: c.Pause.Version, Detail: c.Pause.FormatCause()})
		}
		if vote.IsNominationClosed = vote.IsNominationClosed || closes; waits {
			vote.Wait = VoteWait{Elapsed: c.Wait.Elapsed, LastExpected: max(c.Wait.LastExpected, vote.Wait.LastExpected), IsExpired: c.Wait.IsExpired}
		}
		if decides || timesOut {
			run.recordResult(decides, log)
		}
		if selects || closes || decides || timesOut {
			e.Revision++
		}
	}), nil
}

func (r *Run) recordResult(isDecided bool, log auditor) {
	result, detail := protocol.RunResult{LastVersion: r.GetVersion(), IsUndecided: !isDecided}, "undecided"
	if isDecided {
		if result.Version = r.Evaluation.GetSelection().ConfirmedVersion; r.findLastTrainedVersion() <= r.Evaluation.StartVersion {
			result.Version = result.LastVersion
		}
		detail = fmt.Sprintf("version %d", result.Version)
	}
	r.Evaluation.Result = &result
	log(protocol.AuditRecord{Event: protocol.EventResultRecorded, Run: r.ID, Round: result.LastVersion, Detail: detail})
}

// IsRetained reports whether version can be downloaded.
func (r *Run) IsRetained(version uint32) bool {
	_, err := r.PlanDownload(version, nil)
	return err == nil
}

// getRegression returns nil unless most voters find their newest evaluated version clearly worse than the best.
func (r *Run) getRegression() *protocol.LossRegression {
	regression := r.GetComparison().FindWarning()
	if regression != nil {
		regression.CausedPause = r.Evaluation.LastPauseVersion > regression.ReferenceVersion
	}
	return regression
}

package format6

import (
	"fmt"

	"sparsemerge/internal/format/protocol"
)

// GetResult returns the recorded result. Without one, an active run has its best version, and any other trained run is undecided.
func (r *Run) GetResult() protocol.RunResult {
	e := &r.Evaluation
	result := protocol.RunResult{Version: e.getFallbackVersion(), LastVersion: r.GetVersion()}
	switch {
	case e.Result != nil:
		result = *e.Result
	case r.TrainedRoundCount == 0:
		result.Version = result.LastVersion
	default:
		result.IsUndecided = e.BestVersion == nil || r.Ending != ""
		result.IsLastUnconfirmed = result.Version != result.LastVersion
	}
	result.IsPublic = r.Settings.Privacy.IsRequired() && r.TrainedRoundCount > 0 && !result.IsUndecided
	return result
}

// HasResult reports whether a version is recorded as the result. Only an extension of the run changes it.
func (r *Run) HasResult() bool {
	return r.Evaluation.Result != nil && !r.Evaluation.Result.IsUndecided
}

// IsResultPending reports whether the run has finished and has no recorded result, not even an undecided one.
func (r *Run) IsResultPending() bool {
	return !r.IsArchived && r.Ending == protocol.RunFinished && r.Evaluation.Result == nil
}

// RecordSelection records what policy.PlanSelection has selected from the reports. A nil field changes nothing.
type RecordSelection struct {
	Run         protocol.RunID           `json:"run"`
	BestVersion *uint32                  `json:"best_version,omitempty"`
	Pause       *protocol.LossRegression `json:"pause,omitempty"`
	Result      *protocol.RunResult      `json:"result,omitempty"`
}

// computeDecision ignores each field that an entry after its planning has outdated.
func (c *RecordSelection) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.IsArchived || run.Ending == protocol.RunRestored || run.HasResult() {
		return decision{}, err
	}
	e := &run.Evaluation
	setsBest := c.BestVersion != nil && (e.BestVersion == nil || *c.BestVersion > *e.BestVersion) && run.isRetained(*c.BestVersion)
	pauses := c.Pause != nil && c.Pause.Version > e.LastPauseVersion && !run.Paused && run.Ending == ""
	setsResult := c.Result != nil && run.Ending == protocol.RunFinished && c.Result.LastVersion == run.GetVersion() &&
		(e.Result == nil || !c.Result.IsUndecided)
	if !setsBest && !pauses && !setsResult {
		return decision{}, nil
	}
	return newEffect(func(log auditor) {
		if setsBest {
			e.BestVersion = new(*c.BestVersion)
		}
		if pauses {
			run.Paused, e.LastPauseVersion = true, c.Pause.Version
			log(protocol.AuditRecord{Event: protocol.EventRunPausedByLoss, Run: run.ID, Round: c.Pause.Version, Detail: c.Pause.FormatCause()})
		}
		if setsResult {
			e.Result = new(*c.Result)
			detail := fmt.Sprintf("version %d", c.Result.Version)
			if c.Result.IsUndecided {
				detail = "undecided"
			}
			log(protocol.AuditRecord{Event: protocol.EventResultRecorded, Run: run.ID, Round: c.Result.LastVersion, Detail: detail})
		}
		if e.Result != nil && e.Result.IsUndecided {
			e.Result.Version = e.getFallbackVersion()
		}
	}), nil
}

func (r *Run) isRetained(version uint32) bool {
	_, err := r.PlanDownload(version, nil)
	return err == nil
}

package legacy

import (
	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/protocol"
)

// UpdateRun replaces the settings of a run from the next round on. It reopens a run that has reached its rounds or its duration.
type UpdateRun format6.UpdateRun

func (c *UpdateRun) executeOn(s *State, log auditor) outcome {
	run, settings := s.findRun(c.Run), c.Update.Settings
	if run != nil && run.Settings == settings {
		return outcomeUnchanged
	}
	if run == nil || run != s.GetLastRun() || c.Update.Previous != run.Settings || !run.allowsSettings(settings) {
		return outcomeRefused
	}
	if s.HasFormat(ResultFormatVersion) && (!s.allowsMinimum(run, settings) || run.exceedsPrivacyBudget(settings)) {
		return outcomeRefused
	}
	firstRound := run.GetVersion() + 1
	if run.Round != nil {
		firstRound++
	}
	for _, change := range format6.ListSettingChanges(run.Settings, settings) {
		log(protocol.AuditRecord{Event: protocol.EventRunUpdated, Run: run.ID, Round: firstRound, Detail: change})
	}
	if !settings.Screening && s.HasFormat(ResultFormatVersion) {
		s.endScreening(run, log)
	}
	if settings.Learning != run.Settings.Learning {
		run.LastGain = 0
	}
	if settings.DurationSeconds != run.Settings.DurationSeconds {
		run.PlannedRoundCount = 0
	}
	run.Settings, run.Ending, run.Losses.Result = settings, "", nil
	run.SettingsRevision++
	return outcomeApplied
}

func (r *Run) allowsSettings(settings protocol.RunSettings) bool {
	isComplete, trainedSeconds := r.Ending == protocol.RunFinished && r.IsComplete(), r.TrainedTime.Seconds()
	if isComplete { // The last round may have ended shortly before the duration.
		trainedSeconds = max(trainedSeconds, r.Settings.DurationSeconds)
	}
	isTooShort := (settings.DurationSeconds > 0 && settings.DurationSeconds <= trainedSeconds) || (settings.DurationSeconds == 0 && settings.Rounds <= r.TrainedRoundCount)
	lowersMinimum := settings.GetLeastUpdateCount() < r.Settings.GetLeastUpdateCount() && r.hasSavedUpdates()
	return !r.IsStopped && (r.Ending == "" || isComplete) && settings.Privacy == r.Settings.Privacy && !isTooShort && !lowersMinimum
}

// allowsMinimum reports whether the minimum_updates that settings give is at least the present one, and can be reached.
func (s *State) allowsMinimum(run *Run, settings protocol.RunSettings) bool {
	memberCount := s.countRunMembers(run)
	_, previous := run.Settings.ComputeQuorum(memberCount)
	_, next := settings.ComputeQuorum(memberCount)
	return !run.hasSavedUpdates() || (next >= previous && next <= max(previous, memberCount))
}

// countRunMembers includes the suspended members.
func (s *State) countRunMembers(run *Run) (count int) {
	for _, member := range s.Members {
		if run.AdmitsMember(member) || member.State == protocol.MemberSuspended {
			count++
		}
	}
	return count
}

// exceedsPrivacyBudget reports whether settings add rounds after the one for which the members spend the rest of the budget.
func (r *Run) exceedsPrivacyBudget(settings protocol.RunSettings) bool {
	hasSameLength := settings.DurationSeconds == r.Settings.DurationSeconds && (settings.DurationSeconds > 0 || settings.Rounds == r.Settings.Rounds)
	return settings.Privacy.IsRequired() && r.hasOpenedLastRound() && !hasSameLength
}

func (r *Run) hasSavedUpdates() bool {
	return r.TrainedRoundCount > 0 || (r.Round != nil && len(r.Round.Saved) > 0)
}

// hasOpenedLastRound is also true while a last round that closed empty awaits its repetition.
func (r *Run) hasOpenedLastRound() bool {
	if r.Round != nil {
		return r.Round.Descriptor.RemainingRounds == 1
	}
	wasRoundEmpty := r.LastPublication != nil && r.LastPublication.SavedCount == 0
	return r.IsComplete() || (wasRoundEmpty && r.PlannedRoundCount == r.TrainedRoundCount+1)
}

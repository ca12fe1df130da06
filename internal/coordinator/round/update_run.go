package round

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"strings"

	"sparsemerge/internal/format/protocol"
)

const alternative = "export the adapter and create a new run from it"

// UpdateRun replaces the settings of a run from the next round on. It reopens a run that has reached its rounds or its duration,
// unless only the retention changes, which a stopped or restored run accepts too.
type UpdateRun struct {
	Run    protocol.RunID     `json:"run"`
	Update protocol.RunUpdate `json:"update"`
}

func (c *UpdateRun) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	if err != nil || run.Settings == c.Update.Settings {
		return decision{}, err
	}
	if run.IsArchived {
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "cannot update run %q, because a later run exists", run.Name)
	}
	withRetention := run.Settings
	withRetention.PayloadRetention, withRetention.VersionRetention = c.Update.Settings.PayloadRetention, c.Update.Settings.VersionRetention
	keepsEnding := run.Ending != "" && c.Update == protocol.RunUpdate{Previous: run.Settings, Settings: withRetention}
	if !keepsEnding {
		if err := cmp.Or(run.checkUpdate(c.Update), s.checkMinimum(run, c.Update.Settings), s.checkPrivateExtension(run, c.Update.Settings)); err != nil {
			return decision{}, err
		}
	}
	return newEffect(func(log auditor) {
		firstRound := run.GetVersion() + 1
		if run.Round != nil {
			firstRound++
		}
		for _, change := range ListSettingChanges(run.Settings, c.Update.Settings) {
			log(protocol.AuditRecord{Event: protocol.EventRunUpdated, Run: run.ID, Round: firstRound, Detail: change})
		}
		if !c.Update.Settings.Screening {
			s.endScreening(run, log)
		}
		if c.Update.Settings.DurationSeconds != run.Settings.DurationSeconds {
			run.PlannedRoundCount = 0
		}
		if c.Update.Settings.DeadlineSeconds > run.Settings.DeadlineSeconds { // Silent members may meet the new deadline.
			for member := range run.Participants {
				run.changeParticipant(member, func(participant *Participant) { participant.MissedDeadlineCount = 0 })
			}
		}
		if run.Settings = c.Update.Settings; !keepsEnding {
			run.Ending, run.Evaluation.Result = "", nil
			run.SettingsRevision++
		}
		run.applyRetention() // Full disks take no publication.
	}), nil
}

func (r *Run) checkUpdate(update protocol.RunUpdate) error {
	settings := update.Settings
	isComplete := r.Ending == protocol.RunFinished && r.IsComplete()
	trainedSeconds := r.TrainedTime.Seconds()
	if isComplete { // The last round may have ended shortly before the duration.
		trainedSeconds = max(trainedSeconds, r.Settings.DurationSeconds)
	}
	switch {
	case r.IsStopped || (r.Ending != "" && !isComplete):
		return protocol.NewRefusal(protocol.CodeConflict, "cannot update run %q, which was stopped or restored from a backup; %s", r.Name, alternative)
	case update.Previous != r.Settings:
		return protocol.NewRefusal(protocol.CodeConflict, "the settings of run %q have changed since they were read; repeat the command", r.Name)
	case settings.Privacy != r.Settings.Privacy:
		// A stricter value would claim a guarantee that the earlier rounds did not give.
		return protocol.NewRefusal(protocol.CodeConflict, "privacy.epsilon and privacy.delta cannot change during a run; %s", alternative)
	case settings.GetLeastUpdateCount() < r.Settings.GetLeastUpdateCount() && r.hasSavedUpdates():
		return refuseLowerMinimum(r.Settings.GetLeastUpdateCount(), settings.GetLeastUpdateCount(), alternative)
	case settings.DurationSeconds > 0 && settings.DurationSeconds <= trainedSeconds:
		return protocol.NewRefusal(protocol.CodeConflict, "duration_seconds is %g, expected more than the %g that run %q has trained", settings.DurationSeconds, math.Ceil(trainedSeconds), r.Name)
	case settings.DurationSeconds == 0 && settings.Rounds <= r.TrainedRoundCount:
		return protocol.NewRefusal(protocol.CodeConflict, "rounds is %d, expected more than the %d that run %q has trained", settings.Rounds, r.TrainedRoundCount, r.Name)
	}
	return nil
}

func (r *Run) hasSavedUpdates() bool {
	return r.TrainedRoundCount > 0 || (r.Round != nil && len(r.Round.Saved) > 0)
}

// checkMinimum compares the minimum_updates that settings give for the run's members with the present one.
func (s *State) checkMinimum(run *Run, settings protocol.RunSettings) error {
	if !run.hasSavedUpdates() {
		return nil
	}
	availableCount, suspendedCount := len(s.ListRunMembers(run)), 0
	for _, member := range s.Members { // These may become members of the run.
		if member.State == protocol.MemberSuspended && run.IncludesMember(member.ID) {
			suspendedCount++
		} else if member.State == protocol.MemberActive && run.Participants[member.ID].IsJoining {
			availableCount++
		}
	}
	memberCount := availableCount + suspendedCount
	_, previous := run.Settings.ComputeQuorum(memberCount)
	switch _, next := settings.ComputeQuorum(memberCount); {
	case next < previous && settings.MinimumUpdates == 0:
		return refuseLowerMinimum(previous, next, fmt.Sprintf("also set minimum_updates=%d", previous))
	case next < previous:
		return refuseLowerMinimum(previous, next, alternative)
	case next > max(previous, memberCount):
		return protocol.NewRefusal(protocol.CodeConflict, "minimum_updates is %d, expected at most the %d members of run %q, because it cannot be lowered again",
			next, memberCount, run.Name)
	case settings.MinimumUpdates > max(previous, availableCount):
		return protocol.NewRefusal(protocol.CodeConflict, "minimum_updates is %d, expected at most the %d members that are not suspended, because it cannot be lowered again",
			settings.MinimumUpdates, availableCount)
	}
	return nil
}

// checkPrivateExtension refuses further rounds after the one for which the members spend the rest of the run's budget.
func (s *State) checkPrivateExtension(run *Run, settings protocol.RunSettings) error {
	hasSameLength := settings.DurationSeconds == run.Settings.DurationSeconds && (settings.DurationSeconds > 0 || settings.Rounds == run.Settings.Rounds)
	if !settings.Privacy.IsRequired() || !run.hasOpenedLastRound() || hasSameLength {
		return nil
	}
	return protocol.NewRefusal(protocol.CodeConflict,
		"cannot extend run %q, because its last round uses up privacy.epsilon; `sparsemerge run continue --run %s` starts a run with a further budget", run.Name, run.ID)
}

// hasOpenedLastRound is also true while a last round that closed empty awaits its repetition.
func (r *Run) hasOpenedLastRound() bool {
	if r.Round != nil {
		return r.Round.Descriptor.RemainingRounds == 1
	}
	return r.IsComplete() || r.RepeatsLastRound()
}

// RepeatsLastRound reports whether the next round replaces an empty one that was announced as the last.
func (r *Run) RepeatsLastRound() bool {
	wasRoundEmpty := r.LastPublication != nil && r.LastPublication.SavedCount == 0
	return wasRoundEmpty && r.PlannedRoundCount == r.TrainedRoundCount+1
}

func refuseLowerMinimum(previous, next int, remedy string) error {
	return protocol.NewRefusal(protocol.CodeConflict, "minimum_updates cannot fall from %d to %d once an update is saved, because members rely on it; %s",
		previous, next, remedy)
}

// ListSettingChanges describes each setting that differs, by its TOML key.
func ListSettingChanges(previous, next protocol.RunSettings) []string {
	return listChanges("", reflect.ValueOf(previous), reflect.ValueOf(next))
}

func listChanges(prefix string, previous, next reflect.Value) (changes []string) {
	for field := range previous.Type().Fields() {
		key, _, _ := strings.Cut(prefix+field.Tag.Get("toml"), ",")
		previousValue, nextValue := previous.FieldByIndex(field.Index), next.FieldByIndex(field.Index)
		if field.Type.Kind() == reflect.Struct {
			changes = append(changes, listChanges(key+".", previousValue, nextValue)...)
		} else if !previousValue.Equal(nextValue) {
			changes = append(changes, fmt.Sprintf("%s from %v to %v", key, previousValue, nextValue))
		}
	}
	return changes
}

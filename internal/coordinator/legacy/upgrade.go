package legacy

import (
	"cmp"

	"sparsemerge/internal/format/protocol"
)

// Format versions of snapshots and commands. While the state has an earlier release's version, every command has exactly
// that release's effect.
const (
	// BaseFormatVersion is that of release 0.1.0.
	BaseFormatVersion = 1
	// ReservationFormatVersion is that of release 0.2.0.
	ReservationFormatVersion = 2
	// StateMarkFormatVersion is that of release 0.3.0.
	StateMarkFormatVersion = 3
	// PolicyFormatVersion is that of release 0.4.0, whose log records the leader's decisions about each round.
	PolicyFormatVersion = 4
	// ResultFormatVersion is that of release 0.5.0.
	ResultFormatVersion = 5
	// FormatVersion is the newest that this package applies.
	FormatVersion = ResultFormatVersion
)

// HasFormat reports whether the state follows the rules of version.
func (s *State) HasFormat(version int) bool {
	return s.FormatVersion >= version
}

// upgradeFormat raises the state to version. An open round keeps its roster, weights and reservations.
func (s *State) upgradeFormat(version int) {
	// Release 0.2.0 repeats this migration when it restores a backup of its own format.
	needsMigration := !s.HasFormat(ReservationFormatVersion) || version == ReservationFormatVersion
	derivesMinimum, hasVotes := s.HasFormat(PolicyFormatVersion), s.HasFormat(ResultFormatVersion)
	if s.FormatVersion = version; needsMigration {
		s.upgradeScreening()
	}
	for _, run := range s.Runs {
		if !s.HasFormat(PolicyFormatVersion) {
			run.Settings.MinimumUpdates = max(1, run.Settings.MinimumUpdates)
		} else if !derivesMinimum {
			s.upgradeSettings(run)
		}
		if run == s.GetLastRun() && s.HasFormat(ResultFormatVersion) && !hasVotes {
			s.startVotes(run)
			if !run.Settings.Screening { // Earlier releases kept the weight limits when screening was turned off.
				run.Screening.State = ScreeningState{}
			}
		} else if run.Losses.Votes == nil {
			// Up to 0.2.0, the trend did not record that the last version is clearly worse.
			if s.HasFormat(ResultFormatVersion) && run.Losses.Trend.Revision == 0 && run.Losses.Result == nil {
				if tally := run.convertTrend(); tally.Rejection != nil {
					run.Losses.Result = tally.BestVersion
				}
			}
			s.upgradeTrend(&run.Losses)
		}
	}
}

// upgradeSettings replaces the earlier defaults of minimum_updates and weight_cap_ratio. A roster that is too small for
// the derived minimum gets one that it can reach, because the operator cannot lower it once an update is saved.
func (s *State) upgradeSettings(run *Run) {
	const previousDefaultMinimum = 3
	settings, rosterCount, excludedCount := &run.Settings, s.countRunMembers(run), 0
	for _, member := range s.Members {
		// A suspension by screening ends by itself, but the operator's may be permanent.
		if member.State == protocol.MemberSuspended && member.SuspensionEnd == 0 && s.HasFormat(ResultFormatVersion) {
			excludedCount++
		}
	}
	// Only a run of BaseFormatVersion has no privacy.delta. An earlier upgrade has raised its minimum_updates from 0 to 1.
	if settings.Privacy.Delta == 0 && settings.MinimumUpdates <= 1 {
		settings.MinimumUpdates, settings.WeightCapRatio = 0, cmp.Or(settings.WeightCapRatio, 1)
		if run.TrainedRoundCount > 0 || run.Round != nil {
			settings.MinimumUpdates = min(previousDefaultMinimum, rosterCount)
		}
	}
	if settings.MinimumUpdates == previousDefaultMinimum && rosterCount >= protocol.LeastDerivedRoster && rosterCount-excludedCount >= protocol.LeastDerivedMinimum {
		settings.MinimumUpdates = 0
	}
}

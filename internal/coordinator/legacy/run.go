package legacy

import (
	"time"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/coordinator/legacy/regression"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// Run is one fine-tune.
type Run struct {
	ID             protocol.RunID       `json:"id"`
	Name           string               `json:"name"`
	Settings       protocol.RunSettings `json:"settings"`
	ParameterCount int                  `json:"parameter_count"`
	Specification  digest.Digest        `json:"specification"`
	// CoordinateMap is the blob that the specification names, or zero.
	CoordinateMap     digest.Digest `json:"coordinate_map,omitzero"`
	CoordinateMapSize int64         `json:"coordinate_map_size,omitzero"`
	// SettingsRevision counts the updates of Settings.
	SettingsRevision uint32 `json:"settings_revision,omitzero"`

	Paused bool `json:"paused,omitempty"`
	// Ending is empty, RunStopping, RunFinished or RunRestored.
	Ending protocol.RunState `json:"ending,omitempty"`
	// IsStopped is true once the operator has stopped the run, even if it was complete.
	IsStopped bool `json:"is_stopped,omitzero"`
	// Round is the open or closed round that follows the newest version, or nil.
	Round *Round `json:"round,omitempty"`

	// Manifests holds the digest of the signed manifest of every version, indexed by version.
	Manifests         []digest.Digest       `json:"manifests"`
	TrainedRoundCount int                   `json:"trained_round_count"`
	LastPublication   *protocol.Publication `json:"last_publication,omitempty"`
	Retained          format6.Retained      `json:"retained"`

	Participants map[uint32]Participant `json:"participants"`
	Recipe       Recipe                 `json:"recipe"`
	Screening    Screening              `json:"screening"`
	Losses       Losses                 `json:"losses"`
	// LastGain is written only by the logs of formats 2 and 3, and nothing reads it.
	LastGain float64 `json:"last_gain,omitzero"`

	// TrainedTime is the total time of the trained rounds, and RecentRoundTimes has the times of the last ones.
	TrainedTime      time.Duration   `json:"trained_time,omitzero"`
	RecentRoundTimes []time.Duration `json:"recent_round_times,omitempty"`
	// PlannedRoundCount is the total that the last descriptor announced, or 0 if none has since the duration was set.
	PlannedRoundCount int `json:"planned_round_count,omitzero"`
	// CoarseRoundCount counts the rounds since the last trained one in which minimum_updates updates arrived.
	CoarseRoundCount int `json:"coarse_round_count,omitzero"`
	// ExemptMembers are the limited members whose updates arrived in the last round, if that was such a round.
	ExemptMembers []uint32 `json:"exempt_members,omitzero"`
}

// Participant is what a run remembers about a member.
type Participant struct {
	LastSavedRound      uint32 `json:"last_saved_round,omitempty"`
	SavedCount          int    `json:"saved_count,omitempty"`
	EligibleCount       int    `json:"eligible_count,omitempty"`
	MissedStreak        int    `json:"missed_streak,omitempty"`
	LongestMissedStreak int    `json:"longest_missed_streak,omitempty"`
	// LastExpiredRound is the last round in which the member's reservation expired unused.
	LastExpiredRound uint32 `json:"last_expired_round,omitzero"`
	// LastReservedRound is the last round that opened with a reservation for the member, however that ended.
	LastReservedRound uint32 `json:"last_reserved_round,omitzero"`
	// ExpiredCount counts the reservations that expired since the member's last saved update.
	ExpiredCount int `json:"expired_count,omitzero"`
	// LastSuspensionRound is the last round whose screening suspended the member.
	LastSuspensionRound uint32 `json:"last_suspension_round,omitzero"`
	// IsAbsent is true while the member is out of contact or not ready to train.
	IsAbsent         bool   `json:"is_absent,omitzero"`
	IsWithdrawn      bool   `json:"is_withdrawn,omitzero"`
	WithdrawalReason string `json:"withdrawal_reason,omitzero"`

	// Statistics come from the header of the last saved or pending update.
	Statistics Statistics `json:"statistics,omitzero"`

	StateLossCount int                `json:"state_loss_count,omitempty"`
	LastStateLoss  protocol.StateLoss `json:"last_state_loss,omitzero"`
}

// Statistics are the self-reported values of an update header.
type Statistics struct {
	Magnitude         float32 `json:"magnitude"`
	Norm              float32 `json:"norm"`
	CycleSeconds      float32 `json:"cycle_seconds"`
	VersionDivergence float32 `json:"version_divergence,omitzero"`
	StepSeconds       float32 `json:"step_seconds,omitzero"`
}

// GetVersion returns the newest published version.
func (r *Run) GetVersion() uint32 {
	return uint32(len(r.Manifests) - 1)
}

// IsComplete reports whether the run has trained for its rounds or its duration.
func (r *Run) IsComplete() bool {
	if duration := r.Settings.DurationSeconds; duration > 0 {
		return (r.PlannedRoundCount > 0 && r.TrainedRoundCount >= r.PlannedRoundCount) || r.TrainedTime.Seconds()/duration >= 1
	}
	return r.Settings.Rounds > 0 && r.TrainedRoundCount >= r.Settings.Rounds
}

// GetDeadline returns the longest duration of a round that opens now.
func (r *Run) GetDeadline() time.Duration {
	return protocol.ConvertSeconds(r.Settings.DeadlineSeconds)
}

func (r *Run) changeParticipant(member uint32, change func(participant *Participant)) {
	participant := r.Participants[member]
	change(&participant)
	r.Participants[member] = participant
}

func (r *Run) markFinished(log auditor) {
	r.Ending = protocol.RunFinished
	log(protocol.AuditRecord{Event: protocol.EventRunFinished, Run: r.ID, Round: r.GetVersion()})
}

// CreateRun starts a run at version 0.
type CreateRun struct {
	Request           protocol.RunRequest `json:"request"`
	ParameterCount    int                 `json:"parameter_count"`
	CheckpointSize    int64               `json:"checkpoint_size"`
	Manifest          digest.Digest       `json:"manifest"`
	Recipe            Recipe              `json:"recipe"`
	CoordinateMap     digest.Digest       `json:"coordinate_map,omitzero"`
	CoordinateMapSize int64               `json:"coordinate_map_size,omitzero"`
	// SourceManifest is the manifest of the previous run's result if version 0 equals that, and otherwise zero.
	SourceManifest digest.Digest `json:"source_manifest,omitzero"`
}

func (c *CreateRun) executeOn(s *State, log auditor) outcome {
	previous := s.GetLastRun()
	hasEnded := previous == nil || previous.Ending == protocol.RunFinished || previous.Ending == protocol.RunRestored
	if s.findRun(c.Request.Run) != nil || !hasEnded || (previous != nil && s.HasFormat(ResultFormatVersion) && s.IsResultPending(previous)) {
		return outcomeRefused
	}
	var baselines map[uint32]regression.Baseline
	if previous != nil {
		baselines = previous.collectResultBaselines(c.SourceManifest)
		previous.archiveRun()
	}
	s.observeRunCreation(log)
	s.Runs = append(s.Runs, &Run{
		ID: c.Request.Run, Name: c.Request.Name, Settings: c.Request.Settings,
		ParameterCount: c.ParameterCount, Specification: c.Request.Specification, Recipe: c.Recipe,
		CoordinateMap: c.CoordinateMap, CoordinateMapSize: c.CoordinateMapSize,
		Manifests:    []digest.Digest{c.Manifest},
		Retained:     format6.NewRetained(protocol.BlobReference{Digest: c.Request.Checkpoint, Size: c.CheckpointSize}, protocol.BlobReference{}),
		Participants: map[uint32]Participant{},
		Losses:       Losses{Reports: map[uint32]reports{}},
	})
	if s.HasFormat(ResultFormatVersion) {
		s.startVotes(s.GetLastRun())
		votes := s.GetLastRun().Losses.Votes
		votes.Tally.InitialBaselines = baselines
		votes.Tally = votes.Tally.RemoveMembers(votes.Voters)
	} else {
		s.upgradeTrend(&s.GetLastRun().Losses)
	}
	log(protocol.AuditRecord{Event: protocol.EventRunCreated, Run: c.Request.Run, Detail: c.Request.Name})
	return outcomeApplied
}

// ControlRun is an operator action on a run.
type ControlRun format6.ControlRun

func (c *ControlRun) executeOn(s *State, log auditor) outcome {
	run, isStop := s.findRun(c.Run), c.Action == protocol.ActionStop
	if run == nil || (!isStop && (run.Ending != "" || (c.Action != protocol.ActionPause && c.Action != protocol.ActionResume))) {
		return outcomeRefused
	}
	if run.Ending != "" && (run.IsStopped || !s.HasFormat(ResultFormatVersion)) {
		return outcomeUnchanged
	}
	log(protocol.AuditRecord{Event: protocol.EventRunControlled, Run: run.ID, Detail: string(c.Action)})
	run.IsStopped = isStop && s.HasFormat(ResultFormatVersion)
	switch {
	case !isStop:
		run.Paused = c.Action == protocol.ActionPause
	case run.Ending != "":
	case run.Round == nil:
		run.markFinished(log)
	default:
		// Saved updates must be merged, so the run finishes with the publication of this round.
		run.Ending, run.Round.Closed = protocol.RunStopping, true
	}
	return outcomeApplied
}

package round

import (
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

// Run is one fine-tune.
type Run struct {
	ID             protocol.RunID       `json:"id"`
	Name           string               `json:"name"`
	Settings       protocol.RunSettings `json:"settings"`
	ParameterCount int                  `json:"parameter_count"`
	Specification  digest.Digest        `json:"specification"`
	// Experiment is Name for an experiment, and empty for a production run. At most one run with each value is not archived.
	Experiment string `json:"experiment,omitzero"`
	// Members are those that may take part and download. It is nil for all members, also those who join later.
	Members MemberSet `json:"members,omitempty"`
	// IsMasked hides the run in key epochs. A run from before release 0.7.0 is not, because its members may be unable to unmask it.
	IsMasked bool `json:"is_masked,omitzero"`
	// IsArchived is true once the run is replaced. It then keeps only its manifests, its result, and its last and best versions.
	IsArchived bool `json:"is_archived,omitzero"`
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

	// ArchivedManifests holds the signed manifests of the oldest versions, and Manifests the digests of all later ones.
	ArchivedManifests []ManifestBlob        `json:"archived_manifests,omitempty"`
	Manifests         []digest.Digest       `json:"manifests"`
	TrainedRoundCount int                   `json:"trained_round_count"`
	LastPublication   *protocol.Publication `json:"last_publication,omitempty"`
	// LastMerge is the newest publication that has updates.
	LastMerge *protocol.Publication `json:"last_merge,omitempty"`
	Retained  Retained              `json:"retained"`

	Participants map[uint32]Participant `json:"participants"`
	Recipe       recipe.State           `json:"recipe"`
	Screening    Screening              `json:"screening"`
	Evaluation   Evaluation             `json:"evaluation"`
	TaskRecords  map[uint32]TaskRecord  `json:"task_records,omitempty"`
	Activity     Activity               `json:"activity,omitzero"`
	// Contributions take the place of Participants in a replaced run, for as long as that keeps its weights.
	Contributions map[uint32]Contribution `json:"contributions,omitempty"`

	// TrainedTime is the total time of the trained rounds, and RecentRoundTimes has the times of the last ones.
	TrainedTime      time.Duration   `json:"trained_time,omitzero"`
	RecentRoundTimes []time.Duration `json:"recent_round_times,omitempty"`
	// PlannedRoundCount is the total that the last descriptor announced, or 0 if none has since the duration was set.
	PlannedRoundCount int `json:"planned_round_count,omitzero"`
	// CoarseRoundCount counts the empty rounds in which minimum_updates members without a weight limit sent an update, since the
	// last trained round that needed no refined step.
	CoarseRoundCount int `json:"coarse_round_count,omitzero"`
	// RecentExtraCounts has the further uploaders that each of the last rounds would have needed, indexed by the round modulo its length.
	RecentExtraCounts [16]int   `json:"recent_extra_counts,omitzero"`
	LeadTimes         LeadTimes `json:"lead_times,omitzero"`
}

// Participant is what a run remembers about a member.
type Participant struct {
	LastSavedRound      uint32 `json:"last_saved_round,omitempty"`
	SavedCount          int    `json:"saved_count,omitempty"`
	EligibleCount       int    `json:"eligible_count,omitempty"`
	MissedStreak        int    `json:"missed_streak,omitempty"`
	LongestMissedStreak int    `json:"longest_missed_streak,omitempty"`
	// RecentRounds is that of protocol.MemberActivity.
	RecentRounds string `json:"recent_rounds,omitzero"`
	// TokenCount is the highest protocol.Evaluation.TokenCount that was stored.
	TokenCount uint64 `json:"token_count,omitzero"`
	// LossGain is that of the member's last report that a change of its state has deleted.
	LossGain *float64 `json:"loss_gain,omitempty"`
	// LastTurnRound is the last round in which the member had priority and did not use it.
	LastTurnRound uint32 `json:"last_reserved_round,omitzero"`
	// TimeoutCount counts the rounds since the member's last saved update in which it had priority, and was too late.
	TimeoutCount int `json:"expired_count,omitzero"`
	// ArrivalTime is the part of its round, without Round.IdleTime, after which the member's last update arrived. That of a
	// substitute does not count.
	ArrivalTime time.Duration `json:"arrival_time,omitzero"`
	// IsJoining is true from an enrolment during the run until the member is first ready, or withdraws.
	IsJoining bool `json:"is_joining,omitzero"`
	// AbsentRoundCount counts the rounds that the member has missed since it was last ready, up to offlineRoundCount.
	AbsentRoundCount int `json:"absent_round_count,omitzero"`
	// MissedDeadlineCount counts the rounds since the member's last saved update that have saved others', and waited for it until
	// their deadline although it was ready, up to silentDeadlineCount.
	MissedDeadlineCount int `json:"missed_deadline_count,omitzero"`
	// IsAbsent is true while the member is out of contact or not ready to train.
	IsAbsent         bool   `json:"is_absent,omitzero"`
	IsWithdrawn      bool   `json:"is_withdrawn,omitzero"`
	WithdrawalReason string `json:"withdrawal_reason,omitzero"`
	// IsDeclining is true if the member may end its withdrawal.
	IsDeclining bool `json:"is_declining,omitzero"`
	// HasLegacyDecline is true until the end of a refusal that predates format 7, in which it left the run's members.
	HasLegacyDecline bool `json:"has_legacy_decline,omitzero"`
	// IsAway is true if that withdrawal is an ordinary absence.
	IsAway bool `json:"is_away,omitzero"`
	// Logged counts the audit records that the member has caused since the run's last publication.
	Logged RunLoggedCounts `json:"logged,omitzero"`

	// Statistics come from the header of the last saved or pending update.
	Statistics Statistics `json:"statistics,omitzero"`
	// EstimatedMagnitude is that of the update's round.
	EstimatedMagnitude float64 `json:"estimated_magnitude,omitzero"`

	StateLossCount int                `json:"state_loss_count,omitempty"`
	LastStateLoss  protocol.StateLoss `json:"last_state_loss,omitzero"`
}

// RunLoggedCounts are the quantities behind a member's audit limits in one run.
type RunLoggedCounts struct {
	StateLosses int `json:"state_losses,omitzero"`
	Rejoins     int `json:"rejoins,omitzero"`
}

// Statistics are the self-reported values of an update header.
type Statistics struct {
	Magnitude   float32 `json:"magnitude"`
	Norm        float32 `json:"norm"`
	StepSeconds float32 `json:"step_seconds,omitzero"`
}

// GetState returns the life-cycle state.
func (r *Run) GetState() protocol.RunState {
	switch {
	case r.Ending != "":
		return r.Ending
	case r.Paused:
		return protocol.RunPaused
	case r.Round == nil:
		return protocol.RunWaiting
	}
	return protocol.RunRunning
}

// HasEnded reports whether the run has finished or was restored.
func (r *Run) HasEnded() bool {
	return r.Ending == protocol.RunFinished || r.Ending == protocol.RunRestored
}

// IncludesMember reports whether the operator has made member a part of the run.
func (r *Run) IncludesMember(member uint32) bool {
	return r.Members == nil || r.Members.HasMember(member)
}

// GetTotalRoundCount returns the number of trained rounds after which the run finishes, or 0 if that is unknown.
func (r *Run) GetTotalRoundCount() int {
	if r.Settings.DurationSeconds > 0 {
		return r.PlannedRoundCount
	}
	return r.Settings.Rounds
}

// GetProgress returns the share of the run's duration, or else of its rounds, that is trained.
func (r *Run) GetProgress() float64 {
	switch total := r.GetTotalRoundCount(); {
	case total > 0 && r.TrainedRoundCount >= total:
		return 1
	case r.Settings.DurationSeconds > 0:
		return min(1, r.TrainedTime.Seconds()/r.Settings.DurationSeconds)
	default:
		return float64(r.TrainedRoundCount) / float64(total)
	}
}

// IsComplete reports whether the run has trained for its rounds or its duration.
func (r *Run) IsComplete() bool { return r.GetProgress() == 1 }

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
	r.Ending, r.Evaluation.Result, r.Evaluation.FinalVote = protocol.RunFinished, nil, FinalVote{}
	log(protocol.AuditRecord{Event: protocol.EventRunFinished, Run: r.ID, Round: r.GetVersion()})
}

// ControlRun is an operator action on a run.
type ControlRun struct {
	Run    protocol.RunID     `json:"run"`
	Action protocol.RunAction `json:"action"`
}

func (c *ControlRun) computeDecision(s *State, _ *Command) (decision, error) {
	run, err := s.FindRun(c.Run)
	switch {
	case err != nil:
		return decision{}, err
	case c.Action == protocol.ActionDeleteWeights:
		return run.decideWeightDeletion()
	case c.Action != protocol.ActionPause && c.Action != protocol.ActionResume && c.Action != protocol.ActionStop:
		return decision{}, protocol.NewRefusal(protocol.CodeMalformed, "unknown run action %q", c.Action)
	case run.Ending != "" && c.Action == protocol.ActionStop && run.IsStopped:
		return decision{}, nil
	case run.Ending != "" && c.Action != protocol.ActionStop:
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "cannot %s run %q, which is %s", c.Action, run.Name, run.Ending)
	}
	return newEffect(func(log auditor) {
		log(protocol.AuditRecord{Event: protocol.EventRunControlled, Run: run.ID, Detail: string(c.Action)})
		run.IsStopped = c.Action == protocol.ActionStop
		switch {
		case c.Action != protocol.ActionStop:
			run.Paused = c.Action == protocol.ActionPause
		case run.Ending != "":
		case run.Round == nil:
			run.markFinished(log)
		default:
			// Saved updates must be merged, so the run finishes with the publication of this round.
			run.Ending, run.Round.Closed = protocol.RunStopping, true
		}
	}), nil
}

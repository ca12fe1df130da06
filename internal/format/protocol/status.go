package protocol

import (
	"crypto/ed25519"
	"encoding/json"
	"time"

	"sparsemerge/internal/format/digest"
)

// Status is the operator's view of the cluster.
type Status struct {
	// Runs ends with the selected run, after the earlier ones of the same experiment or of production.
	Runs []RunStatus `json:"runs"`
	// OtherRuns has all the others, oldest first and without their Losses.
	OtherRuns []RunStatus    `json:"other_runs"`
	Members   []MemberStatus `json:"members"`
	// RefusalCounts cover the life of the cluster, and RunRefusals the selected run. Those of a production run include
	// the requests that belong to no run.
	RefusalCounts
	RunRefusals RefusalCounts      `json:"run_refusals"`
	Replicas    []ReplicaStatus    `json:"replicas"`
	Aggregators []AggregatorStatus `json:"aggregators"`
	Stores      []StoreStatus      `json:"stores"`
	// IsKeyRotationDue is that of SigningKeyState.
	IsKeyRotationDue bool `json:"is_key_rotation_due,omitzero"`
}

// GetSelectedRun returns the last of Runs.
func (s Status) GetSelectedRun() (run RunStatus, exists bool) {
	if len(s.Runs) == 0 {
		return run, false
	}
	return s.Runs[len(s.Runs)-1], true
}

// ListRuns returns Runs and then OtherRuns.
func (s Status) ListRuns() []RunStatus {
	return append(append([]RunStatus{}, s.Runs...), s.OtherRuns...)
}

// RefusalCounts count the refused requests by reason, and the updates that arrived after their round had closed.
type RefusalCounts struct {
	Refusals   map[Code]uint64 `json:"refusals"`
	StaleCount uint64          `json:"stale_count"`
}

// AddCounts adds other to c.
func (c *RefusalCounts) AddCounts(other RefusalCounts) {
	c.StaleCount += other.StaleCount
	for code, count := range other.Refusals {
		if c.Refusals == nil {
			c.Refusals = map[Code]uint64{}
		}
		c.Refusals[code] += count
	}
}

// RunStatus summarizes one run.
type RunStatus struct {
	ID   RunID  `json:"id"`
	Name string `json:"name"`
	// Experiment is Name, or empty for a production run. Members is that of the RunRequest.
	Experiment string   `json:"experiment,omitzero"`
	Members    []string `json:"members,omitempty"`
	// IsArchived is true once a later run has replaced this one.
	IsArchived     bool        `json:"is_archived,omitzero"`
	State          RunState    `json:"state"`
	Settings       RunSettings `json:"settings"`
	ParameterCount int         `json:"parameter_count"`
	Version        uint32      `json:"version"`
	// TrainedRoundCount counts the published rounds with at least one update.
	TrainedRoundCount int `json:"trained_round_count"`
	// TrainedSeconds is the time of those rounds. Progress is the trained share of the duration, or else of the rounds.
	TrainedSeconds float64 `json:"trained_seconds"`
	Progress       float64 `json:"progress"`
	// OldestPayloadRound is the oldest round whose updates are retained, or 0.
	OldestPayloadRound uint32       `json:"oldest_payload_round"`
	Losses             []LossPoint  `json:"losses"`
	BestVersion        *uint32      `json:"best_version,omitempty"`
	Round              *RoundStatus `json:"round,omitempty"`
	LastPublication    *Publication `json:"last_publication,omitempty"`
	// These six fields are those of the RunResult.
	ResultVersion      uint32 `json:"result_version"`
	IsResultUndecided  bool   `json:"is_result_undecided,omitzero"`
	IsResultPublic     bool   `json:"is_result_public,omitzero"`
	IsLastUnconfirmed  bool   `json:"is_last_unconfirmed,omitzero"`
	IsResultInherited  bool   `json:"is_result_inherited,omitzero"`
	UnconfirmedVersion uint32 `json:"unconfirmed_version,omitzero"`
	// IsResultPending is true if IsResultUndecided is true only because the wait for the votes has not ended.
	IsResultPending bool `json:"is_result_pending,omitzero"`
	// MemberTasks summarizes the scores that members have reported.
	MemberTasks []TaskSummary `json:"member_tasks,omitempty"`
	// LastMerge is the newest publication that has updates.
	LastMerge *Publication `json:"last_merge,omitempty"`
	// CurrentLoss is the newest representative point of Losses, or the newest point if none is representative.
	CurrentLoss *LossPoint `json:"current_loss,omitempty"`
	// LossRegression is set while the newest evaluated version is clearly worse than an earlier one.
	LossRegression *LossRegression `json:"loss_regression,omitempty"`
}

// LossPoint is the robust aggregate of the members' evaluations of one version.
type LossPoint struct {
	Version uint32  `json:"version"`
	Loss    float64 `json:"loss"`
	// Change is Loss minus the loss of the base model.
	Change      float64 `json:"change"`
	ReportCount int     `json:"report_count"`
	// Representative is true when at least half of the roster reported.
	Representative bool `json:"representative"`
}

// RoundStatus is the progress of the unpublished round.
type RoundStatus struct {
	Descriptor     Descriptor `json:"descriptor"`
	Open           bool       `json:"open"`
	SavedCount     int        `json:"saved_count"`
	ElapsedSeconds float64    `json:"elapsed_seconds"`
	// PendingCount is the number of updates that wait until RunSettings.MinimumUpdates can be saved together.
	PendingCount int `json:"pending_count,omitempty"`
	// AwaitsTrainers is true while the time of round 1 does not elapse, because no member has been ready to train.
	AwaitsTrainers bool `json:"awaits_trainers,omitzero"`
}

// Publication describes how a version was merged. Its Scale precedes the rounding to Manifest.FactorBits.
type Publication struct {
	SavedCount   int     `json:"saved_count"`
	Scale        float64 `json:"scale"`
	DeltaBytes   int64   `json:"delta_bytes"`
	PreviewBytes int64   `json:"preview_bytes,omitzero"`
	UploadBytes  int     `json:"upload_bytes_max"`
	MergeSeconds float64 `json:"merge_seconds"`
	// EntryCounts is the number of update entries that each aggregator merged.
	EntryCounts map[string]int64 `json:"entry_counts"`
}

// MemberStatus summarizes one member. Its round counts refer to the selected run.
type MemberStatus struct {
	// LossGain is how far the member's newest held-out loss is below the base model's. A private member has none.
	LossGain *float64 `json:"loss_gain,omitempty"`
	// TokenCount is what the member has reported with its evaluations. A private member has none.
	TokenCount uint64 `json:"token_count,omitzero"`
	// IsOutsideRun is true if the run names its members, and not this one.
	IsOutsideRun bool `json:"is_outside_run,omitzero"`
	// IdleReason is the ParameterIdleReason that the member's agent reports now.
	IdleReason string `json:"idle_reason,omitzero"`

	ID            uint32            `json:"id"`
	Name          string            `json:"name"`
	State         MemberState       `json:"state"`
	StateReason   string            `json:"state_reason,omitempty"`
	PublicKey     ed25519.PublicKey `json:"public_key,omitempty"`
	ContractCount uint32            `json:"contract_count"`
	// InvitationExpiry is set while the member has an invitation, which a restore removes.
	InvitationExpiry time.Time `json:"invitation_expiry,omitzero"`
	// EnrolsSuspended is true if an invited or revoked member has a suspension, which applies once it joins.
	EnrolsSuspended bool `json:"enrols_suspended,omitzero"`

	SavedCount     int    `json:"saved_count"`
	EligibleCount  int    `json:"eligible_count"`
	LastSavedRound uint32 `json:"last_saved_round"`
	// LongestMissedStreak is the largest number of consecutive rounds that the member missed.
	LongestMissedStreak int `json:"longest_missed_streak"`
	StateLossCount      int `json:"state_loss_count"`
	// TimeoutCount is MemberView.TimeoutCount while the member is ready to train, and otherwise 0.
	TimeoutCount int `json:"expired_reservations,omitzero"`
	// RequiredLinkMbit is the slowest_link_mbit that would admit the member, if its agent reports that its link is too slow.
	RequiredLinkMbit float64 `json:"required_link_mbit,omitzero"`
	// Readiness is what the member's agent reports now. It is ReadinessIdle also if the member is out of contact.
	Readiness Readiness `json:"readiness,omitempty"`
	// IsPresent is true until the leader has found the member not ready for several seconds, so it outlasts a reconnection.
	IsPresent bool `json:"is_present,omitzero"`
	// HasConnected is true once any replica has ever answered a view request of the member.
	HasConnected bool `json:"has_connected,omitempty"`
	// LastContactSeconds is absent when no running replica has heard from the member.
	LastContactSeconds *float64 `json:"last_contact_seconds,omitempty"`

	// Weight is ContractCount after the run's caps. It is 0 unless the member is in the unpublished round's roster.
	Weight uint32 `json:"weight,omitempty"`
	// Withdrawn is true if the member has left the run.
	Withdrawn        bool   `json:"withdrawn,omitempty"`
	WithdrawalReason string `json:"withdrawal_reason,omitempty"`
	// Away is true with Withdrawn if the member has announced an ordinary absence, which ends once it trains again.
	Away bool `json:"away,omitempty"`
	// Declining is true with Withdrawn if the withdrawal is temporary, and the member still counts as one of the run's.
	Declining bool `json:"declining,omitempty"`
	// IsJoining is true if the member has enrolled during the run, and has not been ready yet.
	IsJoining bool `json:"joining,omitempty"`
	// WeightLimited is true while screening lowers the member's weight in the rosters of the run.
	WeightLimited bool `json:"weight_limited,omitempty"`
	MemberActivity

	// These are derived by the operator's commands; coordinators leave them empty. DisplayState is State, or "withdrawn".
	DisplayState string `json:"display_state,omitempty"`
	OutOfContact bool   `json:"out_of_contact,omitempty"`
	Note         string `json:"note,omitempty"`
}

// IsAwaitingInvitation reports whether the member has had no invitation since a restore.
func (m MemberStatus) IsAwaitingInvitation() bool {
	return m.State == MemberInvited && m.InvitationExpiry.IsZero()
}

// The characters of MemberActivity.RecentRounds.
const (
	RoundSaved       = "s"
	RoundMissed      = "m"
	RoundNotInRoster = "-"
)

// MemberActivity is a member's history: its rounds in the selected run, and its part of Status.RunRefusals.
type MemberActivity struct {
	// RecentRounds has one character for each recent round; the last is the round of the newest version.
	RecentRounds string                  `json:"recent_rounds,omitempty"`
	Refusals     map[Code]MemberRefusals `json:"refusals,omitempty"`
	StaleCount   uint64                  `json:"stale_count,omitempty"`
}

// CountRefusals returns the number of the member's refused updates.
func (a MemberActivity) CountRefusals() (count uint64) {
	for _, refusals := range a.Refusals {
		count += refusals.Count
	}
	return count
}

// MemberRefusals counts a member's updates that were refused with one code, and describes the last that was logged.
type MemberRefusals struct {
	Count       uint64    `json:"count"`
	LastRound   uint32    `json:"last_round,omitempty"`
	LastTime    time.Time `json:"last_time,omitzero"`
	LastMessage string    `json:"last_message,omitempty"`
}

// ReplicaStatus is the health of one coordinator replica.
type ReplicaStatus struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	// Error is set when the replica did not answer; the remaining fields are then zero.
	Error        string `json:"error,omitempty"`
	Role         string `json:"role"`
	Leader       uint64 `json:"leader"`
	Term         uint64 `json:"term"`
	CommitIndex  uint64 `json:"commit_index"`
	AppliedIndex uint64 `json:"applied_index"`
	// Recovering is true while the replica may have an old or empty disk; it then waits for AwaitedPeers.
	Recovering   bool     `json:"recovering"`
	AwaitedPeers []uint64 `json:"awaited_peers,omitempty"`
	// Replaces, unless 0, marks a replica that does not vote yet, and names the voter that it will replace.
	Replaces uint64 `json:"replaces,omitempty"`
	// UnrevokedIDs are replaced coordinators whose revocation the replica has not applied yet.
	UnrevokedIDs []uint64 `json:"unrevoked_ids,omitempty"`
	// MissingBlobCount counts the blobs that the replica is fetching again, and LostBlobCount those that no replica has.
	MissingBlobCount int `json:"missing_blob_count,omitempty"`
	LostBlobCount    int `json:"lost_blob_count,omitempty"`
	// FailingSources are the replicas whose messages arrive, but whose blobs do not.
	FailingSources []uint64 `json:"failing_sources,omitempty"`
	// UnreachableFrom lists the replicas whose requests do not reach this one, although it answers.
	UnreachableFrom []uint64 `json:"unreachable_from,omitempty"`
	// AwaitsUpgrade is true while the replica serves no request, because another one may run an earlier release.
	AwaitsUpgrade bool `json:"awaits_upgrade,omitzero"`
	// IsAwaitingSigningKey is true until a peer has sent the private key of the newest epoch.
	IsAwaitingSigningKey bool `json:"is_awaiting_signing_key,omitzero"`
	// DiskError is the current failure of the replica's disk.
	DiskError         string    `json:"disk_error,omitempty"`
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
}

// AggregatorStatus is the health of one aggregator.
type AggregatorStatus struct {
	Address string `json:"address"`
	Healthy bool   `json:"healthy"`
	Problem string `json:"problem,omitempty"`
	// MissingAt lists the coordinators that get no heartbeat of this aggregator, although the leader does.
	MissingAt []uint64 `json:"missing_at,omitempty"`
	// SilenceSeconds is the age of the aggregator's last heartbeat at the reporting coordinator.
	SilenceSeconds float64 `json:"silence_seconds,omitempty"`
	// CertificateExpiry is that of the last heartbeat.
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
}

// ReplicaReport is what one replica knows without a quorum.
type ReplicaReport struct {
	Replica     ReplicaStatus      `json:"replica"`
	Aggregators []AggregatorStatus `json:"aggregators"`
	// ContactSeconds maps a member id to the time since its last request to this replica.
	ContactSeconds map[uint32]float64 `json:"contact_seconds"`
}

// ReplicaReplacement replaces voter OldID with a new voter.
type ReplicaReplacement struct {
	OldID   uint64 `json:"old_id"`
	NewID   uint64 `json:"new_id"`
	Address string `json:"address"`
}

// Backup is a consistent copy of the replicated state and the list of blobs that it needs.
type Backup struct {
	State json.RawMessage `json:"state"`
	Blobs []digest.Digest `json:"blobs"`
	// LostBlobs, in a restore, are those of State that the backup lacks, and that are therefore not staged.
	LostBlobs []digest.Digest `json:"lost_blobs,omitempty"`
}

// AuditRecord is one entry of the audit log.
type AuditRecord struct {
	Sequence uint64    `json:"sequence"` // starts at 1, without gaps
	Time     time.Time `json:"time"`
	Event    string    `json:"event"`
	Run      RunID     `json:"run,omitzero"`
	Round    uint32    `json:"round,omitempty"`
	Member   uint32    `json:"member,omitempty"`
	Code     Code      `json:"code,omitempty"`
	// TrainedSeconds is set on EventPublished: the run's training time up to that version.
	TrainedSeconds float64 `json:"trained_seconds,omitzero"`
	// Subject, Settings, IsExperiment and Members are set on EventRunCreated.
	Subject      Subject      `json:"subject,omitzero"`
	Settings     *RunSettings `json:"settings,omitempty"`
	IsExperiment bool         `json:"is_experiment,omitzero"`
	Members      []string     `json:"members,omitempty"`
	// Count is set on EventRefusalsCounted.
	Count  uint64 `json:"count,omitempty"`
	Detail string `json:"detail,omitempty"`
}

// Audit events.
const (
	EventRefused         = "refused"
	EventRefusalsCounted = "refusals_counted"
	EventInvited         = "member_invited"
	EventEnrolled        = "member_enrolled"
	EventKeyRotated      = "member_key_rotated"
	EventMemberChanged   = "member_changed"
	EventScreened        = "member_suspended_by_screening"
	EventWeightLimited   = "member_weight_limited"
	EventWeightRestored  = "member_weight_restored"
	EventSuspensionEnded = "member_probation_ended"
	EventRunPausedByLoss = "run_paused_by_loss_regression"
	EventStateLoss       = "member_state_lost"
	EventRunCreated      = "run_created"
	EventRunControlled   = "run_controlled"
	EventRunFinished     = "run_finished"
	EventResultRecorded  = "result_recorded"
	EventPublished       = "version_published"
	EventRestored        = "backup_restored"
)

// ListAuditEvents returns every value of AuditRecord.Event.
func ListAuditEvents() []string {
	return []string{
		EventRefused, EventRefusalsCounted, EventInvited, EventEnrolled, EventKeyRotated, EventMemberChanged, EventScreened, EventWeightLimited,
		EventWeightRestored, EventSuspensionEnded, EventStateLoss, EventWithdrawn, EventRejoined, EventRunCreated, EventRunUpdated, EventRunControlled,
		EventRunPausedByLoss, EventRunFinished, EventResultRecorded, EventPublished, EventRestored, EventCertificatesRevoked, EventSigningKeyRotated,
	}
}

package protocol

import (
	"encoding/json"

	"sparsemerge/internal/format/digest"
)

// Descriptor fixes the settings of one round. Round r starts from version r-1 and publishes version r.
type Descriptor struct {
	Run          RunID         `json:"run"`
	Round        uint32        `json:"round"`
	BaseVersion  uint32        `json:"base_version"`
	BaseManifest digest.Digest `json:"base_manifest"`
	RosterCount  int           `json:"roster_count"`
	QuorumCount  int           `json:"quorum_count"`
	Plan         Plan          `json:"plan"`
	// MemberCount counts the run's members, present or not, from which MinimumUpdates derives. PresentCount counts those
	// from which QuorumCount derives. Both are absent in a round that a release before 0.7.0 has opened.
	MemberCount  int `json:"member_count,omitzero"`
	PresentCount int `json:"present_count,omitzero"`

	DeadlineSeconds float64 `json:"deadline_seconds"`
	TrainingSeconds float64 `json:"training_seconds"`
	LocalSteps      int     `json:"local_steps"`
	Overlap         bool    `json:"overlap,omitzero"`
	// RoundSeconds is the longest planned time from the opening until every upload is complete.
	RoundSeconds float64 `json:"round_seconds,omitzero"`
	// Progress is the share of the run that precedes the round. RemainingRounds counts the rounds with a saved update
	// that the run still needs, including this one. It is an estimate in a run with a duration, but 1 always means the last.
	// These three fields are absent until every coordinator has this release.
	Progress        float64 `json:"progress,omitzero"`
	RemainingRounds int     `json:"remaining_rounds,omitzero"`

	// The round saves no update until MinimumUpdates updates have at least MinimumEntries entries each.
	// Both are absent if the round saves any single update.
	MinimumUpdates int `json:"minimum_updates,omitzero"`
	MinimumEntries int `json:"minimum_entries,omitzero"`
	// HasUnequalWeights is true if the weights follow the members' contract counts.
	HasUnequalWeights bool `json:"has_unequal_weights,omitzero"`
	// Privacy is absent unless the run requires it.
	Privacy Privacy `json:"privacy,omitzero"`
}

func (Descriptor) getSigningContext() string { return "sparsemerge descriptor\n" }

// Outcome is the final decision about an update.
type Outcome string

// Outcomes of a valid update.
const (
	OutcomeSaved Outcome = "saved" // durable on a majority, and merged into exactly Receipt.Round
	OutcomeStale Outcome = "stale" // its round closed first; never merged
)

// Receipt is the cluster's decision about one update. It never changes.
type Receipt struct {
	Run     RunID         `json:"run"`
	Member  uint32        `json:"member"`
	Round   uint32        `json:"round"`
	Update  digest.Digest `json:"update"`
	Outcome Outcome       `json:"outcome"`
}

func (Receipt) getSigningContext() string { return "sparsemerge receipt\n" }

// View is one member's linearizable view of the production run or of one experiment. Its fields other than Disclosure and Descriptor are protected by TLS only.
type View struct {
	// Tag changes when the run state, version, round state, coordinators, revocations, the member's state or IsStandby changes.
	Tag          string   `json:"tag"`
	Coordinators []string `json:"coordinators"`
	// Caches are the member's aggregators for RouteCacheBlob, in the order of preference. A change does not change Tag.
	Caches []string `json:"caches,omitempty"`
	// Stores are likewise the member's aggregators for RouteSubmitUpdate.
	Stores []string `json:"stores,omitempty"`
	// SlowServers are those that the member should avoid, also for its transfers in progress.
	SlowServers []string `json:"slow_servers,omitempty"`
	// Revocations has the certificates that the member must refuse from now on.
	Revocations Revocations `json:"revocations,omitempty"`
	// KeyEpoch is the Number of the newest KeyEpoch. A change changes Tag.
	KeyEpoch uint64 `json:"key_epoch,omitzero"`

	// Experiment repeats ParameterExperiment. Experiments names all that include the member; a change changes Tag.
	Experiment  string   `json:"experiment,omitzero"`
	Experiments []string `json:"experiments,omitempty"`

	Run      RunID    `json:"run,omitzero"` // zero while RunState is RunNone
	RunState RunState `json:"run_state"`
	// ProtocolLevel is TrainerLevel. Rounds is the total of trained rounds; with a duration it is an estimate, or
	// absent until the next round opens. Privacy is absent unless required.
	ProtocolLevel int     `json:"protocol_level,omitzero"`
	Rounds        int     `json:"rounds,omitzero"`
	Privacy       Privacy `json:"privacy,omitzero"`
	// Version is the newest published version, and Manifest the digest of its signed manifest.
	Version  uint32        `json:"version"`
	Manifest digest.Digest `json:"manifest,omitzero"`

	// Excerpt is the member's excerpt of that manifest, which saves it a round trip. It is optional.
	Excerpt json.RawMessage `json:"excerpt,omitempty"`

	// Disclosure is that of the later rounds. The operator's view has none.
	Disclosure *Signed[Disclosure] `json:"disclosure,omitempty"`
	// Descriptor is present from the opening of round Version+1 until its publication.
	Descriptor       *Signed[Descriptor] `json:"descriptor,omitempty"`
	RoundOpen        bool                `json:"round_open"`
	RemainingSeconds float64             `json:"remaining_seconds"`
	// TargetSeconds is the time until the member's upload should be complete. It is absent once every member's time has
	// passed, and in a run with local_steps.
	TargetSeconds float64 `json:"target_seconds,omitzero"`
	// LastTargetSeconds is the latest TargetSeconds of any member. The round closes at about that time.
	LastTargetSeconds float64 `json:"last_target_seconds,omitzero"`
	// SlowestLinkMbit is the run's setting. A member leaves a server whose transfers are slower.
	SlowestLinkMbit float64 `json:"slowest_link_mbit,omitzero"`

	Member MemberView `json:"member,omitzero"` // zero for the operator
}

// MemberView is the part of a View that concerns the requesting member.
type MemberView struct {
	ID    uint32      `json:"id"`
	Name  string      `json:"name"`
	State MemberState `json:"state"`
	// Weight is the member's weight in the current round, or 0 if it is not in that round's roster.
	Weight         uint32 `json:"weight"`
	LastSavedRound uint32 `json:"last_saved_round"`
	// IsStandby is true while the open round does not need the member's update. It can become false, with a new Tag.
	// TimeoutSeconds is the time until the round's timeout.
	IsStandby      bool    `json:"standby,omitzero"`
	TimeoutSeconds float64 `json:"hold_seconds"`
	// IsSubstitute is true while the open round needs the update of a member that it had not selected.
	IsSubstitute bool `json:"substitute,omitzero"`
	// NormBound is the largest L2 norm of the member's saved update, which exceeds Plan.NormBound at a low Weight.
	NormBound float64 `json:"norm_bound,omitzero"`
	// ContractCount is the count that the operator declared for the member.
	ContractCount uint32 `json:"contract_count,omitzero"`
	// Withdrawn is true once the member has withdrawn from the run.
	Withdrawn bool `json:"withdrawn,omitzero"`
	// Declining is true instead during a temporary withdrawal.
	Declining bool `json:"declining,omitzero"`
	// Away is true with Declining if that withdrawal has Withdrawal.IsAway.
	Away bool `json:"away,omitzero"`
	// StateMark is the mark that RouteStateMark stored last. It is nil until every coordinator has that route.
	StateMark *StateMark `json:"state_mark,omitempty"`
	// TimeoutCount counts the rounds since the member's last saved update in which it had priority, and was too late.
	TimeoutCount int `json:"expired_reservations,omitzero"`
}

// LateMemberThreshold is the value of TimeoutCount from which a member and the operator are warned.
const LateMemberThreshold = 5

// Readiness is the value of ParameterReadiness. A member that reports it keeps a view request open at all times.
type Readiness string

// ParameterReadiness is the optional query parameter of RouteView by which a member reports its Readiness.
const ParameterReadiness = "readiness"

// ParameterLeadSeconds is the optional query parameter of RouteView by which a member reports the time that it needs
// from the end of training to the end of an upload.
const ParameterLeadSeconds = "lead_seconds"

// The idle and withdrawal reasons that the operator's status recognizes.
const (
	ReasonOutsideWindows       = "it is outside its training windows"
	ReasonInvalidConfiguration = "its member.toml or another file of its policy is invalid"
)

// ParameterIdleReason is the optional query parameter of RouteView by which a member tells the operator why it does not
// train, in at most MaximumIdleReasonSize bytes without control characters.
const (
	ParameterIdleReason   = "idle_reason"
	MaximumIdleReasonSize = 200
)

// Readiness values.
const (
	ReadinessUnreported Readiness = ""          // treated as ready
	ReadinessIdle       Readiness = "idle"      // no trainer is attached; nothing waits for the member
	ReadinessPreparing  Readiness = "preparing" // loading the base model or a checkpoint; only the opening of round 1 waits
	ReadinessReady      Readiness = "ready"     // rounds select the member in its turn
)

// IsReady reports whether rounds await the member.
func (r Readiness) IsReady() bool { return r == ReadinessReady || r == ReadinessUnreported }

// ValidateValue refuses an unknown value.
func (r Readiness) ValidateValue() error {
	if !r.IsReady() && r != ReadinessIdle && r != ReadinessPreparing {
		return NewRefusal(CodeMalformed, "readiness is %.40q, expected %s, %s or %s", r, ReadinessIdle, ReadinessPreparing, ReadinessReady)
	}
	return nil
}

// Withdrawal removes the requesting member from the roster of every later round of a run.
type Withdrawal struct {
	Reason string `json:"reason"`
	// IsTemporary withdraws the member from the open round too, and only until it calls RouteRejoin.
	IsTemporary bool `json:"is_temporary,omitzero"`
	// IsAway marks a temporary withdrawal as an ordinary absence, such as the end of the member's training hours.
	IsAway bool `json:"is_away,omitzero"`
}

// StateLoss reports that a member's disk was lost or rolled back.
type StateLoss struct {
	LocalSavedRound   uint32 `json:"local_saved_round"`
	ClusterSavedRound uint32 `json:"cluster_saved_round"`
	// Generation is that of the StateMark after the loss. It distinguishes losses without a saved update between them.
	Generation uint64 `json:"generation,omitzero"`
}

package round

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

// Command is one log entry. Exactly one of its pointer fields is set. Applying a command twice equals applying it once,
// except that counts of refusals may grow.
type Command struct {
	FormatVersion int `json:"format_version"`
	// Time is the proposer's wall clock. It dates audit records and expires invitations, and never affects a round.
	Time           time.Time `json:"time"`
	IdempotencyKey string    `json:"idempotency_key,omitempty"`
	// Number, unless 0, is the value to which the command must raise State.CommandCount, or it has no effect.
	Number uint64 `json:"number,omitzero"`
	// MemberKey authenticated the member's request that caused the command, which has an effect only while that key is valid.
	MemberKey ed25519.PublicKey `json:"member_key,omitempty"`
	// KeyEpoch is the number of the epoch whose key has signed the manifest of Publish or CreateRun. No later epoch may have started.
	KeyEpoch uint64 `json:"key_epoch,omitzero"`
	// Confirmations must make the payload of a Save durable, if that names any store.
	Confirmations []placement.Confirmation `json:"confirmations,omitempty"`

	Invite         *Invite         `json:"invite,omitempty"`
	Enrol          *Enrol          `json:"enrol,omitempty"`
	RotateKey      *RotateKey      `json:"rotate_key,omitempty"`
	ChangeMember   *ChangeMember   `json:"change_member,omitempty"`
	RecordContacts *RecordContacts `json:"record_contacts,omitempty"`
	Withdraw       *Withdraw       `json:"withdraw,omitempty"`

	CreateRun  *CreateRun  `json:"create_run,omitempty"`
	ControlRun *ControlRun `json:"control_run,omitempty"`
	UpdateRun  *UpdateRun  `json:"update_run,omitempty"`
	OpenRound  *OpenRound  `json:"open_round,omitempty"`
	Save       *Save       `json:"save,omitempty"`
	Tick       *Tick       `json:"tick,omitempty"`
	Publish    *Publish    `json:"publish,omitempty"`

	AddCheckpoint *AddCheckpoint `json:"add_checkpoint,omitempty"`
	AddKeyframe   *AddKeyframe   `json:"add_keyframe,omitempty"`
	Evaluate      *Evaluate      `json:"evaluate,omitempty"`
	Screen        *Screen        `json:"screen,omitempty"`

	LogRefusal    *LogRefusal    `json:"log_refusal,omitempty"`
	LogStateLoss  *LogStateLoss  `json:"log_state_loss,omitempty"`
	CountRefusals *CountRefusals `json:"count_refusals,omitempty"`
	ArchiveAudit  *ArchiveAudit  `json:"archive_audit,omitempty"`
	Restore       *Restore       `json:"restore,omitempty"`
	Upgrade       *Upgrade       `json:"upgrade,omitempty"`

	RecordTaskScores        *RecordTaskScores     `json:"record_task_scores,omitempty"`
	ArchiveManifests        *ArchiveManifests     `json:"archive_manifests,omitempty"`
	AddCompressedCheckpoint *CompressedCheckpoint `json:"add_compressed_checkpoint,omitempty"`
	AddBackwardRefinement   *BackwardRefinement   `json:"add_backward_refinement,omitempty"`

	RevokeCertificates *RevokeCertificates `json:"revoke_certificates,omitempty"`
	AddKeyEpoch        *AddKeyEpoch        `json:"add_key_epoch,omitempty"`
	RecordConnection   *RecordConnection   `json:"record_connection,omitempty"`
	RecordStateMark    *RecordStateMark    `json:"record_state_mark,omitempty"`
	RecordSelection    *RecordSelection    `json:"record_selection,omitempty"`
	SetStores          *SetStores          `json:"set_stores,omitempty"`
	ExcludeAggregator  *ExcludeAggregator  `json:"exclude_aggregator,omitempty"`
}

// Result is the answer to a command.
type Result struct {
	Refusal *protocol.Refusal `json:"refusal,omitempty"`
	// IsDeferred marks the Refusal of a Save that later entries decide.
	IsDeferred bool `json:"is_deferred,omitzero"`
	// Outcome answers Save.
	Outcome protocol.Outcome `json:"outcome,omitempty"`
	// Enrolment answers Enrol.
	Enrolment protocol.Enrolment `json:"enrolment,omitzero"`
}

// auditor appends a record to the audit log.
type auditor = func(protocol.AuditRecord)

// decision is the result of a command and its effect. A nil effect leaves the state unchanged.
type decision struct {
	result Result
	effect func(log auditor)
}

func newEffect(effect func(log auditor)) decision {
	return decision{effect: effect}
}

// operation decides a command without changing the state. Its errors are of type *protocol.Refusal.
type operation interface {
	computeDecision(s *State, command *Command) (decision, error)
}

func (c *Command) getOperation() operation {
	for _, candidate := range []struct {
		isSet     bool
		operation operation
	}{
		{c.Save != nil, c.Save},
		{c.Tick != nil, c.Tick},
		{c.Evaluate != nil, c.Evaluate},
		{c.Invite != nil, c.Invite},
		{c.Enrol != nil, c.Enrol},
		{c.RotateKey != nil, c.RotateKey},
		{c.ChangeMember != nil, c.ChangeMember},
		{c.CreateRun != nil, c.CreateRun},
		{c.ControlRun != nil, c.ControlRun},
		{c.OpenRound != nil, c.OpenRound},
		{c.Publish != nil, c.Publish},
		{c.AddCheckpoint != nil, c.AddCheckpoint},
		{c.AddKeyframe != nil, c.AddKeyframe},
		{c.AddCompressedCheckpoint != nil, c.AddCompressedCheckpoint},
		{c.AddBackwardRefinement != nil, c.AddBackwardRefinement},
		{c.Screen != nil, c.Screen},
		{c.LogRefusal != nil, c.LogRefusal},
		{c.LogStateLoss != nil, c.LogStateLoss},
		{c.CountRefusals != nil, c.CountRefusals},
		{c.ArchiveAudit != nil, c.ArchiveAudit},
		{c.RecordTaskScores != nil, c.RecordTaskScores},
		{c.ArchiveManifests != nil, c.ArchiveManifests},
		{c.Restore != nil, c.Restore},
		{c.Upgrade != nil, c.Upgrade},
		{c.UpdateRun != nil, c.UpdateRun},
		{c.RecordContacts != nil, c.RecordContacts},
		{c.Withdraw != nil, c.Withdraw},
		{c.RevokeCertificates != nil, c.RevokeCertificates},
		{c.AddKeyEpoch != nil, c.AddKeyEpoch},
		{c.RecordConnection != nil, c.RecordConnection},
		{c.RecordStateMark != nil, c.RecordStateMark},
		{c.RecordSelection != nil, c.RecordSelection},
		{c.SetStores != nil, c.SetStores},
		{c.ExcludeAggregator != nil, c.ExcludeAggregator},
	} {
		if candidate.isSet {
			return candidate.operation
		}
	}
	return nil
}

// IsSupported reports whether this release understands the command. A replica must stop rather than skip one.
func (c *Command) IsSupported() bool {
	return c.FormatVersion == FormatVersion && c.getOperation() != nil
}

func (s *State) decideCommand(command *Command) decision {
	if command.IdempotencyKey != "" && slices.Contains(s.RecentKeys, command.IdempotencyKey) {
		return decision{}
	}
	if command.Number != 0 && command.Number != s.CommandCount+1 {
		return decision{result: Result{Refusal: protocol.NewRefusal(protocol.CodeOutdatedCount,
			"%s is %d, but another command has raised it to %d; retry", protocol.QueryCommandCount, command.Number-1, s.CommandCount)}}
	}
	outcome, err := command.getOperation().computeDecision(s, command)
	if refusal, isRefused := errors.AsType[*protocol.Refusal](err); isRefused {
		return decision{result: Result{Refusal: refusal}}
	}
	if outcome.effect != nil && (command.Publish != nil || command.CreateRun != nil) && command.KeyEpoch != s.GetKeyEpoch().Number {
		return decision{result: Result{Refusal: protocol.NewRefusal(protocol.CodeUnavailable, "the signing key was replaced during the request; retry")}}
	}
	if outcome.effect != nil && command.Save != nil && len(command.Save.Update.Stores) > 0 && !s.Stores.IsDurable(command.Confirmations) {
		return decision{result: Result{Refusal: protocol.NewRefusal(protocol.CodeUnavailable, "a store of the update restarted or was removed during the request; retry")}}
	}
	if outcome.effect == nil && command.Number != 0 {
		outcome.effect = func(auditor) {} // It raises CommandCount, or a delayed command could undo what this one confirms.
	}
	if outcome.effect != nil && command.MemberKey != nil {
		if member := s.FindMemberByKey(command.MemberKey); member == nil || member.State == protocol.MemberRevoked {
			return decision{result: Result{Refusal: protocol.NewRefusal(protocol.CodeUnauthenticated, "the key was replaced or revoked during the request")}}
		}
	}
	return outcome
}

// PreviewCommand returns the result that command would have now, and whether it would change the state. After a linearizable
// read barrier, a command that changes nothing needs no log entry.
func (s *State) PreviewCommand(command *Command) (result Result, changesState bool) {
	outcome := s.decideCommand(command)
	return outcome.result, outcome.effect != nil
}

// ApplyCommand executes a supported command.
func (s *State) ApplyCommand(command *Command) Result {
	outcome := s.decideCommand(command)
	if outcome.effect == nil {
		return outcome.result
	}
	outcome.effect(func(record protocol.AuditRecord) { s.Audit.AppendRecord(record, command.Time) })
	if command.ChangeMember != nil || command.Invite != nil {
		s.applyMemberStatesToVoters()
	}
	if command.IdempotencyKey != "" {
		s.CommandCount++
		s.RecentKeys = append(s.RecentKeys, command.IdempotencyKey)
		s.RecentKeys = s.RecentKeys[max(0, len(s.RecentKeys)-protocol.RecentKeyLimit):]
	}
	return outcome.result
}

package legacy

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/legacy/format6"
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

	Invite         *Invite         `json:"invite,omitempty"`
	Enrol          *Enrol          `json:"enrol,omitempty"`
	RotateKey      *RotateKey      `json:"rotate_key,omitempty"`
	ChangeMember   *ChangeMember   `json:"change_member,omitempty"`
	RecordContacts *RecordContacts `json:"record_contacts,omitempty"`
	Withdraw       *Withdraw       `json:"withdraw,omitempty"`

	CreateRun      *CreateRun      `json:"create_run,omitempty"`
	ControlRun     *ControlRun     `json:"control_run,omitempty"`
	UpdateRun      *UpdateRun      `json:"update_run,omitempty"`
	OpenRound      *OpenRound      `json:"open_round,omitempty"`
	Save           *Save           `json:"save,omitempty"`
	RecordDeferral *RecordDeferral `json:"hold,omitempty"`
	Tick           *Tick           `json:"tick,omitempty"`
	Publish        *Publish        `json:"publish,omitempty"`

	AddCheckpoint *AddCheckpoint `json:"add_checkpoint,omitempty"`
	Evaluate      *Evaluate      `json:"evaluate,omitempty"`
	RecordResult  *RecordResult  `json:"record_result,omitempty"`
	Screen        *Screen        `json:"screen,omitempty"`

	LogRefusal    *LogRefusal      `json:"log_refusal,omitempty"`
	LogStateLoss  *LogStateLoss    `json:"log_state_loss,omitempty"`
	CountRefusals *CountRefusals   `json:"count_refusals,omitempty"`
	ArchiveAudit  *ArchiveAudit    `json:"archive_audit,omitempty"`
	Restore       *Restore         `json:"restore,omitempty"`
	Upgrade       *format6.Upgrade `json:"upgrade,omitempty"`

	RevokeCertificates *RevokeCertificates `json:"revoke_certificates,omitempty"`
	RecordConnection   *RecordConnection   `json:"record_connection,omitempty"`
	RecordStateMark    *RecordStateMark    `json:"record_state_mark,omitempty"`
	RecordAbstention   *RecordAbstention   `json:"record_abstention,omitempty"`
}

// auditor appends a record to the audit log.
type auditor func(protocol.AuditRecord)

// operation is a command of a member or a coordinator. It does nothing if its release would refuse it.
type operation interface {
	applyTo(s *State, log auditor)
}

// operatorOperation is a command of the operator, which may have an idempotency key and a number.
type operatorOperation interface {
	executeOn(s *State, log auditor) outcome
}

type outcome int

const (
	outcomeRefused outcome = iota
	outcomeUnchanged
	outcomeApplied
)

// getOperation returns an operation, an operatorOperation or nil.
func (c *Command) getOperation() any {
	for _, field := range reflect.ValueOf(c).Elem().Fields() {
		if field.Kind() == reflect.Pointer && !field.IsNil() {
			return field.Interface()
		}
	}
	return nil
}

// IsSupported reports whether this release understands the command. A replica must stop rather than skip one.
func (c *Command) IsSupported() bool {
	return c.FormatVersion >= BaseFormatVersion && c.FormatVersion <= FormatVersion && c.getOperation() != nil
}

// ApplyCommand executes a supported command.
func (s *State) ApplyCommand(command *Command) {
	if command.MemberKey != nil && s.findValidKey(command.MemberKey) == nil {
		return
	}
	s.commandTime = command.Time
	log := func(record protocol.AuditRecord) { s.Audit.AppendRecord(record, command.Time) }
	switch operation := command.getOperation().(type) {
	case *format6.Upgrade:
		if !s.HasFormat(command.FormatVersion) {
			s.upgradeFormat(command.FormatVersion)
			s.CommandCount = max(s.CommandCount, operation.CommandCount)
		}
	case operation:
		operation.applyTo(s, log)
	case operatorOperation:
		if slices.Contains(s.RecentKeys, command.IdempotencyKey) || (command.Number != 0 && command.Number != s.CommandCount+1) {
			return
		}
		outcome := operation.executeOn(s, log)
		isCounted := outcome == outcomeApplied || (outcome == outcomeUnchanged && command.Number != 0 && s.HasFormat(ResultFormatVersion))
		if !isCounted || command.IdempotencyKey == "" {
			return
		}
		if s.HasFormat(ResultFormatVersion) {
			s.CommandCount++
		}
		s.RecentKeys = append(s.RecentKeys[max(0, len(s.RecentKeys)+1-protocol.RecentKeyLimit):], command.IdempotencyKey)
	}
}

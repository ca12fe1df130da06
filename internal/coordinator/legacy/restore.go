package legacy

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"

	"sparsemerge/internal/format/protocol"
)

// Restore replaces the state of an empty cluster with a backup. The backup may predate versions and receipts that
// members have seen, so none of its runs continues or is shown to members.
type Restore struct {
	State json.RawMessage `json:"state"`
	// MemberChanges were made after the backup. They are part of this command, so that no revoked key is valid in between.
	MemberChanges []protocol.MemberChange `json:"member_changes,omitempty"`
	// KeyRecords replace the keys of the backup that members have rotated since.
	KeyRecords KeyRecords `json:"key_records,omitempty"`
	// RunSettings replace those of the backup, from which `run continue` would otherwise start.
	RunSettings map[protocol.RunID]protocol.RunSettings `json:"run_settings,omitempty"`
	// CommandCount raises that of the backup, so that later commands do not reuse the numbers of lost ones.
	CommandCount uint64 `json:"command_count,omitzero"`
}

func (c *Restore) executeOn(s *State, log auditor) outcome {
	restored, err := ParseState(c.State)
	if err != nil || len(s.Members) > 0 || len(s.Runs) > 0 {
		return outcomeRefused
	}
	restored.commandTime = s.commandTime
	if s.HasFormat(ReservationFormatVersion) {
		restored.upgradeFormat(s.FormatVersion)
	}
	restored.Revocations, _ = restored.Revocations.ComputeUnion(s.Revocations)
	emptyCount := s.CommandCount // It started at the clock, so it exceeds the count of every earlier cluster.
	if *s = *restored; s.HasFormat(ResultFormatVersion) {
		s.CommandCount = max(s.CommandCount, c.CommandCount, emptyCount)
	}
	lastRun := s.GetLastRun()
	isResultPending := lastRun != nil && s.IsResultPending(lastRun) && lastRun.Losses.Votes != nil
	for _, run := range s.Runs {
		if run.Round != nil && s.HasFormat(ResultFormatVersion) {
			for member := range run.Round.Saved {
				run.changeParticipant(member, func(participant *Participant) { participant.SavedCount-- })
			}
		}
		run.Ending, run.Round = protocol.RunRestored, nil
		if settings, isUpdated := c.RunSettings[run.ID]; isUpdated && s.HasFormat(ResultFormatVersion) {
			run.Settings = settings
		}
	}
	log(protocol.AuditRecord{Event: protocol.EventRestored})
	for _, member := range s.Members {
		if record := c.KeyRecords[member.Name]; record.RotatedAt.After(member.RotatedAt) && s.HasFormat(ResultFormatVersion) {
			s.repeatKeyRotation(member, record, log)
		}
		if member.State == protocol.MemberInvited && s.HasFormat(ResultFormatVersion) { // The invitation may have been used since.
			s.repeatMemberChange(protocol.MemberChange{Name: member.Name, Action: actionInvalidateKey}, log)
		}
	}
	for _, change := range c.MemberChanges {
		s.repeatMemberChange(change, log)
	}
	if isResultPending { // No further report can arrive.
		lastRun.recordFinalResult()
	}
	return outcomeApplied
}

// repeatKeyRotation replaces the backup's key of member. Without a usable key in record, the member needs an invitation.
func (s *State) repeatKeyRotation(member *Member, record KeyRecord, log auditor) {
	if record.TokenDigest != member.TokenDigest || member.State == protocol.MemberInvited || member.State == protocol.MemberRevoked {
		return
	}
	member.RotatedAt = record.RotatedAt
	member.addRotatedKey()
	s.setKey(member, nil)
	if len(record.PublicKey) != ed25519.PublicKeySize || s.FindMemberByKey(record.PublicKey) != nil {
		member.State, member.EnrolsSuspended = protocol.MemberInvited, member.State == protocol.MemberSuspended
		return
	}
	s.setKey(member, record.PublicKey)
	log(protocol.AuditRecord{Event: protocol.EventKeyRotated, Member: member.ID, Detail: fmt.Sprintf("key %x", record.PublicKey)})
}

// repeatMemberChange skips only a malformed change, which no cluster has confirmed. An invitation precedes every other change
// to a member that the backup lacks.
func (s *State) repeatMemberChange(change protocol.MemberChange, log auditor) {
	member := s.membersByName[change.Name]
	if member != nil && member.State == protocol.MemberRevoked && (change.Action == protocol.ActionSuspend || change.Action == protocol.ActionReinstate) {
		// The reinvitation before change has no record. The member stays revoked, and change applies to its next invitation.
		member.EnrolsSuspended = change.Action == protocol.ActionSuspend
		log(protocol.AuditRecord{Event: protocol.EventMemberChanged, Member: member.ID, Detail: fmt.Sprintf("%s from the next invitation", change.Action)})
		return
	}
	var repeated operatorOperation = (*ChangeMember)(&change)
	if change.Action == actionInvalidateKey {
		// The original invitation may have been used, so this one has no token and has expired. It adds a member that the
		// backup lacks, so that the later changes to that member apply.
		repeated = &Invite{Invitations: []protocol.InvitationRequest{{
			Name: change.Name, ContractCount: change.ContractCount, ExpiresAt: s.commandTime, Reinvite: member != nil,
		}}}
	}
	repeated.executeOn(s, log)
}

package legacy

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// rotationLimit bounds the audit records that one member's key rotations add per round.
const rotationLimit = 10

// Member is one firm. It outlives runs.
type Member struct {
	ID            uint32               `json:"id"`
	Name          string               `json:"name"`
	State         protocol.MemberState `json:"state"`
	StateReason   string               `json:"state_reason,omitempty"`
	ContractCount uint32               `json:"contract_count"`
	PublicKey     ed25519.PublicKey    `json:"public_key,omitempty"`

	// RotatedKeys are the latest keys that the member itself has replaced, oldest first. They authenticate nothing.
	RotatedKeys []ed25519.PublicKey `json:"rotated_keys,omitzero"`
	// RotatedAt increases with each rotation, also if the clocks differ.
	RotatedAt time.Time `json:"rotated_at,omitzero"`

	// EnrolsSuspended holds the suspension of a member in the state MemberInvited or MemberRevoked.
	EnrolsSuspended bool `json:"enrols_suspended,omitzero"`
	// SuspensionEnd is the version whose publication ends an automatic suspension, or 0.
	SuspensionEnd uint32 `json:"probation_end,omitzero"`

	TokenDigest      digest.Digest `json:"token_digest"`
	InvitationExpiry time.Time     `json:"invitation_expiry"`

	HasConnected bool `json:"has_connected,omitzero"`
	// StateMark is the newest mark of the member's disk.
	StateMark protocol.StateMark `json:"state_mark,omitzero"`

	// Logged counts the audit records that the member has caused since the last publication.
	Logged format6.LoggedCounts `json:"logged,omitzero"`
}

// setSuspended changes the suspension of a member that is not revoked.
func (m *Member) setSuspended(isSuspended bool) {
	switch {
	case m.State == protocol.MemberInvited:
		m.EnrolsSuspended = isSuspended
	case isSuspended:
		m.State = protocol.MemberSuspended
	default:
		m.State = protocol.MemberActive
	}
}

// FindMemberByKey returns the member whose current key is key, or nil. The member may be revoked.
func (s *State) FindMemberByKey(key ed25519.PublicKey) *Member {
	return s.membersByKey[string(key)]
}

// findValidKey returns the member that key authenticates, or nil.
func (s *State) findValidKey(key ed25519.PublicKey) *Member {
	if member := s.membersByKey[string(key)]; member != nil && member.State != protocol.MemberRevoked {
		return member
	}
	return nil
}

// GetMember returns the member with an id that the state has issued.
func (s *State) GetMember(id uint32) *Member {
	return s.Members[id-1]
}

func (s *State) setKey(member *Member, key ed25519.PublicKey) {
	delete(s.membersByKey, string(member.PublicKey))
	member.PublicKey = key
	if key != nil {
		s.membersByKey[string(key)] = member
	}
}

// Invite registers invitations, all or none.
type Invite format6.Invite

func (c *Invite) executeOn(s *State, log auditor) outcome {
	memberCount, names := len(s.Members), map[string]bool{}
	for _, invitation := range c.Invitations {
		isKnown := s.membersByName[invitation.Name] != nil
		if protocol.ValidateName(invitation.Name) != nil || names[invitation.Name] || isKnown != invitation.Reinvite || (!isKnown && invitation.ContractCount == 0) {
			return outcomeRefused
		}
		if names[invitation.Name] = true; !isKnown {
			memberCount++
		}
	}
	if memberCount > protocol.MaximumMemberCount {
		return outcomeRefused
	}
	for _, invitation := range c.Invitations {
		member := s.membersByName[invitation.Name]
		if member == nil {
			member = &Member{ID: uint32(len(s.Members) + 1), Name: invitation.Name}
			s.Members = append(s.Members, member)
			s.membersByName[member.Name] = member
		}
		s.setKey(member, nil)
		member.RotatedKeys = nil
		s.excludeMember(member.ID)
		isSuspended := s.HasFormat(ResultFormatVersion) && (member.State == protocol.MemberSuspended || member.EnrolsSuspended)
		if member.State, member.EnrolsSuspended = protocol.MemberInvited, isSuspended; !isSuspended {
			member.StateReason, member.SuspensionEnd = "", 0
		}
		s.cancelWithdrawal(member.ID)
		member.TokenDigest, member.InvitationExpiry = invitation.TokenDigest, invitation.ExpiresAt
		member.ContractCount = cmp.Or(invitation.ContractCount, member.ContractCount)
		log(protocol.AuditRecord{Event: protocol.EventInvited, Member: member.ID, Detail: fmt.Sprintf("%s, %d contracts", member.Name, member.ContractCount)})
	}
	s.removeInactiveVoters()
	return outcomeApplied
}

// Enrol binds a key to an invitation.
type Enrol format6.Enrol

func (c *Enrol) applyTo(s *State, log auditor) {
	index := slices.IndexFunc(s.Members, func(member *Member) bool { return member.TokenDigest == c.TokenDigest })
	if index < 0 || s.FindMemberByKey(c.PublicKey) != nil {
		return
	}
	if member := s.Members[index]; member.State == protocol.MemberInvited && !s.commandTime.After(member.InvitationExpiry) {
		s.setKey(member, c.PublicKey)
		member.State = protocol.MemberActive
		member.setSuspended(member.EnrolsSuspended)
		member.EnrolsSuspended = false
		log(protocol.AuditRecord{Event: protocol.EventEnrolled, Member: member.ID, Detail: fmt.Sprintf("key %x", c.PublicKey)})
	}
}

// RecordConnection records a member's first view request.
type RecordConnection format6.RecordConnection

func (c *RecordConnection) applyTo(s *State, _ auditor) { s.GetMember(c.Member).HasConnected = true }

// RotateKey replaces a member's key.
type RotateKey format6.RotateKey

func (c *RotateKey) applyTo(s *State, log auditor) {
	member := s.findValidKey(c.OldKey)
	if member == nil || s.FindMemberByKey(c.NewKey) != nil || member.Logged.Rotations >= rotationLimit {
		return
	}
	if s.HasFormat(ResultFormatVersion) {
		member.addRotatedKey()
		member.RotatedAt = slices.MaxFunc([]time.Time{s.commandTime, member.RotatedAt.Add(time.Nanosecond)}, time.Time.Compare)
	}
	s.setKey(member, c.NewKey)
	member.Logged.Rotations++
	log(protocol.AuditRecord{Event: protocol.EventKeyRotated, Member: member.ID, Detail: fmt.Sprintf("key %x", c.NewKey)})
}

// addRotatedKey appends the current key to RotatedKeys.
func (m *Member) addRotatedKey() {
	m.RotatedKeys = append(m.RotatedKeys[max(0, len(m.RotatedKeys)+1-rotationLimit):], m.PublicKey)
}

// ChangeMember is an operator action on a member.
type ChangeMember protocol.MemberChange

func (c *ChangeMember) executeOn(s *State, log auditor) outcome {
	member, detail := s.membersByName[c.Name], string(c.Action)
	if member == nil {
		return outcomeRefused
	}
	canSuspend := member.State != protocol.MemberRevoked && (member.State != protocol.MemberInvited || s.HasFormat(ResultFormatVersion))
	switch {
	case c.Action == protocol.ActionRevoke:
		if member.SuspensionEnd != 0 { // Without its end, an automatic suspension would become permanent.
			member.EnrolsSuspended = false
		} else if member.State == protocol.MemberSuspended && s.HasFormat(ResultFormatVersion) {
			member.EnrolsSuspended = true
		}
		member.State, member.StateReason, member.SuspensionEnd = protocol.MemberRevoked, format6.TruncateDetail(c.Reason), 0
		s.excludeMember(member.ID)
	case c.Action == protocol.ActionSuspend && canSuspend:
		member.setSuspended(true)
		member.StateReason, member.SuspensionEnd = format6.TruncateDetail(c.Reason), 0
	case c.Action == protocol.ActionReinstate && canSuspend:
		member.setSuspended(false)
		member.StateReason, member.SuspensionEnd = "", 0
		if run := s.GetLastRun(); run != nil {
			run.Screening.clearEvidence(member.ID)
		}
	case c.Action == protocol.ActionSetWeight && c.ContractCount > 0:
		member.ContractCount, detail = c.ContractCount, fmt.Sprintf("%s %d", c.Action, c.ContractCount)
	default:
		return outcomeRefused
	}
	log(protocol.AuditRecord{Event: protocol.EventMemberChanged, Member: member.ID, Detail: strings.TrimSuffix(detail+": "+c.Reason, ": ")})
	s.removeInactiveVoters()
	return outcomeApplied
}

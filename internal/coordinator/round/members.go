package round

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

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

	// EnrolsSuspended holds the suspension of a member in the state MemberInvited or MemberRevoked.
	EnrolsSuspended bool `json:"enrols_suspended,omitzero"`

	TokenDigest      digest.Digest `json:"token_digest"`
	InvitationExpiry time.Time     `json:"invitation_expiry"`

	HasConnected bool `json:"has_connected,omitzero"`
	// StateMark is the newest mark of the member's disk.
	StateMark protocol.StateMark `json:"state_mark,omitzero"`

	// Logged counts the audit records that the member has caused since the last publication.
	Logged LoggedCounts `json:"logged,omitzero"`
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

// LoggedCounts are the quantities behind a member's audit limits.
type LoggedCounts struct {
	Refusals   int `json:"refusals,omitempty"`
	Rotations  int `json:"rotations,omitempty"`
	StateMarks int `json:"state_marks,omitempty"`
	// Counted has each code with a record of counted refusals, and the count since that record.
	Counted map[protocol.Code]uint64 `json:"counted,omitempty"`
}

// FindMemberByKey returns the member whose current key is key, or nil. The member may be revoked.
func (s *State) FindMemberByKey(key ed25519.PublicKey) *Member {
	return s.membersByKey[string(key)]
}

// GetMember returns the member with an id that the state has issued.
func (s *State) GetMember(id uint32) *Member {
	return s.Members[id-1]
}

func (s *State) findMemberByName(name string) (*Member, error) {
	if member := s.membersByName[name]; member != nil {
		return member, nil
	}
	return nil, protocol.NewRefusal(protocol.CodeNotFound, "member %q does not exist", name)
}

func (s *State) setKey(member *Member, key ed25519.PublicKey) {
	delete(s.membersByKey, string(member.PublicKey))
	member.PublicKey = key
	if key != nil {
		s.membersByKey[string(key)] = member
	}
}

// Invite registers invitations, all or none.
type Invite struct {
	Invitations []protocol.InvitationRequest `json:"invitations"`
}

func (c *Invite) computeDecision(s *State, _ *Command) (decision, error) {
	memberCount := len(s.Members)
	names := map[string]bool{}
	for _, invitation := range c.Invitations {
		if err := s.checkInvitation(invitation); err != nil {
			return decision{}, err
		}
		if names[invitation.Name] {
			return decision{}, protocol.NewRefusal(protocol.CodeConflict, "member %q is listed twice", invitation.Name)
		}
		names[invitation.Name] = true
		if !invitation.Reinvite {
			memberCount++
		}
	}
	if memberCount > protocol.MaximumMemberCount {
		return decision{}, protocol.NewRefusal(protocol.CodeTooLarge, "%d members exceed the limit of %d", memberCount, protocol.MaximumMemberCount)
	}
	return newEffect(func(log auditor) {
		for _, invitation := range c.Invitations {
			member := s.membersByName[invitation.Name]
			if member == nil {
				member = &Member{ID: uint32(len(s.Members) + 1), Name: invitation.Name}
				s.Members = append(s.Members, member)
				s.membersByName[member.Name] = member
			}
			s.replaceInvitation(member, invitation.TokenDigest, invitation.ExpiresAt)
			s.excludeMember(member.ID)
			for _, run := range s.ListCurrentRuns() {
				run.cancelWithdrawal(member.ID)
			}
			if invitation.ContractCount > 0 {
				member.ContractCount = invitation.ContractCount
			}
			log(protocol.AuditRecord{
				Event: protocol.EventInvited, Member: member.ID, Detail: fmt.Sprintf("%s, %d contracts", member.Name, member.ContractCount),
			})
		}
	}), nil
}

// replaceInvitation invalidates the member's key and its earlier invitation. A suspension remains.
func (s *State) replaceInvitation(member *Member, token digest.Digest, expiry time.Time) {
	s.setKey(member, nil)
	isSuspended := member.State == protocol.MemberSuspended || member.EnrolsSuspended
	if member.State, member.EnrolsSuspended = protocol.MemberInvited, isSuspended; !isSuspended {
		member.StateReason = ""
	}
	member.RotatedKeys, member.TokenDigest, member.InvitationExpiry = nil, token, expiry
}

func (s *State) checkInvitation(invitation protocol.InvitationRequest) error {
	if err := protocol.ValidateName(invitation.Name); err != nil {
		return err
	}
	_, err := s.findMemberByName(invitation.Name)
	switch {
	case invitation.Reinvite:
		return err
	case err == nil:
		return protocol.NewRefusal(protocol.CodeConflict, "member %q already exists; reinvite it to replace its invitation or key", invitation.Name)
	case invitation.ContractCount == 0:
		return protocol.NewRefusal(protocol.CodeMalformed, "contract_count of member %q must be positive", invitation.Name)
	}
	return nil
}

// Enrol binds a key to an invitation.
type Enrol struct {
	TokenDigest digest.Digest     `json:"token_digest"`
	PublicKey   ed25519.PublicKey `json:"public_key"`
}

func (c *Enrol) computeDecision(s *State, command *Command) (decision, error) {
	refuse := func(cause string) (decision, error) {
		return decision{}, protocol.NewRefusal(protocol.CodeBadInvitation, "the invitation %s; ask the operator for a new one", cause)
	}
	index := slices.IndexFunc(s.Members, func(member *Member) bool { return member.TokenDigest == c.TokenDigest })
	if index < 0 {
		return refuse("is unknown to this cluster or has been replaced")
	}
	member := s.Members[index]
	result := Result{Enrolment: protocol.Enrolment{Member: member.ID, Name: member.Name}}
	switch {
	case member.State == protocol.MemberRevoked:
		return refuse("has been revoked")
	case member.PublicKey.Equal(c.PublicKey):
		return decision{result: result}, nil
	case member.State != protocol.MemberInvited:
		return refuse("has already been used")
	case command.Time.After(member.InvitationExpiry):
		return refuse("expired at " + member.InvitationExpiry.UTC().Format(time.RFC3339))
	case s.FindMemberByKey(c.PublicKey) != nil:
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "the key belongs to another member; join with a new member directory")
	}
	return decision{result: result, effect: func(log auditor) {
		s.setKey(member, c.PublicKey)
		member.State = protocol.MemberActive
		member.setSuspended(member.EnrolsSuspended)
		member.EnrolsSuspended = false
		s.markJoining(member.ID)
		log(protocol.AuditRecord{Event: protocol.EventEnrolled, Member: member.ID, Detail: fmt.Sprintf("key %x", c.PublicKey)})
	}}, nil
}

// RotateKey replaces a member's key.
type RotateKey struct {
	OldKey ed25519.PublicKey `json:"old_key"`
	NewKey ed25519.PublicKey `json:"new_key"`
}

func (c *RotateKey) computeDecision(s *State, _ *Command) (decision, error) {
	member := s.FindMemberByKey(c.OldKey)
	switch {
	case member == nil || member.State == protocol.MemberRevoked:
		return decision{}, protocol.NewRefusal(protocol.CodeUnauthenticated, "the key to rotate is no longer valid")
	case s.FindMemberByKey(c.NewKey) != nil:
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "new_key is already in use")
	case member.Logged.Rotations >= rotationLimit:
		return decision{}, protocol.NewRefusal(protocol.CodeConflict, "the key was rotated %d times since the last version; wait for the next", rotationLimit)
	}
	return newEffect(func(log auditor) {
		member.addRotatedKey()
		s.setKey(member, c.NewKey)
		member.Logged.Rotations++
		log(protocol.AuditRecord{Event: protocol.EventKeyRotated, Member: member.ID, Detail: fmt.Sprintf("key %x", c.NewKey)})
	}), nil
}

// addRotatedKey appends the current key to RotatedKeys.
func (m *Member) addRotatedKey() {
	m.RotatedKeys = append(m.RotatedKeys[max(0, len(m.RotatedKeys)+1-rotationLimit):], m.PublicKey)
}

// ChangeMember is an operator action on a member.
type ChangeMember protocol.MemberChange

func (c *ChangeMember) computeDecision(s *State, _ *Command) (decision, error) {
	member, err := s.findMemberByName(c.Name)
	if err != nil {
		return decision{}, err
	}
	changed := *member
	changed.StateReason = TruncateDetail(c.Reason)
	detail := string(c.Action)
	switch c.Action {
	case protocol.ActionRevoke:
		changed.State, changed.EnrolsSuspended = protocol.MemberRevoked, member.EnrolsSuspended || member.State == protocol.MemberSuspended
	case protocol.ActionSuspend, protocol.ActionReinstate:
		if member.State == protocol.MemberRevoked {
			return decision{}, protocol.NewRefusal(protocol.CodeConflict, "cannot %s member %q, which is %s", c.Action, c.Name, member.State)
		}
		if changed.setSuspended(c.Action == protocol.ActionSuspend); c.Action == protocol.ActionReinstate {
			changed.StateReason = ""
		}
	case protocol.ActionSetWeight:
		if c.ContractCount == 0 {
			return decision{}, protocol.NewRefusal(protocol.CodeMalformed, "contract_count of member %q must be positive", c.Name)
		}
		changed.ContractCount, changed.StateReason = c.ContractCount, member.StateReason
		detail = fmt.Sprintf("%s %d", c.Action, c.ContractCount)
	default:
		return decision{}, protocol.NewRefusal(protocol.CodeMalformed, "unknown member action %q", c.Action)
	}
	return newEffect(func(log auditor) {
		if *member = changed; c.Action == protocol.ActionRevoke {
			s.excludeMember(member.ID)
		}
		if c.Action == protocol.ActionReinstate {
			for _, run := range s.ListCurrentRuns() {
				run.Screening.clearEvidence(member.ID)
			}
		}
		log(protocol.AuditRecord{Event: protocol.EventMemberChanged, Member: member.ID, Detail: strings.TrimSuffix(detail+": "+c.Reason, ": ")})
	}), nil
}

package protocol

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"sparsemerge/internal/format/digest"
)

const (
	// MaximumMemberCount keeps the sum of every member's largest level within an int32.
	MaximumMemberCount = 65535
	maximumNameLength  = 200
	invitationPrefix   = "sparsemerge1_"
	rotationContext    = "sparsemerge key rotation\n"
)

// MemberState is the life-cycle state of a member.
type MemberState string

// Member states.
const (
	MemberInvited   MemberState = "invited"
	MemberActive    MemberState = "active"
	MemberSuspended MemberState = "suspended" // may download, but is left out of later rosters
	MemberRevoked   MemberState = "revoked"
)

// ValidateName refuses a member or run name that is empty, too long or contains control characters.
func ValidateName(name string) error {
	if length := utf8.RuneCountInString(name); length == 0 || length > maximumNameLength {
		return NewRefusal(CodeMalformed, "name %.40q has %d characters, expected 1 to %d", name, length, maximumNameLength)
	}
	if strings.ContainsFunc(name, unicode.IsControl) {
		return NewRefusal(CodeMalformed, "name %q contains a control character", name)
	}
	return nil
}

// Invitation is what the operator sends to a member: where the cluster is, how to recognize it, and a single-use token.
type Invitation struct {
	Coordinators []string          `json:"coordinators"`
	Authority    digest.Digest     `json:"authority"`
	ClusterKey   ed25519.PublicKey `json:"cluster_key"`
	// KeyEpoch is the Number of an epoch that the member must have before it trusts any signature.
	KeyEpoch uint64 `json:"key_epoch,omitzero"`
	Token    string `json:"token"`
}

// GetKeyChain returns the chain without any epoch.
func (i Invitation) GetKeyChain() KeyChain {
	return KeyChain{ClusterKey: i.ClusterKey, Authority: i.Authority}
}

// NewInvitationToken returns a random token. Coordinators store only its digest.
func NewInvitationToken() string { return rand.Text() }

// EncodeText returns the invitation as one word that is safe in a shell, a URL and a spreadsheet.
func (i Invitation) EncodeText() (string, error) {
	content, err := json.Marshal(i)
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(content), err
}

// ParseInvitation decodes an invitation. It ignores the white space that mail clients insert.
func ParseInvitation(text string) (Invitation, error) {
	var invitation Invitation
	encoded, found := strings.CutPrefix(strings.Join(strings.Fields(text), ""), invitationPrefix)
	if !found {
		return invitation, fmt.Errorf("invitation does not start with %q; copy the whole text from the operator", invitationPrefix)
	}
	content, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil {
		err = json.Unmarshal(content, &invitation)
	}
	if err != nil || len(invitation.Coordinators) == 0 || len(invitation.ClusterKey) != ed25519.PublicKeySize || invitation.Token == "" {
		return invitation, errors.New("invitation is truncated or altered; copy the whole text from the operator")
	}
	return invitation, nil
}

// InvitationRequest registers an invitation.
type InvitationRequest struct {
	Name string `json:"name"`
	// ContractCount is the member's weight in a run without equal weights. With Reinvite, 0 keeps the current count.
	ContractCount uint32        `json:"contract_count"`
	TokenDigest   digest.Digest `json:"token_digest"`
	ExpiresAt     time.Time     `json:"expires_at"`
	// Reinvite names an existing member, whose current key or invitation stops working at once.
	Reinvite bool `json:"reinvite,omitempty"`
}

// EnrolmentRequest binds the key of the TLS client certificate to an invitation. A repeat with the same key succeeds.
type EnrolmentRequest struct {
	Token string `json:"token"`
}

// Enrolment is the result of an enrolment.
type Enrolment struct {
	Member uint32 `json:"member"`
	Name   string `json:"name"`
}

// KeyRotation replaces the key of the authenticated member. Proof shows possession of the new key.
type KeyRotation struct {
	NewKey ed25519.PublicKey `json:"new_key"`
	Proof  []byte            `json:"proof"`
}

// NewKeyRotation returns the request that replaces oldKey with newKey.
func NewKeyRotation(oldKey ed25519.PublicKey, newKey ed25519.PrivateKey) KeyRotation {
	return KeyRotation{
		NewKey: ed25519.PublicKey(newKey[ed25519.SeedSize:]),
		Proof:  ed25519.Sign(newKey, append([]byte(rotationContext), oldKey...)),
	}
}

// VerifyProof checks the proof for a rotation away from oldKey.
func (r KeyRotation) VerifyProof(oldKey ed25519.PublicKey) error {
	if len(r.NewKey) != ed25519.PublicKeySize || !ed25519.Verify(r.NewKey, append([]byte(rotationContext), oldKey...), r.Proof) {
		return NewRefusal(CodeBadSignature, "proof is not a signature of new_key over the current key")
	}
	return nil
}

// MemberAction is an operator action on a member.
type MemberAction string

// Member actions. Revocation ends access at once; the others take effect from the next round.
const (
	ActionRevoke    MemberAction = "revoke"
	ActionSuspend   MemberAction = "suspend"
	ActionReinstate MemberAction = "reinstate"
	ActionSetWeight MemberAction = "set_weight"
)

// MemberChange is the body of RouteChangeMember.
type MemberChange struct {
	Name          string       `json:"name"`
	Action        MemberAction `json:"action"`
	ContractCount uint32       `json:"contract_count,omitempty"` // for ActionSetWeight
	Reason        string       `json:"reason,omitempty"`
}

package legacy

import (
	"crypto/ed25519"
	"time"

	"sparsemerge/internal/coordinator/legacy/format6"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// actionInvalidateKey replaces a member's key by an expired invitation.
const actionInvalidateKey protocol.MemberAction = "invalidate_key"

// MemberActivity is a member's history in the last run.
type MemberActivity struct {
	RecentRounds         string                                    `json:"recent_rounds,omitempty"`
	Refusals             map[protocol.Code]protocol.MemberRefusals `json:"refusals,omitempty"`
	StaleCount           uint64                                    `json:"stale_count,omitempty"`
	SuspensionCount      int                                       `json:"suspension_count,omitempty"`
	LastSuspensionReason string                                    `json:"last_suspension_reason,omitempty"`
}

// KeyRecord is a member's key after a rotation.
type KeyRecord struct {
	PublicKey ed25519.PublicKey `json:"public_key"`
	// TokenDigest identifies the enrolment whose key was rotated.
	TokenDigest digest.Digest `json:"token_digest"`
	RotatedAt   time.Time     `json:"rotated_at"`
}

// KeyRecords has the latest rotation of each member, by name.
type KeyRecords map[string]KeyRecord

// Recipe is what the recipe knows about a run besides its settings.
type Recipe struct {
	Revision int `json:"revision,omitzero"`
	format6.RecipeState
}

// Suspension names a member that screening suspends.
type Suspension struct {
	Member uint32 `json:"member"`
	Reason string `json:"reason"`
}

// ScreeningState holds each member's cumulative evidence for a suspension and for a weight limit.
type ScreeningState struct {
	EvidenceSums map[uint32]float64 `json:"suspicions,omitempty"`
	NoiseSums    map[uint32]float64 `json:"noise_sums,omitempty"`
}

// IsWeightLimited reports whether the evidence limits the weight of member.
func (s ScreeningState) IsWeightLimited(member uint32) bool {
	return s.NoiseSums[member] > 6
}

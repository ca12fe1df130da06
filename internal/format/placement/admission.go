package placement

import (
	"crypto/ed25519"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// RouteAdmitUpload is the coordinators' route for stores: Upload -> Admission.
const RouteAdmitUpload protocol.Route = "POST /v1/runs/{run}/admissions"

// Upload is what a store knows of a member's upload. It asks a coordinator after each of three steps.
type Upload struct {
	// The first step reads the request up to the end of the update's header.
	MemberKey     ed25519.PublicKey `json:"member_key"`
	ProtocolLevel string            `json:"protocol_level"`
	HasHeartbeats bool              `json:"has_heartbeats,omitzero"`
	Size          int64             `json:"size"`
	Header        []byte            `json:"header"`
	// AnnouncedDigest is protocol.HeaderUpdateDigest. It can only select an update that the log has as saved or pending.
	AnnouncedDigest digest.Digest `json:"announced_digest,omitzero"`

	// The second step receives and validates the payload. Digest is set if it matches the header, and Refusal if it is invalid.
	Digest     digest.Digest     `json:"digest,omitzero"`
	Checksum   uint64            `json:"checksum,omitzero"`
	EntryCount int               `json:"entry_count,omitzero"`
	Refusal    *protocol.Refusal `json:"refusal,omitempty"`

	// The third step makes the payload durable. Stores is as in Payload.
	Stores        []string       `json:"stores,omitempty"`
	Confirmations []Confirmation `json:"confirmations,omitempty"`
}

// Admission is a coordinator's answer to an Upload. If it has neither Receipt nor Refusal, the store takes the next step.
type Admission struct {
	Receipt *protocol.Signed[protocol.Receipt] `json:"receipt,omitempty"`
	Refusal *protocol.Refusal                  `json:"refusal,omitempty"`
	// Terms answers the first step.
	Terms Terms `json:"terms,omitzero"`
	// PendingStores answers the first step if the announced update is pending. If a majority still has it, the store skips to the third step.
	PendingStores []string `json:"pending_stores,omitempty"`
}

// Terms are what a store needs to validate a payload.
type Terms struct {
	Plan           protocol.Plan `json:"plan"`
	ParameterCount int           `json:"parameter_count"`
	// ChecksumKey is set if the update is for the unpublished round, and IsOpen if that round may still save it.
	ChecksumKey digest.Digest `json:"checksum_key"`
	IsOpen      bool          `json:"is_open"`
}

package protocol

import "sparsemerge/internal/format/digest"

// RouteStateMark takes a StateMark, which the cluster stores if it supersedes the member's last one. It returns the stored mark.
const RouteStateMark Route = "POST /v1/state-marks"

// StateMark identifies a state of a member's disk. A copy of it outside that disk reveals a rollback.
type StateMark struct {
	// Generation increases with each accepted delta and each declared rollback, over all runs.
	Generation uint64 `json:"generation"`
	// Nonce is random. It differs between two copies of a disk that reach one Generation separately.
	Nonce uint32 `json:"nonce"`
	// PrivacySequence is the count of deltas that the privacy ledger must have, or 0.
	PrivacySequence uint64 `json:"privacy_sequence"`
	// ExclusionCount is the count of exclusion patterns that the member has ever added.
	ExclusionCount uint64 `json:"exclusion_count,omitempty"`
	// RestrictionTag identifies those patterns and the member's own privacy budget, but only with the member's private key.
	RestrictionTag digest.Digest `json:"restriction_tag,omitzero"`
}

// IsSameState ignores RestrictionTag, which a cluster before release 0.5.0 does not store.
func (m StateMark) IsSameState(other StateMark) bool {
	return m.IncludesMark(other) && other.IncludesMark(m)
}

// IncludesMark reports whether a disk with mark m has everything that a disk with mark other had.
func (m StateMark) IncludesMark(other StateMark) bool {
	return (m.Generation > other.Generation || (m.Generation == other.Generation && m.Nonce == other.Nonce)) &&
		m.PrivacySequence >= other.PrivacySequence && m.ExclusionCount >= other.ExclusionCount
}

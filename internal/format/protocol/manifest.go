package protocol

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"sparsemerge/internal/format/digest"
)

// ManifestFormatVersion is the format version of stored manifests.
const ManifestFormatVersion = 1

// SavedUpdate is one entry of a round's committed update list.
type SavedUpdate struct {
	Member uint32        `json:"member"`
	Weight uint32        `json:"weight"`
	Update digest.Digest `json:"update"`
}

// BlobReference names immutable content.
type BlobReference struct {
	Digest digest.Digest `json:"digest"`
	Size   int64         `json:"size"`
}

// Manifest defines a version. Version 0 has only Specification and Weights; every later version equals
//
//	previous + GetFactor() * sum of the levels of Updates.
type Manifest struct {
	FormatVersion int           `json:"format_version"`
	Run           RunID         `json:"run"`
	Version       uint32        `json:"version"`
	Specification digest.Digest `json:"specification"`
	// Previous is the digest of the previous version's encoded signed manifest.
	Previous digest.Digest `json:"previous,omitzero"`
	// Weights is the weights digest of this version.
	Weights digest.Digest `json:"weights"`

	Plan  Plan    `json:"plan,omitzero"`
	Scale float64 `json:"scale"`
	// FactorBits, unless 0, is the number of significant bits to which Scale has rounded the factor down.
	FactorBits int `json:"factor_bits,omitzero"`
	// Quorum has the other inputs of Scale. It is absent until every coordinator has release 0.5.0, and in an empty round.
	Quorum Quorum `json:"quorum,omitzero"`
	// Updates is sorted by member. An empty round has no Updates and no Delta.
	Updates []SavedUpdate `json:"updates"`
	Delta   BlobReference `json:"delta,omitzero"`
	// Preview is absent if members train from the version itself.
	Preview Preview `json:"preview,omitzero"`

	// excerptMember and excerptWeight are the Member and the SavedWeight of a ManifestExcerpt, or 0.
	excerptMember uint32
	excerptWeight uint64
}

func (Manifest) getSigningContext() string { return "sparsemerge manifest\n" }

// DecodeManifest decodes an encoded signed manifest whose digest is trusted. It ignores the signature.
func DecodeManifest(content []byte) (Manifest, error) {
	var signed struct {
		Body Manifest `json:"body"`
	}
	if err := json.Unmarshal(content, &signed); err != nil {
		return Manifest{}, fmt.Errorf("decode signed manifest: %w", err)
	}
	return signed.Body, signed.Body.checkFormatVersion()
}

func (m Manifest) checkFormatVersion() error {
	if m.FormatVersion != ManifestFormatVersion {
		return fmt.Errorf("manifest has format version %d, expected %d; upgrade sparsemerge", m.FormatVersion, ManifestFormatVersion)
	}
	return nil
}

// HasDelta reports whether the round saved an update.
func (m Manifest) HasDelta() bool { return len(m.Updates) > 0 || m.IsExcerpt() }

// GetSavedWeight returns the sum of the weights of the saved updates, or the substitute that an excerpt states.
func (m Manifest) GetSavedWeight() (total uint64) {
	if m.IsExcerpt() {
		return m.excerptWeight
	}
	for _, update := range m.Updates {
		total += uint64(update.Weight)
	}
	return total
}

// GetFactor returns the value of one level of the delta: float32(scale * step / saved weight).
func (m Manifest) GetFactor() float32 {
	if !m.HasDelta() {
		return 0
	}
	return float32(m.Scale * m.Plan.Step / float64(m.GetSavedWeight()))
}

// FindUpdate returns the saved update of member.
func (m Manifest) FindUpdate(member uint32) (SavedUpdate, bool) {
	index, found := slices.BinarySearchFunc(m.Updates, member, func(update SavedUpdate, member uint32) int {
		return cmp.Compare(update.Member, member)
	})
	if !found {
		return SavedUpdate{}, false
	}
	return m.Updates[index], true
}

// QueryCompressed in a request for a plan admits a compressed checkpoint.
const QueryCompressed = "compressed"

// QueryLease in the request for a backup names the lease that receives its blobs.
const QueryLease = "lease"

// DownloadPlan is the cheapest way to reach a version: start from BaseVersion, then apply each later delta.
type DownloadPlan struct {
	BaseVersion uint32 `json:"base_version"`
	// Checkpoint holds BaseVersion. It is absent when the client already has that version.
	Checkpoint BlobReference `json:"checkpoint,omitzero"`
	// IsCompressed means that Checkpoint has the format of weights.CompressCheckpoint, and comes from RouteDownload.
	IsCompressed bool `json:"is_compressed,omitzero"`
	// Refinement, from RouteDownload, replaces the whole plan for a client that holds the preview of the requested version.
	Refinement BlobReference `json:"refinement,omitzero"`
	// BackwardRefinement, from RouteDownload, replaces the whole plan for a client that holds the later version that it has named.
	BackwardRefinement BlobReference `json:"backward_refinement,omitzero"`
}

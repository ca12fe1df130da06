package protocol

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"math"

	"sparsemerge/internal/format/digest"
)

// maximumExcerptWeight is the largest integer that every JSON decoder reads exactly.
const maximumExcerptWeight = 1 << 53

// ManifestExcerpt is all that a member gets of a manifest with updates. Whoever knows which members each round saved
// can find the owner of a text; see journal/manifest-excerpts.md.
type ManifestExcerpt struct {
	// Digest is that of the complete signed manifest. The other members' update digests make it unguessable.
	Digest digest.Digest `json:"digest"`
	Member uint32        `json:"member"`
	// Manifest lists only the update of Member, if the round saved one.
	Manifest Manifest `json:"manifest"`
	// SavedWeight and Manifest.Scale give the manifest's factor, and are computed from that factor and the step alone.
	SavedWeight uint64 `json:"saved_weight"`
}

func (ManifestExcerpt) getSigningContext() string { return "sparsemerge manifest excerpt\n" }

// ExcerptResponse is a response of RouteManifest.
type ExcerptResponse struct {
	Excerpt *Signed[ManifestExcerpt] `json:"excerpt"`
}

// NewManifestExcerpt returns member's excerpt of the manifest with the given digest, which must have a delta.
func NewManifestExcerpt(manifest Manifest, manifestDigest digest.Digest, member uint32) ManifestExcerpt {
	factor := float64(manifest.GetFactor())
	weight := min(max(1, math.Floor(manifest.Plan.Step/factor)), maximumExcerptWeight)
	excerpt := ManifestExcerpt{Digest: manifestDigest, Member: member, Manifest: manifest, SavedWeight: uint64(weight)}
	excerpt.Manifest.Scale, excerpt.Manifest.Updates = min(1, factor*weight/manifest.Plan.Step), []SavedUpdate{}
	if update, isSaved := manifest.FindUpdate(member); isSaved {
		excerpt.Manifest.Updates = []SavedUpdate{update}
	}
	return excerpt
}

// VerifiedManifest is the result of ParseManifest.
type VerifiedManifest struct {
	Manifest
	// Digest is that of the complete signed manifest.
	Digest digest.Digest
	// IsForgeable is true if only a replaced key vouches for the content. A later manifest vouches for a complete one, but
	// not for an excerpt.
	IsForgeable bool
}

// ParseManifest verifies an encoded signed manifest or an ExcerptResponse.
func ParseManifest(keys KeyChain, content []byte) (verified VerifiedManifest, err error) {
	var response struct {
		ExcerptResponse
		Signed[Manifest]
	}
	if err := json.Unmarshal(content, &response); err != nil {
		return verified, fmt.Errorf("decode manifest response: %w", err)
	}
	var signer ed25519.PublicKey
	if response.Excerpt == nil {
		verified.Digest = digest.ComputeSHA256(content)
		verified.Manifest, signer, err = response.FindSigner(keys)
	} else {
		var excerpt ManifestExcerpt
		excerpt, signer, err = response.Excerpt.FindSigner(keys)
		verified.Manifest, verified.Digest = excerpt.Manifest, excerpt.Digest
		verified.excerptMember, verified.excerptWeight = excerpt.Member, excerpt.SavedWeight
	}
	if err = cmp.Or(err, verified.checkFormatVersion()); err != nil {
		return VerifiedManifest{}, err
	}
	isStated, err := keys.checkManifest(signer, ManifestReference{Run: verified.Run, Version: verified.Version, Digest: verified.Digest})
	verified.IsForgeable = !signer.Equal(keys.GetNewestEpoch().Key) && (response.Excerpt != nil || !isStated)
	return verified, err
}

// IsExcerpt reports whether m is from a ManifestExcerpt.
func (m Manifest) IsExcerpt() bool { return m.excerptMember != 0 }

// CheckCoverage refuses another member's excerpt, in which FindUpdate would miss a saved update of member.
func (m Manifest) CheckCoverage(member uint32) error {
	if m.IsExcerpt() && m.excerptMember != member {
		return NewRefusal(CodeNotFound, "version %d: the excerpt is for member %d, expected %d", m.Version, m.excerptMember, member)
	}
	return nil
}

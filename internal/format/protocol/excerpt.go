package protocol

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"

	"sparsemerge/internal/format/digest"
)

// QueryMaximumUpdates is the parameter of RouteManifest with which a member accepts an ExcerptResponse in place of a
// manifest that lists more updates.
const QueryMaximumUpdates = "maximum_updates"

// ManifestExcerpt is what one member needs of a manifest, in a size that does not depend on the member count.
type ManifestExcerpt struct {
	// Digest is that of the complete signed manifest.
	Digest digest.Digest `json:"digest"`
	Member uint32        `json:"member"`
	// Manifest lists only the update of Member, if the round saved one.
	Manifest    Manifest `json:"manifest"`
	SavedWeight uint64   `json:"saved_weight"`
}

func (ManifestExcerpt) getSigningContext() string { return "sparsemerge manifest excerpt\n" }

// ExcerptResponse is a response of RouteManifest.
type ExcerptResponse struct {
	Excerpt *Signed[ManifestExcerpt] `json:"excerpt"`
}

// NewManifestExcerpt returns member's excerpt of the manifest with the given digest.
func NewManifestExcerpt(manifest Manifest, manifestDigest digest.Digest, member uint32) ManifestExcerpt {
	excerpt := ManifestExcerpt{Digest: manifestDigest, Member: member, Manifest: manifest, SavedWeight: manifest.GetSavedWeight()}
	excerpt.Manifest.Updates = []SavedUpdate{}
	if update, isSaved := manifest.FindUpdate(member); isSaved {
		excerpt.Manifest.Updates = []SavedUpdate{update}
	}
	return excerpt
}

// ParseMemberManifest verifies an encoded signed manifest, or an ExcerptResponse for member, and also returns the digest
// of the complete manifest. The result may omit other members' Updates, but its saved weight includes them.
func ParseMemberManifest(key ed25519.PublicKey, content []byte, member uint32) (Manifest, digest.Digest, error) {
	var response ExcerptResponse
	if err := json.Unmarshal(content, &response); err != nil {
		return Manifest{}, digest.Digest{}, fmt.Errorf("decode manifest response: %w", err)
	}
	if response.Excerpt == nil {
		manifest, err := ParseManifest(key, content)
		return manifest, digest.ComputeSHA256(content), err
	}
	excerpt, err := response.Excerpt.VerifyMessage(key)
	if err != nil {
		return Manifest{}, digest.Digest{}, err
	}
	if excerpt.Member != member {
		return Manifest{}, digest.Digest{}, fmt.Errorf("manifest excerpt is for member %d, expected %d", excerpt.Member, member)
	}
	excerpt.Manifest.omittedWeight = excerpt.SavedWeight - excerpt.Manifest.GetSavedWeight()
	return excerpt.Manifest, excerpt.Digest, excerpt.Manifest.checkFormatVersion()
}

package protocol

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"sparsemerge/internal/format/digest"
)

// Routes of the signing key. No route returns a private key.
const (
	RouteKeyEpochs         Route = "GET /v1/key-epochs"             // KeyEpochs; for members and the operator
	RouteSigningKeyState   Route = "GET /v1/operator/signing-key"   // SigningKeyState
	RouteStoreSigningKey   Route = "POST /v1/operator/signing-keys" // SigningKeySeed; acts on the addressed replica; also for coordinators
	RouteRequestSigningKey Route = "POST /v1/signing-key-requests"  // for a coordinator, to whose address the replica sends the key
	RouteAddKeyEpoch       Route = "POST /v1/operator/key-epochs"   // SignedKeyEpoch; CodeConflict if the SigningKeyState has changed
)

const (
	// EventSigningKeyRotated is the audit event of a KeyEpoch.
	EventSigningKeyRotated = "signing_key_rotated"

	keyEpochContext      = "sparsemerge key epoch\n"
	referenceMaskContext = "sparsemerge manifest mask\n"
)

// KeyEpoch replaces the key that signs descriptors, receipts and manifests.
type KeyEpoch struct {
	// Number is the Unix time of the rotation in milliseconds, or just above the previous Number if that is later. So the
	// epoch of a restore supersedes those that the backup lacks.
	Number uint64            `json:"number"`
	Key    ed25519.PublicKey `json:"key"`
	// PreviousKey is absent if it is the invitation's ClusterKey.
	PreviousKey ed25519.PublicKey `json:"previous_key,omitempty"`
	// LastManifests has the last manifest of each run of which PreviousKey has signed one. That of a run for some members is masked.
	LastManifests []ManifestReference `json:"last_manifests,omitempty"`
	// Revocations were in force when the private key was sent, so none of their subjects has it.
	Revocations Revocations `json:"revocations,omitempty"`
}

// ManifestReference identifies the signed manifest of a version.
type ManifestReference struct {
	Run     RunID         `json:"run"`
	Version uint32        `json:"version"`
	Digest  digest.Digest `json:"digest"`
}

// MaskReference hides reference from everybody who does not know its run's id. The masks differ with the epoch's previousKey.
func MaskReference(reference ManifestReference, previousKey ed25519.PublicKey) ManifestReference {
	mask := sha512.Sum512(slices.Concat([]byte(referenceMaskContext), reference.Run[:], previousKey))
	subtle.XORBytes(reference.Digest[:], reference.Digest[:], mask[32:])
	return ManifestReference{Run: RunID(mask[:16]), Version: reference.Version ^ binary.LittleEndian.Uint32(mask[16:]), Digest: reference.Digest}
}

// FindLastManifest returns the unmasked element of LastManifests for run.
func (e KeyEpoch) FindLastManifest(run RunID) (_ ManifestReference, isFound bool) {
	maskedRun := MaskReference(ManifestReference{Run: run}, e.PreviousKey).Run
	for _, last := range e.LastManifests {
		if last.Run == maskedRun {
			last.Run = run
			last = MaskReference(last, e.PreviousKey) // Masking twice restores the version and the digest.
			last.Run = run
		}
		if last.Run == run {
			return last, true
		}
	}
	return ManifestReference{}, false
}

// SignedKeyEpoch is a KeyEpoch with the authority's ECDSA signature over the signing context and the compact body.
type SignedKeyEpoch struct {
	Body      json.RawMessage `json:"body"`
	Signature []byte          `json:"signature"`
}

// SignKeyEpoch encodes epoch and signs it with the authority's key.
func SignKeyEpoch(authorityKey *ecdsa.PrivateKey, epoch KeyEpoch) (SignedKeyEpoch, error) {
	body, err := json.Marshal(epoch)
	if err != nil {
		return SignedKeyEpoch{}, fmt.Errorf("encode key epoch: %w", err)
	}
	hash := sha256.Sum256(append([]byte(keyEpochContext), body...))
	signature, err := ecdsa.SignASN1(rand.Reader, authorityKey, hash[:])
	return SignedKeyEpoch{Body: body, Signature: signature}, err
}

func (s SignedKeyEpoch) verifyEpoch(authorityKey *ecdsa.PublicKey) (epoch KeyEpoch, _ error) {
	signedBytes := bytes.NewBufferString(keyEpochContext)
	if err := json.Compact(signedBytes, s.Body); err != nil {
		return epoch, fmt.Errorf("decode key epoch: %w", err)
	}
	if hash := sha256.Sum256(signedBytes.Bytes()); !ecdsa.VerifyASN1(authorityKey, hash[:], s.Signature) {
		return epoch, fmt.Errorf("key epoch: %w", ErrBadSignature)
	}
	if err := json.Unmarshal(s.Body, &epoch); err != nil {
		return epoch, fmt.Errorf("decode key epoch: %w", err)
	}
	return epoch, nil
}

// KeyEpochs is the unverified form of a KeyChain's epochs, in which they are sent and stored.
type KeyEpochs struct {
	// Authority is the DER form of the authority's certificate.
	Authority []byte           `json:"authority"`
	Epochs    []SignedKeyEpoch `json:"epochs"`
}

// SigningKeyState is what the operator needs to replace the signing key.
type SigningKeyState struct {
	// Epoch is the Number of the newest epoch, and Key its key. Both are absent before the first rotation.
	Epoch uint64            `json:"epoch,omitzero"`
	Key   ed25519.PublicKey `json:"key,omitempty"`
	// LastManifests are those of the next epoch, until another version is published.
	LastManifests []ManifestReference `json:"last_manifests,omitempty"`
	// IsRotationDue holds from a restore or the revocation of a coordinator until the next epoch.
	IsRotationDue bool        `json:"is_rotation_due,omitzero"`
	Revocations   Revocations `json:"revocations,omitempty"`
	Coordinators  []string    `json:"coordinators"`
}

// SigningKeySeed is a private signing key.
type SigningKeySeed struct {
	Seed []byte `json:"seed"`
}

package protocol

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/format/digest"
)

// ErrRetiredKey reports a signature by a key that had been replaced before the version that the message concerns.
var ErrRetiredKey = errors.New("the signing key was replaced before that version")

// KeyChain holds the public signing keys of a cluster. It is never modified in place.
type KeyChain struct {
	// ClusterKey is the first key, and Authority the digest of the certificate that verifies the epochs. An invitation pins both.
	ClusterKey ed25519.PublicKey
	Authority  digest.Digest

	authorityCertificate []byte
	// epochs is sorted by Number. After a restore, it can have epochs that the cluster lacks.
	epochs []verifiedEpoch
	// trustedKey is set only by TrustKeyAt.
	trustedKey ed25519.PublicKey
}

type verifiedEpoch struct {
	KeyEpoch
	signed SignedKeyEpoch
}

// AddEpochs verifies added, and returns the chain with the union of the epochs.
func (c KeyChain) AddEpochs(added KeyEpochs) (KeyChain, error) {
	if len(added.Epochs) == 0 {
		return c, nil
	}
	if actual := digest.ComputeSHA256(added.Authority); actual != c.Authority {
		return c, fmt.Errorf("the key epochs are from authority %s, expected %s", actual, c.Authority)
	}
	certificate, err := x509.ParseCertificate(added.Authority)
	if err != nil {
		return c, fmt.Errorf("parse the authority's certificate: %w", err)
	}
	authorityKey, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey)
	if !isECDSA {
		return c, fmt.Errorf("the authority's key is a %T, expected an ECDSA key", certificate.PublicKey)
	}
	union := slices.Clone(c.epochs)
	for _, signed := range added.Epochs {
		if slices.ContainsFunc(union, func(known verifiedEpoch) bool { return bytes.Equal(known.signed.Body, signed.Body) }) {
			continue
		}
		epoch, err := signed.verifyEpoch(authorityKey)
		if err != nil {
			return c, err
		}
		union = append(union, verifiedEpoch{epoch, signed})
	}
	slices.SortStableFunc(union, func(a, b verifiedEpoch) int { return cmp.Compare(a.Number, b.Number) })
	c.authorityCertificate, c.epochs = added.Authority, union
	return c, nil
}

// GetEpochs returns the form of the epochs that AddEpochs accepts.
func (c KeyChain) GetEpochs() KeyEpochs {
	epochs := KeyEpochs{Authority: c.authorityCertificate}
	for _, epoch := range c.epochs {
		epochs.Epochs = append(epochs.Epochs, epoch.signed)
	}
	return epochs
}

// GetNewestEpoch returns the epoch with the highest Number. Before the first rotation, that is 0 with ClusterKey.
func (c KeyChain) GetNewestEpoch() KeyEpoch {
	if len(c.epochs) == 0 {
		return KeyEpoch{Key: c.ClusterKey}
	}
	return c.epochs[len(c.epochs)-1].KeyEpoch
}

// TrustKeyAt returns a chain that accepts the newest key at exportTime for any version, as a verifier at that time would.
func (c KeyChain) TrustKeyAt(exportTime time.Time) KeyChain {
	c.trustedKey = c.ClusterKey
	for _, epoch := range c.epochs {
		if int64(epoch.Number) <= exportTime.UnixMilli() {
			c.trustedKey = epoch.Key
		}
	}
	return c
}

// listKeys returns every key, the newest first.
func (c KeyChain) listKeys() (keys []ed25519.PublicKey) {
	for _, epoch := range slices.Backward(c.epochs) {
		keys = append(keys, epoch.Key)
	}
	return append(keys, c.ClusterKey)
}

// CheckSigner accepts the key that has signed the manifest of version, and every later key. A manifest that no epoch
// covers is from the newest key.
func (c KeyChain) CheckSigner(signer ed25519.PublicKey, run RunID, version uint32) error {
	isCovered := false
	for _, epoch := range c.epochs {
		if last, isFound := epoch.FindLastManifest(run); !isCovered && isFound && last.Version >= version {
			if isCovered = true; signer.Equal(epoch.PreviousKey) || (epoch.PreviousKey == nil && signer.Equal(c.ClusterKey)) {
				return nil
			}
		}
		if isCovered && signer.Equal(epoch.Key) {
			return nil
		}
	}
	if signer.Equal(c.GetNewestEpoch().Key) || signer.Equal(c.trustedKey) {
		return nil
	}
	return fmt.Errorf("key %x has signed for version %d of run %s, but %w", signer, version, run, ErrRetiredKey)
}

// checkManifest is CheckSigner for a manifest or its excerpt. It reports whether an epoch states that manifest's digest.
func (c KeyChain) checkManifest(signer ed25519.PublicKey, manifest ManifestReference) (isStated bool, _ error) {
	for _, epoch := range c.epochs {
		if last, isFound := epoch.FindLastManifest(manifest.Run); isFound {
			if last.Version == manifest.Version && last.Digest != manifest.Digest {
				return false, fmt.Errorf("version %d of run %s has manifest %s, but the authority has signed %s", last.Version, last.Run, manifest.Digest, last.Digest)
			}
			isStated = isStated || last == manifest
		}
	}
	return isStated, c.CheckSigner(signer, manifest.Run, manifest.Version)
}

// FindSigner is VerifyMessage for any key of chain, and returns that key. A replaced key proves nothing without CheckSigner.
func (s Signed[T]) FindSigner(chain KeyChain) (message T, signer ed25519.PublicKey, err error) {
	for _, signer = range chain.listKeys() {
		if message, err = s.VerifyMessage(signer); !errors.Is(err, ErrBadSignature) {
			break
		}
	}
	return message, signer, err
}

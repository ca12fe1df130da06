package protocol_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

type testAuthority struct {
	t           *testing.T
	key         *ecdsa.PrivateKey
	certificate []byte
}

func newTestAuthority(t *testing.T) testAuthority {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	require.NoError(t, err)
	return testAuthority{t, key, certificate}
}

func (a testAuthority) signEpochs(epochs ...protocol.KeyEpoch) protocol.KeyEpochs {
	signedEpochs := protocol.KeyEpochs{Authority: a.certificate}
	for _, epoch := range epochs {
		signed, err := protocol.SignKeyEpoch(a.key, epoch)
		require.NoError(a.t, err)
		signedEpochs.Epochs = append(signedEpochs.Epochs, signed)
	}
	return signedEpochs
}

// createChain returns a chain whose first key has index 0.
func (a testAuthority) createChain(epochs ...protocol.KeyEpoch) protocol.KeyChain {
	chain, err := protocol.KeyChain{ClusterKey: getPublicKey(0), Authority: digest.ComputeSHA256(a.certificate)}.AddEpochs(a.signEpochs(epochs...))
	require.NoError(a.t, err)
	return chain
}

func getPrivateKey(index byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{index}, ed25519.SeedSize))
}

func getPublicKey(index byte) ed25519.PublicKey {
	return getPrivateKey(index).Public().(ed25519.PublicKey)
}

func TestEachKeyIsAcceptedOnlyUpToItsLastManifests(t *testing.T) {
	first, second, later := protocol.RunID{1}, protocol.RunID{2}, protocol.RunID{3}
	epochs := []protocol.KeyEpoch{
		{Number: 10, Key: getPublicKey(1), LastManifests: []protocol.ManifestReference{{Run: first, Version: 5}}},
		{Number: 20, Key: getPublicKey(2), PreviousKey: getPublicKey(1), LastManifests: []protocol.ManifestReference{{Run: first, Version: 7}, {Run: second}}},
		// The epoch of a restore from a backup of version 3, which lacks the other epochs.
		{Number: 30, Key: getPublicKey(3), LastManifests: []protocol.ManifestReference{{Run: first, Version: 3}}},
	}
	chain := newTestAuthority(t).createChain(epochs[2], epochs[0], epochs[1], epochs[0])
	require.Equal(t, epochs[2], chain.GetNewestEpoch())
	require.Len(t, chain.GetEpochs().Epochs, 3)
	require.NoError(t, chain.TrustKeyAt(time.UnixMilli(29)).CheckSigner(getPublicKey(2), first, 8))
	require.ErrorIs(t, chain.TrustKeyAt(time.UnixMilli(29)).CheckSigner(getPublicKey(1), first, 8), protocol.ErrRetiredKey)
	for _, scenario := range []struct {
		run      protocol.RunID
		version  uint32
		expected []byte
	}{
		{first, 0, []byte{0, 1, 2, 3}}, {first, 5, []byte{0, 1, 2, 3}}, {first, 6, []byte{1, 2, 3}}, {first, 8, []byte{3}},
		{second, 0, []byte{1, 2, 3}}, {second, 1, []byte{3}}, {later, 0, []byte{3}},
	} {
		var accepted []byte
		for index := range byte(5) {
			if chain.CheckSigner(getPublicKey(index), scenario.run, scenario.version) == nil {
				accepted = append(accepted, index)
			}
		}
		require.Equal(t, scenario.expected, accepted, "run %s version %d", scenario.run, scenario.version)
	}
}

func TestOnlyThePinnedAuthorityAddsAnEpoch(t *testing.T) {
	authority, other := newTestAuthority(t), newTestAuthority(t)
	chain, foreign := authority.createChain(), other.signEpochs(protocol.KeyEpoch{Number: 1, Key: getPublicKey(1)})
	_, err := chain.AddEpochs(foreign)
	require.ErrorContains(t, err, "are from authority")
	foreign.Authority = authority.certificate
	_, err = chain.AddEpochs(foreign)
	require.ErrorIs(t, err, protocol.ErrBadSignature)
}

func TestEpochFixesTheLastManifestButNoExcerpt(t *testing.T) {
	encodeManifest := func(keyIndex byte, version uint32, scale float64) []byte {
		signed, err := protocol.SignMessage(getPrivateKey(keyIndex), protocol.Manifest{FormatVersion: 1, Run: run, Version: version, Scale: scale})
		require.NoError(t, err)
		content, _, err := signed.EncodeJSON()
		require.NoError(t, err)
		return content
	}
	last := protocol.ManifestReference{Run: run, Version: 2, Digest: digest.ComputeSHA256(encodeManifest(0, 2, 1))}
	chain := newTestAuthority(t).createChain(protocol.KeyEpoch{Number: 1, Key: getPublicKey(1), LastManifests: []protocol.ManifestReference{last}})
	encodeExcerpt := func(keyIndex byte) []byte {
		excerpt := protocol.ManifestExcerpt{Digest: last.Digest, Member: 1, Manifest: protocol.Manifest{FormatVersion: 1, Run: run, Version: 2}}
		signed, err := protocol.SignMessage(getPrivateKey(keyIndex), excerpt)
		require.NoError(t, err)
		content, err := json.Marshal(protocol.ExcerptResponse{Excerpt: &signed})
		require.NoError(t, err)
		return content
	}
	for name, scenario := range map[string]struct {
		content       []byte
		isForgeable   bool
		expectedError string
	}{
		"earlier manifest":        {content: encodeManifest(0, 1, 1), isForgeable: true},
		"last manifest":           {content: encodeManifest(0, 2, 1)},
		"another last manifest":   {content: encodeManifest(0, 2, 0.5), expectedError: "the authority has signed"},
		"later by the old key":    {content: encodeManifest(0, 3, 1), expectedError: protocol.ErrRetiredKey.Error()},
		"later by the new key":    {content: encodeManifest(1, 3, 1)},
		"later by an unknown key": {content: encodeManifest(2, 3, 1), expectedError: protocol.ErrBadSignature.Error()},
		"excerpt by the old key":  {content: encodeExcerpt(0), isForgeable: true},
		"excerpt by the new key":  {content: encodeExcerpt(1)},
	} {
		verified, err := protocol.ParseManifest(chain, scenario.content)
		if scenario.expectedError != "" {
			require.ErrorContains(t, err, scenario.expectedError, name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, scenario.isForgeable, verified.IsForgeable, name)
	}
}

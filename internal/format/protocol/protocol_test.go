package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

var (
	memberKey  = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	clusterKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))
	publicKey  = clusterKey.Public().(ed25519.PublicKey)
	run        = protocol.RunID(bytes.Repeat([]byte{0xab}, 16))
	header     = protocol.UpdateHeader{Run: run, Member: 7, Round: 3, PreviousRound: 1, Weight: 50000, Magnitude: 0.5, Norm: 2, CycleSeconds: 60}
)

func signUpdate(t testing.TB, header protocol.UpdateHeader) []byte {
	update, err := protocol.SignUpdate(memberKey, header, []byte("payload"))
	require.NoError(t, err)
	return update
}

func signReceipt(t *testing.T) protocol.Signed[protocol.Receipt] {
	receipt := protocol.Receipt{Run: run, Member: 7, Round: 3, Update: digest.ComputeSHA256(signUpdate(t, header)), Outcome: protocol.OutcomeSaved}
	signed, err := protocol.SignMessage(clusterKey, receipt)
	require.NoError(t, err)
	return signed
}

func TestDocumentedVectorsMatch(t *testing.T) {
	document, err := os.ReadFile("../../../docs/protocol.md")
	require.NoError(t, err)
	receipt, _, err := signReceipt(t).EncodeJSON()
	require.NoError(t, err)
	text := strings.ReplaceAll(string(document), "\n", "")
	for _, expected := range []string{hex.EncodeToString(signUpdate(t, header)), hex.EncodeToString(publicKey), string(receipt)} {
		require.Contains(t, text, expected)
	}
}

func TestEveryAlteredBitAndTruncationOfAnUpdateIsRefused(t *testing.T) {
	update := signUpdate(t, header)
	parsed, payload, err := protocol.ParseUpdate(update)
	require.NoError(t, err)
	require.Equal(t, "payload", string(payload))
	require.Equal(t, header.Weight, parsed.Weight)
	for bit := range 8 * len(update) {
		altered := slices.Clone(update)
		altered[bit/8] ^= 1 << (bit % 8)
		_, _, err := protocol.ParseUpdate(altered)
		require.NotEmpty(t, protocol.GetCode(err), "bit %d", bit)
	}
	for size := range update {
		_, _, err := protocol.ParseUpdate(update[:size])
		require.Equal(t, protocol.CodeMalformed, protocol.GetCode(err), "size %d", size)
	}
}

func TestNonFiniteAndNegativeStatisticsAreRefused(t *testing.T) {
	for _, value := range []float64{math.NaN(), math.Inf(1), -1} {
		altered := header
		altered.Norm = float32(value)
		_, err := protocol.ParseUpdateHeader(signUpdate(t, altered))
		require.Equal(t, protocol.CodeMalformed, protocol.GetCode(err))
	}
}

func TestASignatureSurvivesIndentationButNotAChangeOfType(t *testing.T) {
	indented, err := json.MarshalIndent(signReceipt(t), "", "  ")
	require.NoError(t, err)
	var signed protocol.Signed[protocol.Receipt]
	require.NoError(t, json.Unmarshal(indented, &signed))
	receipt, err := signed.VerifyMessage(publicKey)
	require.NoError(t, err)
	require.Equal(t, protocol.OutcomeSaved, receipt.Outcome)
	_, err = protocol.ParseManifest(protocol.KeyChain{ClusterKey: publicKey}, indented)
	require.ErrorIs(t, err, protocol.ErrBadSignature)
}

func TestAnInvitationSurvivesLineWrappingButNotTruncation(t *testing.T) {
	expected := protocol.Invitation{Coordinators: []string{"a.example:443"}, ClusterKey: publicKey, Token: protocol.NewInvitationToken()}
	text, err := expected.EncodeText()
	require.NoError(t, err)
	actual, err := protocol.ParseInvitation(" " + text[:70] + "\r\n" + text[70:] + "\n")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = protocol.ParseInvitation(text[:len(text)-4])
	require.ErrorContains(t, err, "truncated")
}

func FuzzParseUpdate(f *testing.F) {
	f.Add(signUpdate(f, header))
	f.Fuzz(func(t *testing.T, content []byte) {
		parsed, payload, err := protocol.ParseUpdate(content)
		if err != nil {
			require.NotEmpty(t, protocol.GetCode(err))
			return
		}
		require.Equal(t, parsed.PayloadDigest, digest.ComputeSHA256(payload))
	})
}

// FuzzParseMessages covers the text decoders: invitations and signed JSON.
func FuzzParseMessages(f *testing.F) {
	signed, err := protocol.SignMessage(clusterKey, protocol.Manifest{FormatVersion: protocol.ManifestFormatVersion, Run: run})
	require.NoError(f, err)
	manifest, _, err := signed.EncodeJSON()
	require.NoError(f, err)
	invitation, err := protocol.Invitation{Coordinators: []string{"a:1"}, ClusterKey: publicKey, Token: "token"}.EncodeText()
	require.NoError(f, err)
	f.Add(manifest)
	f.Add([]byte(invitation))
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := protocol.ParseManifest(protocol.KeyChain{ClusterKey: publicKey}, content); err == nil {
			require.Equal(t, run, parsed.Run)
		}
		if parsed, err := protocol.ParseInvitation(string(content)); err == nil {
			require.NotEmpty(t, parsed.Coordinators)
		}
	})
}

func TestTheHeaderCarriesTheStepTime(t *testing.T) {
	reporting := header
	reporting.StepSeconds = 3.75
	content, err := protocol.SignUpdate(memberKey, reporting, nil)
	require.NoError(t, err)
	require.Equal(t, []byte{0, 0, 0x70, 0x40}, content[44:48])
	parsed, _, err := protocol.ParseUpdate(content)
	require.NoError(t, err)
	require.InDelta(t, 3.75, parsed.StepSeconds, 0)
}

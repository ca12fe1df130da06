package evidence

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// convertToExcerpts turns the operator's evidence into that of member.
func (p *publisher) convertToExcerpts(member uint32) *publisher {
	p.index.LastUnsummedRound = p.index.Version
	for _, manifest := range p.manifests {
		if !manifest.HasDelta() {
			continue
		}
		content, err := os.ReadFile(p.getManifestPath(manifest.Version))
		require.NoError(p.t, err)
		signed, err := protocol.SignMessage(clusterKey, protocol.NewManifestExcerpt(manifest, digest.ComputeSHA256(content), member))
		require.NoError(p.t, err)
		content, err = json.Marshal(protocol.ExcerptResponse{Excerpt: &signed})
		require.NoError(p.t, err)
		p.writeFile(p.getManifestPath(manifest.Version), content)
	}
	return p
}

func TestExcerptsProveOnlyTheInclusionOfTheirMember(t *testing.T) {
	p := publishHistory(t, func(*publisher, *draft) {}).convertToExcerpts(1)
	summary, err := p.verifyEvidence()
	require.NoError(t, err)
	require.Equal(t, Summary{
		Run: p.index.Run, Version: 3, Manifest: p.previous, Weights: p.manifests[3].Weights,
		PreviewCount: 3, ScaledRoundCount: 2, SavedReceiptCount: 2, StaleReceiptCount: 1, UncoveredReceiptCount: 1,
	}, summary)

	p.index.LastUnsummedRound = 2
	_, err = p.verifyEvidence()
	require.ErrorContains(t, err, "it is an excerpt")

	summary, err = publishHistory(t, func(*publisher, *draft) {}).convertToExcerpts(3).verifyEvidence()
	require.NoError(t, err)
	require.Zero(t, summary.SavedReceiptCount)
	require.Equal(t, 3, summary.UncoveredReceiptCount)
}

func TestExcerptOfTheWholeRosterMayHaveATruncatedFactor(t *testing.T) {
	for factorBits, isValid := range map[int]bool{0: false, 6: true} {
		_, err := publishHistory(t, func(_ *publisher, round *draft) {
			round.Quorum.RosterWeight, round.FactorBits, round.Scale = 20, factorBits, 32/32.768
		}).convertToExcerpts(1).verifyEvidence()
		require.Equal(t, isValid, err == nil, err)
	}
}

func TestDishonestClusterIsDetectedInExcerpts(t *testing.T) {
	for expected, tamper := range map[string]func(p *publisher, round *draft){
		"does not merge it":           func(_ *publisher, round *draft) { round.Updates = round.Updates[1:] },
		"already merged in round 1":   func(p *publisher, round *draft) { round.Updates[0] = p.manifests[1].Updates[0] },
		"gives the factor 5e-10":      func(_ *publisher, round *draft) { round.Scale = 1e-6 },
		"gives the factor 0.002":      func(_ *publisher, round *draft) { round.Scale = 4 },
		"delta_bound give 1.6":        func(_ *publisher, round *draft) { round.Plan.DeltaBound = 1e-4 },
		"weights digest of version 3": func(p *publisher, _ *draft) { p.values[0]++ },
		"it follows manifest":         func(_ *publisher, round *draft) { round.Previous = digest.Digest{1} },
	} {
		_, err := publishHistory(t, tamper).convertToExcerpts(1).verifyEvidence()
		require.ErrorContains(t, err, expected)
	}
}

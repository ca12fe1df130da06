package protocol_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

// Every member must compute bit-identical weights, with the formula of docs/protocol.md.
func TestExcerptGivesTheFactorOfItsManifest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawPower := func(lowest, highest float64) float64 { return math.Pow(10, lowest+(highest-lowest)*random.Float64()) }
	for range 100_000 {
		manifest := protocol.Manifest{
			Plan: protocol.Plan{Step: drawPower(-12, 9)}, Scale: min(1, drawPower(-40, 40)),
			Updates: []protocol.SavedUpdate{{Member: 1, Weight: uint32(drawPower(-0.01, 9)) + 1}},
		}
		if random.IntN(10) == 0 {
			manifest.Updates[0].Weight = 1
		}
		excerpt := protocol.NewManifestExcerpt(manifest, digest.Digest{}, 2)
		factor := float32(excerpt.Manifest.Scale * manifest.Plan.Step / float64(excerpt.SavedWeight))
		require.Equal(t, math.Float32bits(manifest.GetFactor()), math.Float32bits(factor), manifest)
	}
}

func TestExcerptBelowTheQuorumIsIndependentOfTheOtherUpdates(t *testing.T) {
	createExcerpt := func(others ...protocol.SavedUpdate) protocol.ManifestExcerpt {
		manifest := protocol.Manifest{Plan: protocol.Plan{Step: 0.3}, Updates: append([]protocol.SavedUpdate{{Member: 1, Weight: 100}}, others...)}
		manifest.Scale = recipe.ComputeRoundScale(recipe.MergeOutcome{
			Plan: manifest.Plan, SavedCount: len(manifest.Updates), SavedWeight: manifest.GetSavedWeight(), QuorumCount: 6, RosterCount: 10, RosterWeight: 5000,
		})
		return protocol.NewManifestExcerpt(manifest, digest.Digest{}, 1)
	}
	require.Equal(t, createExcerpt(protocol.SavedUpdate{Member: 2, Weight: 731}),
		createExcerpt(protocol.SavedUpdate{Member: 3, Weight: 212}, protocol.SavedUpdate{Member: 4, Weight: 97}))
}

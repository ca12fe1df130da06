package recipe_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

func TestTruncatedScaleKeepsTheSixLeadingBitsOfTheFactorAlsoInAnExcerpt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plan := recipe.Plan{Step: math.Exp2(rapid.Float64Range(-30, 10).Draw(t, "step")), PreviewRatio: 3}
		weight, scale := rapid.Uint32Range(1, 1<<30).Draw(t, "weight"), rapid.OneOf(rapid.Just(1.0), rapid.Float64Range(1e-3, 1)).Draw(t, "scale")
		outcome := recipe.MergeOutcome{Plan: plan, SavedWeight: uint64(weight)}
		manifest := protocol.Manifest{Plan: plan, Updates: []protocol.SavedUpdate{{Weight: weight}}}
		manifest.Scale = recipe.TruncateScale(outcome, scale, recipe.ChooseFactorBits(plan))
		require.LessOrEqual(t, manifest.Scale, scale)
		require.Greater(t, manifest.Scale, scale*31/32)
		require.Zero(t, math.Float32bits(manifest.GetFactor())%(1<<18))
		excerpt := protocol.NewManifestExcerpt(manifest, [32]byte{}, 1)
		require.InDelta(t, manifest.GetFactor(), float32(excerpt.Manifest.Scale*plan.Step/float64(excerpt.SavedWeight)), 0)

		plan.PreviewRatio = 0
		require.InDelta(t, scale, recipe.TruncateScale(outcome, scale, recipe.ChooseFactorBits(plan)), 0)
	})
}

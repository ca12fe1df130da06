package evidence

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

// scaleTolerance is relative. It allows for another order of the float64 additions in the delta's norm.
const scaleTolerance = 1e-6

// checkQuorum refuses a manifest that omits its quorum after an earlier one has stated it. It must be called in the order of the versions.
func (v *verifier) checkQuorum(manifest protocol.Manifest) error {
	quorum := manifest.Quorum
	if v.hasQuorums = v.hasQuorums || quorum != (protocol.Quorum{}); !v.hasQuorums || !manifest.HasDelta() {
		return nil
	}
	if quorum.RosterCount < 1 {
		return fmt.Errorf("its roster has %d members, expected at least 1", quorum.RosterCount)
	}
	return nil
}

// compareTerms returns the number of versions that it has compared with Index.Terms.
func (v *verifier) compareTerms() (int, error) {
	rounds := map[uint32]bool{}
	for _, terms := range v.Terms {
		if terms.Run != v.Run || terms.Round > v.Version {
			continue
		}
		if err := terms.CheckManifest(v.manifests[terms.Round].Manifest); err != nil {
			return 0, err
		}
		rounds[terms.Round] = true
	}
	return len(rounds), nil
}

// verifyScales checks the scale of each version that has a quorum and a delta in the evidence, and returns their number.
func (v *verifier) verifyScales(ctx context.Context) (roundCount int, _ error) {
	for _, manifest := range v.listManifests(v.BaseVersion + 1) {
		quorum := manifest.Quorum
		if !manifest.HasDelta() || quorum == (protocol.Quorum{}) {
			continue
		}
		norm, err := v.computeDeltaNorm(ctx, manifest)
		if err != nil {
			return 0, fmt.Errorf("round %d: %w", manifest.Version, err)
		}
		if expected := recipe.ChooseFactorBits(manifest.Plan); manifest.FactorBits != 0 && manifest.FactorBits != expected {
			return 0, fmt.Errorf("version %d has factor_bits %d, but its plan gives %d", manifest.Version, manifest.FactorBits, expected)
		}
		checkScale := checkManifestScale
		if manifest.IsExcerpt() {
			checkScale = checkExcerptScale
		}
		if err := checkScale(manifest, norm); err != nil {
			return 0, err
		}
		roundCount++
	}
	return roundCount, nil
}

func checkManifestScale(manifest protocol.Manifest, sumNorm float64) error {
	quorum := manifest.Quorum
	outcome := recipe.MergeOutcome{
		Plan: manifest.Plan, SavedCount: len(manifest.Updates), SavedWeight: manifest.GetSavedWeight(), SumNorm: sumNorm,
		QuorumCount: quorum.QuorumCount, RosterCount: quorum.RosterCount, RosterWeight: quorum.RosterWeight,
	}
	computeScale := func(deviation float64) float64 {
		return recipe.TruncateScale(outcome, (1+deviation)*recipe.ComputeRoundScale(outcome), manifest.FactorBits)
	}
	for _, deviation := range []float64{0, -scaleTolerance, scaleTolerance} { // The tolerance can span a step of the truncation.
		if expected := computeScale(deviation); math.Abs(manifest.Scale-expected) <= scaleTolerance*expected {
			return nil
		}
	}
	return fmt.Errorf("version %d has scale %g, but its quorum, delta and delta_bound give %g", manifest.Version, manifest.Scale, computeScale(0))
}

// checkExcerptScale refuses a factor that no set of saved updates gives. It is lowest if the whole roster is saved, and
// highest if only the member is.
func checkExcerptScale(manifest protocol.Manifest, sumNorm float64) error {
	computeFactor := func(savedWeight uint64) float64 {
		scale := recipe.ComputeRoundScale(recipe.MergeOutcome{Plan: manifest.Plan, SavedWeight: savedWeight, SumNorm: sumNorm})
		return scale * manifest.Plan.Step / float64(savedWeight)
	}
	ownWeight := uint64(1)
	for _, update := range manifest.Updates {
		ownWeight = uint64(update.Weight)
	}
	factor, lowest, highest := float64(manifest.GetFactor()), computeFactor(manifest.Quorum.RosterWeight), computeFactor(ownWeight)
	lowest = recipe.TruncateFactor(lowest*(1-scaleTolerance), manifest.FactorBits)
	if isInRange := factor >= lowest && factor <= highest*(1+scaleTolerance); !isInRange {
		return fmt.Errorf("version %d has a scale that gives the factor %.6g, but its roster, delta and delta_bound give %.6g to %.6g",
			manifest.Version, factor, lowest, highest)
	}
	return nil
}

func (v *verifier) computeDeltaNorm(ctx context.Context, manifest protocol.Manifest) (float64, error) {
	delta, err := v.OpenDelta(ctx, manifest)
	if err != nil {
		return 0, err
	}
	defer delta.Close()
	var mutex sync.Mutex
	var squaredNorm float64
	err = codec.ReadDelta(v.partitioning, delta, func(_ int, sums []int32) {
		var blockTotal float64
		for _, sum := range sums {
			blockTotal += float64(sum) * float64(sum)
		}
		mutex.Lock()
		defer mutex.Unlock()
		squaredNorm += blockTotal
	})
	return math.Sqrt(squaredNorm), cmp.Or(err, ctx.Err())
}

package loadgen

import (
	"math"
	"math/rand/v2"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/learning/recipe"
	"sparsemerge/internal/learning/sparsify"
)

const (
	// magnitudeSpread is the standard deviation of the logarithm of the magnitudes of members of one size.
	magnitudeSpread = 0.15
	// tailScale is the mean excess of a selected entry over the top-k threshold, in units of that threshold.
	tailScale = 0.25
	// normPerMagnitude is the root mean square of such entries over their median.
	normPerMagnitude = 1.087
	// oversampling compensates for slots that share a coordinate.
	oversampling = 1.25
)

// drawMagnitudeRatio returns a member's median magnitude over the roster's.
func (m updateModel) drawMagnitudeRatio(contractCount uint32, random *rand.Rand) float64 {
	relativeSize := float64(contractCount) / math.Sqrt(minimumContractCount*maximumContractCount)
	return math.Pow(relativeSize, -m.sizeExponent) * math.Exp(magnitudeSpread*random.NormFloat64())
}

// updateRequest holds the inputs of generateUpdate.
type updateRequest struct {
	partitioning *codec.Partitioning
	profile      *profile
	plan         recipe.Plan
	weight       uint32
	// magnitude is the median absolute value of the member's selected entries.
	magnitude float64
}

// generateUpdate returns what an agent would send if its top-k entries followed the profile. It replaces only the
// selection, which needs a dense residual that hundreds of members cannot each hold in one process.
func generateUpdate(request updateRequest, random *rand.Rand) (sparsify.Update, error) {
	slots := sampleSlots(request.profile, request.plan.EntryLimit, random)
	threshold := request.magnitude / (1 + tailScale*math.Ln2)
	indices, values := slots, make([]float32, len(slots))
	for position, slot := range slots {
		value := threshold * (1 + tailScale*random.ExpFloat64())
		if (slot&1 == 1) == (random.Float64() < request.profile.signAgreement) {
			value = -value
		}
		indices[position], values[position] = slot>>1, float32(value)
	}
	return sparsify.BuildUpdateFromSelection(request.partitioning, indices, values, request.plan, request.weight, random)
}

// sampleSlots returns at most limit slots with distinct coordinates, in ascending order.
func sampleSlots(shared *profile, limit int, random *rand.Rand) []uint32 {
	meanGap := float64(len(shared.slots)) / (oversampling * float64(limit))
	sample := make([]uint32, 0, int(oversampling*float64(limit)))
	for position := meanGap * random.ExpFloat64(); int(position) < len(shared.slots); position += meanGap * random.ExpFloat64() {
		if slot := shared.slots[int(position)]; len(sample) == 0 || sample[len(sample)-1] != slot {
			sample = append(sample, slot)
		}
	}
	kept := sample[:0]
	for position, slot := range sample {
		if random.IntN(len(sample)-position) < limit-len(kept) {
			kept = append(kept, slot)
		}
	}
	return kept
}

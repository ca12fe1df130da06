package loadgen

import (
	"fmt"
	"math"
	"math/rand/v2"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/recipe"
)

const (
	// magnitudeSpread is the standard deviation of the logarithm of the magnitudes of members of one size.
	magnitudeSpread = 0.15
	// A member's magnitude falls with its size to the power sizeExponent, which is fitted to the deltas of real training.
	sizeExponent = 0.35
	// tailScale is the mean excess of a selected entry over the top-k threshold, in units of that threshold.
	tailScale = 0.25
	// oversampling compensates for slots that share a coordinate.
	oversampling = 1.25
	// trimMargin is how far below a limit an update that exceeded it is trimmed.
	trimMargin = 0.998
)

// drawMagnitudeRatio returns a member's median magnitude over the roster's.
func drawMagnitudeRatio(contractCount uint32, random *rand.Rand) float64 {
	relativeSize := float64(contractCount) / math.Sqrt(minimumContractCount*maximumContractCount)
	return math.Pow(relativeSize, -sizeExponent) * math.Exp(magnitudeSpread*random.NormFloat64())
}

// syntheticUpdate is an admissible update and the statistics for its header.
type syntheticUpdate struct {
	entries         codec.Entries
	payload         []byte
	magnitude, norm float64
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

// generateUpdate returns what an agent would send if its top-k entries followed the profile. An agent's own code needs a
// dense residual, which hundreds of members cannot each hold in one process.
func generateUpdate(request updateRequest, random *rand.Rand) (syntheticUpdate, error) {
	plan, slots := request.plan, sampleSlots(request.profile, request.plan.EntryLimit, random)
	levelLimit, squaredNormLimit := plan.GetLevelLimits(request.weight)
	levelsPerUnit := float64(request.weight) / plan.Step
	threshold := request.magnitude / (1 + tailScale*math.Ln2)
	update := syntheticUpdate{magnitude: request.magnitude}
	entries := codec.Entries{Indices: slots[:0], Levels: make([]int32, 0, len(slots))}
	var squaredNorm, squaredLevels float64
	for _, slot := range slots {
		value := threshold * (1 + tailScale*random.ExpFloat64())
		squaredNorm += value * value
		exact := min(value, plan.EntryBound) * levelsPerUnit
		level := min(int32(min(exact, codec.MaximumLevel)+0.5), levelLimit)
		if level == 0 {
			if random.Float64() >= exact {
				continue
			}
			level = 1
		}
		squaredLevels += float64(level) * float64(level)
		if (slot&1 == 1) == (random.Float64() < signAgreement) {
			level = -level
		}
		entries.Indices, entries.Levels = append(entries.Indices, slot>>1), append(entries.Levels, level)
	}
	update.norm = math.Sqrt(squaredNorm)

	for keptShare := float64(squaredNormLimit) / max(squaredLevels, 1); ; {
		if keptShare < 1 {
			entries = trimEntries(entries, keptShare*trimMargin)
			squaredLevels = 0
			for _, level := range entries.Levels {
				squaredLevels += float64(level) * float64(level)
			}
		}
		payload, err := codec.EncodeUpdate(request.partitioning, entries)
		if err != nil {
			return update, fmt.Errorf("encode a synthetic update: %w", err)
		}
		keptShare = min(float64(squaredNormLimit)/max(squaredLevels, 1), float64(plan.ByteLimit-protocol.UpdateOverhead)/float64(len(payload)))
		if keptShare >= 1 {
			update.entries, update.payload = entries, payload
			return update, nil
		}
	}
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

// trimEntries keeps an evenly spaced share of entries, in place. It removes at least one entry if share is below 1.
func trimEntries(entries codec.Entries, share float64) codec.Entries {
	kept, credit := codec.Entries{Indices: entries.Indices[:0], Levels: entries.Levels[:0]}, 0.0
	for position, index := range entries.Indices {
		if credit += share; credit >= 1 {
			credit--
			kept.Indices, kept.Levels = append(kept.Indices, index), append(kept.Levels, entries.Levels[position])
		}
	}
	return kept
}

package recipe

import (
	"cmp"
	"math"
)

const (
	float32Bits = 32

	defaultCompression = 100
	// The period grows with the root of the member count, as a shorter download comes to outweigh the delay, while every
	// partition still has minimumTurnCount turns in the run.
	maximumDerivedPeriod, minimumTurnCount = 4, 12
	// minimumPhaseStripes is the fewest stripes that sample an adapter well enough for a round to be restricted to them.
	minimumPhaseStripes = 80
	// stripeLength equals codec.StripeLength.
	stripeLength = 1024
	// maximumPhaseDensity is the density within a round's partitions beyond which further entries add little.
	maximumPhaseDensity = 0.4

	// minimumByteLimit leaves room for the header, the signature and the offset table of a tiny adapter's update.
	minimumByteLimit = 2048
	// explicitDensityLevelBits is the space per level when the operator sets the density and not the compression.
	explicitDensityLevelBits = 8
	// levelBits is the typical cost of one level: the sign, and a magnitude that is nearly always 1.
	levelBits = 1.2
)

// choosePartitionPeriod returns the number of rounds over which the partitions take turns. The download grows with the
// number of parameters that any member touches, but only with the logarithm of the number of members that touch each.
func choosePartitionPeriod(settings Settings, state State, input RoundInput) int {
	stripeCount := input.ParameterCount / stripeLength
	if settings.PartitionPeriod != 0 {
		return max(1, min(settings.PartitionPeriod, stripeCount))
	}
	period := min(maximumDerivedPeriod, int(math.Sqrt(float64(len(input.Members)))), input.TotalRoundCount/minimumTurnCount)
	for period = min(period, stripeCount/minimumPhaseStripes); state.IsCalibrated && period > 1; period-- {
		if entryLimit, _ := computeUploadLimits(settings, input.ParameterCount, period); float64(entryLimit*period) <= maximumPhaseDensity*float64(input.ParameterCount) {
			return period
		}
	}
	return 1
}

// computeUploadLimits returns the largest entry count and the largest signed size of one update.
func computeUploadLimits(settings Settings, parameterCount, partitionPeriod int) (entryLimit, byteLimit int) {
	density, compression, period := settings.Density, settings.Compression, float64(partitionPeriod)
	if density == 0 {
		compression = cmp.Or(compression, defaultCompression)
		density = findDensity(period*float32Bits/compression) / period
	} else if compression == 0 {
		compression = float32Bits / computeBitsPerParameter(density, explicitDensityLevelBits)
	}
	entryLimit = max(1, int(density*float64(parameterCount)))
	return entryLimit, max(minimumByteLimit, int(float64(parameterCount)*float32Bits/8/compression))
}

// estimateCompression returns how many times smaller than float32 a typical update of the plan is.
func estimateCompression(p Plan, parameterCount int) float64 {
	admittedCount := float64(parameterCount) / float64(max(1, p.PartitionPeriod))
	entryBits := admittedCount * computeBitsPerParameter(min(1, float64(p.EntryLimit)/admittedCount), levelBits)
	return float32Bits * float64(parameterCount) / min(entryBits, 8*float64(p.ByteLimit))
}

// computeBitsPerParameter approximates the size of an update with gap-coded indices.
func computeBitsPerParameter(density, bitsPerLevel float64) float64 {
	return density * (math.Log2(math.E/density) + bitsPerLevel)
}

// findDensity inverts computeBitsPerParameter by bisection.
func findDensity(bitsPerParameter float64) float64 {
	low, high := 0.0, 1.0
	for range 50 {
		if middle := (low + high) / 2; computeBitsPerParameter(middle, levelBits) <= bitsPerParameter {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

func clampValue(value, minimum, maximum float64) float64 { return min(max(value, minimum), maximum) }

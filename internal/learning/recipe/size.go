package recipe

import "math"

const (
	float32Bits = 32

	// A small consortium averages fewer updates, so each one must carry more entries.
	smallMemberCount, smallCompression = 50, 100
	largeMemberCount, largeCompression = 200, 300

	// minimumByteLimit leaves room for the header, the signature and the offset table of a tiny adapter's update.
	minimumByteLimit = 2048
	// explicitDensityLevelBits is the space per level when the operator sets the density and not the compression.
	explicitDensityLevelBits = 8
	// levelBits is the typical cost of one level: the sign, and a magnitude that is nearly always 1.
	levelBits = 1.2
)

// computeUploadLimits returns the largest entry count and the largest signed size of one update.
func computeUploadLimits(settings Settings, parameterCount, memberCount int) (entryLimit, byteLimit int) {
	density, compression := settings.Density, settings.Compression
	if compression == 0 && density == 0 {
		ratio := float64(largeCompression-smallCompression) / (largeMemberCount - smallMemberCount)
		compression = clamp(smallCompression+ratio*float64(memberCount-smallMemberCount), smallCompression, largeCompression)
	}
	if compression == 0 {
		compression = float32Bits / computeBitsPerParameter(density, explicitDensityLevelBits)
	}
	if density == 0 {
		density = findDensity(float32Bits / compression)
	}
	entryLimit = max(1, int(density*float64(parameterCount)))
	return entryLimit, max(minimumByteLimit, int(float64(parameterCount)*float32Bits/8/compression))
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

func clamp(value, minimum, maximum float64) float64 { return min(max(value, minimum), maximum) }

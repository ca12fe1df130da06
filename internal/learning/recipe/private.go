package recipe

import "math"

// journal/private-step-size.md has the measurements behind these values.
const (
	// privateGain suits maximumGainMemberCount members. Selection from noise keeps over half of the signal, so a higher
	// gain oscillates in the directions in which local training converges.
	privateGain = 3.5
	// privateVersionDivergence is below the default, because a few large steps diverge sooner than many small ones.
	privateVersionDivergence = 0.04
)

// computePrivateGain converts the derived gain of an ordinary run, and keeps its dependence on compression and decay.
// It grows with the square root of memberCount, so that the members' noise adds up to the same size in a version.
func computePrivateGain(ordinaryGain float64, memberCount int) float64 {
	relativeCount := float64(min(memberCount, maximumGainMemberCount)) / maximumGainMemberCount
	settingsFactor := ordinaryGain / computeGain(memberCount, defaultCompression, defaultDecay)
	return max(1, privateGain*math.Sqrt(relativeCount)*settingsFactor)
}

package recipe

import "math"

// GetNormBound returns the largest L2 norm of the saved update, level * Step / weight, of a member.
//
// Below ReferenceWeight one level exceeds a member's entries, so it sends fewer and larger ones with the same mean. That
// raises the norm by the square root of the ratio. The weighted norm, which is what reaches the model, still falls with
// the weight. The lightest member may send one level.
func (p Plan) GetNormBound(weight uint32) float64 {
	return max(p.NormBound*math.Sqrt(max(1, p.ReferenceWeight/float64(weight))), p.Step/float64(weight))
}

// GetLevelLimits returns the bounds of the plan in level space for a member of the given weight.
func (p Plan) GetLevelLimits(weight uint32) (maximumLevel int32, maximumSquaredNorm uint64) {
	levelsPerUnit := float64(weight) / p.Step
	level := clampValue(math.Ceil(p.EntryBound*levelsPerUnit), 1, levelLimit)
	norm, entryCount := p.GetNormBound(weight)*levelsPerUnit, float64(p.EntryLimit)
	// The conversion prevents a fused multiply-add: agents and coordinators must compute the same limit.
	squaredNorm := max(1, float64(norm*norm))
	if p.ReferenceWeight == 0 { // The stored rounds of 0.1.0 admitted this allowance for rounding.
		norm = p.NormBound * levelsPerUnit
		squaredNorm = math.Ceil(max(1, float64(norm*norm)+min(norm*math.Sqrt(entryCount), entryCount/2)))
	}
	return int32(level), uint64(min(squaredNorm, level*level*entryCount))
}

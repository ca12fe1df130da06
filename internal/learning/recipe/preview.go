package recipe

import (
	"math"
	"slices"
)

// journal/previews.md has the measurements behind these values.
const (
	// A grid changes only once it is off by gridTolerance, because a change adds rounding noise to that round's difference.
	gridTolerance = 1.25
	// A grid shrinks by at most gridShrinkLimit in one turn, so that one small round does not pay for a precision that the next discards.
	gridShrinkLimit = 3
	// minimumGrid keeps the quotient of a weight and a grid finite.
	minimumGrid = 1e-20
	// maximumGridCount bounds the common multiple of the periods that a run has had.
	maximumGridCount = 24
)

// ChoosePreviewGrids returns the grids of a version from those of the previous one and the L2 norm of the change between
// them, which every member can compute. Only the grids of the partitions that the round has admitted change, so the
// difference of the previews is zero wherever the delta is. The result is empty if the version has no preview.
func ChoosePreviewGrids(plan Plan, previous []float32, deltaNorm float64, parameterCount int) []float32 {
	if plan.PreviewRatio == 0 {
		return nil
	}
	if deltaNorm == 0 {
		return previous
	}
	period := max(1, plan.PartitionPeriod)
	target := float32(max(minimumGrid, plan.PreviewRatio*deltaNorm*math.Sqrt(float64(period)/float64(parameterCount))))
	grids := slices.Clone(previous)
	for len(grids)%period != 0 {
		grids = append(grids, previous...)
	}
	if len(grids) == 0 || len(grids) > maximumGridCount {
		return slices.Repeat([]float32{target}, period)
	}
	for index, grid := range grids {
		if plan.AdmitsPartition(index) && (target > grid*gridTolerance || grid > target*gridTolerance) {
			grids[index] = max(target, grid/gridShrinkLimit)
		}
	}
	return grids
}

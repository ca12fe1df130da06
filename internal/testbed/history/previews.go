package history

import (
	"math"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
)

// A grid of an admitted partition exceeds preview_ratio times the change by at most gridExcess, unless it has shrunk by gridShrinkFactor.
const gridExcess, gridShrinkFactor = 1.26, 2.99

// checkPreview verifies that the preview is the rounding of the version, and that its error follows the size of the rounds' changes.
func (c *Checker) checkPreview(manifest protocol.Manifest, values []float32) {
	previous, preview := c.previousGrids, manifest.Preview
	c.previousGrids = preview.Grids
	var squaredNorm float64
	for _, sum := range c.sums {
		squaredNorm += float64(sum) * float64(sum)
	}
	if preview.IsZero() {
		if manifest.Plan.PreviewRatio > 0 && (squaredNorm > 0 || len(previous) > 0) {
			c.ReportViolation(Preview, "version %d has no preview, although its preview_ratio is %g", manifest.Version, manifest.Plan.PreviewRatio)
		}
		return
	}
	partitioning, _ := codec.NewPartitioning(len(values)) // The run has that many parameters.
	if actual := weights.RoundVersion(partitioning, nil, values, preview.Grids); actual != preview.Weights {
		c.ReportViolation(Preview, "the rounding of version %d has digest %s, but its preview has %s", manifest.Version, actual, preview.Weights)
	}
	change := float64(manifest.GetFactor()) * math.Sqrt(squaredNorm*float64(max(1, manifest.Plan.PartitionPeriod))/float64(len(values)))
	for partition := range partitioning.GetPartitionCount() {
		grid, previousGrid := float64(preview.Grids[partition%len(preview.Grids)]), 0.0
		if len(previous) > 0 {
			previousGrid = float64(previous[partition%len(previous)])
		}
		isUnchanged := grid == previousGrid && (squaredNorm == 0 || !manifest.Plan.AdmitsPartition(partition))
		if !isUnchanged && grid > max(gridExcess*manifest.Plan.PreviewRatio*change, previousGrid/gridShrinkFactor, 1e-19) {
			c.ReportViolation(Preview, "version %d rounds partition %d to %g after %g, although it has changed by %g", manifest.Version, partition, grid, previousGrid, change)
			return
		}
	}
}

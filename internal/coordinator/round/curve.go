package round

import (
	"math"
	"slices"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/learning/comparison"
)

// maximumPointCount bounds Evaluation.Curve, and with it the state and the status of a long run.
const maximumPointCount = 500

// ListLossPoints returns the aggregate of every evaluated version, oldest first.
func (r *Run) ListLossPoints() []protocol.LossPoint {
	return r.appendPoints(append([]protocol.LossPoint{}, r.Evaluation.Curve...), r.GetVersion()+1)
}

// appendPoints adds the median change of each open version below limit. It then sets every point's loss to its change plus
// the median base loss of all voters: members' data differ more than versions do, so a loss must not depend on who reported
// that version, or on which sample. A run without privacy omits the losses on public text.
func (r *Run) appendPoints(points []protocol.LossPoint, limit uint32) []protocol.LossPoint {
	e := &r.Evaluation
	var reports []comparison.Report
	var baseLosses []float64
	for member, report := range e.Reports {
		if e.Voters[member] && (!report.IsPublic || r.Settings.Privacy.IsRequired()) {
			reports, baseLosses = append(reports, report), append(baseLosses, report.BaseLoss)
		}
	}
	if len(reports) == 0 {
		return points
	}
	voterCount := e.countVoters()
	for version := e.FirstOpenVersion; version < limit; version++ {
		var changes []float64
		for _, report := range reports {
			if score, isReported := report.Scores[version]; isReported {
				changes = append(changes, score.Loss-report.BaseLoss)
			}
		}
		if len(changes) > 0 {
			points = append(points, protocol.LossPoint{
				Version: version, Change: computeCenter(changes), ReportCount: len(changes), Representative: 2*len(changes) >= voterCount,
			})
		}
	}
	baseLoss := computeCenter(baseLosses)
	for index := range points {
		points[index].Loss = baseLoss + points[index].Change
	}
	return points
}

// computeCenter returns the middle value, or the mean of the two middle ones.
func computeCenter(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// DownsampleCurve removes the points whose neighbors are closest, except that of bestVersion.
func DownsampleCurve(points []protocol.LossPoint, bestVersion uint32) []protocol.LossPoint {
	for len(points) > maximumPointCount {
		removedIndex, smallestGap := 0, math.MaxInt
		for index := 1; index < len(points)-1; index++ {
			gap := int(points[index+1].Version - points[index-1].Version)
			if points[index].Representative {
				gap *= reportWindow
			}
			if gap < smallestGap && points[index].Version != bestVersion {
				removedIndex, smallestGap = index, gap
			}
		}
		points = slices.Delete(points, removedIndex, removedIndex+1)
	}
	return points
}

// FindCurrentLoss returns the newest representative point, because only the fastest members may have evaluated a later one.
func FindCurrentLoss(points []protocol.LossPoint) (current *protocol.LossPoint) {
	for _, point := range points {
		if current == nil || point.Representative || !current.Representative {
			current = &point
		}
	}
	return current
}

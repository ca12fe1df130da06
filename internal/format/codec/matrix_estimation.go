package codec

import "math"

// The encoder's choices in this file affect only the size of a delta, never its decoded sums.
const (
	// The prior counts as much as this many rows.
	minimumPriorWeight, maximumPriorWeight = 0.5, 64.0
)

// estimatePriorWeight returns how many rows the prior should count as. It regresses the columns'
// activity in the later rows on that in the first rowCount rows: the less columns differ, the
// more the prior weighs.
func estimatePriorWeight(firstActivities, totalActivities []uint16, rowCount int) float64 {
	var firstSum, laterSum, squareSum, productSum int64
	for column, activity := range firstActivities {
		first, later := int64(activity), int64(totalActivities[column]-activity)
		firstSum, laterSum = firstSum+first, laterSum+later
		squareSum, productSum = squareSum+first*first, productSum+first*later
	}
	firstMean := float64(firstSum) / float64(len(firstActivities))
	covariance, variance := float64(productSum)-firstMean*float64(laterSum), float64(squareSum)-firstMean*float64(firstSum)
	if covariance <= 0 {
		return maximumPriorWeight
	}
	slope := covariance / variance * float64(firstSum) / float64(laterSum)
	return min(max(float64(rowCount)*(1-slope)/slope, minimumPriorWeight), maximumPriorWeight)
}

// estimateScales sets the prior and the offsets of model so that a column's scale context follows
// its row's mean magnitude times the column's activity relative to the mean activity.
func (m *matrixModel) estimateScales(rowMagnitudes []uint32, priorWeight float64) {
	var total float64
	for _, magnitude := range rowMagnitudes {
		total += float64(magnitude)
	}
	m.initialActivity = uint16(min(max(math.Round(priorWeight*total/float64(m.countSums())*(1<<activityBits)), 1), math.MaxUint16/2))
	meanActivity := float64(m.initialActivity)
	m.scaleOffsets = m.scaleOffsets[:0]
	for _, magnitude := range rowMagnitudes {
		mean := float64(magnitude) / float64(m.width)
		m.scaleOffsets = append(m.scaleOffsets, int16(math.Round(4*math.Log2(max(mean, smallestScale)/smallestScale/meanActivity))))
		meanActivity += mean * (1 << activityBits)
	}
}

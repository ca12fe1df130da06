package codec

const (
	// MaximumBlockLength is the largest number of sums in one independently decodable block.
	MaximumBlockLength = 1 << blockLengthBits

	blockLengthBits = 21
	depthBits       = 6
	maximumDepth    = 1 << depthBits
)

// matrixShape views consecutive sums as depth rows of width columns. Rows are coded one after the
// other. Only a delta of denseDeltaFormatVersion has transposed matrices, and rows that are predicted from earlier ones.
type matrixShape struct {
	depth, width int
	// isTransposed means that a column's sums are consecutive, not a row's.
	isTransposed bool
}

func (s matrixShape) countSums() int { return s.depth * s.width }

// getPaddedWidth returns the number of coded columns; those beyond width hold zeros.
func (s matrixShape) getPaddedWidth() int {
	return divideRoundingUp(s.width, laneCount) * laneCount
}

// getStride returns the distance between rows in a buffer. The extra columns keep rows whose width
// is a power of two out of each other's cache sets.
func (s matrixShape) getStride() int { return s.getPaddedWidth() + laneCount }

// locateRow returns the index of a row's first sum and the distance between its sums.
func (s matrixShape) locateRow(row int) (start, step int) {
	if s.isTransposed {
		return row, s.depth
	}
	return row * s.width, 1
}

// planMatrices covers length sums with rows of one stripe, each of which gets its own scale.
func planMatrices(length int) (matrices []matrixShape) {
	for length > 0 {
		shape := matrixShape{depth: min(max(length/StripeLength, 1), maximumDepth), width: min(length, StripeLength)}
		matrices, length = append(matrices, shape), length-shape.countSums()
	}
	return matrices
}

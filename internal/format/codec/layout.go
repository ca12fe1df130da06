package codec

import "fmt"

const (
	// MaximumBlockLength is the largest number of sums in one independently decodable block.
	MaximumBlockLength = 1 << blockLengthBits

	blockLengthBits = 21
	depthBits       = 6
	maximumDepth    = 1 << depthBits
	// minimumMatrixLength is the smallest tensor for which a model of its own is worth its parameters.
	minimumMatrixLength = 2048
	// maximumTransposedLength keeps the buffers of a transposed matrix near the size of a core's cache.
	maximumTransposedLength = 1 << 19
)

// matrixShape views consecutive sums as depth rows of width columns. Rows are coded one after the
// other, each predicted from those before it. For both LoRA factors, depth is the rank.
type matrixShape struct {
	depth, width int
	// isTransposed means that a column's sums are consecutive, not a row's.
	isTransposed bool
	// isShaped tells the encoder that the rows are those of a tensor, so prediction is worth trying.
	isShaped bool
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

// getTileWidth returns how many columns to convert at a time, so that a transposition stays in the first-level cache.
func (s matrixShape) getTileWidth() int {
	if s.isTransposed {
		return 4096 / s.depth
	}
	return s.width
}

// planMatrices covers parameterCount sums with matrices that follow tensorShapes, if there are any.
func planMatrices(parameterCount int, tensorShapes [][]int) ([]matrixShape, error) {
	if len(tensorShapes) == 0 {
		return appendUnshaped(nil, parameterCount), nil
	}
	var matrices []matrixShape
	remaining, unshapedLength := parameterCount, 0
	for _, tensorShape := range tensorShapes {
		length := 1
		for _, dimension := range tensorShape {
			if dimension < 0 || dimension > 0 && length > MaximumParameterCount/dimension {
				return nil, fmt.Errorf("tensor shape %v is negative or too large", tensorShape)
			}
			length *= dimension
		}
		if remaining -= length; remaining < 0 {
			break
		}
		if parts := splitTensor(tensorShape, length); parts != nil {
			matrices, unshapedLength = append(appendUnshaped(matrices, unshapedLength), parts...), 0
		} else {
			unshapedLength += length
		}
	}
	if remaining != 0 {
		return nil, fmt.Errorf("the %d tensor shapes do not add up to %d parameters", len(tensorShapes), parameterCount)
	}
	return appendUnshaped(matrices, unshapedLength), nil
}

// splitTensor returns matrices whose depth runs along the tensor's shorter dimension, or nil.
func splitTensor(tensorShape []int, length int) (matrices []matrixShape) {
	if len(tensorShape) < 2 || length < minimumMatrixLength {
		return nil
	}
	rowCount, columnCount := tensorShape[0], length/tensorShape[0]
	if rowCount <= columnCount {
		depth := min(maximumDepth, MaximumBlockLength/columnCount)
		for ; depth > 0 && rowCount > 0; rowCount -= depth {
			matrices = append(matrices, matrixShape{depth: min(depth, rowCount), width: columnCount, isShaped: true})
		}
		return matrices
	}
	depth := min(maximumDepth, columnCount)
	for columnCount%depth != 0 {
		depth--
	}
	for width, limit := length/depth, maximumTransposedLength/depth; depth > 1 && width > 0; width -= limit {
		matrices = append(matrices, matrixShape{depth: depth, width: min(width, limit), isTransposed: true, isShaped: true})
	}
	return matrices
}

// appendUnshaped covers length sums with rows of one stripe, each of which gets its own scale.
func appendUnshaped(matrices []matrixShape, length int) []matrixShape {
	for length > 0 {
		shape := matrixShape{depth: min(max(length/StripeLength, 1), maximumDepth), width: min(length, StripeLength)}
		matrices, length = append(matrices, shape), length-shape.countSums()
	}
	return matrices
}

// blockPlan is the range of sums from start to end-1 and the matrices that cover it.
type blockPlan struct {
	start, end int
	matrices   []matrixShape
}

func groupMatrices(matrices []matrixShape) []blockPlan {
	blocks := []blockPlan{{}}
	for _, shape := range matrices {
		if last := blocks[len(blocks)-1]; last.end-last.start+shape.countSums() > MaximumBlockLength {
			blocks = append(blocks, blockPlan{start: last.end, end: last.end})
		}
		last := &blocks[len(blocks)-1]
		last.end, last.matrices = last.end+shape.countSums(), append(last.matrices, shape)
	}
	return blocks
}

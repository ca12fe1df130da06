package codec

import (
	"math"
	"slices"
)

const (
	// coefficientBits is the number of fractional bits of a coefficient and of a prediction.
	coefficientBits = 4
	// activityBits is the number of fractional bits of a column's activity.
	activityBits = 3

	golombOrderBits      = 2
	initialActivityOrder = 5
	scaleOffsetOrder     = 1
)

// matrixModel holds the parameters from which encoder and decoder derive each sum's context.
type matrixModel struct {
	matrixShape
	// initialActivity is the prior: a column's activity before its first row. It is at least 1.
	initialActivity uint16
	// scaleOffsets turn the logarithm of a column's activity into the expected magnitude in each row.
	scaleOffsets []int16
	// coefficients holds, for each row, one for every earlier row. It is empty without prediction.
	coefficients []int16
}

func (m *matrixModel) getCoefficients(row int) []int16 {
	if len(m.coefficients) == 0 {
		return nil
	}
	return m.coefficients[row*(row-1)/2:][:row]
}

func (w *bitWriter) writeFlag(flag bool) {
	if flag {
		w.writeBits(1, 1)
	} else {
		w.writeBits(0, 1)
	}
}

func (w *bitWriter) writeModel(model *matrixModel) {
	w.writeBits(uint64(model.depth-1), depthBits)
	w.writeBits(uint64(model.width-1), blockLengthBits)
	w.writeFlag(model.isTransposed)
	w.writeExponentialGolomb(uint32(model.initialActivity-1), initialActivityOrder)
	var previous int16
	for _, offset := range model.scaleOffsets {
		w.writeExponentialGolomb(uint32(encodeZigzag(offset-previous)), scaleOffsetOrder)
		previous = offset
	}
	w.writeFlag(false) // The model has no coefficients.
}

// readModel overwrites model. Any parameters are safe to decode with, so only the shape is validated.
func (r *bitReader) readModel(model *matrixModel, maximumLength int) error {
	model.matrixShape = matrixShape{depth: int(r.readBits(depthBits)) + 1, width: int(r.readBits(blockLengthBits)) + 1, isTransposed: r.readBits(1) == 1}
	if model.countSums() > maximumLength {
		return newMalformedError("matrix of %d by %d sums exceeds the %d that remain in its block", model.depth, model.width, maximumLength)
	}
	model.initialActivity = uint16(min(r.readExponentialGolomb(initialActivityOrder)+1, math.MaxUint16))
	model.scaleOffsets, model.coefficients = model.scaleOffsets[:0], model.coefficients[:0]
	var offset int16
	for range model.depth {
		offset += decodeZigzag(uint16(r.readExponentialGolomb(scaleOffsetOrder)))
		model.scaleOffsets = append(model.scaleOffsets, offset)
	}
	if r.readBits(1) == 1 {
		order := uint(r.readBits(golombOrderBits))
		for range model.depth * (model.depth - 1) / 2 {
			model.coefficients = append(model.coefficients, decodeZigzag(uint16(r.readExponentialGolomb(order))))
		}
	}
	if r.position > 8*uint64(len(r.input)) {
		return newMalformedError("matrix parameters exceed their %d bytes", len(r.input))
	}
	return nil
}

// matrixBuffers holds one matrix with rows of shape.getStride() elements.
type matrixBuffers struct {
	shape matrixShape
	// values are the sums, saturated to 16 bits.
	values []int16
	// activities has one element per column: the prior plus the magnitudes of the rows so far.
	activities []uint16
}

func (b *matrixBuffers) resizeBuffers(shape matrixShape) {
	b.shape = shape
	b.values = resizeSlice(b.values, shape.depth*shape.getStride())
	b.activities = resizeSlice(b.activities, shape.getPaddedWidth())
}

// predictNextRow combines the first len(coefficients) rows. It returns predictions, or nil without coefficients.
// Only stored deltas of denseDeltaFormatVersion have any, so the loop is not optimized.
func (b *matrixBuffers) predictNextRow(predictions, coefficients []int16) []int16 {
	if len(coefficients) == 0 {
		return nil
	}
	clear(predictions)
	for row, coefficient := range coefficients {
		for column, value := range getRow(b.values, b.shape, row)[:len(predictions)] {
			predictions[column] += coefficient * value
		}
	}
	return predictions
}

// getRow returns the coded columns of one row of buffer.
func getRow[Element any](buffer []Element, shape matrixShape, row int) []Element {
	return buffer[row*shape.getStride():][:shape.getPaddedWidth()]
}

// resizeSlice returns a slice of the given length and undefined content, reusing buffer if it can.
func resizeSlice[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}

// fillSlice sets every element of buffer, which is not empty.
func fillSlice[Element any](buffer []Element, value Element) {
	buffer[0] = value
	for length := 1; length < len(buffer); length *= 2 {
		copy(buffer[length:], buffer[:length])
	}
}

package codec

import "math"

// This file holds the row  Every row has a positive multiple of laneCount
// elements, and 16-bit arithmetic wraps unless it is said to saturate.
//
// A symbol is context<<8 | token. The token is the zigzag code of the difference between a sum and
// its prediction, or escapeToken. The context is scale<<predictionClassBits | predictionClass.
const (
	tokenCount  = 256
	escapeToken = tokenCount - 1

	predictionClassBits = 3
	scaleCount          = 32
	contextCount        = scaleCount << predictionClassBits
	// smallestScale is the mean magnitude that the encoder maps to scale 0; scales are half octaves.
	smallestScale = 1.0 / 256
)

func saturateSum(sum int32) int16 {
	return int16(min(max(sum, math.MinInt16), math.MaxInt16))
}

func narrowRow(values []int16, sums []int32) {
	for column, sum := range sums {
		values[column] = saturateSum(sum)
	}
}

// multiplyRows returns the dot product mod 2^32.
func multiplyRows(left, right []int16) (product int32) {
	for column, value := range left {
		product += int32(value) * int32(right[column])
	}
	return product
}

// predictRow combines the first len(coefficients) rows of values.
func predictRow(predictions, values []int16, stride int, coefficients []int16) {
	clear(predictions)
	for row, coefficient := range coefficients {
		if coefficient == 0 {
			continue
		}
		for column, value := range values[row*stride:][:len(predictions)] {
			predictions[column] += coefficient * value
		}
	}
}

// splitPrediction returns the sign (0 or -1) and the absolute value rounded to halves.
func splitPrediction(prediction int16) (sign int16, halves uint16) {
	sign = prediction >> 15
	return sign, (uint16((prediction^sign)-sign) + 1<<(coefficientBits-2)) >> (coefficientBits - 1)
}

func tokenizeRow(symbols []uint16, values, predictions []int16) {
	for column, prediction := range predictions {
		sign, halves := splitPrediction(prediction)
		symbols[column] = min(encodeZigzag((values[column]^sign)-sign-int16(halves/2)), escapeToken)
	}
}

// reconstructRow is the inverse of tokenizeRow, except for escapes.
func reconstructRow(sums []int32, values []int16, symbols []uint16, predictions []int16) {
	for column, prediction := range predictions {
		sign, halves := splitPrediction(prediction)
		value := ((decodeZigzag(symbols[column]%tokenCount) + int16(halves/2)) ^ sign) - sign
		sums[column], values[column] = int32(value), value
	}
}

// selectContexts replaces the context of each symbol.
func selectContexts(symbols []uint16, predictions []int16, activities []uint16, scaleOffset int16) {
	for column, prediction := range predictions {
		_, halves := splitPrediction(prediction)
		// The exponent and the first two fraction bits give the logarithm in quarter octaves.
		logarithm := int16(math.Float32bits(float32(activities[column]))>>21) - 127<<2
		scale := uint16(min(max((logarithm+scaleOffset)>>1, 0), scaleCount-1))
		context := scale<<predictionClassBits | min(halves, 6|halves%2)
		symbols[column] = context<<8 | symbols[column]%tokenCount
	}
}

// addMagnitudes adds each token's magnitude to its column's activity, with saturation, and
// returns the sum of the magnitudes and the number of escapes.
func addMagnitudes(activities, symbols []uint16) (total, escapeCount uint32) {
	for column, symbol := range symbols {
		successor := uint32(symbol%tokenCount) + 1
		activities[column] = uint16(min(uint32(activities[column])+successor/2<<activityBits, math.MaxUint16))
		total, escapeCount = total+successor/2, escapeCount+successor/tokenCount
	}
	return total, escapeCount
}

// transposeMatrix sets destination[column][row] = source[row][column] for the rows and columns of source.
func transposeMatrix(destination []int32, destinationStride int, source []int32, sourceStride, rowCount, columnCount int) {
	for row := range rowCount {
		for column, value := range source[row*sourceStride:][:columnCount] {
			destination[column*destinationStride+row] = value
		}
	}
}

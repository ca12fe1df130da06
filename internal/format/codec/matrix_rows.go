package codec

import "math"

// This file holds the loops over one row. Every row has a positive multiple of laneCount elements, and 16-bit
// arithmetic wraps unless it is said to saturate. Empty predictions stand for zeros.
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
	// logarithmCount is the number of quarter octaves of a 16-bit activity.
	logarithmCount = 64
)

func saturateSum(sum int32) int16 {
	if sum != int32(int16(sum)) {
		return int16(sum>>31) ^ math.MaxInt16
	}
	return int16(sum)
}

// splitPredictions returns the sign bits and the absolute values rounded to halves.
func splitPredictions(predictions packed) (signs, halves packed) {
	signs = predictions.getBit(15)
	rounded := (predictions ^ signs.expandMask()) + signs + packedOnes<<(coefficientBits-2)
	return signs, rounded >> (coefficientBits - 1) & (math.MaxUint16 >> (coefficientBits - 1) * packedOnes)
}

func tokenizeRow(symbols []uint16, values []int16) {
	tokens := viewPacked(symbols)
	for index, value := range viewPacked(values)[:len(tokens)] {
		code := value<<1&^packedOnes ^ value.getBit(15).expandMask()
		if code&^packedBytes != 0 {
			code = (code | (code>>8&packedBytes + packedBytes).getBit(8).expandMask()) & packedBytes
		}
		tokens[index] = code
	}
}

// reconstructRow is the inverse of tokenizeRow, except for escapes, and adds the predictions.
func reconstructRow(values []int16, symbols []uint16, predictions []int16) {
	packedValues := viewPacked(values)
	packedSymbols, packedPredictions := viewPacked(symbols)[:len(packedValues)], viewPacked(predictions)
	for index, symbol := range packedSymbols {
		value := symbol>>1&(0x7f*packedOnes) ^ symbol.getBit(0).expandMask()
		if index < len(packedPredictions) {
			signs, halves := splitPredictions(packedPredictions[index])
			value = (value.addSmall(halves&^packedOnes>>1) ^ signs.expandMask()).addSmall(signs)
		}
		packedValues[index] = value
	}
}

// activityLogarithms holds the logarithm of each activity in quarter octaves: its exponent and two fraction bits.
var activityLogarithms = func() (logarithms [math.MaxUint16 + 1]uint8) {
	for activity := 1; activity < len(logarithms); activity++ {
		logarithms[activity] = uint8(math.Float32bits(float32(activity))>>21 - 127<<2)
	}
	return logarithms
}()

// selectContexts replaces the context of each symbol.
func selectContexts(symbols []uint16, predictions []int16, activities []uint16, scaleOffset int16) {
	var scales [math.MaxUint8 + 1]uint16
	for logarithm := range int16(logarithmCount) {
		scales[logarithm] = uint16(min(max((logarithm+scaleOffset)>>1, 0), scaleCount-1)) << predictionClassBits
	}
	packedSymbols := viewPacked(symbols)
	packedPredictions, packedActivities := viewPacked(predictions), viewPacked(activities)[:len(packedSymbols)]
	for index, activity := range packedActivities {
		contexts := packed(scales[activityLogarithms[uint16(activity)]]) | packed(scales[activityLogarithms[uint16(activity>>16)]])<<16 |
			packed(scales[activityLogarithms[uint16(activity>>32)]])<<32 | packed(scales[activityLogarithms[activity>>48]])<<48
		if index < len(packedPredictions) {
			// The prediction class is min(halves, 6 | halves%2).
			_, halves := splitPredictions(packedPredictions[index])
			contexts |= halves&(7*packedOnes) | 6*(halves+packedSigns-8*packedOnes).getBit(15)
		}
		packedSymbols[index] = contexts<<8 | packedSymbols[index]&packedBytes
	}
}

// addMagnitudes adds each token's magnitude to its column's activity, with saturation, and returns their sum.
func addMagnitudes(activities, symbols []uint16) (total uint32, hasEscape bool) {
	packedSymbols := viewPacked(symbols)
	packedActivities := viewPacked(activities)[:len(packedSymbols)]
	var union packed
	for index, symbol := range packedSymbols {
		doubled := (symbol&packedBytes + packedOnes) &^ packedOnes
		activity := packedActivities[index]
		sum := activity + doubled<<(activityBits-1)
		if signs := activity & packedSigns; signs != 0 {
			sum -= signs
			sum |= signs | (sum & signs).getBit(15).expandMask()
		}
		packedActivities[index], union, total = sum, union|doubled, total+doubled.sumElements()
	}
	return total / 2, union.getBit(8) != 0
}

// narrowRow fills values with the saturated sums.
func narrowRow(values []int16, sums []int32) {
	for column, sum := range sums[:len(values)] {
		values[column] = saturateSum(sum)
	}
}

// widenRow stores values in every step-th element of sums.
func widenRow(sums []int32, values []int16, step int) {
	index := 0
	for _, value := range values {
		sums[index] = int32(value)
		index += step
	}
}

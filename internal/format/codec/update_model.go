package codec

import "math/bits"

// An entry of an update is a gap, a magnitude and a sign. The gap and the magnitude minus 1 are each
// split into a class, coded with tabled asymmetric numeral systems (tANS), and raw extra bits. A
// moving average of the preceding gap classes selects the tables, so that dense and sparse regions
// have their own distributions.
const (
	stateBits  = 9
	stateCount = 1 << stateBits

	updateContextCount  = 8
	gapClassCount       = 34 // Gaps are below MaximumPartitionLength.
	magnitudeClassCount = 30 // Magnitudes are at most MaximumLevel.

	// initialHistory is the steady state of the history at gaps near 100.
	initialHistory = 52
)

// classifyValue returns the class of value and the number of its low bits that the class omits.
// Values below 4 are their own class; each higher power of two has two classes.
func classifyValue(value uint32) (class uint32, extraBitCount uint) {
	extraBitCount = uint(bits.Len32(value >> 2))
	return 2*uint32(extraBitCount) + value>>(extraBitCount%32), extraBitCount
}

// advanceHistory returns the history after a gap of the given class; it approaches 4*gapClass.
func advanceHistory(history, gapClass uint32) uint32 {
	return history - history>>2 + gapClass
}

func selectUpdateContext(history uint32) uint32 {
	return min(history>>3, updateContextCount-1)
}

func countExtraBits(class uint32) uint32 {
	return max(class/2, 1) - 1
}

const decodingTableLength = updateContextCount * stateCount

// decodingTable holds the tANS states of all contexts, indexed by context<<stateBits | state. The decoder is limited
// by its instruction count, and with an array per field each field costs one instruction.
type decodingTable struct {
	// The state base plus the next state bits, which the state mask selects, is the next state.
	stateBases, stateMasks [decodingTableLength]uint16
	// bitCounts includes the extra bits, which follow the state bits. Those of magnitudes also include the entry's sign bit.
	stateBitCounts, bitCounts, classes [decodingTableLength]uint8
}

// plainClassCount is the number of classes without extra bits.
const plainClassCount = 4

// decodingTables holds everything that decodeChunk looks up, behind one pointer.
type decodingTables struct {
	gaps, magnitudes decodingTable
	decodingConstants
}

// decodingConstants are the same for every update. Each array is indexed by a byte, which needs no bounds check.
type decodingConstants struct {
	// A value plus 1 is its class's successor plus the extra bits, which its class's mask selects.
	classSuccessors, classMasks [1 << 8]uint32
	// levels is indexed by twice the magnitude's class plus the sign bit. For a class with extra bits, it has only the sign.
	levels [2 << 8]int32
}

var sharedDecodingConstants = func() (constants decodingConstants) {
	for class := range uint32(gapClassCount) {
		extraBitCount := countExtraBits(class)
		constants.classSuccessors[class], constants.classMasks[class] = (class-2*extraBitCount)<<extraBitCount+1, 1<<extraBitCount-1
		level := int32(class + 1)
		if class >= plainClassCount {
			level = 1
		}
		constants.levels[2*class], constants.levels[2*class+1] = level, -level
	}
	return constants
}()

// spreadClasses returns the class of every state. The step is odd, so it visits each state once.
func spreadClasses(frequencies []uint32) (classes [stateCount]uint8) {
	const step = stateCount/2 + stateCount/8 + 3
	state := 0
	for class, frequency := range frequencies {
		for range frequency {
			classes[state] = uint8(class)
			state = (state + step) % stateCount
		}
	}
	return classes
}

func (t *decodingTable) buildContext(context int, frequencies []uint32, signBitCount uint8) {
	var ranks [gapClassCount]uint32
	copy(ranks[:], frequencies)
	for state, class := range spreadClasses(frequencies) {
		index, rank := context*stateCount+state, ranks[class]
		ranks[class]++
		stateBitCount := uint8(stateBits + 1 - bits.Len32(rank))
		t.stateBases[index], t.stateMasks[index] = uint16(rank<<stateBitCount-stateCount), 1<<stateBitCount-1
		t.stateBitCounts[index], t.bitCounts[index] = stateBitCount, stateBitCount+uint8(countExtraBits(uint32(class)))+signBitCount
		t.classes[index] = class
	}
}

// encodingTable is the inverse of a decoding table. It holds states with stateCount added.
type encodingTable struct {
	classes [64]struct {
		// (state + bitCountBias) >> 16 is the number of state bits to write.
		bitCountBias int32
		// state>>stateBitCount + rankBias is an index into states.
		rankBias int32
	}
	// states lists the states class by class, in ascending order.
	states [stateCount]uint16
}

func buildEncodingTable(table *encodingTable, frequencies []uint32) {
	var positions [gapClassCount]uint32
	var start uint32
	for class, frequency := range frequencies {
		maximumBitCount := stateBits + 1 - bits.Len32(frequency)
		table.classes[class].bitCountBias = int32(maximumBitCount<<16) - int32(frequency<<maximumBitCount)
		table.classes[class].rankBias = int32(start) - int32(frequency)
		positions[class], start = start, start+frequency
	}
	for state, class := range spreadClasses(frequencies) {
		table.states[positions[class]] = uint16(stateCount + state)
		positions[class]++
	}
}

// encodeValue returns the state that decodes to value, and the bits that the decoder reads in that
// state: those that lead to nextState, then the extra bits.
func (t *encodingTable) encodeValue(value, nextState uint32) (state uint32, code uint64, bitCount uint) {
	class, extraBitCount := classifyValue(value)
	biases := t.classes[class%64]
	stateBitCount := uint(int32(nextState)+biases.bitCountBias) >> 16 % 32
	state = uint32(t.states[(nextState>>stateBitCount+uint32(biases.rankBias))%stateCount])
	code = uint64(nextState&(1<<stateBitCount-1) | value&(1<<(extraBitCount%32)-1)<<stateBitCount)
	return state, code, stateBitCount + extraBitCount
}

package codec

// kernelSet holds the inner loops that have an assembly version. Each is documented at its portable
// version, and both versions give identical bits.
type kernelSet struct {
	decodeEntries  func(entries []localEntry, tables *[updateContextCount]decodingTables, input []byte) (result segmentResult)
	measureSums    func(sums []int32) (dotProduct, low, high uint64)
	narrowRow      func(values []int16, sums []int32)
	multiplyRows   func(left, right []int16) (product int32)
	predictRow     func(predictions, values []int16, stride int, coefficients []int16)
	tokenizeRow    func(symbols []uint16, values, predictions []int16)
	reconstructRow func(sums []int32, values []int16, symbols []uint16, predictions []int16)
	selectContexts func(symbols []uint16, predictions []int16, activities []uint16, scaleOffset int16)
	addMagnitudes  func(activities, symbols []uint16) (total, escapeCount uint32)
	transposeTiles func(destination []int32, destinationStride int, source []int32, sourceStride, rowCount, columnCount int)
	encodeTokens   func(output []byte, symbols []uint16, states *laneStates, table *symbolTable) (offset int)
	decodeTokens   func(symbols []uint16, input []byte, states *laneStates, table *slotTable) (offset int)
}

var portableKernels = kernelSet{
	decodeEntries:  decodeEntriesPortable,
	measureSums:    measureSumsPortable,
	narrowRow:      narrowRowPortable,
	multiplyRows:   multiplyRowsPortable,
	predictRow:     predictRowPortable,
	tokenizeRow:    tokenizeRowPortable,
	reconstructRow: reconstructRowPortable,
	selectContexts: selectContextsPortable,
	addMagnitudes:  addMagnitudesPortable,
	transposeTiles: transposeTilesPortable,
	encodeTokens:   encodeTokensPortable,
	decodeTokens:   decodeTokensPortable,
}

// kernels is the fastest set that the processor supports. The build tag purego disables the assembly.
var kernels = portableKernels

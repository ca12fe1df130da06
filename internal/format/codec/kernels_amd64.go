//go:build !purego

package codec

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

// The byte shuffles that move 16-bit words between the stream and the lanes that a mask selects.
var (
	// wordExpansions moves the first words of the stream into the low halves of 32-bit lanes.
	wordExpansions [256][32]byte
	// wordCompressions moves the selected 16-bit lanes to the end of a vector.
	wordCompressions [256][16]byte
)

func init() {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasBMI2 || !cpu.X86.HasPOPCNT {
		return
	}
	const zeroByte = 0x80
	for mask := range uint(256) {
		fillSlice(wordExpansions[mask][:], zeroByte)
		word := 0
		for lane := range 8 {
			if mask>>lane&1 == 1 {
				copy(wordExpansions[mask][4*lane:], []byte{byte(2 * word), byte(2*word + 1)})
				copy(wordCompressions[mask][2*(8-bits.OnesCount(mask)+word):], []byte{byte(2 * lane), byte(2*lane + 1)})
				word++
			}
		}
	}
	kernels = kernelSet{
		decodeEntries:  decodeEntriesBMI2,
		measureSums:    measureSumsAVX2,
		narrowRow:      narrowRowAVX2,
		multiplyRows:   multiplyRowsAVX2,
		predictRow:     predictRowAVX2,
		tokenizeRow:    tokenizeRowAVX2,
		reconstructRow: reconstructRowAVX2,
		selectContexts: selectContextsAVX2,
		addMagnitudes:  addMagnitudesAVX2,
		transposeTiles: transposeTilesAVX2,
		encodeTokens:   encodeTokensAVX2,
		decodeTokens:   decodeTokensAVX2,
	}
}

//go:noescape
func decodeEntriesBMI2(entries []localEntry, tables *[updateContextCount]decodingTables, input []byte) (result segmentResult)

//go:noescape
func measureSumsAVX2(sums []int32) (dotProduct, low, high uint64)

//go:noescape
func narrowRowAVX2(values []int16, sums []int32)

//go:noescape
func multiplyRowsAVX2(left, right []int16) (product int32)

//go:noescape
func predictRowAVX2(predictions, values []int16, stride int, coefficients []int16)

//go:noescape
func tokenizeRowAVX2(symbols []uint16, values, predictions []int16)

//go:noescape
func reconstructRowAVX2(sums []int32, values []int16, symbols []uint16, predictions []int16)

//go:noescape
func selectContextsAVX2(symbols []uint16, predictions []int16, activities []uint16, scaleOffset int16)

//go:noescape
func addMagnitudesAVX2(activities, symbols []uint16) (total, escapeCount uint32)

//go:noescape
func transposeTilesAVX2(destination []int32, destinationStride int, source []int32, sourceStride, rowCount, columnCount int)

//go:noescape
func encodeTokensAVX2(output []byte, symbols []uint16, states *laneStates, table *symbolTable) (offset int)

//go:noescape
func decodeTokensAVX2(symbols []uint16, input []byte, states *laneStates, table *slotTable) (offset int)

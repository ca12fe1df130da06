package codec

import (
	"encoding/binary"
	"slices"
)

// Tokens are coded with range asymmetric numeral systems (rANS). Symbol i uses state i mod
// laneCount, and all states share one stream of 16-bit words.
const (
	laneCount     = 32
	precisionBits = 11
	slotCount     = 1 << precisionBits
	// A state is at least minimumState and below minimumState<<16.
	minimumState = 1 << 15
	statesSize   = 4 * laneCount
	// wordPaddingSize is how far beyond the words a kernel may read or write.
	wordPaddingSize = 2 * laneCount
)

// tokenRange is token | start<<8 | (slotCount-frequency)<<20. The zero value gives every slot to
// token 0, so a context without a table needs no initialization and no check.
type tokenRange uint32

func newTokenRange(token int, start, frequency uint32) tokenRange {
	return tokenRange(uint32(token) | start<<8 | (slotCount-frequency)<<20)
}

func (r tokenRange) getStart() uint32      { return uint32(r) >> 8 % (1 << 12) }
func (r tokenRange) getComplement() uint32 { return uint32(r) >> 20 }

type (
	laneStates [laneCount]uint32
	// symbolTable is indexed by symbol.
	symbolTable [contextCount * tokenCount]tokenRange
	// slotTable is indexed by context<<precisionBits | slot.
	slotTable [contextCount * slotCount]tokenRange
)

// encodeTokens codes symbols from last to first, fills output from its end, and returns the
// offset of the first word. output has 2 bytes per symbol and wordPaddingSize more.
func encodeTokens(output []byte, symbols []uint16, states *laneStates, table *symbolTable) int {
	offset := len(output)
	for position, symbol := range slices.Backward(symbols) {
		state, entry := states[position%laneCount], table[symbol]
		frequency := slotCount - entry.getComplement()
		if state>>(31-precisionBits) >= frequency {
			offset -= 2
			binary.LittleEndian.PutUint16(output[offset:], uint16(state))
			state >>= 16
		}
		states[position%laneCount] = state + state/frequency*entry.getComplement() + entry.getStart()
	}
	return offset
}

// decodeTokens sets the token of each symbol and returns the number of bytes read. It stops
// early once it has read into the last wordPaddingSize bytes of input, which are padding.
func decodeTokens(symbols []uint16, input []byte, states *laneStates, table *slotTable) int {
	offset := 0
	for ; len(symbols) > 0 && offset <= len(input)-wordPaddingSize; symbols = symbols[laneCount:] {
		for lane, symbol := range symbols[:laneCount] {
			state := states[lane]
			entry := table[uint32(symbol>>8)<<precisionBits|state%slotCount]
			state -= state>>precisionBits*entry.getComplement() + entry.getStart()
			// The arithmetic form avoids a branch that cannot be predicted.
			needsWord := (state - minimumState) >> 31
			states[lane] = state<<(16*needsWord%32) | uint32(binary.LittleEndian.Uint16(input[offset:]))&-needsWord
			offset += 2 * int(needsWord)
			symbols[lane] = symbol&^escapeToken | uint16(entry%tokenCount)
		}
	}
	return offset
}

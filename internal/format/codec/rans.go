package codec

import "encoding/binary"

// Tokens are coded with range asymmetric numeral systems (rANS). Symbol i uses state i mod
// laneCount, and all states share one stream of 16-bit words.
const (
	laneCount     = 32
	precisionBits = 11
	slotCount     = 1 << precisionBits
	// A state is at least minimumState and below minimumState<<16.
	minimumState   = 1 << 15
	reciprocalBits = 31 + precisionBits
	statesSize     = 4 * laneCount
	// wordPaddingSize is how far beyond the words a coder may address. It lets an 8-bit offset go without a bounds check.
	wordPaddingSize = 1<<8 + 1
)

// tokenEncoding holds what encoding one symbol needs.
type tokenEncoding struct {
	// reciprocal is 2^reciprocalBits/frequency, rounded up, which gives the exact quotient of a state up to maximumState.
	reciprocal uint64
	// maximumState is the largest state that need not emit a word first.
	maximumState      uint32
	complement, start uint16
}

func newTokenEncoding(start, frequency uint32) tokenEncoding {
	return tokenEncoding{(1<<reciprocalBits-1)/uint64(frequency) + 1, frequency<<(31-precisionBits) - 1, uint16(slotCount - frequency), uint16(start)}
}

// tokenRange is token | start<<8 | (slotCount-frequency)<<20. The zero value gives every slot to
// token 0, so a context without a table needs no initialization and no check.
type tokenRange uint32

func newTokenRange(token int, start, frequency uint32) tokenRange {
	return tokenRange(uint32(token) | start<<8 | (slotCount-frequency)<<20)
}

func (r tokenRange) getStart() uint32      { return uint32(r) >> 8 % (1 << 12) }
func (r tokenRange) getComplement() uint32 { return uint32(r) >> 20 }

type laneStates [laneCount]uint32

type tokenEncoder struct {
	states laneStates
	// table is indexed by symbol.
	table [contextCount * tokenCount]tokenEncoding
}

type tokenDecoder struct {
	states laneStates
	// table is indexed by context<<precisionBits | slot.
	table [contextCount * slotCount]tokenRange
}

// encodeTokens codes symbols from last to first, fills output from its end, and returns the
// offset of the first word. output has 2 bytes per symbol and wordPaddingSize more.
func (e *tokenEncoder) encodeTokens(output []byte, symbols []uint16) int {
	offset := len(output)
	for start := len(symbols) - laneCount; start >= 0; start -= laneCount {
		offset -= e.encodeLanes((*[wordPaddingSize]byte)(output[offset-wordPaddingSize:]), (*[laneCount]uint16)(symbols[start:]))
	}
	return offset
}

// encodeLanes returns the number of bytes that it has written at the end of output.
func (e *tokenEncoder) encodeLanes(output *[wordPaddingSize]byte, symbols *[laneCount]uint16) int {
	const lastOffset = wordPaddingSize - 2
	_, _, _ = e.states[0], output[0], symbols[0] // Moves the nil checks out of the loop.
	offset := uint8(lastOffset)
	for lane := laneCount - 1; lane >= 0; lane-- {
		state, entry := e.states[lane], &e.table[symbols[lane]]
		// The word is always stored, and the offset decides whether it stays, so that there is no branch.
		binary.LittleEndian.PutUint16(output[offset:int(offset)+2], uint16(state))
		shift := (entry.maximumState - state) >> 27 & 16
		state, offset = state>>shift, offset-uint8(shift/8)
		quotient := uint32(uint64(state) * entry.reciprocal >> reciprocalBits)
		e.states[lane] = state + quotient*uint32(entry.complement) + uint32(entry.start)
	}
	return lastOffset - int(offset)
}

// decodeTokens replaces each symbol, which holds a context, by one whose low byte is the token, and returns the number
// of bytes read. It stops early once it has read into the last wordPaddingSize bytes of input, which are padding.
func (d *tokenDecoder) decodeTokens(symbols []uint16, input []byte) int {
	offset := 0
	for start := 0; start < len(symbols) && offset <= len(input)-wordPaddingSize; start += laneCount {
		offset += d.decodeLanes((*[laneCount]uint16)(symbols[start:]), (*[wordPaddingSize]byte)(input[offset:]))
	}
	return offset
}

func (d *tokenDecoder) decodeLanes(symbols *[laneCount]uint16, input *[wordPaddingSize]byte) int {
	_, _, _ = d.states[0], input[0], symbols[0] // Moves the nil checks out of the loop.
	// A word lasts for several tokens, so the lanes that need one are collected without a branch and refilled afterwards.
	var emptyLanes [laneCount]uint8
	var emptyCount uint32
	for lane, symbol := range symbols {
		state := d.states[lane]
		entry := d.table[uint32(symbol>>8)<<precisionBits+state%slotCount]
		state -= state>>precisionBits*entry.getComplement() + entry.getStart()
		d.states[lane], symbols[lane], emptyLanes[emptyCount%laneCount] = state, uint16(entry), uint8(lane)
		emptyCount += (state - minimumState) >> 31
	}
	for index, lane := range emptyLanes[:emptyCount] {
		d.states[lane%laneCount] = d.states[lane%laneCount]<<16 | uint32(binary.LittleEndian.Uint16(input[2*index:2*index+2]))
	}
	return 2 * int(emptyCount)
}

package codec

import (
	"encoding/binary"
	"math/bits"
)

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
	// wordPaddingSize is how far beyond the words a coder may address.
	wordPaddingSize = 2 * laneCount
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
//
// A word lasts for several tokens. So this loop and that of decodeLanes only mark the lanes that need one in a bit mask.
// They then have neither an unpredictable branch nor a store whose address depends on the data; on a host that disables
// speculative store bypass, such a store would make each lane wait for the one before.
func (e *tokenEncoder) encodeLanes(output *[wordPaddingSize]byte, symbols *[laneCount]uint16) int {
	previousStates := e.states
	var fullLanes uint32 // Lane 0 is the highest bit.
	for lane, symbol := range symbols[:] {
		state, entry := e.states[lane], &e.table[symbol]
		isFull := (entry.maximumState - state) >> 31
		state, fullLanes = state>>(16*isFull%32), 2*fullLanes+isFull
		quotient := uint32(uint64(state) * entry.reciprocal >> reciprocalBits)
		e.states[lane] = state + quotient*uint32(entry.complement) + uint32(entry.start)
	}
	offset := len(output)
	for ; fullLanes != 0; fullLanes &= fullLanes - 1 {
		offset -= 2
		binary.LittleEndian.PutUint16(output[offset&(wordPaddingSize-2):], uint16(previousStates[^bits.TrailingZeros32(fullLanes)&(laneCount-1)]))
	}
	return len(output) - offset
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
	_, _ = d.states[0], symbols[0] // Moves the nil checks out of the loop.
	var emptyLanes uint32          // Lane 0 is the lowest bit.
	for lane := laneCount - 1; lane >= 0; lane-- {
		state := d.states[lane]
		entry := d.table[uint32(symbols[lane])>>8<<precisionBits+state%slotCount]
		state -= state>>precisionBits*entry.getComplement() + entry.getStart()
		d.states[lane], symbols[lane], emptyLanes = state, uint16(entry), 2*emptyLanes+(state-minimumState)>>31
	}
	offset := 0
	for ; emptyLanes != 0; emptyLanes &= emptyLanes - 1 {
		state := &d.states[bits.TrailingZeros32(emptyLanes)%laneCount]
		*state = *state<<16 | uint32(binary.LittleEndian.Uint16(input[offset&(wordPaddingSize-2):]))
		offset += 2
	}
	return offset
}

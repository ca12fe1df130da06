package codec

import (
	"encoding/binary"
	"math/bits"
)

const riceEscape = 16

// bitWriter appends bits, least significant first.
type bitWriter struct {
	output []byte
	buffer uint64
	count  uint
}

func (w *bitWriter) writeBits(value uint64, count uint) {
	w.buffer |= value << w.count
	for w.count += count; w.count >= 8; w.count -= 8 {
		w.output = append(w.output, byte(w.buffer))
		w.buffer >>= 8
	}
}

func (w *bitWriter) writeRice(value uint32, parameter uint) {
	quotient := uint(value >> parameter)
	if quotient >= riceEscape {
		w.writeBits(uint64(value)<<riceEscape, riceEscape+32)
		return
	}
	w.writeBits((uint64(value)&(1<<parameter-1)<<1|1)<<quotient, quotient+1+parameter)
}

func (w *bitWriter) finishBytes() []byte {
	w.writeBits(0, -w.count&7)
	return w.output
}

// bitReader reads zeros past the end of its input.
type bitReader struct {
	input    []byte
	position uint
}

func (r *bitReader) peekBits() uint64 {
	var window [8]byte
	copy(window[:], r.input[min(int(r.position/8), len(r.input)):])
	return binary.LittleEndian.Uint64(window[:]) >> (r.position % 8)
}

func (r *bitReader) readBits(count uint) uint32 {
	value := r.peekBits() & (1<<count - 1)
	r.position += count
	return uint32(value)
}

func (r *bitReader) readRice(parameter uint) uint32 {
	window := r.peekBits()
	quotient := uint(bits.TrailingZeros64(window))
	if quotient >= riceEscape {
		r.position += riceEscape + 32
		return uint32(window >> riceEscape)
	}
	r.position += quotient + 1 + parameter
	return uint32(quotient<<parameter) | uint32(window>>(quotient+1)&(1<<parameter-1))
}

func (r *bitReader) isAtEnd() bool {
	return int(r.position+7)/8 == len(r.input)
}

func chooseRiceParameter(total uint64, count int) uint {
	return uint(max(bits.Len64(total/uint64(count)), 1) - 1)
}

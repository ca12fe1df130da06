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

// maximumGolombPrefix caps the unary prefix, so that a hostile code yields a large value, not an overflow.
const maximumGolombPrefix = 16

// writeExponentialGolomb writes n zero bits, a one bit, and the low n+order bits of value+(1<<order),
// where n+order+1 is the bit length of that sum.
func (w *bitWriter) writeExponentialGolomb(value uint32, order uint) {
	shifted := uint64(value) + 1<<order
	width := uint(bits.Len64(shifted)) - 1
	w.writeBits(1<<(width-order), width-order+1)
	w.writeBits(shifted-1<<width, width)
}

func (r *bitReader) readExponentialGolomb(order uint) uint32 {
	prefix := min(uint(bits.TrailingZeros64(r.peekBits())), maximumGolombPrefix)
	r.position += prefix + 1
	return 1<<(prefix+order) + r.readBits(prefix+order) - 1<<order
}

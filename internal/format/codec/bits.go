package codec

import (
	"encoding/binary"
	"math/bits"
)

// maximumGolombPrefix caps the unary prefix, so that a hostile code yields a large value, not an overflow.
const maximumGolombPrefix = 16

// bitWriter appends bits, least significant first.
type bitWriter struct {
	output []byte
	// buffer holds the count bits, fewer than 8, that do not fill a byte yet.
	buffer uint64
	count  uint
}

// writeBits appends value, which has at most count bits; count is at most 56.
func (w *bitWriter) writeBits(value uint64, count uint) {
	buffer, total := w.buffer|value<<(w.count%8), w.count+count
	w.output = binary.LittleEndian.AppendUint64(w.output, buffer)[:len(w.output)+int(total/8)]
	w.buffer, w.count = buffer>>(total&56), total%8
}

// writeExponentialGolomb writes n zero bits, a one bit, and the low n+order bits of value+(1<<order),
// where n+order+1 is the bit length of that sum.
func (w *bitWriter) writeExponentialGolomb(value uint32, order uint) {
	shifted := uint64(value) + 1<<order
	width := uint(bits.Len64(shifted)) - 1
	w.writeBits(1<<(width-order), width-order+1)
	w.writeBits(shifted-1<<width, width)
}

// finishBytes pads the last byte with zero bits and returns the output.
func (w *bitWriter) finishBytes() []byte {
	w.writeBits(0, -w.count%8)
	return w.output
}

// bitReader reads the bits of a bitWriter. Past the end of its input it reads zeros, and isAtEnd is false.
type bitReader struct {
	input    []byte
	position uint64
}

func (r *bitReader) peekBits() uint64 {
	rest := r.input[min(r.position/8, uint64(len(r.input))):]
	if len(rest) < 8 {
		var padded [8]byte
		copy(padded[:], rest)
		return binary.LittleEndian.Uint64(padded[:]) >> (r.position % 8)
	}
	return binary.LittleEndian.Uint64(rest) >> (r.position % 8)
}

func (r *bitReader) readBits(count uint) uint32 {
	value := r.peekBits() & (1<<count - 1)
	r.position += uint64(count)
	return uint32(value)
}

func (r *bitReader) readExponentialGolomb(order uint) uint32 {
	prefix := min(uint(bits.TrailingZeros64(r.peekBits())), maximumGolombPrefix)
	r.position += uint64(prefix) + 1
	return 1<<(prefix+order) + r.readBits(prefix+order) - 1<<order
}

func (r *bitReader) isAtEnd() bool {
	return (r.position+7)/8 == uint64(len(r.input))
}

// encodeZigzag maps 0, -1, 1, -2, ... to 0, 1, 2, 3, ...
func encodeZigzag(value int16) uint16 {
	return uint16(value<<1 ^ value>>15)
}

func decodeZigzag(code uint16) int16 {
	return int16(code>>1) ^ -int16(code&1)
}

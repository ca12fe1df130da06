package codec

import "unsafe"

// packed holds four 16-bit elements, so that one integer instruction processes four columns (SIMD within a register).
type packed uint64

const (
	packedLength = 4
	// packedOnes times a constant repeats that constant in every element.
	packedOnes  packed = 0x0001_0001_0001_0001
	packedSigns        = 0x8000 * packedOnes
	packedBytes        = 0xff * packedOnes
)

// viewPacked returns the memory of row, which starts at a multiple of packedLength in its allocation.
func viewPacked[Element int16 | uint16](row []Element) []packed {
	return unsafe.Slice((*packed)(unsafe.Pointer(unsafe.SliceData(row))), len(row)/packedLength)
}

// addSmall adds elements below 2^15, modulo 2^16.
func (p packed) addSmall(other packed) packed {
	return (p&^packedSigns + other) ^ p&packedSigns
}

// getBit returns the given bit of each element, as 0 or 1.
func (p packed) getBit(bit uint) packed { return p >> bit & packedOnes }

// expandMask turns elements that are 0 or 1 into 0 or 0xffff.
func (p packed) expandMask() packed { return p<<16 - p }

// sumElements returns the sum of the elements, which must be below 2^16.
func (p packed) sumElements() uint32 { return uint32(p * packedOnes >> 48) }

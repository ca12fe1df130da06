package codec

import (
	"io"
	"math"
	"math/bits"
	"net"
	"slices"

	"sparsemerge/internal/format/parallel"
)

// A refinement codes float32 values losslessly against approximations of them. Each value is an index among the candidates
// near its approximation, which are about equally likely. journal/exact-result.md has the sizes.
const (
	refinementFormatVersion = 4
	typicalRefinementBits   = 12
	mantissaBits            = 23
	exponentBits            = 8
	largestFiniteExponent   = 254
	radiusBits              = 31
	magnitudeMask           = 1<<31 - 1
	infinityPattern         = 0xff << mantissaBits
)

// lattice is the float32 values that are multiples of the spacing at one biased exponent, from 1 to largestFiniteExponent.
type lattice struct {
	exponent uint32
	spacing  float64
}

func newLattice(exponent uint32) lattice {
	return lattice{exponent, math.Ldexp(1, int(exponent)-150)}
}

// splitMagnitude returns the integers for which the absolute value of pattern is significand * 2^(exponent-150).
func splitMagnitude(pattern uint32) (significand, exponent uint32) {
	exponent = max(1, pattern&magnitudeMask>>mantissaBits)
	return pattern&magnitudeMask - (exponent-1)<<mantissaBits, exponent
}

// findLattice returns the coarsest lattice that has all values.
func findLattice(values []float32) lattice {
	coarsest := uint32(largestFiniteExponent)
	for _, value := range values {
		if significand, exponent := splitMagnitude(math.Float32bits(value)); significand != 0 {
			coarsest = min(coarsest, exponent+uint32(bits.TrailingZeros32(significand)))
		}
	}
	return newLattice(coarsest)
}

// getOrdinal numbers the lattice's values in ascending order, modulo 2^32. It rounds any other value towards zero.
func (l lattice) getOrdinal(value float32) uint32 {
	pattern := math.Float32bits(value)
	significand, exponent := splitMagnitude(pattern)
	magnitude := significand>>(l.exponent-min(exponent, l.exponent)) + (max(exponent, l.exponent)-l.exponent)<<mantissaBits
	return magnitude ^ uint32(int32(pattern)>>31)
}

func (l lattice) getValue(ordinal uint32) float32 {
	magnitude := ordinal ^ uint32(int32(ordinal)>>31)
	pattern := magnitude + (l.exponent-1)<<mantissaBits
	if magnitude < 1<<mantissaBits {
		pattern = math.Float32bits(float32(float64(magnitude) * l.spacing))
	}
	return math.Float32frombits(pattern | ordinal&^magnitudeMask)
}

// findCandidates returns the first ordinal within radius of approximation, and the truncated binary code of the candidates:
// an index below shortCount takes width bits, and any other one more.
func (l lattice) findCandidates(approximation, radius float32) (first uint32, width uint, shortCount uint64) {
	if math.Float32bits(radius) >= infinityPattern {
		return 0, 32, 1 << 32
	}
	first = l.getOrdinal(approximation - radius)
	count := uint64(l.getOrdinal(approximation+radius)-first) + 1
	width = uint(bits.Len64(count)) - 1
	return first, width, 2<<width - count
}

// findRadius returns the pattern of a float32 above every distance, or 0 if values has the bits of approximations.
func findRadius(values, approximations []float32) (radius uint32) {
	for index, value := range values {
		if distance := math.Float32bits(value-approximations[index]) & magnitudeMask; distance >= infinityPattern {
			return infinityPattern
		} else if math.Float32bits(value) != math.Float32bits(approximations[index]) {
			radius = max(radius, distance+1)
		}
	}
	return radius
}

func writeRefinedStripe(writer *bitWriter, values, approximations []float32) {
	radius := findRadius(values, approximations)
	if writer.writeBits(uint64(radius), radiusBits); radius == 0 {
		return
	}
	points := findLattice(values)
	writer.writeBits(uint64(points.exponent), exponentBits)
	for index, value := range values {
		first, width, shortCount := points.findCandidates(approximations[index], math.Float32frombits(radius))
		code := uint64(points.getOrdinal(value) - first)
		extraWidth := (shortCount - 1 - code) >> 63 // A branch on code >= shortCount would be unpredictable.
		code += shortCount * extraWidth
		writer.writeBits(code>>extraWidth|code&extraWidth<<width, width+uint(extraWidth))
	}
}

func readRefinedStripe(reader *bitReader, values []float32) {
	radius := math.Float32frombits(reader.readBits(radiusBits))
	if radius == 0 {
		return
	}
	points := newLattice(reader.readBits(exponentBits))
	for index, approximation := range values {
		first, width, shortCount := points.findCandidates(approximation, radius)
		code := uint64(reader.readBits(width))
		if code >= shortCount {
			code = (code<<1 | uint64(reader.readBits(1))) - shortCount
		}
		values[index] = points.getValue(first + uint32(code))
	}
}

// WriteRefinement writes what ApplyRefinement needs to restore values. It calls approximate concurrently, which fills
// approximations with those of the stripe at start.
func WriteRefinement(p *Partitioning, writer io.Writer, values []float32, approximate func(start int, approximations []float32)) error {
	parts := make([][]byte, 1+divideRoundingUp(p.parameterCount, LevelBlockLength))
	parts[0] = appendHeader(nil, refinementFormatVersion, p)
	parallel.RunLoop(len(parts)-1, func(index int) {
		blockStart, buffer := index*LevelBlockLength, make([]float32, StripeLength)
		blockEnd := min(blockStart+LevelBlockLength, p.parameterCount)
		block := bitWriter{output: make([]byte, blockHeaderSize, blockHeaderSize+(blockEnd-blockStart)*typicalRefinementBits/8)}
		for start := blockStart; start < blockEnd; start += StripeLength {
			stripe := values[start:min(start+StripeLength, blockEnd)]
			approximate(start, buffer[:len(stripe)])
			writeRefinedStripe(&block, stripe, buffer)
		}
		parts[1+index] = fillBlockHeader(block.finishBytes(), blockEnd-blockStart)
	})
	_, err := (*net.Buffers)(&parts).WriteTo(writer)
	return err
}

// ApplyRefinement replaces the approximations in values, on all cores. After an error, their content is undefined.
func ApplyRefinement(p *Partitioning, values []float32, refinement io.Reader) error {
	header, err := readExactly(refinement, headerSize)
	if err != nil {
		return err
	}
	if _, err := removeHeader(header, "refinement", refinementFormatVersion, p); err != nil {
		return err
	}
	return decodeBlocks(p, refinement, func(start, length int, block []byte) error {
		reader := bitReader{input: block}
		for stripe := range slices.Chunk(values[start:start+length], StripeLength) {
			readRefinedStripe(&reader, stripe)
		}
		if !reader.isAtEnd() {
			return newMalformedError("the %d values of a refinement's block take %d bits, but it has %d bytes", length, reader.position, len(block))
		}
		return nil
	})
}

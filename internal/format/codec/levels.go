package codec

import (
	"encoding/binary"
	"io"
	"math/bits"
	"sync"

	"sparsemerge/internal/format/parallel"
)

// An encoding of levels is a delta with blocks of a fixed length. A block whose levels exceed the coder's tokens is split
// into a high and a low plane.
const (
	levelsFormatVersion = 3
	// LevelBlockLength is the number of levels in every block but the last.
	LevelBlockLength = 1 << 20
	// tokenBits is the width of the absolute values that need no escape, and so the largest width of the low plane.
	tokenBits = 7
	// The low plane is just wide enough that at most one in escapeDivisor of every sampleStride-th level needs an escape.
	escapeDivisor, sampleStride = 200, 509
)

type levelBuffers struct{ levels, lowPlane, occupied []int32 }

var levelBufferPool = sync.Pool{New: func() any { return new(levelBuffers) }}

// EncodeLevels returns the encoding of one int32 per parameter, in consecutive parts. It calls transform concurrently for each
// block, which replaces the levels of base, or zeros if base is nil, with those to encode.
func EncodeLevels(p *Partitioning, base io.Reader, transform func(start int, levels []int32)) ([][]byte, error) {
	parts := make([][]byte, 1+divideRoundingUp(p.parameterCount, LevelBlockLength))
	parts[0] = appendHeader(nil, levelsFormatVersion, p)
	encode := func(start int, buffers *levelBuffers) {
		transform(start, buffers.levels)
		parts[1+start/LevelBlockLength] = buffers.encodeBlock()
	}
	if base != nil {
		return parts, readLevelBlocks(p, base, encode)
	}
	parallel.RunLoop(len(parts)-1, func(index int) {
		buffers := levelBufferPool.Get().(*levelBuffers)
		defer levelBufferPool.Put(buffers)
		buffers.levels = resizeSlice(buffers.levels, min(LevelBlockLength, p.parameterCount-index*LevelBlockLength))
		clear(buffers.levels)
		encode(index*LevelBlockLength, buffers)
	})
	return parts, nil
}

// ReadLevels is ReadDelta for the output of EncodeLevels. Each part is a whole block.
func ReadLevels(p *Partitioning, encoded io.Reader, visit func(start int, levels []int32)) error {
	return readLevelBlocks(p, encoded, func(start int, buffers *levelBuffers) { visit(start, buffers.levels) })
}

func readLevelBlocks(p *Partitioning, encoded io.Reader, visit func(start int, buffers *levelBuffers)) error {
	header, err := readExactly(encoded, headerSize)
	if err != nil {
		return err
	}
	if _, err := removeHeader(header, "preview", levelsFormatVersion, p); err != nil {
		return err
	}
	return decodeBlocks(p, encoded, func(start, length int, block []byte) error {
		if expected := min(LevelBlockLength, p.parameterCount-start); length != expected || start%LevelBlockLength != 0 {
			return newMalformedError("block has %d levels, expected %d", length, expected)
		}
		buffers := levelBufferPool.Get().(*levelBuffers)
		defer levelBufferPool.Put(buffers)
		buffers.levels = resizeSlice(buffers.levels, length)
		err := buffers.decodeBlock(block)
		if err == nil {
			visit(start, buffers)
		}
		return err
	})
}

// chooseLowWidth returns the number of bits in the low plane.
func chooseLowWidth(levels []int32) int {
	var counts [33]int
	for index := 0; index < len(levels); index += sampleStride {
		counts[bits.Len32(uint32(levels[index]^levels[index]>>31))]++
	}
	length := len(counts) - 1
	for escapeCount := counts[length]; length > tokenBits && escapeCount*escapeDivisor*sampleStride <= len(levels); escapeCount += counts[length] {
		length--
	}
	return min(length-tokenBits, tokenBits)
}

// encodeBlock overwrites b.levels.
func (b *levelBuffers) encodeBlock() []byte {
	width := chooseLowWidth(b.levels)
	block := append(make([]byte, blockHeaderSize), byte(width))
	if width > 0 {
		b.lowPlane = resizeSlice(b.lowPlane, len(b.levels))
		for index, level := range b.levels {
			high := (level + 1<<(width-1)) >> width
			b.levels[index], b.lowPlane[index] = high, level-high<<width
		}
		encoded := appendSparseBlock(nil, b.lowPlane, &b.occupied)
		block = append(binary.LittleEndian.AppendUint32(block, uint32(len(encoded))), encoded...)
	}
	return fillBlockHeader(appendSparseBlock(block, b.levels, &b.occupied), len(b.levels))
}

func (b *levelBuffers) decodeBlock(block []byte) error {
	if len(block) < 5 || block[0] > tokenBits {
		return newMalformedError("block of %d bytes has no valid width of its low plane", len(block))
	}
	width, highPlane, lowPlane := block[0], block[1:], []byte(nil)
	if width > 0 {
		size := binary.LittleEndian.Uint32(highPlane)
		if highPlane = highPlane[4:]; uint64(size) > uint64(len(highPlane)) {
			return newMalformedError("low plane of %d bytes exceeds its block of %d", size, len(block))
		}
		lowPlane, highPlane = highPlane[:size], highPlane[size:]
	}
	err := decodeSparseBlock(highPlane, len(b.levels), func(start int, part []int32) { copy(b.levels[start:], part) })
	if err != nil || width == 0 {
		return err
	}
	return decodeSparseBlock(lowPlane, len(b.levels), func(start int, part []int32) {
		levels := b.levels[start:][:len(part)]
		for index, low := range part {
			levels[index] = levels[index]<<width + low
		}
	})
}

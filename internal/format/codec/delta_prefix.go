package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// CutDelta returns the fewest leading blocks of delta that hold minimumLength sums, as a delta of that many or more
// parameters. It reads only the blocks' headers.
func CutDelta(delta io.ReaderAt, minimumLength int) (io.Reader, error) {
	header, blockHeader := make([]byte, headerSize), make([]byte, blockHeaderSize)
	if _, err := delta.ReadAt(header, 0); err != nil {
		return nil, fmt.Errorf("read the delta's header: %w", err)
	}
	length, end := 0, int64(headerSize)
	for length < minimumLength {
		if _, err := delta.ReadAt(blockHeader, end); err != nil {
			return nil, fmt.Errorf("read the header of the delta block at index %d: %w", length, err)
		}
		length += int(binary.LittleEndian.Uint32(blockHeader))
		end += blockHeaderSize + int64(binary.LittleEndian.Uint32(blockHeader[4:]))
	}
	binary.LittleEndian.PutUint32(header[1:], uint32(length))
	return io.MultiReader(bytes.NewReader(header), io.NewSectionReader(delta, headerSize, end-headerSize)), nil
}

// TrimDelta returns a delta of at least the first length sums of delta. If delta has at most two blocks' worth of sums, of
// which over a tenth is surplus, it encodes exactly length sums again.
func TrimDelta(delta io.Reader, length int) (io.Reader, error) {
	fullLength, delta, err := ReadDeltaLength(delta)
	if err != nil || fullLength > 2*MaximumBlockLength || length >= fullLength*9/10 {
		return delta, err
	}
	full, fullError := NewPartitioning(fullLength)
	trimmed, trimmedError := NewPartitioning(length)
	if err := errors.Join(fullError, trimmedError); err != nil {
		return nil, err
	}
	sums := make([]int32, length)
	if err := ReadDelta(full, delta, func(start int, part []int32) { copy(sums[min(start, length):], part) }); err != nil {
		return nil, err
	}
	content, err := EncodeDelta(trimmed, sums)
	return bytes.NewReader(content), err
}

// ReadDeltaLength returns the parameter count that delta declares, and a reader of the whole delta.
func ReadDeltaLength(delta io.Reader) (int, io.Reader, error) {
	header := make([]byte, headerSize)
	if _, err := io.ReadFull(delta, header); err != nil {
		return 0, nil, fmt.Errorf("read the delta's header: %w", err)
	}
	return int(binary.LittleEndian.Uint32(header[1:])), io.MultiReader(bytes.NewReader(header), delta), nil
}

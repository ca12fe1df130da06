package codec

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"
)

const (
	// denseDeltaFormatVersion is only read, from stored versions. Its blocks have no bitmap.
	denseDeltaFormatVersion = 1
	deltaFormatVersion      = 2
	// blockHeaderSize is the size of a block's sum count and byte count.
	blockHeaderSize = 8
)

// fillBlockHeader overwrites the first blockHeaderSize bytes of block, and returns block.
func fillBlockHeader(block []byte, sumCount int) []byte {
	binary.LittleEndian.PutUint32(block, uint32(sumCount))
	binary.LittleEndian.PutUint32(block[4:], uint32(len(block)-blockHeaderSize))
	return block
}

// ReadDelta reads delta to its end and decodes its blocks on all cores while later ones arrive. It
// calls visit concurrently with disjoint parts that cover the sums, each with its first flat index;
// visit must neither change nor retain a part. An error can follow calls of visit, and no call follows the return.
func ReadDelta(p *Partitioning, delta io.Reader, visit func(start int, sums []int32)) error {
	header, err := readExactly(delta, headerSize)
	if err != nil {
		return err
	}
	formatVersion, decode := byte(deltaFormatVersion), decodeSparseBlock
	if header[0] == denseDeltaFormatVersion {
		formatVersion, decode = denseDeltaFormatVersion, decodeBlock
	}
	if _, err := removeHeader(header, "delta", formatVersion, p); err != nil {
		return err
	}
	return decodeBlocks(p, delta, func(start, length int, block []byte) error {
		return decode(block, length, func(offset int, sums []int32) { visit(start+offset, sums) })
	})
}

// decodeBlocks calls decode for each block that follows the header, on all cores.
func decodeBlocks(p *Partitioning, delta io.Reader, decode func(start, length int, block []byte) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	readError := readBlocks(p, delta, func(start, length int, block []byte) bool {
		group.Go(func() error {
			if err := decode(start, length, block); err != nil {
				return fmt.Errorf("delta block at index %d: %w", start, err)
			}
			return nil
		})
		return ctx.Err() == nil
	})
	return errors.Join(readError, group.Wait())
}

// readBlocks passes each block to handle until that returns false.
func readBlocks(p *Partitioning, delta io.Reader, handle func(start, length int, block []byte) bool) error {
	for start := 0; start < p.parameterCount; {
		header, err := readExactly(delta, blockHeaderSize)
		if err != nil {
			return err
		}
		length, size := int64(binary.LittleEndian.Uint32(header)), int64(binary.LittleEndian.Uint32(header[4:]))
		if length == 0 || length > int64(min(MaximumBlockLength, p.parameterCount-start)) || size > getMaximumSize(length, 1) {
			return newMalformedError("delta block at index %d declares %d sums in %d bytes", start, length, size)
		}
		block, err := readExactly(delta, int(size))
		if err != nil || !handle(start, int(length), block) {
			return err
		}
		start += int(length)
	}
	switch _, err := io.ReadFull(delta, make([]byte, 1)); {
	case err == nil:
		return newMalformedError("delta has bytes after its last block")
	case err != io.EOF: // A wrapped io.EOF is a failed download, not the end of the delta.
		return fmt.Errorf("read end of delta: %w", err)
	}
	return nil
}

func readExactly(delta io.Reader, size int) ([]byte, error) {
	content := make([]byte, size)
	_, err := io.ReadFull(delta, content)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil, fmt.Errorf("%w: delta is truncated: %w", ErrMalformed, io.ErrUnexpectedEOF)
	}
	if err != nil {
		return nil, fmt.Errorf("read delta: %w", err)
	}
	return content, nil
}

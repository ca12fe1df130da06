package codec

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/format/parallel"
)

// zeroStripe is never written.
var zeroStripe [StripeLength]int32

// IsZeroStripe reports whether stripe has the full length and only zeros.
func IsZeroStripe(stripe []int32) bool {
	return len(stripe) == StripeLength && *(*[StripeLength]int32)(stripe) == zeroStripe
}

// EncodeDelta returns the lossless encoding of sums, which are in flat order. Its blocks omit the all-zero stripes.
func EncodeDelta(p *Partitioning, sums []int32) ([]byte, error) {
	var delta bytes.Buffer
	err := WriteDelta(&delta, p, sums)
	return delta.Bytes(), err
}

// WriteDelta writes the result of EncodeDelta, each block while later ones are encoded.
func WriteDelta(writer io.Writer, p *Partitioning, sums []int32) error {
	if len(sums) != p.parameterCount {
		return fmt.Errorf("delta has %d sums, expected %d", len(sums), p.parameterCount)
	}
	blocks := make([]chan []byte, divideRoundingUp(len(sums), MaximumBlockLength))
	for index := range blocks {
		blocks[index] = make(chan []byte, 1)
	}
	var group errgroup.Group
	group.Go(func() error {
		_, err := writer.Write(appendHeader(nil, deltaFormatVersion, p))
		for index := 0; err == nil && index < len(blocks); index++ {
			_, err = writer.Write(<-blocks[index])
		}
		return err
	})
	_ = parallel.RunTasks(len(blocks), func(occupied *[]int32, index int) error { // No task fails.
		blockSums := sums[index*MaximumBlockLength : min((index+1)*MaximumBlockLength, len(sums))]
		blocks[index] <- fillBlockHeader(appendSparseBlock(make([]byte, blockHeaderSize), blockSums, occupied), len(blockSums))
		runtime.Gosched() // Without a free core, the writer would wait for a preemption.
		return nil
	})
	return group.Wait()
}

// appendSparseBlock appends a bitmap of the stripes that are not all zeros, and their encoding. occupied is a buffer.
func appendSparseBlock(output []byte, sums []int32, occupied *[]int32) []byte {
	*occupied = slices.Grow((*occupied)[:0], len(sums))
	bitmap := bitWriter{output: output}
	for stripe := range slices.Chunk(sums, StripeLength) {
		isOccupied := !IsZeroStripe(stripe)
		if bitmap.writeFlag(isOccupied); isOccupied {
			*occupied = append(*occupied, stripe...)
		}
	}
	return AppendBlock(bitmap.finishBytes(), *occupied)
}

// decodeSparseBlock is decodeBlock for a block of format version 2.
func decodeSparseBlock(block []byte, length int, visit func(start int, sums []int32)) error {
	bitmapSize := divideRoundingUp(length, 8*StripeLength)
	if len(block) < bitmapSize {
		return newMalformedError("block has %d bytes, fewer than its bitmap of %d", len(block), bitmapSize)
	}
	var occupiedStarts []int
	bitmap, occupiedLength := bitReader{input: block}, 0
	for start := 0; start < length; start += StripeLength {
		if stripeLength := min(StripeLength, length-start); bitmap.readBits(1) == 1 {
			occupiedStarts, occupiedLength = append(occupiedStarts, start), occupiedLength+stripeLength
		} else {
			visit(start, zeroStripe[:stripeLength])
		}
	}
	return decodeBlock(block[bitmapSize:], occupiedLength, func(offset int, sums []int32) {
		for len(sums) > 0 {
			count := min(len(sums), StripeLength-offset%StripeLength)
			visit(occupiedStarts[offset/StripeLength]+offset%StripeLength, sums[:count])
			offset, sums = offset+count, sums[count:]
		}
	})
}

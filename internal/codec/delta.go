package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
)

const (
	// BlockLength is the number of consecutive sums in one independently decodable block of a delta.
	BlockLength = 1 << 18

	deltaFormatVersion = 1
)

// EncodeDelta returns the lossless encoding of sums, which are in flat order.
func EncodeDelta(p *Partitioning, sums []int32) ([]byte, error) {
	if len(sums) != p.parameterCount {
		return nil, fmt.Errorf("delta has %d sums, expected %d", len(sums), p.parameterCount)
	}
	delta := binary.LittleEndian.AppendUint32([]byte{deltaFormatVersion}, uint32(p.parameterCount))
	for start := 0; start < len(sums); start += BlockLength {
		block := sums[start:min(start+BlockLength, len(sums))]
		segment := AppendBlock(nil, block)
		delta = append(binary.LittleEndian.AppendUint32(delta, uint32(len(segment))), segment...)
	}
	return delta, nil
}

// DecodeDelta returns the sums of delta in flat order.
func DecodeDelta(p *Partitioning, delta []byte) ([]int32, error) {
	sums := make([]int32, p.parameterCount)
	if err := ReadDelta(p, bytes.NewReader(delta), func(start int, block []int32) { copy(sums[start:], block) }); err != nil {
		return nil, err
	}
	return sums, nil
}

// ReadDelta decodes delta while it is read and calls visit once for each block, concurrently and
// in any order, with the flat index of the block's first sum. visit must not retain sums.
func ReadDelta(p *Partitioning, delta io.Reader, visit func(start int, sums []int32)) error {
	var header [5]byte
	if _, err := io.ReadFull(delta, header[:]); err != nil {
		return fmt.Errorf("read delta header: %w", err)
	}
	if header[0] != deltaFormatVersion || int(binary.LittleEndian.Uint32(header[1:])) != p.parameterCount {
		return newMalformedError("delta header is not that of format %d for %d parameters", deltaFormatVersion, p.parameterCount)
	}
	for start := 0; start < p.parameterCount; start += BlockLength {
		if _, err := io.ReadFull(delta, header[:4]); err != nil {
			return fmt.Errorf("read delta block: %w", err)
		}
		reader := bitReader{input: make([]byte, min(binary.LittleEndian.Uint32(header[:]), 7*BlockLength))}
		if _, err := io.ReadFull(delta, reader.input); err != nil {
			return fmt.Errorf("read delta block: %w", err)
		}
		block := make([]int32, min(BlockLength, p.parameterCount-start))
		if err := DecodeBlock(block, reader.input); err != nil {
			return err
		}
		visit(start, block)
	}
	if count, err := io.ReadFull(delta, header[:1]); count > 0 {
		return newMalformedError("delta has trailing bytes")
	} else if err != io.EOF {
		return fmt.Errorf("read end of delta: %w", err)
	}
	return nil
}

// AppendBlock appends the encoding of at most BlockLength sums.
func AppendBlock(output []byte, block []int32) []byte {
	writer := bitWriter{output: output}
	for stripe := range divideRoundingUp(len(block), StripeLength) {
		var total uint64
		for _, sum := range getStripe(block, stripe) {
			total += uint64(uint32(sum<<1 ^ sum>>31))
		}
		parameter := chooseRiceParameter(total, len(getStripe(block, stripe)))
		writer.writeBits(uint64(parameter), 5)
		for _, sum := range getStripe(block, stripe) {
			writer.writeRice(uint32(sum<<1^sum>>31), parameter)
		}
	}
	return writer.finishBytes()
}

// DecodeBlock fills block from input.
func DecodeBlock(block []int32, input []byte) error {
	reader := bitReader{input: input}
	var parameter uint
	for index := range block {
		if index%StripeLength == 0 {
			parameter = uint(reader.readBits(5))
		}
		value := reader.readRice(parameter)
		block[index] = int32(value>>1) ^ -int32(value&1)
	}
	if !reader.isAtEnd() {
		return newMalformedError("delta block has the wrong length")
	}
	return nil
}

package weights

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"sparsemerge/internal/format/parallel"
)

// SegmentLength is the number of values in a segment; only a vector's last segment has fewer.
const SegmentLength = 1 << 15

// segmentBatchCount bounds the memory of the segments that await their write.
const segmentBatchCount = 256

var (
	getSegmentEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(SegmentLength))
	})
	getSegmentDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(4*SegmentLength))
	})
)

// EncodeSegment returns the lossless encoding of at most SegmentLength values: a uint32 size, then one Zstandard frame for
// each of the four byte planes. Zeros take no space, and trained values about 0.85 of their size.
func EncodeSegment(values []float32) ([]byte, error) {
	encoder, err := getSegmentEncoder()
	if err != nil {
		return nil, err
	}
	output, plane := make([]byte, 4, 4*len(values)+128), make([]byte, len(values))
	for shift := 0; shift < 32; shift += 8 {
		for index, value := range values {
			plane[index] = byte(math.Float32bits(value) >> shift)
		}
		output = encoder.EncodeAll(plane, output)
	}
	binary.LittleEndian.PutUint32(output, uint32(len(output)-4))
	return output, nil
}

// WriteCompressedCheckpoint writes the segments of values, which it encodes on all cores.
func WriteCompressedCheckpoint(writer io.Writer, values []float32) error {
	for batch := range slices.Chunk(slices.Collect(slices.Chunk(values, SegmentLength)), segmentBatchCount) {
		segments := make(net.Buffers, len(batch))
		if err := parallel.RunTasks(len(batch), func(_ *struct{}, index int) (err error) {
			segments[index], err = EncodeSegment(batch[index])
			return err
		}); err != nil {
			return err
		}
		if _, err := segments.WriteTo(writer); err != nil {
			return fmt.Errorf("write compressed checkpoint: %w", err)
		}
	}
	return nil
}

// ReadCompressedCheckpoint fills values from their segments. The caller verifies the values with ComputeDigest.
func ReadCompressedCheckpoint(reader io.Reader, values []float32) error {
	for segment := range slices.Chunk(values, SegmentLength) {
		if err := readSegment(reader, segment); err != nil {
			return fmt.Errorf("read compressed checkpoint: %w", err)
		}
	}
	return nil
}

// readSegment fills values from the next segment.
func readSegment(reader io.Reader, values []float32) error {
	decoder, err := getSegmentDecoder()
	if err != nil {
		return err
	}
	var size uint32
	if err := binary.Read(reader, binary.LittleEndian, &size); err != nil {
		return err
	}
	if size > 5*SegmentLength {
		return fmt.Errorf("segment declares %d bytes, above the limit of %d", size, 5*SegmentLength)
	}
	content := make([]byte, size)
	if _, err := io.ReadFull(reader, content); err != nil {
		return fmt.Errorf("read a segment of %d bytes: %w", size, err)
	}
	planes, err := decoder.DecodeAll(content, make([]byte, 0, 4*len(values)))
	if err != nil {
		return fmt.Errorf("decode a segment: %w", err)
	}
	if len(planes) != 4*len(values) {
		return fmt.Errorf("segment has %d decoded bytes, expected %d", len(planes), 4*len(values))
	}
	output := ViewBytes(values)
	for byteIndex, plane := range slices.Collect(slices.Chunk(planes, len(values))) {
		for index, value := range plane {
			output[4*index+byteIndex] = value
		}
	}
	return nil
}

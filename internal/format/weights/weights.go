// Package weights applies version deltas to float32 weights, with identical bits on every machine,
// and defines the digest and the checkpoint format of weights.
package weights

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/parallel"
)

// digestFormatVersion is the first byte of the hashed list of chunk digests.
const digestFormatVersion = 1

// chunkLength is the number of values that are hashed together.
const chunkLength = 1 << 18

// ApplyDelta sets destination[i] = source[i] + float32(factor*float32(sum[i])) for the sums in delta and
// returns the digest of destination. It decodes on all cores while delta is read, and reads delta
// to its end. destination may be source. After an error, the content of destination is undefined.
func ApplyDelta(p *codec.Partitioning, destination, source []float32, delta io.Reader, factor float32) (digest.Digest, error) {
	if len(destination) != p.GetParameterCount() || len(source) != p.GetParameterCount() {
		return digest.Digest{}, fmt.Errorf("destination has %d values and source has %d, expected %d", len(destination), len(source), p.GetParameterCount())
	}
	chunkDigests := make([]digest.Digest, countChunks(len(source)))
	// Whoever writes the last values of a chunk hashes it, while it is still in the cache.
	writtenCounts := make([]atomic.Int32, len(chunkDigests))
	err := codec.ReadDelta(p, delta, func(start int, sums []int32) {
		for len(sums) > 0 {
			index := start / chunkLength
			chunk, count := getChunk(destination, index), min(len(sums), chunkLength-start%chunkLength)
			addScaledSums(destination[start:], source[start:], sums[:count], factor)
			if int(writtenCounts[index].Add(int32(count))) == len(chunk) {
				chunkDigests[index] = digest.ComputeSHA256(ViewBytes(chunk))
			}
			start, sums = start+count, sums[count:]
		}
	})
	if err != nil {
		return digest.Digest{}, err
	}
	return combineDigests(p, chunkDigests), nil
}

func addScaledSums(destination, source []float32, sums []int32, factor float32) {
	destination, source = destination[:len(sums)], source[:len(sums)]
	for index, sum := range sums {
		// The explicit conversion rounds the product, which forbids a fused multiply-add.
		destination[index] = source[index] + float32(factor*float32(sum))
	}
}

// ComputeDigest returns the digest of values: the SHA-256 of the SHA-256 digests of their chunks.
func ComputeDigest(p *codec.Partitioning, values []float32) digest.Digest {
	chunkDigests := make([]digest.Digest, countChunks(len(values)))
	parallel.RunLoop(len(chunkDigests), func(index int) {
		chunkDigests[index] = digest.ComputeSHA256(ViewBytes(getChunk(values, index)))
	})
	return combineDigests(p, chunkDigests)
}

func getChunk(values []float32, index int) []float32 {
	return values[index*chunkLength : min((index+1)*chunkLength, len(values))]
}

func countChunks(valueCount int) int {
	return (valueCount + chunkLength - 1) / chunkLength
}

func combineDigests(p *codec.Partitioning, chunkDigests []digest.Digest) digest.Digest {
	content := make([]byte, 0, 5+len(chunkDigests)*sha256.Size)
	content = binary.LittleEndian.AppendUint32(append(content, digestFormatVersion), uint32(p.GetParameterCount()))
	for _, chunkDigest := range chunkDigests {
		content = append(content, chunkDigest[:]...)
	}
	return digest.ComputeSHA256(content)
}

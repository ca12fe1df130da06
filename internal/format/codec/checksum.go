package codec

import (
	"math/bits"
	"math/rand/v2"
)

// The linear checksum is sum(value * hash(index)) mod 2^64, where hash(index) is the product of an
// odd hash of the stripe and an odd hash of the offset in the stripe. The product form turns the
// checksum of dense sums into one dot product per stripe.

var publicOffsetHashes = func() (hashes [StripeLength]uint64) {
	for offset := range hashes {
		hashes[offset] = mixBits(1<<33+uint64(offset)) | 1
	}
	return hashes
}()

func hashStripe(stripe int) uint64 {
	return mixBits(1<<32+uint64(stripe)) | 1
}

// WithChecksumKey returns the same partitioning with hashes that only a holder of key can compute, so that nobody else
// can change sums and keep their checksum. A zero key selects the public hashes of a new Partitioning.
func (p *Partitioning) WithChecksumKey(key [32]byte) *Partitioning {
	if key == [32]byte{} {
		return p
	}
	keyed, random := *p, rand.NewChaCha8(key)
	keyed.partitionHashes, keyed.offsetHashes = make([][maximumPartitionStripes]uint64, len(p.partitionHashes)), new([StripeLength]uint64)
	fillHashes := func(hashes []uint64) {
		for index := range hashes {
			hashes[index] = random.Uint64() | 1
		}
	}
	fillHashes(keyed.offsetHashes[:])
	for partition := range keyed.partitionHashes {
		fillHashes(keyed.partitionHashes[partition][:])
	}
	return &keyed
}

// SumStatistics holds the quantities that a merge is verified and scaled by.
type SumStatistics struct {
	// Checksum equals the sum of the merged updates' checksums if the sums are correct.
	Checksum uint64
	// SquaredNorm is the squared L2 norm of the sums.
	SquaredNorm float64
}

// MeasurePartition returns the statistics of the sums of partition, given in local order.
func (p *Partitioning) MeasurePartition(partition int, sums []int32) SumStatistics {
	var statistics SumStatistics
	for position, stripeHash := range p.partitionHashes[partition][:len(p.partitionStripes[partition])] {
		dotProduct, squaredNorm := measureStripe(getStripe(sums, position), p.offsetHashes)
		statistics.AddStatistics(SumStatistics{Checksum: dotProduct * stripeHash, SquaredNorm: squaredNorm})
	}
	return statistics
}

// AddStatistics includes the statistics of other indices.
func (s *SumStatistics) AddStatistics(other SumStatistics) {
	s.Checksum += other.Checksum
	s.SquaredNorm += other.SquaredNorm
}

// measureStripe returns the dot product of sums with offsetHashes, and their squared norm, which it adds in 128 bits.
//
//go:noinline
func measureStripe(sums []int32, offsetHashes *[StripeLength]uint64) (dotProduct uint64, squaredNorm float64) {
	hashes := offsetHashes[:len(sums)]
	var low, high, carry uint64
	for offset, sum := range sums {
		dotProduct += uint64(sum) * hashes[offset]
		low, carry = bits.Add64(low, uint64(sum)*uint64(sum), 0)
		high, _ = bits.Add64(high, 0, carry)
	}
	return dotProduct, float64(high)*(1<<64) + float64(low)
}

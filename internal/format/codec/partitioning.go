// Package codec defines the partitioning of the flat index space and the byte formats of updates
// and version deltas. It performs no I/O of its own, and every decoder accepts untrusted input.
// docs/encoding.md specifies the formats.
package codec

import (
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// StripeLength is the number of consecutive flat indices that belong to the same partition.
	StripeLength = 1 << stripeBits
	// MaximumPartitionLength bounds a partition so that its int32 accumulator (512 KiB) stays in cache.
	MaximumPartitionLength = maximumPartitionStripes * StripeLength
	// MaximumParameterCount is the largest supported adapter.
	MaximumParameterCount = 2_000_000_000

	stripeBits              = 10
	maximumPartitionStripes = 128
	minimumPartitionCount   = 64
)

// ErrMalformed is wrapped by every error that reports invalid encoded bytes.
var ErrMalformed = errors.New("malformed encoding")

func newMalformedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
}

// Partitioning assigns the stripes of the flat index space to partitions. Each group of
// PartitionCount consecutive stripes is shuffled and gives one stripe to every partition, so any
// range of indices spreads evenly. A Partitioning is immutable and safe for concurrent use.
type Partitioning struct {
	parameterCount int
	// partitionStripes lists each partition's stripes in ascending order.
	partitionStripes [][]uint32
	// partitionHashes holds the checksum's hash of each of those stripes.
	partitionHashes [][maximumPartitionStripes]uint64
	offsetHashes    *[StripeLength]uint64
	stripeLocations []stripeLocation
}

type stripeLocation struct {
	partition, firstLocalIndex uint32
}

// partitioningCacheSize exceeds the number of concurrent runs.
const partitioningCacheSize = 16

var partitionings, _ = lru.New[int, *Partitioning](partitioningCacheSize) // Only a size below 1 fails.

// GetPartitioning is NewPartitioning for a server. It keeps the results for the most recent parameter counts.
func GetPartitioning(parameterCount int) (*Partitioning, error) {
	if partitioning, isCached := partitionings.Get(parameterCount); isCached {
		return partitioning, nil
	}
	partitioning, err := NewPartitioning(parameterCount)
	if err == nil {
		partitionings.Add(parameterCount, partitioning)
	}
	return partitioning, err
}

// NewPartitioning returns the partitioning of parameterCount indices.
func NewPartitioning(parameterCount int) (*Partitioning, error) {
	if parameterCount < 1 || parameterCount > MaximumParameterCount {
		return nil, fmt.Errorf("parameter count %d is outside the range 1 to %d", parameterCount, MaximumParameterCount)
	}
	stripeCount := divideRoundingUp(parameterCount, StripeLength)
	partitionCount := max(min(stripeCount, minimumPartitionCount), divideRoundingUp(stripeCount, maximumPartitionStripes))
	p := &Partitioning{
		parameterCount:   parameterCount,
		partitionStripes: make([][]uint32, partitionCount),
		partitionHashes:  make([][maximumPartitionStripes]uint64, partitionCount),
		offsetHashes:     &publicOffsetHashes,
		stripeLocations:  make([]stripeLocation, stripeCount),
	}
	permutation := make([]int, partitionCount)
	for firstStripe := 0; firstStripe < stripeCount; firstStripe += partitionCount {
		for position := range permutation {
			other := mixBits(uint64(firstStripe+position)) % uint64(position+1)
			permutation[position] = permutation[other]
			permutation[other] = position
		}
		for position, partition := range permutation[:min(partitionCount, stripeCount-firstStripe)] {
			stripe := firstStripe + position
			p.stripeLocations[stripe] = stripeLocation{uint32(partition), uint32(firstStripe / partitionCount * StripeLength)}
			p.partitionStripes[partition] = append(p.partitionStripes[partition], uint32(stripe))
			p.partitionHashes[partition][firstStripe/partitionCount] = hashStripe(stripe)
		}
	}
	return p, nil
}

// GetParameterCount returns the size of the flat index space.
func (p *Partitioning) GetParameterCount() int { return p.parameterCount }

// GetPartitionCount returns the number of partitions.
func (p *Partitioning) GetPartitionCount() int { return len(p.partitionStripes) }

// GetPartitionLength returns the number of indices in partition.
func (p *Partitioning) GetPartitionLength(partition int) int {
	stripes := p.partitionStripes[partition]
	lastStart := int(stripes[len(stripes)-1]) * StripeLength
	return (len(stripes)-1)*StripeLength + min(StripeLength, p.parameterCount-lastStart)
}

// GetFlatIndex converts an index within partition to a flat index.
func (p *Partitioning) GetFlatIndex(partition int, localIndex uint32) uint32 {
	return p.partitionStripes[partition][localIndex>>stripeBits]<<stripeBits | localIndex%StripeLength
}

// ScatterPartition copies the values of partition, in local order, to their flat indices.
func (p *Partitioning) ScatterPartition(partition int, flat, local []int32) {
	for position, stripe := range p.partitionStripes[partition] {
		copy(getStripe(flat, int(stripe)), getStripe(local, position))
	}
}

// ClearPartition sets the values of partition to zero.
func (p *Partitioning) ClearPartition(partition int, flat []int32) {
	for _, stripe := range p.partitionStripes[partition] {
		clear(getStripe(flat, int(stripe)))
	}
}

// getStripe returns one stripe of values; only the last can be shorter than StripeLength.
func getStripe(values []int32, stripe int) []int32 {
	return values[stripe*StripeLength : min((stripe+1)*StripeLength, len(values))]
}

func divideRoundingUp(dividend, divisor int) int {
	return (dividend + divisor - 1) / divisor
}

// mixBits returns the first output of the SplitMix64 generator with the given seed.
func mixBits(seed uint64) uint64 {
	value := seed + 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

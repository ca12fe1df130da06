package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoundTrip(t *testing.T) {
	p, err := NewPartitioning(300_001)
	require.NoError(t, err)
	var entries Entries
	sums := make([]int32, p.ParameterCount())
	for index := 0; index < len(sums); index += 1 + int(mixBits(uint64(index))%200) {
		sums[index] = int32(mixBits(uint64(index)))>>28 | 1
		entries.Indices, entries.Levels = append(entries.Indices, uint32(index)), append(entries.Levels, sums[index])
	}
	payload, err := EncodeUpdate(p, entries)
	require.NoError(t, err)
	decoded, err := DecodeUpdate(p, payload)
	require.NoError(t, err)
	require.Equal(t, entries, decoded)
	delta, err := EncodeDelta(p, sums)
	require.NoError(t, err)
	decodedSums, err := DecodeDelta(p, delta)
	require.NoError(t, err)
	require.Equal(t, sums, decodedSums)
}

package screening

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
)

// Servers of different releases must return equal measurements.
func TestMeasurementFollowsItsDefinition(t *testing.T) {
	workload := codectest.Workload{ParameterCount: 5000, Density: 0.3, MeanExcess: 1}
	p, err := codec.NewPartitioning(workload.ParameterCount)
	require.NoError(t, err)
	entries, updates := []codec.Entries{workload.GenerateEntries(1), workload.GenerateEntries(2)}, make([]*codec.Update, 2)
	for index := range updates {
		payload, err := codec.EncodeUpdate(p, entries[index])
		require.NoError(t, err)
		updates[index], err = codec.ParseUpdate(p, payload)
		require.NoError(t, err)
	}
	references, _, err := SelectReferences(p, Sample{Partitions: []int{0, 1, 2, 3, 4}, HashSeed: 9}, 1, func(int, int) ([]*codec.Update, error) { return updates[:1], nil })
	require.NoError(t, err)
	actual, err := references.MeasureUpdate(updates[1])
	require.NoError(t, err)

	expected, referenceSigns := Measurement{Sketches: map[int]*SignSketch{}}, map[uint32]int32{}
	for position, index := range entries[0].Indices {
		referenceSigns[index] = entries[0].Levels[position]>>31 | 1
	}
	var excess, sharedCount int32
	for position, index := range entries[1].Indices {
		sign, hash, partition := entries[1].Levels[position]>>31|1, rand.NewPCG(9, uint64(index)).Uint64(), p.GetStripePartition(int(index)/codec.StripeLength)
		excess, sharedCount = excess+sign*referenceSigns[index], sharedCount+referenceSigns[index]&1
		if expected.Sketches[partition] == nil {
			expected.Sketches[partition] = new(SignSketch)
		}
		expected.Sketches[partition][hash%sketchLength] += int16(sign) * (1 - 2*int16(hash>>63))
	}
	expected.ZScores[0] = float64(excess) / math.Sqrt(float64(sharedCount))
	require.Equal(t, expected, actual)
}

package codec_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
)

// BenchmarkSegments starts with the density and the levels of the partitions that a reference round admits.
func BenchmarkSegments(b *testing.B) {
	for _, workload := range []codectest.Workload{
		{Density: 0.25, MeanExcess: 0.1}, {Density: 0.22, MeanExcess: 0.01}, {Density: 0.04, MeanExcess: 0.2}, {Density: 0.04, MeanExcess: 1}, {Density: 0.004, MeanExcess: 0.2},
	} {
		workload.ParameterCount = 10_000_000
		b.Run(fmt.Sprintf("density=%g,excess=%g", workload.Density, workload.MeanExcess), func(b *testing.B) { measureSegments(b, workload) })
	}
}

func measureSegments(b *testing.B, workload codectest.Workload) {
	p, entries := newPartitioning(b, workload.ParameterCount), workload.GenerateEntries(1)
	payload := encodeUpdate(b, p, entries)
	update, err := codec.ParseUpdate(p, payload)
	require.NoError(b, err)
	measureOperation := func(name string, operation func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, operation())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(entries.Levels)), "ns/entry")
		})
	}
	measureOperation("inspect", func() error {
		_, err := codec.InspectUpdate(p, payload)
		return err
	})
	sums := make([]int32, codec.MaximumPartitionLength)
	measureOperation("add", func() (err error) {
		var decoder codec.SegmentDecoder
		for partition := 0; err == nil && partition < p.GetPartitionCount(); partition++ {
			_, err = decoder.AddSegment(sums, update, partition)
		}
		return err
	})
}

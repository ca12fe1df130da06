package codec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/codec/codectest"
)

// BenchmarkSegments has the density and the levels of the partitions that a reference round admits.
func BenchmarkSegments(b *testing.B) {
	workload := codectest.Workload{ParameterCount: 10_000_000, Density: 0.22, MeanExcess: 0.01}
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

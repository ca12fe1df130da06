package mergepool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/shard"
)

// findForgery returns a change of four sums in the first stripe of partition 0 that keeps the public checksum. It
// searches for two pairs of indices whose hashes have the same total modulo 2^34.
func findForgery(t *testing.T, partitioning *codec.Partitioning) map[int]int32 {
	const amount = 1 << 30
	hashes, unit := make([]uint64, codec.StripeLength), make([]int32, partitioning.GetPartitionLength(0))
	for index := range hashes {
		unit[index] = amount
		hashes[index], unit[index] = partitioning.MeasurePartition(0, unit).Checksum, 0
	}
	pairs := map[uint64][2]int{}
	for first := range hashes {
		for second := range first {
			if other, isFound := pairs[hashes[first]+hashes[second]]; isFound {
				return map[int]int32{first: amount, second: amount, other[0]: -amount, other[1]: -amount}
			}
			pairs[hashes[first]+hashes[second]] = [2]int{first, second}
		}
	}
	require.FailNow(t, "no two pairs have the same total")
	return nil
}

func TestSumsThatAreForgedForThePublicChecksumAreNotPublished(t *testing.T) {
	cluster := newTestCluster(t)
	forgery, worker := findForgery(t, cluster.partitioning), cluster.startAggregators(1)[0]
	job := cluster.createJob("a", 3)
	sums := make([]int32, cluster.partitioning.GetPartitionLength(0))
	for index := range sums {
		sums[index] = job.sums[cluster.partitioning.GetFlatIndex(0, uint32(index))] + forgery[index]
	}
	worker.interceptRequests(rewriteSums(func(frame *shard.Frame) {
		if frame.Partition == 0 {
			frame.Content = codec.AppendBlock(nil, sums)
		}
	}))
	cluster.mergeAndCheck(job)
	require.Contains(t, cluster.getHealth(worker).Problem, "wrong sums")
}

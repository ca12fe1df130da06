package member_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/member"
)

func TestMemberOnASlowLinkTrainsBeforeThePreconditionerArrives(t *testing.T) {
	t.Parallel()
	const headSize = 300_000
	for name, isHeadValid := range map[string]bool{"valid head": true, "wrong digest": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, proxy := startCluster(t), startProxy(t)
			m := cluster.joinMember("firm", proxy.URL)
			cluster.coordinateMap = weights.ViewBytes(generateValues(2_000_000, 1))
			head := slices.Clone(cluster.coordinateMap[:headSize])
			if !isHeadValid {
				head[0]++
			}
			cluster.coordinateMapHead = protocol.BlobReference{Digest: digest.ComputeSHA256(head), Size: headSize}
			proxy.downloadAllowance.Store(headSize / 2)
			cluster.createRun(nil)
			m.startAgent()
			m.waitForStatus("the download has begun", func(status member.Status) bool { return status.Download != nil && status.Download.ReceivedBytes > 0 })
			time.Sleep(2 * time.Second) // A faster link gets the whole file first.
			expected := cluster.coordinateMap
			if isHeadValid {
				proxy.downloadAllowance.Add(int64(len(expected)) * 3 / 4)
				expected = slices.Concat(head, make([]byte, len(expected)-headSize))
			} else {
				proxy.downloadAllowance.Store(unlimitedAllowance)
			}
			readMap := func() []byte {
				content, err := os.ReadFile(m.waitForTask().CoordinateMapPath)
				require.NoError(t, err)
				return content
			}
			require.True(t, slices.Equal(expected, readMap()))

			proxy.downloadAllowance.Store(unlimitedAllowance)
			m.waitForStatus("a task has the whole file", func(member.Status) bool { return slices.Equal(cluster.coordinateMap, readMap()) })
		})
	}
}

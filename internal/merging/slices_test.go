package merging

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

func TestPayloadsOfTheSameStoresShareRequestsOfBoundedSize(t *testing.T) {
	partitioning, err := codec.NewPartitioning(64 * codec.StripeLength)
	require.NoError(t, err)
	size := 64 * (readSize/3 - tableSize)
	first, reordered, other := placement.Payload{Size: size, Stores: []string{"a", "b"}}, placement.Payload{Size: size, Stores: []string{"b", "a"}}, placement.Payload{Size: size, Stores: []string{"a", "c"}}
	var indices [][]int
	for _, read := range planReads(partitioning, []int{5}, []placement.Payload{first, other, reordered, first, other, first}) {
		indices = append(indices, read.indices)
	}
	require.Equal(t, [][]int{{0, 2, 3}, {1, 4}, {5}}, indices)
}

// A lagging copy can leave each store without another one of the payloads.
func TestOneReadCombinesStoresThatEachLackAPayload(t *testing.T) {
	partitioning, err := codec.NewPartitioning(3000)
	require.NoError(t, err)
	fileDirectory := t.TempDir()
	var payloads []placement.Payload
	for index := range 3 {
		payload, err := codec.EncodeUpdate(partitioning, codec.Entries{Indices: []uint32{partitioning.GetFlatIndex(1, 0)}, Levels: []int32{int32(index + 1)}})
		require.NoError(t, err)
		payloads = append(payloads, placement.Payload{Digest: digest.Digest{byte(index)}, Stores: []string{"store-0", "store-1"}})
		require.NoError(t, os.WriteFile(filepath.Join(fileDirectory, payloads[index].Digest.String()), slices.Concat(make([]byte, protocol.UpdateOverhead), payload), 0o600))
	}
	var directory placement.Directory
	var requestCount atomic.Int64
	reader := &Worker{ListCoordinators: func() []string { return nil }}
	for index := range 2 {
		store := &Worker{OpenPayload: func(name digest.Digest) (*os.File, error) {
			if name == payloads[index].Digest {
				return nil, os.ErrNotExist
			}
			return os.Open(filepath.Join(fileDirectory, name.String()))
		}}
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			store.ServeSlice(writer, request)
		}))
		t.Cleanup(server.Close)
		reader.Client, directory.Stores = server.Client(), append(directory.Stores, placement.Store{Name: fmt.Sprint("store-", index), Address: server.Listener.Addr().String()})
	}
	updates, err := reader.ReadSlices(t.Context(), partitioning, []int{1}, directory, payloads)
	require.NoError(t, err)
	for index, update := range updates {
		sums := make([]int32, codec.StripeLength)
		_, err := new(codec.SegmentDecoder).AddSegment(sums, update, 1)
		require.NoError(t, err)
		require.EqualValues(t, index+1, sums[0])
	}
	require.LessOrEqual(t, requestCount.Load(), int64(4), "expected two passes over at most two stores")
}

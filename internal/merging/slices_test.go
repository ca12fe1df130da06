package merging

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/codec"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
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

// A leader that reached no store has marked them all unavailable, and is itself silent.
func TestSilentCoordinatorDoesNotDelayAReadFromAStoreMarkedUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := placement.Directory{Stores: []placement.Store{{Name: "coordinator-1", Address: "silent"}, {Name: "aggregator-1", Address: "healthy", IsUnavailable: true}}}
		reader, startTime := &Worker{ListCoordinators: func() []string { return nil }}, time.Now()
		_, err := fetchFromStores(t.Context(), reader, directory, placement.Payload{Stores: []string{"aggregator-1"}}, func(ctx context.Context, address string) (string, error) {
			if address == "silent" {
				<-ctx.Done()
			}
			return address, ctx.Err()
		})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), time.Second)
	})
}

// storeLargeUpdate returns a store whose only payload has about 0.6 MB, and a request for all of that.
func storeLargeUpdate(t testing.TB) (*Worker, sliceRequest) {
	partitioning, err := codec.NewPartitioning(1 << 20)
	require.NoError(t, err)
	var entries codec.Entries
	for random, index := rand.New(rand.NewPCG(1, 0)), uint32(0); index < 1<<20; index += 2 {
		entries.Indices, entries.Levels = append(entries.Indices, index), append(entries.Levels, 1+random.Int32N(200))
	}
	payload, err := codec.EncodeUpdate(partitioning, entries)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "payload")
	require.NoError(t, os.WriteFile(path, slices.Concat(make([]byte, protocol.UpdateOverhead), payload), 0o600))
	request := sliceRequest{Assignment: shard.Assignment{ParameterCount: 1 << 20}, Updates: make([]digest.Digest, 1)}
	for partition := range partitioning.GetPartitionCount() {
		request.Partitions = append(request.Partitions, partition)
	}
	return &Worker{OpenPayload: func(digest.Digest) (*os.File, error) { return os.Open(path) }}, request
}

func TestResponseSizeDoesNotGrowWithTheRequest(t *testing.T) {
	store, request := storeLargeUpdate(t)
	single, err := store.readLocalSlices(request)
	require.NoError(t, err)
	require.Greater(t, maximumSliceCount*len(single), 2*maximumResponseSize)
	for _, count := range []int{maximumSliceCount, 1500} {
		request.Updates = make([]digest.Digest, count)
		response, err := store.readLocalSlices(request)
		require.Equal(t, count > maximumSliceCount, err != nil, err)
		require.LessOrEqual(t, len(response), maximumResponseSize+len(single)+4*count)
	}

	partitioning, err := store.GetPartitioning(request.Assignment)
	require.NoError(t, err)
	updates, err := store.ReadSlices(t.Context(), partitioning, request.Partitions, placement.Directory{}, make([]placement.Payload, maximumSliceCount))
	require.NoError(t, err)
	require.NotContains(t, updates, (*codec.Update)(nil), "the reader requests the omitted slices again")
}

func TestOnePeerGetsABoundedNumberOfResponsesAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var openCount atomic.Int64
		store := &Worker{OpenPayload: func(digest.Digest) (*os.File, error) {
			openCount.Add(1)
			<-t.Context().Done()
			return nil, os.ErrNotExist
		}}
		for _, name := range append(slices.Repeat([]string{"aggregator-1"}, 100), "aggregator-2") {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(fmt.Sprintf(`{"updates": [%q]}`, digest.Digest{1})))
			request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{CommonName: name}}}}
			go store.ServeSlice(httptest.NewRecorder(), request)
		}
		synctest.Wait()
		require.EqualValues(t, peerResponseLimit+1, openCount.Load())
	})
}

func FuzzSliceRequest(f *testing.F) {
	store, request := storeLargeUpdate(f)
	request.Partitions = []int{1, 2}
	seed, err := json.Marshal(request)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, content []byte) {
		recorder := httptest.NewRecorder()
		store.ServeSlice(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(content)))
		require.Less(t, recorder.Body.Len(), 2*maximumResponseSize)
	})
}

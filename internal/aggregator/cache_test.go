package aggregator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/wait"
)

const (
	testRoundTrip          = 80 * time.Millisecond
	testCoordinatorAddress = "coordinator:1"
)

// testNetwork connects handlers in memory, with testRoundTrip for each request. It must run in a synctest bubble.
type testNetwork struct {
	handlers map[string]http.Handler
	servers  []*Server
	content  []byte
	index    shard.ChunkIndex

	// Counters and state of the mock coordinator.
	chunkCount, grantCount, heartbeatCount atomic.Int64
	isRevoked                              atomic.Bool
}

func (n *testNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	wait.SleepForDuration(request.Context(), testRoundTrip/2)
	recorder := httptest.NewRecorder()
	n.handlers[request.URL.Host].ServeHTTP(recorder, request.Clone(request.Context()))
	if !wait.SleepForDuration(request.Context(), testRoundTrip/2) {
		return nil, request.Context().Err()
	}
	response := recorder.Result()
	response.ContentLength = int64(recorder.Body.Len())
	return response, nil
}

func newTestNetwork(cacheCount, chunkCount int) *testNetwork {
	n := &testNetwork{handlers: map[string]http.Handler{}, content: make([]byte, chunkCount*shard.ChunkSize-1)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(n.content)
	n.index.BlobReference = protocol.BlobReference{Digest: digest.ComputeSHA256(n.content), Size: int64(len(n.content))}
	chunks := slices.Collect(slices.Chunk(n.content, shard.ChunkSize))
	for _, chunk := range chunks {
		n.index.Chunks = append(n.index.Chunks, digest.ComputeSHA256(chunk))
	}
	var addresses []string
	for index := range cacheCount {
		httpClient, address := &http.Client{Transport: n}, fmt.Sprintf("cache:%d", index+1)
		server := NewServer(ServerConfig{Address: address, Coordinators: []string{testCoordinatorAddress}, Client: httpClient, PeerClient: httpClient, Logger: slog.New(slog.DiscardHandler)})
		mux := http.NewServeMux()
		mux.Handle(string(shard.RouteChunk), handleRefusals(server.cache.serveChunk))
		n.handlers[address], n.servers, addresses = mux, append(n.servers, server), append(addresses, address)
	}
	mux := http.NewServeMux()
	mux.HandleFunc(string(shard.RouteHeartbeat), func(writer http.ResponseWriter, _ *http.Request) {
		n.heartbeatCount.Add(1)
		_ = json.NewEncoder(writer).Encode(shard.HeartbeatReply{Caches: addresses, CacheState: shard.CacheState{KeyRevision: fmt.Sprint(n.isRevoked.Load())}})
	})
	mux.Handle(string(shard.RouteGrant), handleRefusals(func(writer http.ResponseWriter, _ *http.Request) error {
		if n.grantCount.Add(1); n.isRevoked.Load() {
			return protocol.NewRefusal(protocol.CodeRevoked, "revoked")
		}
		return json.NewEncoder(writer).Encode(n.index)
	}))
	mux.HandleFunc(string(shard.RouteChunk), func(writer http.ResponseWriter, request *http.Request) {
		id, _ := shard.ParseChunkID(request)
		n.chunkCount.Add(1)
		_, _ = writer.Write(chunks[id.Index])
	})
	n.handlers[testCoordinatorAddress] = mux
	return n
}

func (n *testNetwork) startHeartbeats(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	for _, server := range n.servers {
		go func() { _ = server.RunHeartbeats(ctx) }()
	}
	t.Cleanup(func() {
		cancel()
		time.Sleep(fetchTimeout)
	})
	time.Sleep(time.Second)
}

func (n *testNetwork) downloadBlob(server *Server, offset int) *httptest.ResponseRecorder {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
	request.SetPathValue("digest", n.index.Digest.String())
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{PublicKey: ed25519.PublicKey("member")}}}
	handleRefusals(server.cache.serveMember).ServeHTTP(recorder, request)
	return recorder
}

// fillCaches returns the time in which servers fetch the blob, and checks their content.
func (n *testNetwork) fillCaches(t *testing.T, servers []*Server) time.Duration {
	startTime := time.Now()
	var group sync.WaitGroup
	for _, server := range servers {
		group.Go(func() { assert.NoError(t, server.cache.fillBlob(n.index)) })
	}
	group.Wait()
	duration := time.Since(startTime)
	for index, server := range servers {
		offset := index * 100_003
		require.True(t, bytes.Equal(n.content[offset:], n.downloadBlob(server, offset).Body.Bytes()))
	}
	return duration
}

func TestCoordinatorSendsABlobOnceToAllCaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(9, 20)
		network.startHeartbeats(t)
		require.Equal(t, 3*testRoundTrip/2, network.fillCaches(t, network.servers))
		require.EqualValues(t, 20, network.chunkCount.Load())
	})
}

func TestFaultyCacheDoesNotAffectTheOthers(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"paused":      func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"failing":     func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
		"wrong bytes": func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, shard.ChunkSize)) },
		"oversize": func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, 2*shard.ChunkSize))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := newTestNetwork(9, 20)
				network.handlers[network.servers[0].config.Address] = handler
				network.startHeartbeats(t)
				require.Less(t, network.fillCaches(t, network.servers[1:]), 500*time.Millisecond)
				require.EqualValues(t, 20, network.chunkCount.Load())
			})
		})
	}
}

func TestCacheThatReachesNoOtherCacheFillsFromACoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(3, 5)
		for _, server := range network.servers {
			network.handlers[server.config.Address] = http.NotFoundHandler()
		}
		network.startHeartbeats(t)
		network.fillCaches(t, network.servers)
	})
}

func TestGrantLastsUntilTheKeyRevisionChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(1, 1)
		network.startHeartbeats(t)
		for range 5 {
			require.Equal(t, http.StatusPartialContent, network.downloadBlob(network.servers[0], 0).Code)
			time.Sleep(time.Minute)
		}
		require.EqualValues(t, 1, network.grantCount.Load())
		require.InDelta(t, int64(5*time.Minute/shard.HeartbeatInterval), network.heartbeatCount.Load(), 10)
		network.isRevoked.Store(true)
		time.Sleep(shard.HeartbeatInterval + testRoundTrip)
		require.Equal(t, http.StatusForbidden, network.downloadBlob(network.servers[0], 0).Code)
	})
}

// The coordinator that commits a revocation waits only for the caches that it has answered recently.
func TestStoredGrantsNeedRecentRepliesOfAllCoordinators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(1, 1)
		var isSilent, isRemoved atomic.Bool
		first := network.handlers[testCoordinatorAddress]
		for _, address := range []string{testCoordinatorAddress, "coordinator:2"} {
			network.handlers[address] = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case address != testCoordinatorAddress && isSilent.Load():
					writer.WriteHeader(http.StatusServiceUnavailable)
				case request.URL.Path != shard.RouteHeartbeat.FormatPath():
					first.ServeHTTP(writer, request)
				case isRemoved.Load():
					_ = json.NewEncoder(writer).Encode(shard.HeartbeatReply{Coordinators: []string{testCoordinatorAddress}})
				default:
					_ = json.NewEncoder(writer).Encode(shard.HeartbeatReply{Coordinators: []string{testCoordinatorAddress, "coordinator:2"}})
				}
			})
		}
		network.startHeartbeats(t)
		require.Equal(t, http.StatusPartialContent, network.downloadBlob(network.servers[0], 0).Code)
		isSilent.Store(true)
		network.isRevoked.Store(true)
		time.Sleep(identity.LeaseDuration)
		require.Equal(t, http.StatusForbidden, network.downloadBlob(network.servers[0], 0).Code)

		network.isRevoked.Store(false)
		isRemoved.Store(true)
		time.Sleep(time.Second)
		grantCount := network.grantCount.Load()
		require.Equal(t, http.StatusPartialContent, network.downloadBlob(network.servers[0], 0).Code)
		require.Equal(t, grantCount, network.grantCount.Load(), "a removed coordinator does not count")
	})
}

func TestChunkCacheIsBoundedInSizeAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := newChunkCache()
		for index := range 2 * chunkCacheSize / shard.ChunkSize {
			_, err := cache.startFetch(shard.ChunkID{Index: index}, func(context.Context) ([]byte, error) { return nil, nil })()
			require.NoError(t, err)
		}
		require.Equal(t, chunkCacheSize, cache.chunks.Len()*shard.ChunkSize)
		time.Sleep(chunkLifetime + time.Second)
		require.Zero(t, cache.chunks.Len())
	})
}

// headerObserver records when the handler first uses the response, which ends the heartbeats of a real server.
type headerObserver struct {
	*httptest.ResponseRecorder
	firstUseTime time.Time
}

func (o *headerObserver) Header() http.Header {
	o.firstUseTime = cmp.Or(o.firstUseTime, time.Now())
	return o.ResponseRecorder.Header()
}

// A member leaves a cache that is silent for a second, and would then take a coordinator's link from the caches' own fill.
func TestFillingCacheKeepsItsHeartbeatsUntilItHasContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(1, 1)
		network.startHeartbeats(t)
		response, request := &headerObserver{ResponseRecorder: httptest.NewRecorder()}, httptest.NewRequest(http.MethodGet, "/", nil)
		request.SetPathValue("digest", network.index.Digest.String())
		request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{PublicKey: ed25519.PublicKey("member")}}}
		handleRefusals(network.servers[0].cache.serveMember).ServeHTTP(response, request)
		require.True(t, bytes.Equal(network.content, response.Body.Bytes()))
		require.Zero(t, time.Since(response.firstUseTime), "expected no wait after the first use of the response")
	})
}

func TestCachesFetchAnAnnouncedBlobFromItsAnnouncer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newTestNetwork(3, 6)
		n.handlers["leader:1"] = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			index, _ := strconv.Atoi(path.Base(request.URL.Path))
			_, _ = writer.Write(n.content[index*shard.ChunkSize : min((index+1)*shard.ChunkSize, len(n.content))])
		})
		n.startHeartbeats(t)
		for _, server := range n.servers {
			server.cache.applyReply("leader:1", shard.CacheState{}, shard.HeartbeatReply{Caches: *server.cache.caches.Load(), NewestIndex: &n.index})
		}
		n.fillCaches(t, n.servers)
		require.Zero(t, n.chunkCount.Load())
	})
}

func TestIndexOmitsABlobThatWasOnlyAnnounced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(1, 2)
		network.startHeartbeats(t)
		server := network.servers[0]
		listBlobs := func() (blobs []protocol.BlobReference) {
			recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
			request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{PublicKey: ed25519.PublicKey("member")}}}
			require.NoError(t, server.cache.serveMember(recorder, request))
			require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &blobs))
			return blobs
		}
		server.cache.applyReply(testCoordinatorAddress, shard.CacheState{}, shard.HeartbeatReply{NewestIndex: &network.index})
		require.Equal(t, []protocol.BlobReference{}, listBlobs())
		network.downloadBlob(server, 0)
		require.Equal(t, []protocol.BlobReference{network.index.BlobReference}, listBlobs())
	})
}

package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

// createHangContext ends a call that would otherwise last for ever, or for the maximum stall timeout of a minute.
func createHangContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// sendSlowly sends the requested range of content in parts of partSize, 20 per second, so it is never silent.
func sendSlowly(writer http.ResponseWriter, request *http.Request, content []byte, partSize int) {
	response := httptest.NewRecorder()
	http.ServeContent(response, request, "", time.Time{}, bytes.NewReader(content))
	writer.Header().Set("Content-Length", strconv.Itoa(response.Body.Len()))
	writer.WriteHeader(response.Code)
	for part := range slices.Chunk(response.Body.Bytes(), partSize) {
		_, _ = writer.Write(part)
		if http.NewResponseController(writer).Flush() != nil || !wait.SleepForDuration(request.Context(), 50*time.Millisecond) {
			return
		}
	}
}

// startMember returns a member of a run that is planned for 5 Mbit/s. Its views' tags name the replica that sent them.
// handler gets all other requests, and whether they go to the member's initial replica.
func startMember(t *testing.T, handler func(isInitial bool, writer http.ResponseWriter, request *http.Request)) (member *client.Client, initialAddress string) {
	var initialHost atomic.Value
	member = startReplicas(t, 0, func(_ int64, writer http.ResponseWriter, request *http.Request) {
		if initialHost.CompareAndSwap(nil, request.Host); request.URL.Path == protocol.RouteView.FormatPath() {
			_ = json.NewEncoder(writer).Encode(protocol.View{Tag: request.Host, SlowestLinkMbit: 5, Member: protocol.MemberView{ID: 1}})
		} else {
			handler(request.Host == initialHost.Load(), writer, request)
		}
	})
	return member, getServingAddress(t, member)
}

func getServingAddress(t *testing.T, member *client.Client) string {
	view, err := member.GetView(t.Context(), "")
	require.NoError(t, err)
	return view.Tag
}

func downloadDelta(t *testing.T, member *client.Client) {
	content, manifest := createDelta()
	reader, err := member.OpenDelta(createHangContext(t), manifest)
	require.NoError(t, err)
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	require.Equal(t, content, actual)
}

func createReceipt(t *testing.T, update []byte) protocol.Signed[protocol.Receipt] {
	receipt, err := protocol.SignMessage(clusterKey, protocol.Receipt{Update: digest.ComputeSHA256(update), Outcome: protocol.OutcomeSaved})
	require.NoError(t, err)
	return receipt
}

func TestMemberLeavesASlowCoordinatorAndDoesNotReturn(t *testing.T) {
	t.Parallel()
	content, _ := createDelta()
	member, initialAddress := startMember(t, func(isInitial bool, writer http.ResponseWriter, request *http.Request) {
		if isInitial {
			sendSlowly(writer, request, content, 10)
		} else {
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		}
	})
	downloadDelta(t, member)
	for range 20 {
		require.NotEqual(t, initialAddress, getServingAddress(t, member))
	}
}

func TestMemberLeavesACoordinatorThatDelaysItsDownloads(t *testing.T) {
	t.Parallel()
	content, _ := createDelta()
	member, initialAddress := startMember(t, func(isInitial bool, writer http.ResponseWriter, request *http.Request) {
		for index := 0; isInitial && index < 10; index++ {
			writer.WriteHeader(http.StatusProcessing)
			time.Sleep(100 * time.Millisecond)
		}
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
	})
	for range 20 {
		downloadDelta(t, member)
	}
	require.NotEqual(t, initialAddress, getServingAddress(t, member))
}

func TestMemberLeavesASlowCache(t *testing.T) {
	t.Parallel()
	content, _ := createDelta()
	var requestCount atomic.Int64
	cache := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != protocol.RouteCacheIndex.FormatPath() {
			requestCount.Add(1)
			sendSlowly(writer, request, content, 10)
		}
	}))
	defer cache.Close()
	member := startReplicasWithCache(t, cache, content)
	for ctx := createHangContext(t); requestCount.Load() == 0; downloadDelta(t, member) {
		require.NoError(t, ctx.Err(), "the member does not use its cache")
	}
	downloadDelta(t, member)
	require.EqualValues(t, 1, requestCount.Load())
}

func TestMemberWithASlowLinkStaysOnTheCaches(t *testing.T) {
	t.Parallel()
	downloadFromSlowCaches(t, 4000, 4000)
}

func TestMemberReturnsToASlowCacheIfTheNextIsSlower(t *testing.T) {
	t.Parallel()
	downloadFromSlowCaches(t, 4000, 10)
}

// When both are overloaded, the members would otherwise leave the only cache idle.
func TestMemberReturnsToItsOnlyCacheIfTheCoordinatorIsAsSlow(t *testing.T) {
	t.Parallel()
	content, _ := createDelta()
	var cacheRequestCount, coordinatorRequestCount atomic.Int64
	cache := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != protocol.RouteCacheIndex.FormatPath() {
			cacheRequestCount.Add(1)
			sendSlowly(writer, request, content, 4000)
		}
	}))
	defer cache.Close()
	coordinator := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == protocol.RouteView.FormatPath() {
			_ = json.NewEncoder(writer).Encode(protocol.View{Caches: []string{cache.Listener.Addr().String()}, SlowestLinkMbit: 50, Member: protocol.MemberView{ID: 1}})
		} else {
			coordinatorRequestCount.Add(1)
			sendSlowly(writer, request, content, 2000)
		}
	}))
	defer coordinator.Close()
	member := client.NewClient(client.Config{HTTP: coordinator.Client(), CacheHTTP: cache.Client(), Coordinators: []string{coordinator.Listener.Addr().String()}})
	getServingAddress(t, member)
	for ctx := createHangContext(t); cacheRequestCount.Load() == 0; downloadDelta(t, member) {
		require.NoError(t, ctx.Err(), "the member does not use its cache")
	}
	require.Positive(t, coordinatorRequestCount.Swap(0))
	downloadDelta(t, member)
	require.Zero(t, coordinatorRequestCount.Load())
}

// downloadFromSlowCaches fails if the download reaches the coordinator.
func downloadFromSlowCaches(t *testing.T, partSizes ...int) {
	content, _ := createDelta()
	var view protocol.View
	var cache *httptest.Server
	for _, partSize := range partSizes {
		cache = httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != protocol.RouteCacheIndex.FormatPath() {
				sendSlowly(writer, request, content, partSize)
			}
		}))
		defer cache.Close()
		view = protocol.View{Caches: append(view.Caches, cache.Listener.Addr().String()), SlowestLinkMbit: 5, Member: protocol.MemberView{ID: 1}}
	}
	coordinator := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Equal(t, protocol.RouteView.FormatPath(), request.URL.Path)
		_ = json.NewEncoder(writer).Encode(view)
	}))
	defer coordinator.Close()
	member := client.NewClient(client.Config{HTTP: coordinator.Client(), CacheHTTP: cache.Client(), Coordinators: []string{coordinator.Listener.Addr().String()}})
	_, err := member.GetView(t.Context(), "")
	require.NoError(t, err)
	downloadDelta(t, member)
}

func startReplicasWithCache(t *testing.T, cache *httptest.Server, content []byte) *client.Client {
	coordinator := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == protocol.RouteView.FormatPath() {
			_ = json.NewEncoder(writer).Encode(protocol.View{Caches: []string{cache.Listener.Addr().String()}, SlowestLinkMbit: 5, Member: protocol.MemberView{ID: 1}})
		} else {
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		}
	}))
	t.Cleanup(coordinator.Close)
	member := client.NewClient(client.Config{HTTP: coordinator.Client(), CacheHTTP: cache.Client(), Coordinators: []string{coordinator.Listener.Addr().String()}})
	getServingAddress(t, member)
	return member
}

// The download takes three stall timeouts. The other coordinator is of no use, so it must not interrupt it each time.
func TestSlowLinkTriesAFailedCoordinatorOnce(t *testing.T) {
	t.Parallel()
	content, _ := createDelta()
	var refusalCount atomic.Int64
	member, _ := startMember(t, func(isInitial bool, writer http.ResponseWriter, request *http.Request) {
		if isInitial {
			sendSlowly(writer, request, content, len(content)/160)
		} else {
			refusalCount.Add(1)
			writeRefusal(writer, protocol.CodeUnavailable)
		}
	})
	downloadDelta(t, member)
	require.EqualValues(t, 1, refusalCount.Load())
}

func TestMemberLeavesACoordinatorThatReceivesSlowly(t *testing.T) {
	t.Parallel()
	update := []byte("update")
	receipt := createReceipt(t, update)
	for _, isCanceled := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		member, initialAddress := startMember(t, func(_ bool, writer http.ResponseWriter, request *http.Request) {
			for range 5 {
				time.Sleep(protocol.HeartbeatInterval)
				writer.WriteHeader(http.StatusProcessing)
			}
			if _, _ = io.Copy(io.Discard, request.Body); isCanceled { // Its round has been published.
				cancel()
				<-request.Context().Done()
			}
			_ = json.NewEncoder(writer).Encode(receipt)
		})
		_, _, err := member.SubmitUpdate(ctx, protocol.NewRunID(), update)
		cancel()
		require.Equal(t, isCanceled, err != nil, err)
		require.NotEqual(t, initialAddress, getServingAddress(t, member))
	}
}

func TestUploadLeavesASilentConnectionDuringADownloadFromTheSameReplica(t *testing.T) {
	t.Parallel()
	content, manifest := createDelta()
	update := []byte("update")
	receipt := createReceipt(t, update)
	var uploadCount atomic.Int64
	coordinators := startReplicas(t, 0, func(_ int64, writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch {
		case request.URL.Path == protocol.RouteDelta.FormatPath(manifest.Run, manifest.Version):
			sendSlowly(writer, request, content, 10)
		case request.Method != http.MethodPost:
			http.NotFound(writer, request)
		case uploadCount.Add(1) == 1:
			<-request.Context().Done()
		default:
			_ = json.NewEncoder(writer).Encode(receipt)
		}
	})
	reader, err := coordinators.OpenDelta(t.Context(), manifest)
	require.NoError(t, err)
	go func() { _, _ = io.Copy(io.Discard, reader) }()
	_, _, err = coordinators.SubmitUpdate(createHangContext(t), protocol.NewRunID(), update)
	require.NoError(t, err)
}

// A NAT that has lost its table drops the packets of every existing connection, and passes those of new ones.
func TestOneStallClosesAllIdleConnections(t *testing.T) {
	t.Parallel()
	const connectionCount = 3
	var oldAddresses sync.Map
	var arrivals sync.WaitGroup
	var requestCount, lostCount atomic.Int64
	arrivals.Add(connectionCount)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= connectionCount {
			oldAddresses.Store(request.RemoteAddr, nil)
			arrivals.Done()
			arrivals.Wait()
		} else if _, isOld := oldAddresses.Load(request.RemoteAddr); isOld {
			lostCount.Add(1)
			<-request.Context().Done()
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	member := client.NewClient(client.Config{
		HTTP:         client.NewHTTPClient(server.Client().Transport.(*http.Transport).TLSClientConfig, client.TransportOptions{}),
		Coordinators: []string{server.Listener.Addr().String()},
	})
	var polls sync.WaitGroup
	for range connectionCount {
		polls.Go(func() { _, _ = member.GetView(t.Context(), "") })
	}
	polls.Wait()
	getServingAddress(t, member)
	require.EqualValues(t, 1, lostCount.Load())
}

// A member that downloads its deltas from a cache requests only the manifests from its coordinator.
func TestMemberLeavesACoordinatorThatDelaysItsManifests(t *testing.T) {
	t.Parallel()
	manifest := protocol.Manifest{FormatVersion: 1, Run: protocol.NewRunID(), Version: 1}
	signed, err := protocol.SignMessage(clusterKey, manifest)
	require.NoError(t, err)
	member, initialAddress := startMember(t, func(isInitial bool, writer http.ResponseWriter, _ *http.Request) {
		for index := 0; isInitial && index < 6; index++ {
			writer.WriteHeader(http.StatusProcessing)
			time.Sleep(100 * time.Millisecond)
		}
		_ = json.NewEncoder(writer).Encode(signed)
	})
	for range 7 {
		_, _, err := member.GetManifest(createHangContext(t), manifest.Run, manifest.Version)
		require.NoError(t, err)
	}
	require.NotEqual(t, initialAddress, getServingAddress(t, member))
}

// A cache answers late if its origin is a follower with a delayed link. It refuses the deltas of a member that is behind.
func TestMemberLeavesACacheThatDelaysItsResponses(t *testing.T) {
	t.Parallel()
	content, _ := createDelta()
	for name, isGone := range map[string]bool{"content": false, "refusal": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			cache := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == protocol.RouteCacheIndex.FormatPath() {
					return
				}
				requestCount.Add(1)
				for range 30 {
					writer.WriteHeader(http.StatusProcessing)
					time.Sleep(100 * time.Millisecond)
				}
				if isGone {
					writeRefusal(writer, protocol.CodeGone)
				} else {
					http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
				}
			}))
			defer cache.Close()
			member := startReplicasWithCache(t, cache, content)
			for ctx := createHangContext(t); requestCount.Load() == 0; downloadDelta(t, member) {
				require.NoError(t, ctx.Err(), "the member does not use its cache")
			}
			downloadDelta(t, member)
			require.EqualValues(t, 1, requestCount.Load())
		})
	}
}

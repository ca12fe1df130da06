package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

// startWithCache returns a member that is assigned to a cache, and has read a view from a coordinator that serves content.
func startWithCache(t *testing.T, content []byte, cacheHTTP *http.Client, cacheAddresses ...string) *client.Client {
	coordinator := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == protocol.RouteView.FormatPath() {
			_ = json.NewEncoder(writer).Encode(protocol.View{Caches: cacheAddresses, Member: protocol.MemberView{ID: 1}, SlowestLinkMbit: 0.01})
		} else {
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		}
	}))
	t.Cleanup(coordinator.Close)
	member := client.NewClient(client.Config{HTTP: coordinator.Client(), CacheHTTP: cacheHTTP, Coordinators: []string{coordinator.Listener.Addr().String()}})
	_, err := member.GetView(t.Context(), "")
	require.NoError(t, err)
	return member
}

func readDelta(t *testing.T, member *client.Client, manifest protocol.Manifest, size int) ([]byte, error) {
	reader, err := member.OpenDelta(t.Context(), manifest)
	require.NoError(t, err)
	content := make([]byte, size)
	_, err = io.ReadFull(reader, content)
	return content, errors.Join(err, reader.Close())
}

func TestFaultyCacheCostsOneRetry(t *testing.T) {
	content, manifest := createDelta()
	sendZeros := func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, len(content))) }
	for name, fault := range map[string]struct {
		serve        http.HandlerFunc
		readSize     int
		losesAttempt bool
	}{
		"false refusal": {func(writer http.ResponseWriter, _ *http.Request) { writeRefusal(writer, protocol.CodeRevoked) }, len(content), false},
		"stall":         {func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, len(content), false},
		"endless heartbeats": {func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set(protocol.HeaderHeartbeatSeconds, "10")
			for wait.SleepForDuration(request.Context(), 100*time.Millisecond) {
				writer.WriteHeader(http.StatusProcessing)
			}
		}, len(content), false},
		"disconnection": {func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
			_, _ = writer.Write(content[:100_000])
		}, len(content), false},
		"wrong digest":       {sendZeros, len(content), true},
		"undecodable prefix": {sendZeros, 100, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			cache := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != protocol.RouteCacheIndex.FormatPath() {
					requestCount.Add(1)
					fault.serve(writer, request)
				}
			}))
			defer cache.Close()
			member := startWithCache(t, content, cache.Client(), cache.Listener.Addr().String())
			for startTime := time.Now(); requestCount.Load() == 0; {
				actual, err := readDelta(t, member, manifest, fault.readSize)
				require.Equal(t, fault.losesAttempt && requestCount.Load() > 0, err != nil || !bytes.HasPrefix(content, actual), err)
				require.Less(t, time.Since(startTime), time.Minute, "the member does not use its cache")
			}
			actual, err := readDelta(t, member, manifest, len(content))
			require.NoError(t, err)
			require.Equal(t, content, actual)
			require.EqualValues(t, 1, requestCount.Load())
		})
	}
}

func TestDownloadsDoNotWaitForCacheBehindFirewall(t *testing.T) {
	content, manifest := createDelta()
	dials := make(chan struct{}, 100)
	member := startWithCache(t, content, client.NewHTTPClient(nil, client.TransportOptions{
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			dials <- struct{}{}
			<-t.Context().Done()
			return nil, t.Context().Err()
		},
	}), "cache.invalid:1")
	<-dials
	for range 10 {
		_, viewError := member.GetView(t.Context(), "")
		_, err := readDelta(t, member, manifest, len(content))
		require.NoError(t, errors.Join(viewError, err))
	}
	require.Empty(t, dials, "only the probe may connect to the cache")
}

func TestDownloadResumesOnTheNextCache(t *testing.T) {
	t.Parallel()
	content, manifest := createDelta()
	stalling := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != protocol.RouteCacheIndex.FormatPath() {
			_, _ = writer.Write(content[:100_000])
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
	}))
	defer stalling.Close()
	ranges := make(chan string, 1)
	working := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != protocol.RouteCacheIndex.FormatPath() {
			ranges <- request.Header.Get("Range")
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		}
	}))
	defer working.Close()
	// The coordinator has wrong content, and the download starts before the probes have ended.
	member := startWithCache(t, nil, &http.Client{Transport: eofOnCancelTransport{working.Client().Transport}}, stalling.Listener.Addr().String(), working.Listener.Addr().String())
	actual, err := readDelta(t, member, manifest, len(content))
	require.NoError(t, err)
	require.Equal(t, content, actual)
	require.Equal(t, "bytes=100000-", <-ranges)
}

// eofOnCancelTransport ends each body normally once its request is canceled, as a server does that ends its stream on a disconnection.
type eofOnCancelTransport struct{ http.RoundTripper }

func (t eofOnCancelTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Body = eofOnCancelBody{response.Body, request}
	}
	return response, err
}

type eofOnCancelBody struct {
	io.ReadCloser
	request *http.Request
}

func (b eofOnCancelBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err != nil && b.request.Context().Err() != nil {
		err = io.EOF
	}
	return count, err
}

func TestProbeReadsLittleOfAnEndlessResponse(t *testing.T) {
	content, _ := createDelta()
	sentBytes := make(chan int, 1)
	cache := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		total := 0
		for {
			count, err := writer.Write(content)
			if total += count; err != nil {
				sentBytes <- total
				return
			}
		}
	}))
	defer cache.Close()
	startWithCache(t, content, cache.Client(), cache.Listener.Addr().String())
	require.Less(t, <-sentBytes, 64<<20, "expected only what the sockets buffer")
}

// The faulty cache sends a wrong prefix, and is left without a failure, as a slow one is.
func TestWrongPrefixOfACacheCostsOneDownload(t *testing.T) {
	t.Parallel()
	content, manifest := createDelta()
	startCache := func(serve http.HandlerFunc) *httptest.Server {
		cache := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != protocol.RouteCacheIndex.FormatPath() {
				serve(writer, request)
			}
		}))
		t.Cleanup(cache.Close)
		return cache
	}
	var faultyCount, honestCount atomic.Int64
	faulty := startCache(func(writer http.ResponseWriter, request *http.Request) {
		for faultyCount.Add(1); wait.SleepForDuration(request.Context(), 100*time.Millisecond); {
			_, _ = writer.Write([]byte{^content[0]})
			_ = http.NewResponseController(writer).Flush()
		}
	})
	honest := startCache(func(writer http.ResponseWriter, request *http.Request) {
		honestCount.Add(1)
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
	})
	member := startWithCache(t, content, honest.Client(), faulty.Listener.Addr().String(), honest.Listener.Addr().String())
	_, err := readDelta(t, member, manifest, len(content))
	require.ErrorContains(t, err, faulty.Listener.Addr().String())

	member.ForgetSlowServers()
	actual, err := readDelta(t, member, manifest, len(content))
	require.NoError(t, err)
	require.Equal(t, content, actual)
	require.EqualValues(t, 1, honestCount.Load(), "only a coordinator is certain to complete the same blob")

	manifest.Delta = protocol.BlobReference{Digest: digest.ComputeSHA256(content[:1000]), Size: 1000}
	_, err = readDelta(t, member, manifest, 1000)
	require.NoError(t, err)
	require.EqualValues(t, 1, faultyCount.Load())
}

func TestOnlyTheCacheWhosePartWasWrongStaysSuspended(t *testing.T) {
	t.Parallel()
	content, manifest := createDelta()
	wrongContent := slices.Concat([]byte{^content[0]}, content[1:len(content)-1], []byte{^content[len(content)-1]})
	for faultyIndex := range 2 {
		var addresses []string
		var cacheHTTP *http.Client
		for index := range 2 {
			served := map[bool][]byte{true: wrongContent, false: content}[index == faultyIndex]
			cache := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case request.URL.Path == protocol.RouteCacheIndex.FormatPath():
				case index == 0: // The connection fails after this part.
					writer.Header().Set("Content-Length", strconv.Itoa(len(served)))
					_, _ = writer.Write(served[:100_001])
				default:
					http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(served))
				}
			}))
			t.Cleanup(cache.Close)
			addresses, cacheHTTP = append(addresses, cache.Listener.Addr().String()), cache.Client()
		}
		member := startWithCache(t, content, cacheHTTP, addresses...)
		for attempt := range 2 {
			_, err := readDelta(t, member, manifest, len(content))
			require.Equal(t, attempt == 0, err != nil, err)
		}
		require.True(t, member.IsCacheSuspended(addresses[faultyIndex]))
		require.False(t, member.IsCacheSuspended(addresses[1-faultyIndex]))
	}
}

func TestFalseGoneCountsAsAFailureOfThatCacheAlone(t *testing.T) {
	t.Parallel()
	content, manifest := createDelta()
	for _, isGoneEverywhere := range []bool{false, true} {
		var addresses []string
		var cacheHTTP *http.Client
		var requestCounts [2]atomic.Int64
		for index := range 2 {
			cache := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == protocol.RouteCacheIndex.FormatPath() {
					return
				}
				if requestCounts[index].Add(1); index == 0 || isGoneEverywhere {
					writeRefusal(writer, protocol.CodeGone)
				} else {
					http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
				}
			}))
			t.Cleanup(cache.Close)
			addresses, cacheHTTP = append(addresses, cache.Listener.Addr().String()), cache.Client()
		}
		member := startWithCache(t, content, cacheHTTP, addresses...)
		for range 2 {
			_, err := readDelta(t, member, manifest, len(content))
			require.NoError(t, err)
		}
		require.Equal(t, isGoneEverywhere, requestCounts[0].Load() == 2)
		require.EqualValues(t, 2, requestCounts[1].Load())
	}
}

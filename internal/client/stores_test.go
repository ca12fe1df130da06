package client_test

import (
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

func TestUploadTriesBothStoresBeforeACoordinator(t *testing.T) {
	key, update := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("update")
	receipt, err := protocol.SignMessage(key, protocol.Receipt{Update: digest.ComputeSHA256(update), Outcome: protocol.OutcomeSaved})
	require.NoError(t, err)
	save := func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(receipt) }
	disconnect := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	stall := func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }
	refuseAsCutOff := func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(writer).Encode(protocol.Refusal{Code: protocol.CodeUnavailable, IsCutOff: true})
	}
	refuse := func(code protocol.Code) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) { writeRefusal(writer, code) }
	}
	for name, test := range map[string]struct {
		first, second http.HandlerFunc
		// expectedCounts are the requests to both stores and the coordinator, for two uploads.
		expectedCounts [3]int32
		expectedCode   protocol.Code
	}{
		"healthy":        {save, save, [3]int32{2, 0, 0}, ""},
		"one hangs":      {stall, save, [3]int32{1, 2, 0}, ""},
		"one is cut off": {refuseAsCutOff, save, [3]int32{1, 2, 0}, ""},
		"both are lost":  {disconnect, disconnect, [3]int32{1, 1, 2}, ""},
		"both need time": {refuse(protocol.CodeUnavailable), refuse(protocol.CodeUnavailable), [3]int32{6, 6, 2}, ""},
		"invalid update": {refuse(protocol.CodeNormBound), save, [3]int32{2, 0, 0}, protocol.CodeNormBound},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var counts [3]atomic.Int32
			var view protocol.View
			var addresses []string
			var httpClient *http.Client
			for index, serve := range []http.HandlerFunc{test.first, test.second, save} {
				server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if _, _ = io.Copy(io.Discard, request.Body); request.Method == http.MethodPost {
						counts[index].Add(1)
						serve(writer, request)
					} else {
						_ = json.NewEncoder(writer).Encode(view)
					}
				}))
				t.Cleanup(server.Close)
				addresses, httpClient = append(addresses, server.Listener.Addr().String()), server.Client()
			}
			view.Stores = addresses[:2]
			member := client.NewClient(client.Config{
				HTTP: httpClient, CacheHTTP: httpClient, Coordinators: addresses[2:], Keys: protocol.KeyChain{ClusterKey: key.Public().(ed25519.PublicKey)},
			})
			_, err := member.GetView(t.Context(), "")
			require.NoError(t, err)
			require.Eventually(t, func() bool { return member.CountUsableStores() == 2 }, time.Minute, time.Millisecond)
			for range 2 {
				_, _, err = member.SubmitUpdate(t.Context(), protocol.RunID{}, update)
				require.Equal(t, test.expectedCode, protocol.GetCode(err))
			}
			require.Equal(t, test.expectedCounts, [3]int32{counts[0].Load(), counts[1].Load(), counts[2].Load()})
		})
	}
}

func TestUploadIsRepeatedBesideTheOneToASlowStore(t *testing.T) {
	key, update := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("update")
	receipt, err := protocol.SignMessage(key, protocol.Receipt{Update: digest.ComputeSHA256(update), Outcome: protocol.OutcomeSaved})
	require.NoError(t, err)
	for answeringIndex := range 2 {
		var view atomic.Pointer[protocol.View]
		var addresses []string
		var httpClient *http.Client
		arrivals, release := make(chan int, 2), make(chan struct{})
		for index := range 3 {
			server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if _, _ = io.Copy(io.Discard, request.Body); request.Method != http.MethodPost {
					_ = json.NewEncoder(writer).Encode(view.Load())
				} else if arrivals <- index; index == answeringIndex {
					<-release
					_ = json.NewEncoder(writer).Encode(receipt)
				} else {
					<-request.Context().Done()
				}
			}))
			t.Cleanup(server.Close)
			addresses, httpClient = append(addresses, server.Listener.Addr().String()), server.Client()
		}
		member := client.NewClient(client.Config{
			HTTP: httpClient, CacheHTTP: httpClient, Coordinators: addresses[2:], Keys: protocol.KeyChain{ClusterKey: key.Public().(ed25519.PublicKey)},
			ExtraStallTime: time.Hour,
		})
		readView := func(next protocol.View) {
			view.Store(&next)
			_, err := member.GetView(t.Context(), "")
			require.NoError(t, err)
		}
		readView(protocol.View{Stores: addresses[:2]})
		require.Eventually(t, func() bool { return member.CountUsableStores() == 2 }, time.Minute, time.Millisecond)
		result := make(chan error)
		go func() {
			_, _, err := member.SubmitUpdate(t.Context(), protocol.RunID{}, update)
			result <- err
		}()
		require.Equal(t, 0, <-arrivals)
		readView(protocol.View{Stores: addresses[1:2], SlowServers: addresses[:1]})
		require.Equal(t, 1, <-arrivals)
		close(release)
		require.NoError(t, <-result)
	}
}

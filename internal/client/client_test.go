package client_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

var clusterKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// startReplicas serves handler on two addresses, and passes it the number of the request, starting at 1.
func startReplicas(t *testing.T, attemptLimit int, handler func(number int64, writer http.ResponseWriter, request *http.Request)) *client.Client {
	var requestCount atomic.Int64
	config := client.Config{Keys: protocol.KeyChain{ClusterKey: clusterKey.Public().(ed25519.PublicKey)}, AttemptLimit: attemptLimit}
	for range 2 {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			handler(requestCount.Add(1), writer, request)
		}))
		t.Cleanup(server.Close)
		config.HTTP, config.Coordinators = server.Client(), append(config.Coordinators, server.Listener.Addr().String())
	}
	return client.NewClient(config)
}

func createDelta() ([]byte, protocol.Manifest) {
	content := make([]byte, 300_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content, protocol.Manifest{Delta: protocol.BlobReference{Digest: digest.ComputeSHA256(content), Size: int64(len(content))}}
}

func writeRefusal(writer http.ResponseWriter, code protocol.Code) {
	writer.WriteHeader(code.GetHTTPStatus())
	_ = json.NewEncoder(writer).Encode(protocol.NewRefusal(code, "refused"))
}

func TestDownloadResumesOnAnotherReplicaAfterADisconnectionAndAStall(t *testing.T) {
	content, manifest := createDelta()
	requests := make(chan *http.Request, 10)
	coordinators := startReplicas(t, 0, func(number int64, writer http.ResponseWriter, request *http.Request) {
		requests <- request
		switch number {
		case 1:
			writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
			_, _ = writer.Write(content[:100_000])
		case 2:
			<-request.Context().Done()
		default:
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		}
	})
	reader, err := coordinators.OpenDelta(t.Context(), manifest)
	require.NoError(t, err)
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	require.Equal(t, content, actual)
	first, second, third := <-requests, <-requests, <-requests
	require.NotEqual(t, first.Host, second.Host)
	require.Equal(t, "bytes=100000-", third.Header.Get("Range"))
}

func TestDownloadOfAlteredBytesFailsEvenForAReaderThatStopsAtTheSize(t *testing.T) {
	content, manifest := createDelta()
	content[7]++
	coordinators := startReplicas(t, 0, func(_ int64, writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(content) })
	reader, err := coordinators.OpenDelta(t.Context(), manifest)
	require.NoError(t, err)
	_, err = io.ReadFull(reader, make([]byte, len(content)))
	require.ErrorContains(t, err, "expected "+manifest.Delta.Digest.String())
}

func TestHeartbeatsKeepASlowRequestAlive(t *testing.T) {
	coordinators := startReplicas(t, 1, func(_ int64, writer http.ResponseWriter, _ *http.Request) {
		for range 30 {
			writer.WriteHeader(http.StatusProcessing)
			time.Sleep(100 * time.Millisecond)
		}
		_, _ = writer.Write([]byte(`{"tag":"new"}`))
	})
	view, err := coordinators.GetView(t.Context(), "old")
	require.NoError(t, err)
	require.Equal(t, "new", view.Tag)
}

func TestOnlyRetryableRefusalsAreRetriedAndWithTheSameIdempotencyKey(t *testing.T) {
	keys := make(chan string, 10)
	coordinators := startReplicas(t, 0, func(number int64, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == protocol.RouteCommandCount.FormatPath() {
			_, _ = writer.Write([]byte("1"))
			return
		}
		keys <- request.Header.Get(protocol.HeaderIdempotencyKey)
		writeRefusal(writer, map[int64]protocol.Code{2: protocol.CodeUnavailable, 4: protocol.CodeConflict}[number])
	})
	err := coordinators.ControlRun(t.Context(), protocol.NewRunID(), protocol.ActionPause)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
	require.Len(t, keys, 2)
	first := <-keys
	require.NotEmpty(t, first)
	require.Equal(t, first, <-keys)
}

func TestSubmitUpdateAcceptsOnlyTheClustersReceiptForTheSameBytes(t *testing.T) {
	update := []byte("update")
	_, otherKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	for name, scenario := range map[string]struct {
		key           ed25519.PrivateKey
		content       []byte
		expectedError string
	}{
		"valid":        {clusterKey, update, ""},
		"other signer": {otherKey, update, "signature verification failed"},
		"other update": {clusterKey, []byte("other"), "receipt is for update"},
	} {
		t.Run(name, func(t *testing.T) {
			signed, err := protocol.SignMessage(scenario.key, protocol.Receipt{Update: digest.ComputeSHA256(scenario.content), Outcome: protocol.OutcomeSaved})
			require.NoError(t, err)
			coordinators := startReplicas(t, 2, func(_ int64, writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(signed) })
			receipt, _, err := coordinators.SubmitUpdate(t.Context(), protocol.NewRunID(), update)
			if scenario.expectedError == "" {
				require.NoError(t, err)
				require.Equal(t, protocol.OutcomeSaved, receipt.Outcome)
			} else {
				require.ErrorIs(t, err, client.ErrUnreachable)
				require.ErrorContains(t, err, scenario.expectedError)
			}
		})
	}
}

// A download that fills the link delays the heartbeats of a poll beyond the stall timeout.
func TestPollDoesNotTimeOutDuringADownload(t *testing.T) {
	t.Parallel()
	content, manifest := createDelta()
	downloaded := make(chan struct{})
	coordinators := startReplicas(t, 1, func(_ int64, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != protocol.RouteDelta.FormatPath(manifest.Run, manifest.Version) {
			<-downloaded
			_, _ = writer.Write([]byte(`{"tag":"new"}`))
			return
		}
		defer close(downloaded)
		for part := range slices.Chunk(content, len(content)/30) {
			_, _ = writer.Write(part)
			time.Sleep(100 * time.Millisecond)
		}
	})
	reader, err := coordinators.OpenDelta(t.Context(), manifest)
	require.NoError(t, err)
	go func() { _, _ = io.Copy(io.Discard, reader) }()
	_, err = coordinators.GetView(t.Context(), "old")
	require.NoError(t, err)
}

func TestCoordinateMapDownloadContinuesAndVerifiesItsFile(t *testing.T) {
	content, manifest := createDelta()
	ranges, path := make(chan string, 10), filepath.Join(t.TempDir(), "map")
	coordinators := startReplicas(t, 0, func(_ int64, writer http.ResponseWriter, request *http.Request) {
		ranges <- request.Header.Get("Range")
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
	})
	downloadMap := func() error {
		return coordinators.DownloadCoordinateMap(t.Context(), protocol.RunID{}, manifest.Delta, path, func(int64) {})
	}
	for _, scenario := range []struct {
		stored         []byte
		expectedRanges []string
	}{
		{nil, []string{""}},
		{content[:1000], []string{"bytes=1000-"}},
		{content, nil},
		{make([]byte, len(content)), []string{""}},
		{make([]byte, 1000), []string{"bytes=1000-", ""}},
	} {
		require.NoError(t, os.WriteFile(path, scenario.stored, 0o600))
		if len(scenario.expectedRanges) == 2 {
			require.ErrorContains(t, downloadMap(), "wrong content")
		}
		require.NoError(t, downloadMap())
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, actual)
		require.Len(t, ranges, len(scenario.expectedRanges))
		for _, expected := range scenario.expectedRanges {
			require.Equal(t, expected, <-ranges)
		}
	}
}

func TestRouteThatEveryReplicaLacksIsNotRetriedForever(t *testing.T) {
	coordinators := startReplicas(t, 0, func(_ int64, writer http.ResponseWriter, request *http.Request) { http.NotFound(writer, request) })
	_, err := coordinators.OpenDownload(t.Context(), protocol.RunID{}, protocol.BlobReference{Size: 1})
	require.ErrorIs(t, err, client.ErrUnknownRoute)
}

// The member has not learnt that a replica was removed, and fails over to it during an upload.
func TestUpdateGoesOnlyToAReplicaThatHasAnsweredWithAView(t *testing.T) {
	var uploadCounts [2]atomic.Int32
	config := client.Config{AttemptLimit: 4, AddRevocations: func(protocol.Revocations) {}}
	for index, isRemoved := range []bool{false, true} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				uploadCounts[index].Add(1)
			} else if !isRemoved {
				_, _ = writer.Write([]byte("{}"))
				return
			}
			writeRefusal(writer, protocol.CodeUnavailable)
		}))
		t.Cleanup(server.Close)
		config.HTTP, config.Coordinators = server.Client(), append(config.Coordinators, server.Listener.Addr().String())
	}
	_, _, err := client.NewClient(config).SubmitUpdate(t.Context(), protocol.NewRunID(), []byte("update"))
	require.ErrorIs(t, err, client.ErrUnreachable)
	require.EqualValues(t, 2, uploadCounts[0].Load())
	require.Zero(t, uploadCounts[1].Load())
}

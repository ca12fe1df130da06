package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"os"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

const (
	linkTick         = 100 * time.Millisecond
	linkBytesPerTick = 62_500 // 5 Mbit/s
	linkPeriod       = 25 * time.Second
)

// intermittentLink simulates replicas behind one link that forwards nothing for the last outage of each linkPeriod.
type intermittentLink struct {
	outage time.Duration
	// resetsConnections makes an outage fail each request instead of delaying it.
	resetsConnections bool
	// dialTimeout, unless it is 0, ends each request as a dialer does that gets no answer.
	dialTimeout time.Duration
	// losesBlobs makes the replicas lose their staged blobs before the first command.
	losesBlobs bool
	// pausesReplica makes the replica that gets the first request answer no later one.
	pausesReplica bool
	pausedHost    atomic.Pointer[string]

	startTime    time.Time
	blobCount    int
	requestCount atomic.Int64

	mutex          sync.Mutex
	staged         map[string]map[string]bool
	duplicateCount int
}

func (l *intermittentLink) transferBody(request *http.Request) error {
	l.requestCount.Add(1)
	defer l.requestCount.Add(-1)
	for remaining := request.ContentLength; remaining >= 0; {
		if !wait.SleepForDuration(request.Context(), linkTick) {
			return context.Cause(request.Context())
		}
		if time.Since(l.startTime)%linkPeriod < linkPeriod-l.outage {
			remaining -= linkBytesPerTick / l.requestCount.Load()
			offset, _ := strconv.ParseInt(request.Header.Get(protocol.HeaderUploadOffset), 10, 64)
			header := textproto.MIMEHeader{protocol.HeaderUploadOffset: {strconv.FormatInt(offset+request.ContentLength-max(remaining, 0), 10)}}
			_ = httptrace.ContextClientTrace(request.Context()).Got1xxResponse(http.StatusProcessing, header)
		} else if l.resetsConnections {
			return syscall.ECONNRESET
		}
	}
	return nil
}

func (l *intermittentLink) RoundTrip(request *http.Request) (*http.Response, error) {
	if l.pausesReplica && !l.pausedHost.CompareAndSwap(nil, &request.Host) && *l.pausedHost.Load() == request.Host {
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	}
	if l.dialTimeout > 0 && wait.SleepForDuration(request.Context(), l.dialTimeout) {
		return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
	}
	if err := l.transferBody(request); err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if request.Method == http.MethodPost && l.losesBlobs {
		l.losesBlobs, l.staged = false, map[string]map[string]bool{}
	}
	if l.staged[request.Host] == nil {
		l.staged[request.Host] = map[string]bool{}
	}
	writer, staged := httptest.NewRecorder(), l.staged[request.Host]
	switch name := path.Base(request.URL.Path); {
	case request.Method == http.MethodGet:
		_, _ = io.WriteString(writer, "1")
	case request.Method == http.MethodPost && len(staged) < l.blobCount:
		writeRefusal(writer, protocol.CodeUnavailable)
	default:
		if request.Method == http.MethodPut {
			if staged[name] {
				l.duplicateCount++
			}
			staged[name] = true
		}
		_, _ = io.WriteString(writer, "{}")
	}
	return writer.Result(), nil
}

// restoreBlobs restores blobCount blobs of blobSize bytes to one of addresses, with the operator's attempt limit.
func (l *intermittentLink) restoreBlobs(t *testing.T, blobCount, blobSize int, addresses ...string) error {
	l.startTime, l.blobCount, l.staged = time.Now(), blobCount, map[string]map[string]bool{}
	blobs, content := make([]client.StagedBlob, blobCount), bytes.NewReader(make([]byte, blobSize))
	for index := range blobs {
		blobs[index].Digest, blobs[index].Size, blobs[index].Content = digest.ComputeSHA256(fmt.Append(nil, index)), int64(blobSize), content
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	config := client.Config{HTTP: &http.Client{Transport: l}, Coordinators: addresses, AttemptLimit: 60}
	return client.NewClient(config).RestoreBackup(ctx, protocol.Backup{}, blobs...)
}

func TestRestoreFinishesOverALinkWithRecurringOutages(t *testing.T) {
	for name, testCase := range map[string]struct {
		link                *intermittentLink
		blobCount, blobSize int
	}{
		"delays, concurrent blobs":         {&intermittentLink{outage: 15 * time.Second}, 30, 2 << 20},
		"delays, blob outlasts the uptime": {&intermittentLink{outage: 15 * time.Second}, 1, 30 << 20},
		"resets, concurrent blobs":         {&intermittentLink{outage: 15 * time.Second, resetsConnections: true}, 30, 2 << 20},
		"resets, small blobs":              {&intermittentLink{outage: 15 * time.Second, resetsConnections: true}, 2000, 10_000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				require.NoError(t, testCase.link.restoreBlobs(t, testCase.blobCount, testCase.blobSize, "first", "second", "third"))
				require.Zero(t, testCase.link.duplicateCount, "uploads of a blob that the replica already had")
			})
		})
	}
}

func TestBlobsAreUploadedAgainToAReplicaThatHasLostThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, (&intermittentLink{losesBlobs: true}).restoreBlobs(t, 3, 1000, "only"))
	})
}

func TestUploadLeavesAReplicaThatPausesAfterTheFirstBlob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &intermittentLink{pausesReplica: true}
		require.NoError(t, link.restoreBlobs(t, 3, 1000, "first", "second", "third"))
		require.Less(t, time.Since(link.startTime), 20*time.Second)
	})
}

func TestUploadEndsDuringALastingSilentOutage(t *testing.T) {
	for _, addresses := range [][]string{{"only"}, {"first", "second", "third"}} {
		synctest.Test(t, func(t *testing.T) {
			link := &intermittentLink{outage: linkPeriod}
			require.ErrorIs(t, link.restoreBlobs(t, 3, 1000, addresses...), client.ErrUnreachable)
			require.Less(t, time.Since(link.startTime), 15*time.Minute)
		})
	}
}

func TestUploadOfOneBlobResumesAfterAConnectionReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &intermittentLink{outage: 15 * time.Second, resetsConnections: true}
		require.NoError(t, link.restoreBlobs(t, 1, 30<<20, "first", "second", "third"))
		require.Less(t, time.Since(link.startTime), 6*linkPeriod, "the transfer needs 5.03 periods")
	})
}

func TestUploadOfOneBlobResumesAfterOutagesThatFarExceedTheUptime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &intermittentLink{outage: 20 * time.Second, resetsConnections: true}
		require.NoError(t, link.restoreBlobs(t, 1, 30<<20, "first", "second", "third"))
		require.Less(t, time.Since(link.startTime), 12*linkPeriod, "the transfer needs 10.07 periods")
	})
}

func TestUploadStaysWithAReplicaThatProgressesBetweenConnectionResets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &intermittentLink{outage: linkTick, resetsConnections: true}
		require.NoError(t, link.restoreBlobs(t, 60, 2<<20, "first", "second", "third"))
		require.Len(t, link.staged, 1, "replicas that received a blob")
	})
}

func TestUploadEndsIfNoConnectionCanBeOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &intermittentLink{dialTimeout: 30 * time.Second}
		require.ErrorIs(t, link.restoreBlobs(t, 3, 1000, "first", "second", "third"), client.ErrUnreachable)
		require.Less(t, time.Since(link.startTime), 15*time.Minute)
	})
}

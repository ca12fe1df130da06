package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
)

// startSupervisedServer returns a function that opens a connection. A request's User-Agent names its peer.
func startSupervisedServer(t *testing.T, handler http.HandlerFunc) (dial func() net.Conn) {
	inner := &supervisor{lifetime: t.Context(), handler: handler, identifyPeer: func(state *tls.ConnectionState) identity.Peer {
		return identity.Peer{Name: state.ServerName, Role: map[string]identity.Role{"operator": identity.RoleOperator}[state.ServerName]}
	}}
	supervised := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.TLS = &tls.ConnectionState{ServerName: request.UserAgent()}
		inner.ServeHTTP(writer, request)
	})
	server, listener := newServer(t.Context(), nil, supervised, slog.New(slog.DiscardHandler)), make(pipeListener)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return func() net.Conn {
		local, remote := net.Pipe()
		listener <- remote
		t.Cleanup(func() { _ = local.Close() })
		return local
	}
}

func createContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

// uploadAttempt has sent a part of a resumable upload.
type uploadAttempt struct {
	net.Conn
	responses *bufio.Reader
}

func startAttempt(connection net.Conn, peer string, content []byte, offset, end int) uploadAttempt {
	go func() {
		_, _ = fmt.Fprintf(connection, "PUT / HTTP/1.1\r\nHost: node\r\nUser-Agent: %s\r\n%s: 1\r\n%s: id\r\n%s: %d\r\nContent-Length: %d\r\n\r\n%s",
			peer, protocol.HeaderHeartbeat, protocol.HeaderUpload, protocol.HeaderUploadOffset, offset, len(content)-offset, content[offset:end])
	}()
	return uploadAttempt{connection, bufio.NewReader(connection)}
}

func (a uploadAttempt) readResponse(t *testing.T) (status int, confirmedOffset string, body []byte) {
	response, err := http.ReadResponse(a.responses, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header.Get(protocol.HeaderUploadOffset), body
}

func (a uploadAttempt) requireConfirmation(t *testing.T, expected int) {
	status, offset, _ := a.readResponse(t)
	require.Equal(t, http.StatusProcessing, status)
	require.Equal(t, strconv.Itoa(expected), offset)
}

func echoBody(writer http.ResponseWriter, request *http.Request) {
	if content, err := io.ReadAll(request.Body); err == nil && request.Context().Err() == nil {
		_, _ = writer.Write(content)
	}
}

func TestUploadResumesAtAnyReceivedOffset(t *testing.T) {
	content := createContent(300_000)
	for _, isClosed := range []bool{true, false} { // A connection that is not closed has failed silently.
		for _, offset := range []int{1, 40_000, 100_000} {
			synctest.Test(t, func(t *testing.T) {
				dial := startSupervisedServer(t, echoBody)
				for _, part := range [][2]int{{0, 100_000}, {offset, 200_000}} {
					attempt := startAttempt(dial(), "member", content, part[0], part[1])
					if attempt.requireConfirmation(t, part[1]); isClosed {
						require.NoError(t, attempt.Close())
					}
				}
				status, _, body := startAttempt(dial(), "member", content, 2*offset, len(content)).readResponse(t)
				require.Equal(t, http.StatusOK, status)
				require.True(t, bytes.Equal(content, body))
			})
		}
	}
}

func TestOnlyTheOperatorsUploadResumesAfterAnOutageOfMinutes(t *testing.T) {
	content := createContent(2000)
	for peer, expectedStatus := range map[string]int{"operator": http.StatusOK, "member": protocol.CodeIncomplete.GetHTTPStatus()} {
		synctest.Test(t, func(t *testing.T) {
			dial := startSupervisedServer(t, echoBody)
			first := startAttempt(dial(), peer, content, 0, 1000)
			first.requireConfirmation(t, 1000)
			require.NoError(t, first.Close())
			time.Sleep(4 * time.Minute)
			status, _, _ := startAttempt(dial(), peer, content, 1000, len(content)).readResponse(t)
			require.Equal(t, expectedStatus, status)
		})
	}
}

func TestUploadDoesNotResumeWithAGapOrForAnotherPeer(t *testing.T) {
	content := createContent(2000)
	synctest.Test(t, func(t *testing.T) {
		dial := startSupervisedServer(t, echoBody)
		first := startAttempt(dial(), "member", content, 0, 1000)
		first.requireConfirmation(t, 1000)
		for _, attempt := range []uploadAttempt{
			startAttempt(dial(), "other", content, 1000, 2000), startAttempt(dial(), "member", content, 1001, 2000), startAttempt(dial(), "member", content[:1999], 1000, 1999),
		} {
			status, _, body := attempt.readResponse(t)
			require.Equal(t, http.StatusRequestTimeout, status)
			require.Contains(t, string(body), protocol.CodeIncomplete)
		}
		first.requireConfirmation(t, 1000)
	})
}

func TestHandlerEndsWithAnUploadThatCannotResume(t *testing.T) {
	content := createContent(2000)
	for name, scenario := range map[string]struct {
		sentSize         int
		isInterrupted    bool
		expectedDuration time.Duration
	}{
		"incomplete": {1000, false, protocol.GetResumeTimeout(0, false)}, "interrupted": {1000, true, 0}, "complete": {2000, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				writers, ended := make(chan http.ResponseWriter, 1), make(chan struct{})
				attempt := startAttempt(startSupervisedServer(t, func(writer http.ResponseWriter, request *http.Request) {
					defer close(ended)
					writers <- writer
					if _, err := io.ReadAll(request.Body); err == nil {
						<-request.Context().Done()
					}
				})(), "member", content, 0, scenario.sentSize)
				attempt.requireConfirmation(t, scenario.sentSize)
				require.NoError(t, attempt.Close())
				closeTime := time.Now()
				if synctest.Wait(); scenario.isInterrupted {
					_ = http.NewResponseController(<-writers).SetReadDeadline(time.Now())
				}
				<-ended
				require.Equal(t, scenario.expectedDuration, time.Since(closeTime))
			})
		})
	}
}

func TestResumedUploadGetsNoSuccessFromAHandlerThatPanics(t *testing.T) {
	content := createContent(2000)
	synctest.Test(t, func(t *testing.T) {
		dial := startSupervisedServer(t, func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.ReadAll(request.Body)
			panic(http.ErrAbortHandler)
		})
		startAttempt(dial(), "member", content, 0, 1000).requireConfirmation(t, 1000)
		response, err := io.ReadAll(startAttempt(dial(), "member", content, 1000, 2000))
		require.NoError(t, err)
		require.Empty(t, response)
	})
}

// pacedReader returns at most partSize bytes per second.
type pacedReader struct {
	io.Reader
	partSize int
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return r.Reader.Read(buffer[:min(len(buffer), r.partSize)])
}

func TestTimeoutsDependOnProgressAndNotOnDuration(t *testing.T) {
	content := createContent(1 << 20)
	for partSize, isExpectedToFail := range map[int]bool{4096: false, 100: true} {
		for _, isUpload := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancelCause(t.Context())
				connection := startSupervisedServer(t, func(writer http.ResponseWriter, request *http.Request) {
					_, err := io.ReadAll(request.Body)
					if err == nil {
						_, err = writer.Write(content) // One call lasts for minutes.
					}
					cancel(err)
				})()
				var body, response io.Reader = bytes.NewReader(content), pacedReader{connection, partSize}
				if isUpload {
					body, response = pacedReader{body, partSize}, connection
				}
				_, _ = fmt.Fprintf(connection, "PUT / HTTP/1.1\r\nHost: node\r\nConnection: close\r\nContent-Length: %d\r\n\r\n", len(content))
				go func() { _, _ = io.Copy(connection, body) }()
				_, _ = io.Copy(io.Discard, response)
				<-ctx.Done()
				require.Equal(t, isExpectedToFail, context.Cause(ctx) != context.Canceled, context.Cause(ctx)) //nolint:errorlint // cancel(nil) sets exactly this cause.
				time.Sleep(time.Minute)
			})
		}
	}
}

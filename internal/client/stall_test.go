package client_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

// The member follows the run on another replica, so each round's download would postpone the upload's stall timeout.
func TestUploadLeavesASilentReplicaWhileDownloadsContinueOnAnother(t *testing.T) {
	t.Parallel()
	content, manifest := createDelta()
	update, uploaded := []byte("update"), make(chan struct{})
	receipt, err := protocol.SignMessage(clusterKey, protocol.Receipt{Update: digest.ComputeSHA256(update), Outcome: protocol.OutcomeSaved})
	require.NoError(t, err)
	var silentHost atomic.Value
	coordinators := startReplicas(t, 0, func(number int64, writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch {
		case number == 1:
			silentHost.Store(request.Host)
			close(uploaded)
			<-request.Context().Done()
		case request.Host == silentHost.Load():
			writeRefusal(writer, protocol.CodeUnavailable)
		case request.Method == http.MethodPost:
			_ = json.NewEncoder(writer).Encode(receipt)
		default:
			_, _ = writer.Write(content)
		}
	})

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // Half of the maximum stall timeout.
	defer cancel()
	uploadError := make(chan error, 1)
	go func() {
		_, _, err := coordinators.SubmitUpdate(ctx, protocol.NewRunID(), update)
		uploadError <- err
	}()
	<-uploaded
	for len(uploadError) == 0 {
		reader, err := coordinators.OpenDelta(t.Context(), manifest)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, reader)
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, <-uploadError)
}

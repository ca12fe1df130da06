package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

func TestBackupLeavesACoordinatorThatServesItsStateButNoBlob(t *testing.T) {
	t.Parallel()
	var failedHost atomic.Value
	cluster := startReplicas(t, 0, func(_ int64, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == protocol.RouteBackup.FormatPath() {
			failedHost.Store(request.Host)
		} else if failedHost.Load() == request.Host || request.URL.Path != protocol.RouteGetBlob.FormatPath(digest.ComputeSHA256([]byte("{}"))) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = writer.Write([]byte("{}"))
	})
	_, source, err := (&client.LeasingSource{Client: cluster}).OpenBackup(t.Context())
	require.NoError(t, err)
	content, err := source.OpenBlob(t.Context(), digest.ComputeSHA256([]byte("{}")))
	require.NoError(t, err)
	require.NoError(t, content.Close())
	_, err = source.OpenBlob(t.Context(), digest.ComputeSHA256(nil))
	require.ErrorIs(t, err, client.ErrUnreachable)
}

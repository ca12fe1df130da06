package client_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
)

func TestBackupLeavesACoordinatorThatServesItsStateButNoBlob(t *testing.T) {
	t.Parallel()
	cluster := startReplicas(t, 0, func(_ int64, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != protocol.RouteBackup.FormatPath() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = writer.Write([]byte("{}"))
	})
	_, failedSource, err := (&client.LeasingSource{Client: cluster}).OpenBackup(t.Context())
	require.NoError(t, err)
	_, err = failedSource.OpenBlob(t.Context(), digest.ComputeSHA256(nil))
	require.ErrorIs(t, err, client.ErrUnreachable)
	_, nextSource, err := (&client.LeasingSource{Client: cluster}).OpenBackup(t.Context())
	require.NoError(t, err)
	require.NotEqual(t, failedSource.GetCoordinators(), nextSource.GetCoordinators())
}

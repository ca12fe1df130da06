package client_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestSettingsAreNotSentToACoordinatorOfAnEarlierRelease(t *testing.T) {
	paths := make(chan string, 10)
	coordinators := startReplicas(t, 0, func(_ int64, writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			http.NotFound(writer, request)
			return
		}
		paths <- request.URL.Path
		_, _ = writer.Write([]byte("{}"))
	})
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(coordinators.CreateRun(t.Context(), protocol.RunRequest{})))
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(coordinators.UpdateRun(t.Context(), protocol.RunID{}, protocol.RunUpdate{})))
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(coordinators.RestoreBackup(t.Context(), protocol.Backup{})))
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(coordinators.InviteMembers(t.Context(), nil)))
	require.Empty(t, paths)
}

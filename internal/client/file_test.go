package client_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestCoordinateMapContinuesItsFileFromACache(t *testing.T) {
	t.Parallel()
	content, manifest := createDelta()
	cache := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != protocol.RouteCacheIndex.FormatPath() {
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		}
	}))
	defer cache.Close()
	member, path := startWithCache(t, make([]byte, len(content)), cache.Client(), cache.Listener.Addr().String()), filepath.Join(t.TempDir(), "map")
	// The coordinator has wrong content, and gets the download while the cache's probe is late.
	require.Eventually(t, func() bool {
		require.NoError(t, os.WriteFile(path, content[:1000], 0o600))
		_, _ = member.GetView(t.Context(), "")
		return member.DownloadCoordinateMap(t.Context(), protocol.RunID{}, manifest.Delta, path, func(int64) {}) == nil
	}, time.Minute, 10*time.Millisecond)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, actual)
}

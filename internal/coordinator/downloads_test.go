package coordinator_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/client/model"
	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/weights"
	"sparsemerge/internal/platform/identity"
)

func (f *fixture) getAsMember(path string) (statusCode int, content []byte) {
	tlsConfig, err := identity.NewMemberTLS(f.members[0].key, f.cluster.Operator.Credentials.AuthorityDigest, identity.RoleCoordinator)
	require.NoError(f, err)
	request, err := http.NewRequestWithContext(f.getContext(), http.MethodGet, "https://"+f.cluster.Coordinators[0].Address+path, nil)
	require.NoError(f, err)
	response, err := client.NewHTTPClient(tlsConfig, client.TransportOptions{}).Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	require.NoError(f, err)
	return response.StatusCode, content
}

func TestMemberDownloadsPreviewsAndExactVersionsButNoManifestOrUpdateByItsDigest(t *testing.T) {
	f := startRun(t, 1, func(*protocol.RunSettings) {})
	f.publishVersion(1)
	f.publishVersion(2)
	manifest, manifestDigest, err := f.members[0].GetManifest(f.getContext(), f.run, 2)
	require.NoError(t, err)
	for _, name := range []digest.Digest{manifestDigest, manifest.Updates[0].Update} {
		statusCode, _ := f.getAsMember(protocol.RouteDownload.FormatPath(f.run, name))
		require.Equal(t, http.StatusGone, statusCode)
	}

	exact, preview := f.downloadVersion(2), f.downloadVersion(0)
	require.NoError(t, preview.SynchronizePreview(f.getContext(), f.members[0], 2, 2))
	require.Equal(t, &model.Model{
		Run: f.run, Partitioning: preview.Partitioning, Values: preview.Values, Valid: true, IsPreview: true, Version: 2,
		Weights: weights.RoundVersion(exact.Partitioning, nil, exact.Values, manifest.Preview.Grids),
	}, preview)
	require.NotEqual(t, exact.Weights, preview.Weights)

	_, content := f.getAsMember(fmt.Sprintf("%s?start=0&end=%d", protocol.RouteWeights.FormatPath(f.run), parameterCount))
	require.EqualValues(t, 2, binary.LittleEndian.Uint32(content))
	require.NoError(t, weights.ReadCompressedCheckpoint(bytes.NewReader(content[4:]), preview.Values))
	require.Equal(t, exact.Values, preview.Values)
	_, content = f.getAsMember(protocol.RouteDeltaPrefix.FormatPath(f.run, 2) + "?length=1")
	require.Equal(t, manifest.Delta.Digest, digest.ComputeSHA256(content))
}

func TestViewHasTheMembersExcerpt(t *testing.T) {
	f := startRun(t, 1, func(*protocol.RunSettings) {})
	f.publishVersion(1)
	_, expected := f.getAsMember(protocol.RouteManifest.FormatPath(f.run, 1))
	var view client.View
	for attemptCount := 0; view.Excerpt == nil && attemptCount < 100; attemptCount++ { // A slow barrier omits it.
		view = f.waitForRound(f.members[0], 2)
	}
	require.JSONEq(t, string(expected), string(view.Excerpt))
}

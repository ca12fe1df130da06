package dashboard

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func getHTTPStatus(t *testing.T, method, target string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, target, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, contentSecurityPolicy, response.Header.Get("Content-Security-Policy"))
	return response.StatusCode
}

func TestServerServesOnlyThePageToTheTokenHolder(t *testing.T) {
	pageURL := startFakeCluster(t, protocol.Status{}).pageURL
	parsed, err := url.Parse(pageURL)
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1", parsed.Hostname())
	origin := "http://" + parsed.Host
	for target, expected := range map[string]int{
		pageURL:                                   http.StatusOK,
		pageURL + reportFile:                      http.StatusOK,
		origin + "/":                              http.StatusForbidden,
		origin + "//" + reportFile:                http.StatusForbidden,
		origin + "/WRONG/" + reportFile:           http.StatusForbidden,
		pageURL + "../dashboard/" + reportFile:    http.StatusNotFound,
		pageURL + "%2e%2e%2fv1/operator/backup":   http.StatusNotFound,
		pageURL + reportFile + "%3f/../../status": http.StatusNotFound,
	} {
		require.Equal(t, expected, getHTTPStatus(t, http.MethodGet, target), target)
	}
	require.Equal(t, http.StatusNotFound, getHTTPStatus(t, http.MethodPost, pageURL+reportFile))
}

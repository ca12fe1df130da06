package operator_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/client"
	"sparsemerge/internal/member"
	"sparsemerge/internal/platform/identity"
)

func fetchURL(t require.TestingT, httpClient *http.Client, url string) (status int, body string) {
	response, err := httpClient.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func (c *consortium) newRoleClient(directory string) *http.Client {
	credentials, err := identity.LoadCredentials(c.getPath("cluster", directory))
	require.NoError(c.t, err)
	return client.NewHTTPClient(credentials.GetClientTLS(), client.TransportOptions{})
}

// newMemberClient presents the key of an enrolled member.
func (c *consortium) newMemberClient(enrolled *firm) *http.Client {
	content, err := os.ReadFile(filepath.Join(enrolled.directory, member.KeyFileName))
	require.NoError(c.t, err)
	block, _ := pem.Decode(content)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	require.NoError(c.t, err)
	tlsConfig, err := identity.NewMemberTLS(key.(ed25519.PrivateKey), c.cluster.Operator.Credentials.AuthorityDigest, identity.RoleCoordinator)
	require.NoError(c.t, err)
	trusting := c.cluster.Operator.Credentials.GetClientTLS()
	trusting.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &tlsConfig.Certificates[0], nil }
	return client.NewHTTPClient(trusting, client.TransportOptions{})
}

func TestEndpointsAdmitOnlyTheirRoles(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1)
	clients := map[string]*http.Client{
		"operator": c.newRoleClient("operator"), "monitor": c.newRoleClient("monitor"),
		"aggregator": c.newRoleClient("aggregator-1"), "member": c.newMemberClient(firms[0]),
	}
	manifest, _, err := c.cluster.Operator.Client.GetManifest(t.Context(), c.getRun().ID, 1)
	require.NoError(t, err)
	coordinator, aggregator := "https://"+c.cluster.Coordinators[0].Address, "https://"+c.cluster.Aggregators[0].Address
	for url, admittedRoles := range map[string]string{
		coordinator + "/metrics":            "operator monitor",
		coordinator + "/healthz":            "operator monitor",
		coordinator + "/readyz":             "operator monitor",
		aggregator + "/metrics":             "operator monitor",
		aggregator + "/healthz":             "operator monitor",
		aggregator + "/readyz":              "operator monitor",
		aggregator + "/v1/anything":         "",
		coordinator + "/v1/operator/backup": "operator",

		coordinator + "/v1/operator/blobs/" + manifest.Updates[1].Update.String(): "operator",
	} {
		for role, httpClient := range clients {
			expected := http.StatusForbidden
			if strings.Contains(admittedRoles, role) {
				expected = http.StatusOK
			}
			status, _ := fetchURL(t, httpClient, url)
			require.Equal(t, expected, status, "%s for %s", url, role)
		}
	}
}

func TestMetricsAndReadinessFollowTheCluster(t *testing.T) {
	t.Parallel()
	c, _ := startTraining(t, 1)
	monitor := c.newRoleClient("monitor")
	leader := c.findLeader()
	for address, expectedSamples := range map[string][]string{
		leader.Address: {
			"sparsemerge_version 1\n", "sparsemerge_replica_is_leader 1\n", `sparsemerge_members{state="active"} 2`,
			`sparsemerge_refusals_total{code="bad_signature"} 0`, "sparsemerge_loss_has_regressed 0\n",
			"sparsemerge_last_merge_updates 2\n", `sparsemerge_request_duration_seconds_count{result="ok",route="GET /v1/view"}`,
		},
		c.cluster.Aggregators[0].Address: {`sparsemerge_merge_request_duration_seconds_count{code="200"}`, "sparsemerge_certificate_expiry_timestamp_seconds"},
	} {
		_, metrics := fetchURL(t, monitor, "https://"+address+"/metrics")
		for _, sample := range expectedSamples {
			require.Contains(t, metrics, sample)
		}
		problems, err := promlint.New(strings.NewReader(metrics)).Lint()
		require.NoError(t, err)
		require.Empty(t, problems)
	}

	for _, node := range c.cluster.Coordinators {
		if node != leader {
			node.KillProcess()
		}
	}
	status, _ := fetchURL(t, monitor, "https://"+leader.Address+"/readyz")
	require.Equal(t, http.StatusServiceUnavailable, status)
	status, _ = fetchURL(t, monitor, "https://"+leader.Address+"/healthz")
	require.Equal(t, http.StatusOK, status)
	c.waitUntil(func(t *assert.CollectT) {
		_, metrics := fetchURL(t, monitor, "https://"+leader.Address+"/metrics")
		require.Contains(t, metrics, "sparsemerge_replica_has_quorum 0\n")
		require.NotContains(t, metrics, "sparsemerge_version")
	})
}

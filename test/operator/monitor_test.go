package operator_test

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/coordinator/health"
)

func TestMonitorDirectoryRunsStatusAndDashboardButNoOtherCommand(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	c.runCommand("member", "invite", "first", "--contracts", "1")
	c.runCommand("cluster", "add-aggregator", "--address", c.reserveAddress())
	require.NoError(t, os.CopyFS(c.getPath("copy"), os.DirFS(c.getPath("cluster", "monitor"))))
	require.NoError(t, os.RemoveAll(c.getPath("cluster", "operator")))

	for _, directory := range []string{"copy", "cluster"} {
		report := runJSON[health.Report](c.shell, "status", "--cluster", directory)
		require.Equal(t, "first", report.Members[0].Name)
		require.Contains(t, listWarnings(report), "aggregator_missing")
		_, content := fetchURL(t, http.DefaultClient, c.startDashboard("--cluster", directory)+"report.json")
		require.Contains(t, content, `"first"`)
		c.expectError(1, "operator/authority.pem", "member", "revoke", "first", "--cluster", directory)
	}
}

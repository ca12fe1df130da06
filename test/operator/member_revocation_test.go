package operator_test

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/member"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
)

func TestMemberRefusesTheCertificateOfAReplacedCoordinator(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 1)
	replaced := c.findLeader()
	credentials := c.copyCredentials(replaced.Name)
	added := runJSON[provision.Node](c.shell, "cluster", "replace-coordinator", fmt.Sprint(replaced.ID), "--address", c.reserveAddress())
	c.startProcess(added.Name, "coordinator", "--directory", c.getPath(added.Directory))
	c.runCommand("cluster", "wait")
	c.trainRound(firms...)
	c.waitForTask(firms[0], c.getRun())

	// The restarted agent's only address is a server with the old certificate.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var requestCount atomic.Int32
	server := &http.Server{
		TLSConfig: credentials.GetServerTLS(), ReadHeaderTimeout: waitTimeout, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }),
	}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { _ = server.Close() })
	firms[0].agent.KillProcess()
	joined, err := member.LoadConfig(firms[0].directory)
	require.NoError(t, err)
	joined.Coordinators = []string{listener.Addr().String()}
	require.NoError(t, config.WriteTOML(filepath.Join(firms[0].directory, member.ConfigFileName), joined))
	restarted := c.startAgent("first")
	var status member.Status
	c.waitUntil(func(collector *assert.CollectT) {
		status, _ = restarted.trainer.GetStatus(t.Context())
		require.NotEmpty(collector, status.LastError)
	})
	require.Zero(t, requestCount.Load())
	require.Contains(t, status.LastError, "the certificate of "+replaced.Name+" is revoked")
}

package operator_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
)

func TestAuditAttributesIncompleteUploadsToTheMember(t *testing.T) {
	t.Parallel()
	c, firms := startTraining(t, 0)
	httpClient, url := c.newMemberClient(firms[1]), "https://"+c.findLeader().Address+protocol.RouteSubmitUpdate.FormatPath(c.getRun().ID)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, io.MultiReader(strings.NewReader("SMU"), iotest.ErrReader(io.ErrUnexpectedEOF)))
	require.NoError(t, err)
	request.ContentLength = 300
	_, err = httpClient.Do(request) //nolint:bodyclose // The request fails.
	require.Error(t, err)
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, c.runCommand("member", "list"), "incomplete_upload") })
	require.Contains(t, c.runCommand("audit", "--member", "second"), "code=incomplete_upload count=1")
	c.trainRound(firms...)
	require.Equal(t, 1, strings.Count(c.runCommand("audit"), "incomplete_upload"))
}

func TestSilentMemberIsOutOfContactAfterCoordinatorsRestart(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	for _, name := range []string{"silent", "new"} {
		invitations := runJSON[[]struct{ Invitation string }](c.shell, "member", "invite", name, "--contracts=1")
		c.runCommand("member", "join", invitations[0].Invitation, "--directory", name)
	}
	c.runCommand("member", "check", "--directory", "silent")
	for _, node := range c.cluster.Coordinators {
		require.NoError(t, node.StopProcess())
		require.NoError(t, node.StartProcess())
		c.runCommand("cluster", "wait")
	}
	require.Regexp(t, `silent .* out of contact\n.*new .* joined, not connected yet`, c.runCommand("member", "list"))
}

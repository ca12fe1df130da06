package operator_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/merging"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/store"
)

// Invariants 10 and 12 for the routes that return a member's update.
func TestNeitherAMemberNorARemovedStoreReadsAPayload(t *testing.T) {
	t.Parallel()
	c, firms := startStoreTraining(t, 1, 2)
	removed, nodes := c.cluster.ListStores()[0], []*localcluster.Node{c.cluster.ListStores()[1], c.cluster.Coordinators[0]}
	payloadRoute := protocol.Route("GET " + store.PathPrefix + "payloads/" + filepath.Base(listPayloadFiles(c.cluster.ListStores()...)[0]))
	checkAccess := func(httpClient *http.Client, isAdmitted bool) {
		t.Helper()
		for _, node := range nodes {
			for _, route := range []protocol.Route{payloadRoute, merging.RouteSlice} {
				request, err := http.NewRequestWithContext(t.Context(), route.GetMethod(), "https://"+node.Address+route.FormatPath(), nil)
				require.NoError(t, err)
				request.Close = true
				response, err := httpClient.Do(request)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				isRefused := response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden
				require.Equal(t, isAdmitted, !isRefused, "%s at %s: %s", route, node.Name, response.Status)
			}
		}
	}
	checkAccess(c.newMemberClient(firms[0]), false)
	checkAccess(c.newRoleClient("monitor"), false)
	removedClient := c.newRoleClient(removed.Name)
	checkAccess(removedClient, true)
	c.runCommand("cluster", "remove-aggregator", fmt.Sprint(removed.ID))
	checkAccess(removedClient, false)
}

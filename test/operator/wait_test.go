package operator_test

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator"
)

// observingTransport calls onResponse after each request, before the client gets the result.
type observingTransport struct {
	http.RoundTripper
	onResponse func(route protocol.Route, err error)
}

func (o observingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := o.RoundTripper.RoundTrip(request)
	o.onResponse(protocol.Route(request.Method+" "+request.URL.Path), err)
	return response, err
}

func (c *consortium) openObservedOperator(onResponse func(route protocol.Route, err error)) *operator.Operator {
	cluster, err := operator.OpenDirectory(c.cluster.Directory)
	require.NoError(c.t, err)
	cluster.CoordinatorHTTP.Transport = observingTransport{cluster.CoordinatorHTTP.Transport, onResponse}
	return cluster
}

func TestWaitChecksTheNodesAfterUpdatingTheClusterDirectory(t *testing.T) {
	t.Parallel()
	c := startConsortium(t, 0)
	node := c.cluster.Coordinators[0]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isKilled atomic.Bool
	var failedProbeCount atomic.Int32
	err := c.openObservedOperator(func(route protocol.Route, err error) {
		if route == protocol.RouteStatus && !isKilled.Swap(true) {
			node.KillProcess()
		}
		if route == protocol.RouteReplicaStatus && isKilled.Load() && err != nil && failedProbeCount.Add(1) == 4 {
			cancel()
		}
	}).WaitUntilHealthy(ctx)
	require.ErrorContains(t, err, fmt.Sprintf("coordinator 1 at %s", node.Address))
}

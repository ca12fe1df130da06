// Package aggregator is the merge service: it sums the ranges of partitions that the leader sends to it, and holds only
// state that can be recomputed.
package aggregator

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/monitoring"
)

// RunService serves one aggregator until ctx ends.
func RunService(ctx context.Context, node config.Node, credentials *identity.Credentials, logger *slog.Logger) error {
	server := NewServer(ServerConfig{
		Address: node.Address, Coordinators: node.ListCoordinators(), Logger: logger,
		Client: credentials.EnforceRevocations(client.NewHTTPClient(credentials.GetClientTLSForRole(identity.RoleCoordinator), client.TransportOptions{Proxy: node.Proxy})),
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.RunHeartbeats(ctx) })
	group.Go(func() error {
		return httpserver.ServeNode(ctx, node.Listen, credentials, newHandler(credentials, server.NewHandler()), logger)
	})
	return group.Wait()
}

func newHandler(credentials *identity.Credentials, merge http.Handler) http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, handler http.Handler, roles ...identity.Role) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if role := credentials.IdentifyPeer(request.TLS).Role; !slices.Contains(roles, role) {
				writer.Header().Set("Connection", "close")
				http.Error(writer, fmt.Sprintf("role %q may not call this path", role), http.StatusForbidden)
				return
			}
			handler.ServeHTTP(writer, request)
		})
	}
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Namespace: monitoring.Namespace, Name: "merge_request_duration_seconds", Help: "Duration of the coordinators' merge requests, by HTTP status.",
	}, []string{"code"})
	handle("/", promhttp.InstrumentHandlerDuration(durations, merge), identity.RoleCoordinator)

	// An aggregator has no state to catch up on, so it is ready as soon as it serves requests.
	acknowledge := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "{}") })
	handle(string(protocol.RouteHealth), acknowledge, identity.RoleOperator, identity.RoleMonitor)
	handle(string(protocol.RouteReadiness), acknowledge, identity.RoleOperator, identity.RoleMonitor)
	handle(monitoring.Route, monitoring.NewHandler(credentials, durations), identity.RoleOperator, identity.RoleMonitor)
	return mux
}

// Package aggregator is the merge service: it sums the partitions that the leader assigns to it, and caches
// downloads for members. An aggregator whose certificate names a replica is also one of its stores.
package aggregator

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/merging"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/httpserver"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/monitoring"
	"sparsemerge/internal/platform/tcp"
	"sparsemerge/internal/store"
)

const leasePollInterval = 10 * time.Millisecond

// RunService serves one aggregator until ctx ends.
func RunService(ctx context.Context, node config.Node, credentials *identity.Credentials, logger *slog.Logger) error {
	pacer := tcp.NewPacer(node.GetPacedMbit(false))
	newClient := func(config *tls.Config) *http.Client {
		return credentials.EnforceRevocations(client.NewHTTPClient(config, client.TransportOptions{Proxy: node.Proxy, DialContext: pacer.Dial}))
	}
	settings := ServerConfig{
		Name: credentials.Name, Address: node.Address, Coordinators: node.ListCoordinators(), LinkMbit: node.LinkMbit, Logger: logger,
		Client: newClient(credentials.GetClientTLSForRole(identity.RoleCoordinator)), PeerClient: newClient(credentials.GetClientTLS()),
		HasLease: func() bool { return credentials.CountConfirmations() > len(node.Coordinators)/2 }, GetCertificateExpiry: credentials.GetExpiry,
	}
	group, ctx := errgroup.WithContext(ctx)
	var payloads *store.Store
	if credentials.GetReplica() != 0 {
		if err := durable.MakeDirectory(node.DataDirectory); err != nil {
			return err
		}
		lock, err := durable.LockDirectory(node.DataDirectory)
		if err != nil {
			return err
		}
		defer lock.Close()
		if payloads, err = store.OpenStore(store.Config{
			DataDirectory: node.DataDirectory, Credentials: credentials, Client: settings.PeerClient, Logger: logger, LinkMbit: node.GetPacedMbit(false),
		}); err != nil {
			return err
		}
		group.Go(func() error { payloads.RunTasks(ctx); return nil })
		settings.OpenPayload = payloads.OpenPayload
	}
	server := NewServer(settings)
	group.Go(func() error { return server.RunHeartbeats(ctx) })
	group.Go(func() error {
		return httpserver.ServeNode(ctx, node.Listen, pacer, credentials, newHandler(credentials, server, payloads), logger)
	})
	return group.Wait()
}

// newHandler takes nil for payloads if the aggregator is no store.
func newHandler(credentials *identity.Credentials, server *Server, payloads *store.Store) http.Handler {
	restrict := func(handler http.Handler, roles ...identity.Role) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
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
	mux := http.NewServeMux()
	hasLease := server.config.HasLease
	mux.Handle(string(merging.RouteSlice), requireLease(hasLease, restrict(http.HandlerFunc(server.worker.ServeSlice), identity.RoleCoordinator, identity.RoleAggregator)))
	mux.Handle("/", requireLease(hasLease, restrict(promhttp.InstrumentHandlerDuration(durations, server.NewHandler()), identity.RoleCoordinator)))

	sizes := prometheus.NewSummaryVec(prometheus.SummaryOpts{
		Namespace: monitoring.Namespace, Name: "cache_response_bytes", Help: "Size of the download cache's responses to members, by HTTP status.",
	}, []string{"code"})
	cache := requireLease(hasLease, handleRefusals(server.cache.serveMember))
	mux.Handle(string(shard.RouteChunk), requireLease(hasLease, restrict(handleRefusals(server.cache.serveChunk), identity.RoleAggregator)))
	mux.Handle(string(protocol.RouteCacheIndex), restrict(cache, identity.RoleMember))
	mux.Handle(string(protocol.RouteCacheBlob), restrict(promhttp.InstrumentHandlerResponseSize(sizes, cache), identity.RoleMember))

	monitors := []identity.Role{identity.RoleOperator, identity.RoleMonitor}
	writeEmptyObject := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "{}") })
	if payloads != nil {
		uploads := &uploadHandler{store.NewIntake(payloads), client.NewClient(client.Config{HTTP: server.config.Client}), server.coordinators}
		mux.Handle(store.PathPrefix, requireLease(hasLease, payloads.NewHandler()))
		mux.Handle(string(protocol.RouteSubmitUpdate), restrict(requireLease(hasLease, handleRefusals(uploads.serveUpdate)), identity.RoleMember))
		mux.Handle(string(protocol.RouteProbeStore), requireLease(hasLease, writeEmptyObject))
	}
	acknowledge := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if identity.IsAnonymous(request.TLS) {
			writeEmptyObject(writer, request)
		} else {
			restrict(writeEmptyObject, monitors...).ServeHTTP(writer, request)
		}
	})
	mux.Handle(string(protocol.RouteHealth), acknowledge)
	mux.Handle(string(protocol.RouteReadiness), requireLease(hasLease, acknowledge))
	mux.Handle(monitoring.Route, restrict(monitoring.NewHandler(credentials, durations, sizes), monitors...))
	return mux
}

// requireLease refuses requests while the aggregator may have missed a revocation. It waits briefly, because the
// leader's first request can overtake its reply to a heartbeat.
func requireLease(hasLease func() bool, handler http.Handler) http.Handler {
	return handleRefusals(func(writer http.ResponseWriter, request *http.Request) error {
		for start := time.Now(); !hasLease(); time.Sleep(leasePollInterval) {
			if time.Since(start) >= 2*shard.HeartbeatInterval {
				writer.Header().Set("Connection", "close") // Otherwise the server first reads the body, which a session does not end.
				refusal := protocol.NewRefusal(protocol.CodeUnavailable, "no majority of the coordinators has answered this aggregator in the last %s", identity.LeaseDuration)
				refusal.IsCutOff = true
				return refusal
			}
		}
		handler.ServeHTTP(writer, request)
		return nil
	})
}

package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/merging"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/monitoring"
	"sparsemerge/internal/store"
)

// handler serves an authorized request. It returns the value to send as JSON, or nil if it has written the response.
type handler func(call *apiCall) (any, error)

// acknowledged is the response of a request that returns no data.
var acknowledged = struct{}{}

var errInvalidCertificate = protocol.NewRefusal(protocol.CodeUnauthenticated, "the client certificate is expired, revoked or not from this cluster's authority")

// errNotReady tells an anonymous client nothing about the cluster.
var errNotReady = errors.New("this coordinator has no quorum or is catching up")

// access states who may call a route, and how current the replica's state must be.
type access struct {
	roles []identity.Role
	// allowsUnenrolled admits a member key that is not in the roster.
	allowsUnenrolled bool
	// allowsAnonymous admits a client without a certificate.
	allowsAnonymous bool
	// skipsBarrier serves the route without a quorum. By default every request starts with a linearizable read barrier.
	skipsBarrier bool
	// ignoresState serves the route also before the state is upgraded.
	ignoresState bool
}

func (c *coordinator) newHandler() http.Handler {
	var (
		member   = access{roles: []identity.Role{identity.RoleMember}}
		reader   = access{roles: []identity.Role{identity.RoleMember, identity.RoleOperator}}
		operator = access{roles: []identity.Role{identity.RoleOperator}}
		cache    = access{roles: []identity.Role{identity.RoleAggregator}}
		monitor  = access{roles: []identity.Role{identity.RoleOperator, identity.RoleMonitor}}
		peer     = access{roles: []identity.Role{identity.RoleCoordinator}, skipsBarrier: true}
		probe    = access{roles: []identity.Role{identity.RoleOperator, identity.RoleMonitor, identity.RoleCoordinator}, skipsBarrier: true}
	)
	views := &viewService{config: c.Node, machine: c.machine, log: c.log, peers: c.peers, keys: c.keys, versions: c.versions, caches: c.caches}
	mux := http.NewServeMux()
	handle := func(route protocol.Route, rule access, serve handler) {
		mux.Handle(string(route), c.newRouteHandler(rule, serve))
	}

	handle(protocol.RouteEnrol, access{roles: member.roles, allowsUnenrolled: true}, c.handleEnrol)
	handle(protocol.RouteSubmitUpdate, uploadAccess, c.handleUpdate)
	handle(protocol.RouteRotateKey, member, c.caches.waitForCaches(c.handleRotateKey))
	handle(protocol.RouteEvaluation, member, c.handleEvaluation)
	handle(protocol.RouteCandidate, member, c.results.handleCandidate)
	handle(protocol.RouteTaskScores, member, c.handleTaskScores)
	handle(protocol.RouteStateLoss, member, c.handleStateLoss)
	handle(protocol.RouteStateMark, member, c.handleStateMark)
	handle(protocol.RouteWithdraw, member, c.handleWithdraw)
	handle(protocol.RouteRejoin, member, c.handleRejoin)

	handle(protocol.RouteView, reader, views.handleView)
	handle(protocol.RouteKeyEpochs, reader, c.handleKeyEpochs)
	handle(protocol.RouteSpecification, reader, c.handleSpecification)
	handle(protocol.RouteCoordinateMap, reader, c.handleCoordinateMap)
	handle(protocol.RouteManifest, reader, c.handleManifest)
	handle(protocol.RouteResult, reader, c.results.handleResult)
	handle(protocol.RoutePlan, reader, c.handlePlan)
	handle(protocol.RouteDelta, reader, c.handleDelta)
	handle(protocol.RouteCheckpoint, reader, c.handleCheckpoint)
	handle(protocol.RoutePreviewPlan, reader, c.handlePreviewPlan)
	handle(protocol.RouteDownload, reader, c.handleDownload)
	handle(protocol.RouteWeights, reader, c.handleWeights)
	handle(protocol.RouteDeltaPrefix, reader, c.handleDeltaPrefix)

	handle(shard.RouteHeartbeat, access{roles: cache.roles, skipsBarrier: true}, c.caches.handleHeartbeat)
	handle(placement.RouteAdmitUpload, access{roles: cache.roles, skipsBarrier: true}, c.handleAdmission)
	server := access{roles: slices.Concat(cache.roles, peer.roles), skipsBarrier: true}
	handle(store.PathPrefix, server, c.requireLease(serveHandler(c.store.NewHandler())))
	handle(merging.RouteSlice, server, c.requireLease(serveHandler(http.HandlerFunc(c.worker.ServeSlice))))
	handle(shard.RouteGrant, cache, c.caches.handleGrant)
	handle(shard.RouteChunk, access{roles: cache.roles, skipsBarrier: true}, c.caches.handleChunk)

	handle(protocol.RouteAudit, operator, c.handleAudit)
	handle(protocol.RouteCommandCount, operator, c.handleCommandCount)
	handle(protocol.RouteGetBlob, operator, c.handleGetBlob)
	handle(protocol.RoutePutBlob, operator, c.handlePutBlob)
	handle(protocol.RouteCreateRun, operator, c.handleCreateRun)
	handle(protocol.RouteControlRun, operator, c.handleControlRun)
	handle(protocol.RouteUpdateRun, operator, c.handleUpdateRun)
	handle(protocol.RouteInvite, operator, c.caches.waitForCaches(c.handleInvite))
	handle(protocol.RouteChangeMember, operator, c.caches.waitForCaches(c.handleChangeMember))
	handle(protocol.RouteRenewLease, operator, c.handleLease)
	handle(protocol.RouteEndLease, operator, c.handleLease)
	handle(protocol.RouteBackup, operator, c.handleBackup)
	handle(protocol.RouteRestore, operator, c.handleRestore)
	handle(protocol.RouteGetRevocations, operator, c.handleGetRevocations)
	handle(protocol.RouteAddRevocations, operator, c.handleAddRevocations)
	handle(protocol.RouteSigningKeyState, operator, c.handleSigningKeyState)
	handle(protocol.RouteAddKeyEpoch, operator, c.handleAddKeyEpoch)
	handle(protocol.RouteStoreSigningKey, access{roles: []identity.Role{identity.RoleOperator, identity.RoleCoordinator}}, c.keys.handleStoreSigningKey)
	handle(protocol.RouteRequestSigningKey, access{roles: []identity.Role{identity.RoleCoordinator}}, c.keys.handleSigningKeyRequest)
	handle(protocol.RouteDrainStore, operator, c.handleDrainStore)
	handle(protocol.RouteReplaceReplica, operator, c.handleReplaceReplica)
	handle(protocol.RouteOverrideRecovery, access{roles: operator.roles, skipsBarrier: true}, c.handleOverrideRecovery)

	handle(protocol.RouteStatus, monitor, c.handleStatus)
	handle(protocol.RouteReadiness, access{roles: monitor.roles, allowsAnonymous: true, ignoresState: true}, func(*apiCall) (any, error) { return acknowledged, nil })
	handle(protocol.RouteHealth, access{roles: probe.roles, allowsAnonymous: true, skipsBarrier: true}, func(*apiCall) (any, error) { return acknowledged, nil })
	handle(protocol.RouteReplicaStatus, probe, func(*apiCall) (any, error) { return c.getReport(), nil })
	handle(routePeerState, peer, c.peers.handlePeerState)
	handle(routeUnreachablePeers, peer, func(call *apiCall) (any, error) { return c.peers.listUnreachablePeers(call.request.Context()), nil })

	handle(monitoring.Route, probe, c.newMetricsHandler())

	mux.Handle("/v1/raft/", c.restrictToRole(identity.RoleCoordinator, c.node.NewHandler()))
	return mux
}

// restrictToRole guards a handler that is internal to the cluster.
func (c *coordinator) restrictToRole(role identity.Role, inner http.Handler) http.Handler {
	refuse := c.newRouteHandler(access{}, nil)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if c.Credentials.IdentifyPeer(request.TLS).Role == role {
			inner.ServeHTTP(writer, request)
		} else {
			refuse.ServeHTTP(writer, request)
		}
	})
}

func (c *coordinator) newRouteHandler(rule access, serve handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		call := &apiCall{response: writer, request: request, peer: c.Credentials.IdentifyPeer(request.TLS)}
		start := time.Now()
		output, err := c.authorizeAndServe(call, rule, serve)
		c.observeRequest(request, start, err)
		if err != nil {
			c.writeRefusal(call, err)
		} else if output != nil {
			call.writeJSON(http.StatusOK, output)
		}
	})
}

func (c *coordinator) authorizeAndServe(call *apiCall, rule access, serve handler) (any, error) {
	ctx := call.request.Context()
	if rule.allowsAnonymous && identity.IsAnonymous(call.request.TLS) {
		if !rule.skipsBarrier && c.log.waitForBarrier(ctx) != nil {
			return nil, errNotReady
		}
		return serve(call)
	}
	if call.peer.Role == identity.RoleNone {
		return nil, errInvalidCertificate
	}
	if !slices.Contains(rule.roles, call.peer.Role) {
		return nil, protocol.NewRefusal(protocol.CodeForbidden, "role %s may not call %s", call.peer.Role, call.request.Pattern)
	}
	// A barrier would not help an aggregator, because the response's header already lists the known revocations.
	// Unlike isConnected, the lease expires while this process is paused.
	if call.peer.Role == identity.RoleAggregator && (!c.log.isConnected.Load() || !c.node.HasLease()) {
		return nil, fmt.Errorf("replica %d has no quorum or is catching up", c.Node.ID)
	}
	needsRoster := call.peer.Role == identity.RoleMember && !rule.allowsUnenrolled
	// A replica that is cut off or catching up answers no member, and only a current roster may refuse a member.
	if !rule.skipsBarrier || (needsRoster && !c.log.isConnected.Load()) || (needsRoster && c.authenticateMember(call) != nil) {
		start := time.Now()
		if err := c.log.waitForBarrier(ctx); err != nil {
			return nil, err
		}
		call.barrierTime = time.Since(start)
		if c.Credentials.IdentifyPeer(call.request.TLS).Role == identity.RoleNone { // The barrier has applied a revocation.
			return nil, errInvalidCertificate
		}
		if !rule.ignoresState {
			if err := c.log.upgradeState(ctx); err != nil {
				return nil, err
			}
		}
	}
	if needsRoster {
		if err := c.authenticateMember(call); err != nil {
			return nil, err
		}
		var err error
		if call.request.PathValue("run") != "" {
			c.machine.readState(func(state *round.State) { err = checkRunAccess(state, call) })
		}
		if err != nil {
			return nil, err
		}
		release, err := c.members.beginRequest(call.member)
		if err != nil {
			return nil, err
		}
		defer release()
		call.request = call.request.WithContext(context.WithValue(ctx, memberKeyContextKey{}, call.peer.MemberKey))
	}
	return serve(call)
}

// writeRefusal answers with the refusal in err. Any other error is this replica's own, and another one may succeed.
func (c *coordinator) writeRefusal(call *apiCall, err error) {
	refusal := protocol.ConvertToRefusal(err)
	// Behind a load balancer, only a new connection leads to another replica.
	needsOtherReplica := c.Node.MemberAddress != "" && call.peer.Role == identity.RoleMember && !protocol.IsConclusive(refusal) && refusal.RetrySeconds == 0
	if c.countAccessRefusal(refusal.Code) || needsOtherReplica {
		call.response.Header().Set("Connection", "close")
	}
	call.writeJSON(refusal.Code.GetHTTPStatus(), refusal)
}

// countAccessRefusal counts a refusal of the caller's identity, and reports whether code is one.
func (c *coordinator) countAccessRefusal(code protocol.Code) bool {
	isAccessRefusal := slices.Contains([]protocol.Code{protocol.CodeUnauthenticated, protocol.CodeRevoked, protocol.CodeForbidden, protocol.CodeBadInvitation}, code)
	if isAccessRefusal {
		c.refusals.addRefusal(code)
	}
	return isAccessRefusal
}

// requireLease refuses a node whose certificate may be revoked.
func (c *coordinator) requireLease(serve handler) handler {
	return func(call *apiCall) (any, error) {
		if !c.node.HasLease() {
			return nil, fmt.Errorf("no majority of the voters has confirmed the certificate of %s", call.peer.Name)
		}
		return serve(call)
	}
}

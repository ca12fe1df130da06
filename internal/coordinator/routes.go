package coordinator

import (
	"net/http"
	"slices"

	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/format/shard"
	"sparsemerge/internal/merging"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/monitoring"
	"sparsemerge/internal/store"
)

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
	tracker := new(memberTracker)
	authorizer := &authorizer{Config: c.Config, log: c.log, refusals: c.refusals, members: tracker, requestDurations: newRequestDurations()}
	members := &memberService{log: c.log}
	admissions := &admissionService{
		machine: c.machine, log: c.log, keys: c.keys, versions: c.versions, refusals: c.refusals, intake: store.NewIntake(c.store), authorizer: authorizer,
	}
	downloads := &downloadService{machine: c.machine, keys: c.keys, versions: c.versions, runs: c.runs, caches: c.caches}
	exports := &exportService{machine: c.machine, node: c.node, payloads: c.payloads, caches: c.caches}
	commands := &operatorService{
		credentials: c.Credentials, machine: c.machine, node: c.node, log: c.log, peers: c.peers, keys: c.keys, versions: c.versions, results: c.results,
	}
	status := &statusService{
		Config: c.Config, machine: c.machine, node: c.node, log: c.log, peers: c.peers, keys: c.keys, members: tracker, pool: c.pool, ownStore: c.store, stores: c.stores,
	}
	mux := http.NewServeMux()
	handle := func(route protocol.Route, rule access, serve handler) {
		mux.Handle(string(route), authorizer.newRouteHandler(rule, serve))
	}

	handle(protocol.RouteEnrol, access{roles: member.roles, allowsUnenrolled: true}, decodeBody(members.handleEnrol))
	handle(protocol.RouteSubmitUpdate, uploadAccess, admissions.handleUpdate)
	handle(protocol.RouteRotateKey, member, c.caches.waitForCaches(decodeBody(members.handleRotateKey)))
	handle(protocol.RouteEvaluation, member, decodeBody(members.handleEvaluation))
	handle(protocol.RouteCandidate, member, c.results.handleCandidate)
	handle(protocol.RouteTaskScores, member, decodeBody(members.handleTaskScores))
	handle(protocol.RouteStateLoss, member, decodeBody(members.handleStateLoss))
	handle(protocol.RouteStateMark, member, decodeBody(members.handleStateMark))
	handle(protocol.RouteWithdraw, member, decodeBody(members.handleWithdraw))
	handle(protocol.RouteRejoin, member, members.handleRejoin)

	handle(protocol.RouteView, reader, views.handleView)
	handle(protocol.RouteKeyEpochs, reader, commands.handleKeyEpochs)
	handle(protocol.RouteSpecification, reader, downloads.handleSpecification)
	handle(protocol.RouteCoordinateMap, reader, downloads.handleCoordinateMap)
	handle(protocol.RouteManifest, reader, downloads.handleManifest)
	handle(protocol.RouteResult, reader, c.results.handleResult)
	handle(protocol.RoutePlan, reader, downloads.handlePlan)
	handle(protocol.RouteDelta, reader, downloads.handleDelta)
	handle(protocol.RouteCheckpoint, reader, downloads.handleCheckpoint)
	handle(protocol.RoutePreviewPlan, reader, downloads.handlePreviewPlan)
	handle(protocol.RouteDownload, reader, downloads.handleDownload)
	handle(protocol.RouteWeights, reader, downloads.handleWeights)
	handle(protocol.RouteDeltaPrefix, reader, downloads.handleDeltaPrefix)

	handle(shard.RouteHeartbeat, access{roles: cache.roles, skipsBarrier: true}, decodeBody(c.caches.handleHeartbeat))
	handle(placement.RouteAdmitUpload, access{roles: cache.roles, skipsBarrier: true}, admissions.handleAdmission)
	server := access{roles: slices.Concat(cache.roles, peer.roles), skipsBarrier: true}
	handle(store.PathPrefix, server, authorizer.requireLease(serveHandler(c.store.NewHandler())))
	handle(merging.RouteSlice, server, authorizer.requireLease(serveHandler(http.HandlerFunc(c.worker.ServeSlice))))
	handle(shard.RouteGrant, cache, decodeBody(c.caches.handleGrant))
	handle(shard.RouteChunk, access{roles: cache.roles, skipsBarrier: true}, c.caches.handleChunk)

	handle(protocol.RouteAudit, operator, exports.handleAudit)
	handle(protocol.RouteCommandCount, operator, commands.handleCommandCount)
	handle(protocol.RouteGetBlob, operator, exports.handleGetBlob)
	handle(protocol.RoutePutBlob, operator, commands.handlePutBlob)
	handle(protocol.RouteCreateRun, operator, decodeBody(commands.handleCreateRun))
	handle(protocol.RouteControlRun, operator, decodeBody(commands.handleControlRun))
	handle(protocol.RouteUpdateRun, operator, decodeBody(commands.handleUpdateRun))
	handle(protocol.RouteInvite, operator, c.caches.waitForCaches(decodeBody(commands.handleInvite)))
	handle(protocol.RouteChangeMember, operator, c.caches.waitForCaches(decodeBody(commands.handleChangeMember)))
	handle(protocol.RouteRenewLease, operator, exports.handleLease)
	handle(protocol.RouteEndLease, operator, exports.handleLease)
	handle(protocol.RouteBackup, operator, exports.handleBackup)
	handle(protocol.RouteRestore, operator, decodeBody(commands.handleRestore))
	handle(protocol.RouteGetRevocations, operator, commands.handleGetRevocations)
	handle(protocol.RouteAddRevocations, operator, decodeBody(commands.handleAddRevocations))
	handle(protocol.RouteSigningKeyState, operator, commands.handleSigningKeyState)
	handle(protocol.RouteAddKeyEpoch, operator, decodeBody(commands.handleAddKeyEpoch))
	handle(protocol.RouteStoreSigningKey, access{roles: []identity.Role{identity.RoleOperator, identity.RoleCoordinator}}, decodeBody(c.keys.handleStoreSigningKey))
	handle(protocol.RouteRequestSigningKey, access{roles: []identity.Role{identity.RoleCoordinator}}, c.keys.handleSigningKeyRequest)
	handle(protocol.RouteDrainStore, operator, commands.handleDrainStore)
	handle(protocol.RouteReplaceReplica, operator, decodeBody(commands.handleReplaceReplica))
	handle(protocol.RouteOverrideRecovery, access{roles: operator.roles, skipsBarrier: true}, commands.handleOverrideRecovery)

	handle(protocol.RouteStatus, monitor, status.handleStatus)
	handle(protocol.RouteReadiness, access{roles: monitor.roles, allowsAnonymous: true, ignoresState: true}, func(*apiCall) (any, error) { return acknowledged, nil })
	handle(protocol.RouteHealth, access{roles: probe.roles, allowsAnonymous: true, skipsBarrier: true}, func(*apiCall) (any, error) { return acknowledged, nil })
	handle(protocol.RouteReplicaStatus, probe, func(*apiCall) (any, error) { return status.getReport(), nil })
	handle(routePeerState, peer, c.peers.handlePeerState)
	handle(routeUnreachablePeers, peer, func(call *apiCall) (any, error) { return c.peers.listUnreachablePeers(call.request.Context()), nil })

	handle(monitoring.Route, probe, status.newMetricsHandler(authorizer.requestDurations))

	mux.Handle("/v1/raft/", authorizer.restrictToRole(identity.RoleCoordinator, c.node.NewHandler()))
	return mux
}

package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/platform/monitoring"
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
	// logsRefusals gives an audit record to a known member that is revoked, outside the run, or names a malformed run.
	logsRefusals bool
}

// authorizer admits a request to its route's handler, and writes the response.
type authorizer struct {
	Config
	log              *commandLog
	refusals         *refusalLog
	members          *memberTracker
	requestDurations *prometheus.HistogramVec
}

// restrictToRole guards a handler that is internal to the cluster.
func (a *authorizer) restrictToRole(role identity.Role, inner http.Handler) http.Handler {
	refuse := a.newRouteHandler(access{}, nil)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if a.Credentials.IdentifyPeer(request.TLS).Role == role {
			inner.ServeHTTP(writer, request)
		} else {
			refuse.ServeHTTP(writer, request)
		}
	})
}

func (a *authorizer) newRouteHandler(rule access, serve handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		call := &apiCall{response: writer, request: request, peer: a.Credentials.IdentifyPeer(request.TLS)}
		start := time.Now()
		output, err := a.authorizeAndServe(call, rule, serve)
		a.observeRequest(request, start, err)
		if err != nil {
			a.writeRefusal(call, err)
		} else if output != nil {
			call.writeJSON(http.StatusOK, output)
		}
	})
}

func (a *authorizer) authorizeAndServe(call *apiCall, rule access, serve handler) (any, error) {
	ctx, pathError := call.request.Context(), call.parseRun()
	if rule.allowsAnonymous && identity.IsAnonymous(call.request.TLS) {
		if !rule.skipsBarrier && a.log.waitForBarrier(ctx) != nil {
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
	if call.peer.Role == identity.RoleAggregator && (!a.log.isConnected.Load() || !a.log.node.HasLease()) {
		return nil, fmt.Errorf("replica %d has no quorum or is catching up", a.Node.ID)
	}
	needsRoster := call.peer.Role == identity.RoleMember && !rule.allowsUnenrolled
	// A replica that is cut off or catching up answers no member, and only a current roster may refuse a member.
	if !rule.skipsBarrier || (needsRoster && !a.log.isConnected.Load()) || (needsRoster && a.authenticateMember(call) != nil) {
		start := time.Now()
		if err := a.log.waitForBarrier(ctx); err != nil {
			return nil, err
		}
		call.barrierTime = time.Since(start)
		if a.Credentials.IdentifyPeer(call.request.TLS).Role == identity.RoleNone { // The barrier has applied a revocation.
			return nil, errInvalidCertificate
		}
		if !rule.ignoresState {
			if err := a.log.upgradeState(ctx); err != nil {
				return nil, err
			}
		}
	}
	if needsRoster {
		accessError := a.authenticateMember(call)
		// An update for a restored run is not its member's fault.
		if accessError != nil && (!rule.logsRefusals || call.member == noMember || protocol.GetCode(accessError) == protocol.CodeNotFound) {
			return nil, accessError
		}
		release, err := a.members.beginRequest(call.member)
		if err != nil {
			return nil, err
		}
		defer release()
		if cause := cmp.Or(accessError, pathError); cause != nil && rule.logsRefusals {
			if err := a.refusals.waitForUploadDelay(call); err != nil {
				return nil, err
			}
			return nil, a.refusals.logRefusal(ctx, call, 0, cause)
		}
		call.request = call.request.WithContext(context.WithValue(ctx, memberKeyContextKey{}, call.peer.MemberKey))
	}
	if pathError != nil && call.peer.Role != identity.RoleAggregator { // handleAdmission returns it as the member's refusal.
		return nil, pathError
	}
	return serve(call)
}

// writeRefusal answers with the refusal in err. Any other error is this replica's own, and another one may succeed.
func (a *authorizer) writeRefusal(call *apiCall, err error) {
	refusal := protocol.ConvertToRefusal(err)
	// Behind a load balancer, only a new connection leads to another replica.
	needsOtherReplica := a.Node.MemberAddress != "" && call.peer.Role == identity.RoleMember && !protocol.IsConclusive(refusal) && refusal.RetrySeconds == 0
	if a.countAccessRefusal(call, refusal.Code) || needsOtherReplica {
		call.response.Header().Set("Connection", "close")
	}
	call.writeJSON(refusal.Code.GetHTTPStatus(), refusal)
}

// countAccessRefusal counts a refusal of the caller's identity, and reports whether code is one.
func (a *authorizer) countAccessRefusal(call *apiCall, code protocol.Code) bool {
	isAccessRefusal := slices.Contains([]protocol.Code{protocol.CodeUnauthenticated, protocol.CodeRevoked, protocol.CodeForbidden, protocol.CodeBadInvitation}, code)
	if isAccessRefusal && !call.isRefusalLogged {
		a.refusals.addRefusal(code)
	}
	return isAccessRefusal
}

// requireLease refuses a node whose certificate may be revoked.
func (a *authorizer) requireLease(serve handler) handler {
	return func(call *apiCall) (any, error) {
		if !a.log.node.HasLease() {
			return nil, fmt.Errorf("no majority of the voters has confirmed the certificate of %s", call.peer.Name)
		}
		return serve(call)
	}
}

// authenticateMember sets call.member for a known key. It refuses a member that may not use the run in the request's path.
func (a *authorizer) authenticateMember(call *apiCall) (err error) {
	a.log.machine.readState(func(state *round.State) {
		var member *round.Member
		if member, err = findMember(state, call); member != nil {
			call.member = member.ID
			err = cmp.Or(err, checkRunAccess(state, call))
		}
	})
	return err
}

// findMember returns the member that holds the key of the connection, also with the refusal of a revoked one.
func findMember(state *round.State, call *apiCall) (*round.Member, error) {
	member := state.FindMemberByKey(call.peer.MemberKey)
	if member == nil {
		return nil, protocol.NewRefusal(protocol.CodeUnauthenticated, "this key is not enrolled; join with an invitation from the operator")
	}
	if member.State == protocol.MemberRevoked {
		return member, protocol.NewRefusal(protocol.CodeRevoked, "the operator has revoked member %q", member.Name)
	}
	return member, nil
}

// checkRunAccess refuses a member's request whose path names a run that does not include it, or a restored run.
// The backup may predate versions and receipts that the member has seen.
func checkRunAccess(state *round.State, call *apiCall) error {
	switch run, err := state.FindRun(call.run); {
	case call.request.PathValue("run") == "" || err != nil: // The route's handler refuses an unknown id.
	case run.Ending == protocol.RunRestored:
		return protocol.NewRefusal(protocol.CodeNotFound, "run %s ended when the cluster was restored from a backup", run.ID)
	case !run.IncludesMember(call.member):
		return protocol.NewRefusal(protocol.CodeForbidden, "run %s does not include member %d", run.ID, call.member)
	}
	return nil
}

func (a *authorizer) observeRequest(request *http.Request, start time.Time, err error) {
	result := "ok"
	if err != nil {
		result = string(protocol.ConvertToRefusal(err).Code)
	}
	a.requestDurations.WithLabelValues(request.Pattern, result).Observe(time.Since(start).Seconds())
}

func newRequestDurations() *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Namespace: monitoring.Namespace, Name: "request_duration_seconds",
		Help:    "Duration of API requests, transfer and long polling included, by route and result (ok or a refusal code).",
		Buckets: []float64{0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 100},
	}, []string{"route", "result"})
}

// serveHandler adapts a handler that writes its own response.
func serveHandler(inner http.Handler) handler {
	return func(call *apiCall) (any, error) {
		inner.ServeHTTP(call.response, call.request)
		return nil, nil
	}
}

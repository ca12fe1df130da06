// Package protocol defines the messages and HTTP routes between members, operators and coordinators,
// and how each message is signed. It performs no I/O.
package protocol

import (
	"fmt"
	"strings"
	"time"
)

// Route is an HTTP method and path pattern in the syntax of http.ServeMux.
type Route string

// Routes for members. Operators may also use the GET routes.
const (
	RouteEnrol         Route = "POST /v1/enrolments"                              // EnrolmentRequest -> Enrolment
	RouteView          Route = "GET /v1/view"                                     // ?tag= waits for a change; ?readiness= -> View
	RouteRotateKey     Route = "POST /v1/key"                                     // KeyRotation
	RouteSubmitUpdate  Route = "POST /v1/runs/{run}/updates"                      // signed update -> Signed[Receipt]
	RouteEvaluation    Route = "POST /v1/runs/{run}/evaluations"                  // Evaluation
	RouteStateLoss     Route = "POST /v1/runs/{run}/state-losses"                 // StateLoss
	RouteWithdraw      Route = "POST /v1/runs/{run}/withdrawals"                  // Withdrawal
	RouteRejoin        Route = "DELETE /v1/runs/{run}/withdrawals"                // ends a temporary Withdrawal
	RouteSpecification Route = "GET /v1/runs/{run}/specification"                 // Specification
	RouteCoordinateMap Route = "GET /v1/runs/{run}/coordinate-map"                // bytes; supports Range
	RouteManifest      Route = "GET /v1/runs/{run}/versions/{version}/manifest"   // Signed[Manifest]; for a member, ExcerptResponse if it has updates
	RoutePlan          Route = "GET /v1/runs/{run}/versions/{version}/plan"       // ?from=&lease= -> DownloadPlan
	RouteDelta         Route = "GET /v1/runs/{run}/versions/{version}/delta"      // bytes; supports Range
	RouteCheckpoint    Route = "GET /v1/runs/{run}/versions/{version}/checkpoint" // bytes; supports Range
)

// Routes for the operator. Monitors may also read the status.
const (
	RouteStatus           Route = "GET /v1/operator/status"               // Status
	RouteAudit            Route = "GET /v1/operator/audit"                // ?after=&skip_lost -> []AuditRecord, empty at the end
	RouteGetBlob          Route = "GET /v1/operator/blobs/{digest}"       // bytes; supports Range
	RoutePutBlob          Route = "PUT /v1/operator/blobs/{digest}"       // stages a blob on one replica
	RouteCreateRun        Route = "POST /v1/operator/runs"                // RunRequest; same replica as its blobs
	RouteControlRun       Route = "POST /v1/operator/runs/{run}/control"  // RunControl
	RouteUpdateRun        Route = "POST /v1/operator/runs/{run}/settings" // RunUpdate
	RouteInvite           Route = "POST /v1/operator/invitations"         // []InvitationRequest; all or none
	RouteChangeMember     Route = "POST /v1/operator/member-changes"      // MemberChange
	RouteRenewLease       Route = "PUT /v1/operator/leases/{id}"          // the replica keeps the blobs that were retained at the first call
	RouteEndLease         Route = "DELETE /v1/operator/leases/{id}"
	RouteBackup           Route = "GET /v1/operator/backup"                // Backup
	RouteRestore          Route = "POST /v1/operator/restorations"         // Backup; same replica as its blobs
	RouteReplaceReplica   Route = "POST /v1/operator/replica-replacements" // ReplicaReplacement
	RouteOverrideRecovery Route = "POST /v1/operator/recovery-override"    // acts on the addressed replica
	RouteReplicaStatus    Route = "GET /v1/replica"                        // ReplicaReport; needs no quorum
	RouteHealth           Route = "GET /healthz"                           // the process serves requests
	RouteReadiness        Route = "GET /readyz"                            // the replica can serve linearizable reads
)

// Request headers.
const (
	// HeaderIdempotencyKey makes a retried operator command take effect once.
	HeaderIdempotencyKey = "Idempotency-Key"
	// HeaderHeartbeat asks for a "102 Processing" response every HeartbeatInterval until the final response, so
	// that the client can tell a slow request from a paused or unreachable replica.
	HeaderHeartbeat = "Sparsemerge-Heartbeat"
	// HeaderProtocol states the client's protocol level.
	HeaderProtocol = "Sparsemerge-Protocol"
)

// HeaderHeldSeconds accompanies a receipt. It is the upload's wait for its turn, and the time from its last byte to the decision.
const HeaderHeldSeconds = "Sparsemerge-Held-Seconds"

// HeartbeatInterval is the period of the responses that HeaderHeartbeat requests.
const HeartbeatInterval = 600 * time.Millisecond

// GetMethod returns the HTTP method of the route.
func (r Route) GetMethod() string {
	method, _, _ := strings.Cut(string(r), " ")
	return method
}

// FormatPath returns the path of the route with its wildcards replaced by values, in order.
func (r Route) FormatPath(values ...any) string {
	_, pattern, _ := strings.Cut(string(r), " ")
	segments := strings.Split(pattern, "/")
	for index, segment := range segments {
		if strings.HasPrefix(segment, "{") {
			segments[index], values = fmt.Sprint(values[0]), values[1:]
		}
	}
	return strings.Join(segments, "/")
}

// QuerySkipLost makes RouteAudit omit the records that every coordinator has lost, instead of refusing with CodeNotFound.
const QuerySkipLost = "skip_lost"

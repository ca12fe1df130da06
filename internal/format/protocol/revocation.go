package protocol

import (
	"crypto/x509"
	"maps"
	"strconv"
	"strings"
	"time"
)

// Routes of the revocation list.
const (
	RouteGetRevocations Route = "GET /v1/operator/revocations"  // returns Revocations
	RouteAddRevocations Route = "POST /v1/operator/revocations" // takes Revocations
)

const (
	// HeaderRevocations carries a coordinator's Revocations, as JSON, in its responses to nodes, operator and monitor.
	HeaderRevocations = "Sparsemerge-Revocations"
	// HeaderSignedRevocations carries those that the authority has signed, in the same responses and in the operator's requests.
	HeaderSignedRevocations = "Sparsemerge-Signed-Revocations"
	// EventCertificatesRevoked is the audit event of one entry of Revocations.
	EventCertificatesRevoked = "certificates_revoked"
)

// Revocations maps the common name of a node, the operator or the monitor to a cutoff. Every certificate with that
// name whose validity starts before the cutoff is revoked, including those that renewals have superseded.
// The map is never modified in place.
type Revocations map[string]time.Time

// IsCoordinatorName reports whether name is the common name of a coordinator's certificates.
func IsCoordinatorName(name string) bool { return strings.HasPrefix(name, "coordinator-") }

// IsRevoked reports whether a certificate of the cluster's authority is revoked.
func (r Revocations) IsRevoked(certificate *x509.Certificate) bool {
	return certificate.NotBefore.Before(r[certificate.Subject.CommonName])
}

// FormatTag returns a suffix for View.Tag that changes whenever r grows.
func (r Revocations) FormatTag() string {
	if len(r) == 0 {
		return ""
	}
	var cutoffSum int64
	for _, cutoff := range r {
		cutoffSum += cutoff.UnixMilli()
	}
	return "." + strconv.FormatInt(cutoffSum, 36)
}

// ComputeUnion returns the later cutoff of each name in r and other, and whether the result differs from r.
func (r Revocations) ComputeUnion(other Revocations) (union Revocations, isChanged bool) {
	union = Revocations{}
	maps.Copy(union, r)
	for name, cutoff := range other {
		if cutoff.After(union[name]) {
			union[name], isChanged = cutoff, true
		}
	}
	return union, isChanged
}

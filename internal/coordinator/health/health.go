// Package health derives warnings, each with its remedy, from the status of a cluster. It performs no I/O.
// `sparsemerge status` and the status page show the same warnings.
package health

import (
	"fmt"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
)

const (
	certificateWarningPeriod = 30 * 24 * time.Hour
	// laggingEntryCount is how far a replica's applied index may trail the highest commit index without a warning.
	laggingEntryCount = 5000
)

// Severity states how urgent a warning is.
type Severity string

// Severities.
const (
	SeverityWarning  Severity = "warning"  // training continues
	SeverityCritical Severity = "critical" // training has stopped or is about to
)

// Warning is one condition that needs the operator. Code is stable; Message names the next step.
type Warning struct {
	Code     string   `json:"code"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
}

// Report is a status with its warnings. Without a quorum, only Status.Replicas is set.
type Report struct {
	protocol.Status
	Time      time.Time `json:"time"`
	HasQuorum bool      `json:"has_quorum"`
	Warnings  []Warning `json:"warnings"`
}

// NewReport evaluates status at the given time.
func NewReport(status protocol.Status, hasQuorum bool, now time.Time) Report {
	report := Report{Status: status, Time: now, HasQuorum: hasQuorum, Warnings: []Warning{}}
	if !hasQuorum {
		report.addWarning("no_quorum", SeverityCritical, "no majority of the %d coordinators answers, so rounds have stopped; start the missing ones",
			len(status.Replicas))
	}
	var commitIndex uint64
	for _, replica := range status.Replicas {
		commitIndex = max(commitIndex, replica.CommitIndex)
	}
	for _, replica := range status.Replicas {
		report.checkReplica(replica, commitIndex)
	}
	for _, aggregator := range status.Aggregators {
		if !aggregator.Healthy {
			report.addWarning("aggregator_unhealthy", SeverityWarning, "aggregator %s is not in use (%s); restart it, unless it was removed", aggregator.Address, aggregator.Problem)
		}
	}
	report.checkMembers()
	return report
}

// CheckCertificate adds a warning if the certificate of holder expires soon.
func (r *Report) CheckCertificate(holder string, expiry time.Time) {
	remaining := expiry.Sub(r.Time)
	if expiry.IsZero() || remaining > certificateWarningPeriod {
		return
	}
	severity := SeverityWarning
	if remaining < certificateWarningPeriod/10 {
		severity = SeverityCritical
	}
	r.addWarning("certificate_expiring", severity, "the certificate of %s is valid until %s; run `sparsemerge cluster renew`",
		holder, expiry.Format(time.RFC3339))
}

// CheckAggregatorPresence adds a warning if the coordinators know no aggregator at address.
func (r *Report) CheckAggregatorPresence(address string) {
	if r.HasQuorum && !slices.ContainsFunc(r.Aggregators, func(status protocol.AggregatorStatus) bool { return status.Address == address }) {
		r.addWarning("aggregator_missing", SeverityWarning, "aggregator %s sends no heartbeat; start it, or run `sparsemerge cluster remove-aggregator`", address)
	}
}

func (r *Report) checkReplica(replica protocol.ReplicaStatus, commitIndex uint64) {
	switch {
	case replica.Error != "" && !r.HasQuorum: // A replacement needs a quorum.
		r.addWarning("replica_unreachable", SeverityWarning, "coordinator %d at %s does not answer; start it", replica.ID, replica.Address)
	case replica.Error != "":
		r.addWarning("replica_unreachable", SeverityWarning,
			"coordinator %d at %s does not answer; start it or, if it is lost for good, run `sparsemerge cluster replace-coordinator %d --address HOST:PORT`",
			replica.ID, replica.Address, replica.ID)
	case replica.DiskError != "":
		r.addWarning("replica_disk_error", SeverityCritical, "coordinator %d cannot write to its disk (%s); free space or replace the disk", replica.ID, replica.DiskError)
	case replica.Recovering && len(replica.AwaitedPeers) > 0:
		r.addWarning("replica_awaiting_peers", SeverityWarning,
			"coordinator %d cannot trust its disk until coordinators %v answer; start them or, if they are lost for good and this disk is current, "+
				"run `sparsemerge cluster override-recovery %d`", replica.ID, replica.AwaitedPeers, replica.ID)
	case replica.Recovering:
		r.addWarning("replica_recovering", SeverityWarning, "coordinator %d is catching up and does not vote yet; stop no other coordinator", replica.ID)
	case replica.AppliedIndex+laggingEntryCount < commitIndex:
		r.addWarning("replica_lagging", SeverityWarning, "coordinator %d is %d log entries behind; check its disk and network",
			replica.ID, commitIndex-replica.AppliedIndex)
	}
	r.CheckCertificate(fmt.Sprintf("coordinator %d", replica.ID), replica.CertificateExpiry)
}

func (r *Report) checkMembers() {
	expiredCount := 0
	for _, member := range r.Members {
		if member.State == protocol.MemberInvited && member.InvitationExpiry.Before(r.Time) {
			expiredCount++
		}
	}
	if expiredCount > 0 {
		r.addWarning("invitation_expired", SeverityWarning, "unused invitations have expired (%d); run `sparsemerge member invite NAME --reinvite`", expiredCount)
	}
	if count := CountMissingMembers(r.Status); count > 0 {
		r.addWarning("run_waiting", SeverityWarning, "the run waits for more active members (%d); see `sparsemerge member list`", count)
	}
}

// CountMissingMembers returns how many more active members the newest run waits for. It is 0 in the short time for
// which a run with enough members waits for the leader to open a round.
func CountMissingMembers(status protocol.Status) int {
	if len(status.Runs) == 0 || status.Runs[len(status.Runs)-1].State != protocol.RunWaiting {
		return 0
	}
	count := 1
	if run := status.Runs[len(status.Runs)-1]; run.Version == 0 {
		count = run.Settings.MinimumMembers
	}
	for _, member := range status.Members {
		if member.State == protocol.MemberActive {
			count--
		}
	}
	return max(0, count)
}

func (r *Report) addWarning(code string, severity Severity, format string, arguments ...any) {
	r.Warnings = append(r.Warnings, Warning{Code: code, Severity: severity, Message: fmt.Sprintf(format, arguments...)})
}

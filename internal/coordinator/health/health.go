// Package health derives warnings, each with its remedy, from the status of a cluster. It performs no I/O.
// `sparsemerge status` and the status page show the same warnings.
package health

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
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
	// Parts is Message without the backticks around its commands, which are at the odd indices.
	Parts []string `json:"parts"`
}

// Report is a status with its warnings. Without a quorum, only Status.Replicas is set.
type Report struct {
	protocol.Status
	Time      time.Time `json:"time"`
	HasQuorum bool      `json:"has_quorum"`
	Warnings  []Warning `json:"warnings"`
	// Evaluation is present once sparsemerge-evaluate has measured the selected run.
	Evaluation *CurveReport `json:"evaluation,omitempty"`
}

// Observation is what the operator knows about a cluster at one time.
type Observation struct {
	Status    protocol.Status
	HasQuorum bool
	Time      time.Time
	// PartitionedIDs are the replicas that have an Error in Status, but answer the operator.
	PartitionedIDs []uint64
	// AggregatorAddresses come from the cluster file. Coordinators know only the aggregators with recent heartbeats.
	AggregatorAddresses []string
	// OperatorCertificateExpiry is that of the certificate that has read the status. ClientRole is its role, by default the operator's.
	OperatorCertificateExpiry time.Time
	ClientRole                string
	// Curve is that of the selected run, unless reading it failed with CurveError.
	Curve      Curve
	CurveError error
}

// NewReport derives the warnings and the members' notes from observation.
func NewReport(observation Observation) Report {
	report := Report{Status: observation.Status, Time: observation.Time, HasQuorum: observation.HasQuorum, Warnings: []Warning{}}
	if !report.HasQuorum {
		report.addWarning("no_quorum", SeverityCritical, "no majority of the %d coordinators answers; start or restart those that are down or hung, "+
			"or check this machine's network. Rounds continue by themselves once a majority runs", len(report.Replicas))
	}
	var commitIndex uint64
	for _, replica := range report.Replicas {
		commitIndex = max(commitIndex, replica.CommitIndex)
	}
	for _, replica := range report.Replicas {
		report.checkReplica(replica, commitIndex, slices.Contains(observation.PartitionedIDs, replica.ID))
	}
	report.checkUpgrade()
	report.checkCertificate("the "+cmp.Or(observation.ClientRole, "operator"), observation.OperatorCertificateExpiry)
	if report.IsKeyRotationDue {
		report.addWarning("signing_key_exposed", SeverityWarning,
			"the signing key is from before a restore or the revocation of a coordinator; run `sparsemerge cluster rotate-key`")
	}
	if report.HasQuorum {
		report.checkAggregators(observation.AggregatorAddresses)
		report.checkStores()
		report.checkRun()
		report.Members = AnnotateMembers(report.Members, report.Time)
		report.checkMembers()
	}
	if err := observation.CurveError; err != nil {
		report.addWarning("evaluation_unreadable", SeverityWarning, "%s", escapeBackticks(err.Error()))
	} else if len(observation.Curve.Points) > 0 {
		run, _ := report.GetSelectedRun()
		report.Evaluation = new(observation.Curve.AssessTrendAt(run.TrainedSeconds))
	}
	return report
}

func (r *Report) checkCertificate(holder string, expiry time.Time) {
	remaining := expiry.Sub(r.Time)
	if expiry.IsZero() || remaining > certificateWarningPeriod {
		return
	}
	severity := SeverityWarning
	if remaining < certificateWarningPeriod/10 {
		severity = SeverityCritical
	}
	r.addWarning("certificate_expiring", severity, "the certificate of %s %s; run `sparsemerge cluster renew`", holder, describeExpiry(expiry, r.Time))
}

func describeExpiry(expiry, now time.Time) string {
	if expiry.Before(now) {
		return "expired at " + expiry.UTC().Format(time.RFC3339)
	}
	return "is valid until " + expiry.UTC().Format(time.RFC3339)
}

// checkAggregators reduces r.Aggregators to those in use or at one of addresses, and adds those that are missing.
func (r *Report) checkAggregators(addresses []string) {
	r.Aggregators = slices.DeleteFunc(slices.Clone(r.Aggregators), func(aggregator protocol.AggregatorStatus) bool {
		return !aggregator.Healthy && !slices.Contains(addresses, aggregator.Address)
	})
	for _, address := range addresses {
		index := slices.IndexFunc(r.Aggregators, func(aggregator protocol.AggregatorStatus) bool { return aggregator.Address == address })
		if index < 0 {
			r.Aggregators = append(r.Aggregators, protocol.AggregatorStatus{Address: address, Problem: "no heartbeat"})
			r.addWarning("aggregator_missing", SeverityWarning,
				"aggregator %s sends no heartbeat; start or restart it, or run `sparsemerge cluster remove-aggregator`%s", address, r.describeLostStore(address))
		} else if aggregator := r.Aggregators[index]; !aggregator.Healthy {
			r.addWarning("aggregator_unhealthy", SeverityWarning,
				"aggregator %s is not in use (%s); restart it, or run `sparsemerge cluster remove-aggregator`%s", address, escapeBackticks(aggregator.Problem), r.describeLostStore(address))
		} else if len(aggregator.MissingAt) > 0 {
			r.addWarning("aggregator_missing", SeverityWarning,
				"aggregator %s does not reach coordinators %v; check the firewalls and proxies between them", address, aggregator.MissingAt)
		}
	}
	for _, aggregator := range r.Aggregators {
		r.checkCertificate("aggregator "+aggregator.Address, aggregator.CertificateExpiry)
	}
}

// checkUpgrade warns while the coordinators run different releases. An upgraded one serves nothing until all are upgraded.
func (r *Report) checkUpgrade() {
	var upgradedIDs, earlierIDs []uint64
	severity := SeverityWarning
	for _, replica := range r.Replicas {
		switch {
		case replica.Error != "" || replica.Recovering: // An empty disk also has no upgraded state.
		case replica.AwaitsUpgrade:
			if upgradedIDs = append(upgradedIDs, replica.ID); replica.Role == "leader" {
				severity = SeverityCritical
			}
		default:
			earlierIDs = append(earlierIDs, replica.ID)
		}
	}
	if len(upgradedIDs) > 0 && len(earlierIDs) > 0 {
		r.addWarning("replica_awaiting_upgrade", severity,
			"the upgrade is unfinished: no round proceeds while one of the coordinators %v leads; upgrade and restart coordinators %v", upgradedIDs, earlierIDs)
	}
}

func (r *Report) checkReplica(replica protocol.ReplicaStatus, commitIndex uint64, isPartitioned bool) {
	successorIndex := slices.IndexFunc(r.Replicas, func(other protocol.ReplicaStatus) bool { return other.Replaces == replica.ID })
	switch {
	case replica.Error != "" && successorIndex >= 0:
		r.addWarning("replica_unreachable", SeverityWarning, "coordinator %d at %s does not answer; coordinator %d replaces it once that one has started and caught up",
			replica.ID, replica.Address, r.Replicas[successorIndex].ID)
	case strings.Contains(replica.Error, "is "+identity.ErrRevoked.Error()):
		r.addWarning("replica_unreachable", SeverityWarning, "coordinator %d at %s uses a revoked certificate; copy its new identity.pem from the cluster directory to its machine",
			replica.ID, replica.Address)
	case strings.Contains(replica.Error, x509.CertificateInvalidError{Reason: x509.Expired}.Error()):
		r.addWarning("replica_unreachable", SeverityWarning,
			"the certificate of coordinator %d at %s has expired; check the clocks, or run `sparsemerge cluster renew` and copy its new identity.pem", replica.ID, replica.Address)
	case isPartitioned || len(replica.UnreachableFrom) > 0:
		r.addWarning("replica_unreachable", SeverityWarning,
			"coordinator %d at %s is running, but another coordinator cannot reach it; check the firewalls and proxies between them, "+
				"and stop no coordinator until `sparsemerge cluster wait` succeeds", replica.ID, replica.Address)
	case replica.Error != "" && replica.Replaces != 0:
		r.addWarning("replica_unreachable", SeverityWarning,
			"the new coordinator %d at %s does not answer; install and start it or, if the address is wrong, "+
				"run `sparsemerge cluster replace-coordinator %d --address HOST:PORT`", replica.ID, replica.Address, replica.ID)
	case replica.Error != "" && !r.HasQuorum: // A replacement needs a quorum.
		r.addWarning("replica_unreachable", SeverityWarning, "coordinator %d at %s does not answer; restart it (kill its process first if it hangs)", replica.ID, replica.Address)
	case replica.Error != "":
		r.addWarning("replica_unreachable", SeverityWarning,
			"coordinator %d at %s does not answer; restart it (kill its process first if it hangs) or, if it is permanently lost, "+
				"run `sparsemerge cluster replace-coordinator %d --address HOST:PORT`", replica.ID, replica.Address, replica.ID)
	case replica.DiskError != "":
		r.addWarning("replica_disk_error", SeverityCritical, "coordinator %d cannot use its disk (%s); free space, raise its limits or replace the disk", replica.ID, escapeBackticks(replica.DiskError))
	case replica.Recovering && len(replica.AwaitedPeers) > 0:
		r.addWarning("replica_awaiting_peers", SeverityWarning,
			"coordinator %d cannot trust its disk until coordinators %v answer; start or restart them or, if they are permanently lost and this disk is current, "+
				"run `sparsemerge cluster override-recovery %d`", replica.ID, replica.AwaitedPeers, replica.ID)
	case replica.Recovering:
		r.addWarning("replica_recovering", SeverityWarning, "coordinator %d is catching up and does not vote yet; stop no other coordinator", replica.ID)
	case replica.IsAwaitingSigningKey:
		r.addWarning("replica_awaiting_signing_key", SeverityWarning,
			"coordinator %d lacks the signing key, so it can publish no version; if no other coordinator sends it, run `sparsemerge cluster rotate-key`", replica.ID)
	case replica.AppliedIndex+laggingEntryCount < commitIndex:
		r.addWarning("replica_lagging", SeverityWarning, "coordinator %d is %d log entries behind; check its disk and network",
			replica.ID, commitIndex-replica.AppliedIndex)
	}
	if len(replica.FailingSources) > 0 {
		r.addWarning("replica_transfers_failing", SeverityWarning,
			"blob transfers from coordinators %v to coordinator %d fail although their messages arrive; check the MTU, firewalls and proxies between them",
			replica.FailingSources, replica.ID)
	}
	if replica.MissingBlobCount > 0 {
		r.addWarning("replica_missing_blobs", SeverityWarning, "coordinator %d is fetching %d missing or damaged blobs from its peers; stop no other coordinator",
			replica.ID, replica.MissingBlobCount)
	}
	if replica.LostBlobCount > 0 {
		r.addWarning("replica_lost_blobs", SeverityWarning, "coordinator %d lacks %d blobs that no other coordinator has; its log names them. "+
			"Copy each from the blobs directory of a backup to the subdirectory of data/blobs that has its first character, and restart it", replica.ID, replica.LostBlobCount)
	}
	r.checkCertificate(fmt.Sprintf("coordinator %d", replica.ID), replica.CertificateExpiry)
}

// escapedBacktick stands for a backtick that does not delimit a command, in the arguments of addWarning.
const escapedBacktick = "\x00"

func escapeBackticks(text string) string {
	return strings.ReplaceAll(text, "`", escapedBacktick)
}

func (r *Report) addWarning(code string, severity Severity, format string, arguments ...any) {
	run, _ := r.GetSelectedRun()
	parts := strings.Split(SelectRunInCommands(fmt.Sprintf(format, arguments...), run.Experiment), "`")
	for index, part := range parts {
		parts[index] = strings.ReplaceAll(part, escapedBacktick, "`")
	}
	r.Warnings = append(r.Warnings, Warning{Code: code, Severity: severity, Message: strings.Join(parts, "`"), Parts: parts})
}

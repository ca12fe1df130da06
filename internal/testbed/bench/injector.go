package bench

import (
	"context"

	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/testbed/loadgen"
	"sparsemerge/internal/testbed/wan"
)

// FaultInjector controls the links, disks and processes of a local cluster. Package faults implements it, and is linked
// only into a binary with the build tag "faults". A Session calls the methods in this order.
type FaultInjector interface {
	// AttachCluster takes control of cluster before its nodes start, and returns the dialer of the simulated members.
	AttachCluster(cluster *localcluster.Cluster, options Options) (loadgen.DialFunc, error)
	AttachWorkload(workload *loadgen.Workload)
	// AttachAgent returns the data directory and the proxy URL with which the agent must be enrolled. host is nil
	// without an emulated network.
	AttachAgent(agent *localcluster.Process, host *wan.Host) (dataDirectory, proxy string, err error)
	// AttachTrainers receives one trainer for each call of AttachAgent, in the same order.
	AttachTrainers(trainers []*loadgen.Trainer) error
	// CountFaults returns the number of faults after which each has been injected once.
	CountFaults() int
	// RunSchedule injects faults until ctx ends, and returns with the last one healed.
	RunSchedule(ctx context.Context) error
	GetReport() FaultReport
	Close() error
}

// FaultReport summarizes the faults that have been healed.
type FaultReport struct {
	FaultCount int `json:"fault_count"`
	// FailoverMaxSeconds is the longest pause after the loss of one server. It is nil if no server was lost.
	FailoverMaxSeconds *float64                `json:"failover_max_seconds"`
	Faults             map[string]FaultOutcome `json:"faults,omitempty"`
	// FaultsUnavailable names the faults that this cluster or user cannot have, and why.
	FaultsUnavailable string `json:"faults_unavailable,omitempty"`
}

// FaultOutcome summarizes the injections of one kind of fault into one role.
type FaultOutcome struct {
	Count int `json:"count"`
	// PauseMaxSeconds is the longest pause in acknowledgements and publication from injection to recovery.
	PauseMaxSeconds float64 `json:"pause_max_seconds"`
	// LongestRoundToMedian is the longest round from injection to recovery, over the median of the healthy rounds.
	LongestRoundToMedian float64 `json:"longest_round_to_median"`
	// SavedBytesToHealthy is the lowest ratio of the saved bytes per second under the fault to those of the healthy rounds.
	SavedBytesToHealthy float64 `json:"saved_bytes_to_healthy"`
	// RoundSeconds has the rounds of the last injection.
	RoundSeconds []float64 `json:"round_seconds"`
}

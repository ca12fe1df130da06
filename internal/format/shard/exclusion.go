package shard

import "time"

// Exclusion keeps an aggregator that has returned wrong sums from the merges and the downloads.
type Exclusion struct {
	// FaultTime is the wall time at which the wrong session began, and EndTime that at which the exclusion ends.
	FaultTime time.Time `json:"fault_time"`
	EndTime   time.Time `json:"end_time"`
	// ValidityStart is that of the aggregator's newest certificate at FaultTime, in Unix seconds.
	ValidityStart int64  `json:"validity_start"`
	Reason        string `json:"reason"`
}

//go:build faults

package main

import (
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/faults"
)

const versionSuffix = "+faults"

func init() { faults.ObserveSyncs() }

func newFaultInjector() (bench.FaultInjector, error) {
	return new(faults.Injector), nil
}

//go:build faults

package main

import (
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/faults"
)

const versionSuffix = "+faults"

// newFaultInjector is the binary's only reference to package faults.
func newFaultInjector() (bench.FaultInjector, error) {
	return new(faults.Injector), nil
}

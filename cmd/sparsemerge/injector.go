//go:build !faults

package main

import (
	"errors"

	"sparsemerge/internal/testbed/bench"
)

const versionSuffix = ""

func newFaultInjector() (bench.FaultInjector, error) {
	return nil, errors.New("--faults needs a binary with fault injection; build one from the source with `make build-faults`")
}

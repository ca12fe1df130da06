package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"sparsemerge/internal/testbed/loadgen"
)

const (
	// A selected fault follows healthy rounds, which are its reference. The first of them settle and do not count.
	settlingRoundCount, referenceRoundCount = 1, 2
	// A selected degradation lasts for this many rounds: three to route around it, and two to show the result.
	degradedRoundCount = 5
)

// selectFaults returns the faults with the given names, which are "kind/role", or "kind" for all of its roles.
func selectFaults(faults []fault, names []string) (selected []fault, _ error) {
	for _, name := range names {
		matches := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.name != name && f.String() != name })
		if len(matches) == 0 {
			return nil, fmt.Errorf("fault %q is unknown, or needs another cluster, --step-seconds, root or an emulated network; available are %s", name, strings.Trim(fmt.Sprint(faults), "[]"))
		}
		selected = append(selected, matches...)
	}
	return selected, nil
}

// needsLoopDisks reports whether one of the named faults does. No names stand for all faults.
func needsLoopDisks(names []string) bool {
	return len(names) == 0 || slices.ContainsFunc(catalog, func(k kind) bool {
		return k.needsLoopDisk && slices.ContainsFunc(names, func(name string) bool { return strings.Split(name, "/")[0] == k.name })
	})
}

// measureReference waits for healthy rounds and returns them.
func (s *Schedule) measureReference(ctx context.Context) []loadgen.Round {
	version := s.load.GetProgress().Version + 1 + settlingRoundCount // The open round has seen the previous fault.
	s.load.WaitForVersion(ctx, version+referenceRoundCount)
	return s.load.ListRounds(version + 1)
}

// Package statistics summarizes the members' reports.
package statistics

import (
	"cmp"
	"slices"
)

// ComputeMedian sorts values and returns the lower median, or zero if there are none. Replicas call it, so its result
// must not change.
func ComputeMedian[Value cmp.Ordered](values []Value) (median Value) {
	if len(values) == 0 {
		return median
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

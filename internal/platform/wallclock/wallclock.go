// Package wallclock is the system's only source of calendar time. Certificates, invitations and audit timestamps
// use it; deadlines use monotonic time instead.
package wallclock

import "time"

// OffsetVariable names the environment variable, a Go duration such as -1h, that shifts the wall clock of a binary
// with the build tag "faults". Any other binary ignores it.
const OffsetVariable = "SPARSEMERGE_CLOCK_OFFSET"

// Now returns the current time in UTC, without a monotonic reading.
func Now() time.Time {
	return time.Now().Add(offset).UTC()
}

package identity

import "time"

// ClockOffsetVariable names the environment variable, a Go duration such as -1h, that shifts GetWallTime in a binary
// with the build tag "faults". Any other binary ignores it.
const ClockOffsetVariable = "SPARSEMERGE_CLOCK_OFFSET"

// GetWallTime returns the current time in UTC, without a monotonic reading. Certificates, invitations and audit
// timestamps use it; deadlines use monotonic time instead.
func GetWallTime() time.Time {
	return time.Now().Add(clockOffset).UTC()
}

// Package wallclock is the system's only source of calendar time. Certificates, invitations and audit timestamps
// use it; deadlines use monotonic time instead.
package wallclock

import (
	"fmt"
	"os"
	"time"
)

// OffsetVariable names the environment variable, a Go duration such as -1h, that shifts this process's wall clock.
// Fault tests set it to simulate a machine whose clock is wrong.
const OffsetVariable = "SPARSEMERGE_CLOCK_OFFSET"

var offset, errOffset = parseOffset(os.Getenv(OffsetVariable))

// Now returns the current time in UTC, without a monotonic reading.
func Now() time.Time {
	return time.Now().Add(offset).UTC()
}

// CheckOffset returns an error if OffsetVariable is set to an invalid duration.
func CheckOffset() error {
	return errOffset
}

func parseOffset(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", OffsetVariable, err)
	}
	return duration, nil
}

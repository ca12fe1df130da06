//go:build faults

package identity

import (
	"cmp"
	"log"
	"os"
	"time"
)

var clockOffset = readClockOffset()

func readClockOffset() time.Duration {
	duration, err := time.ParseDuration(cmp.Or(os.Getenv(ClockOffsetVariable), "0"))
	if err != nil {
		log.Fatalf("%s: %v", ClockOffsetVariable, err)
	}
	return duration
}

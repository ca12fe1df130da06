//go:build faults

package wallclock

import (
	"cmp"
	"log"
	"os"
	"time"
)

var offset = readOffset()

func readOffset() time.Duration {
	duration, err := time.ParseDuration(cmp.Or(os.Getenv(OffsetVariable), "0"))
	if err != nil {
		log.Fatalf("%s: %v", OffsetVariable, err)
	}
	return duration
}

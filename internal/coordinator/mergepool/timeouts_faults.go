//go:build faults

package mergepool

import (
	"log"
	"os"
	"time"
)

// timeoutVariable names the environment variable, a Go duration, that replaces the timeouts of a session. With a long one,
// a test can require that an aggregator merges its shards, however slowly, while it is live.
const timeoutVariable = "SPARSEMERGE_MERGE_TIMEOUT"

func init() {
	text := os.Getenv(timeoutVariable)
	if text == "" {
		return
	}
	timeout, err := time.ParseDuration(text)
	if err != nil {
		log.Fatalf("%s: %v", timeoutVariable, err)
	}
	defaultTimeouts = timeouts{silence: timeout, lag: timeout, loss: timeout, stall: timeout, liveness: defaultTimeouts.liveness}
}

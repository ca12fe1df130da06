package client

import (
	"context"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/wait"
)

// searchInterval separates two checks of an attempt's silence, and so two searches.
const searchInterval = 500 * time.Millisecond

// replicaFoundError ends a silent attempt, because the replica at address has answered within the first stall timeout.
type replicaFoundError struct{ address string }

func (e *replicaFoundError) Error() string {
	return "the coordinator sent nothing, while " + e.address + " answered another request"
}

// searchDuringSilence cancels the attempt of timer at address if it is silent while a replica serves this client. A slow
// link needs a stall timeout that has grown, but an outage makes it grow too, and only another request tells them apart.
func (c *Client) searchDuringSilence(ctx context.Context, address string, timer *stallTimer) {
	for wait.SleepForDuration(ctx, searchInterval) {
		if !timer.isSilentFor(c.getFirstStallTimeout()) {
			continue
		}
		// The calls of a client share one search, so it must outlast the first one's ctx.
		found, _, _ := c.searches.Do("", func() (any, error) { return c.findServingReplica(context.WithoutCancel(ctx), address), nil })
		if found, _ := found.(string); found != "" && ctx.Err() == nil && timer.isSilentFor(c.getFirstStallTimeout()) {
			timer.cancel(&replicaFoundError{address: found})
		}
	}
}

// findServingReplica returns a replica that answers a view request, which needs a quorum, or "". It tries silentAddress last.
func (c *Client) findServingReplica(ctx context.Context, silentAddress string) string {
	addresses, stallTimeout := c.GetCoordinators(), c.getFirstStallTimeout()
	nextIndex := slices.Index(addresses, silentAddress) + 1
	for _, address := range slices.Concat(addresses[nextIndex:], addresses[:nextIndex]) {
		probeContext, cancel := context.WithTimeout(ctx, 2*stallTimeout) // A replica with a hung disk sends heartbeats.
		// A replica does not count an idle member as in contact, so this request changes no readiness.
		err := c.callReplica(probeContext, address, stallTimeout, c.newViewRequest("", protocol.ReadinessIdle), ignoreContent)
		if cancel(); protocol.IsConclusive(err) {
			return address
		}
	}
	return ""
}

package coordinator

import (
	"context"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/platform/wait"
)

const (
	// gateSlack keeps the pipeline full as the round nears its quorum.
	gateSlack = 4
	// gateTimeout keeps uploads from queueing behind ones that are stuck.
	gateTimeout = time.Second
)

// quorumGate lets a replica replicate at one time only its share of the updates that the round still needs. In a burst,
// the others would cost three fsyncs each and then be stale. It affects only timing: the state machine still decides.
type quorumGate struct {
	mutex         sync.Mutex
	inFlightCount int
	// released notifies when an update leaves the gate.
	released wait.Broadcaster
}

// tryAcquirePosition takes a position if fewer than limit are taken, and otherwise returns a channel to wait on.
func (g *quorumGate) tryAcquirePosition(limit int) <-chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.inFlightCount < limit {
		g.inFlightCount++
		return nil
	}
	return g.released.GetChannel()
}

func (g *quorumGate) releasePosition() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.inFlightCount--
	g.released.NotifySubscribers()
}

// enterGate returns once the update may be replicated or its round has no slot for it.
func (c *coordinator) enterGate(ctx context.Context, save *round.Save) (leave func()) {
	replicaCount := max(1, len(c.node.GetStatus().Voters))
	timeout := time.After(gateTimeout)
	for {
		progress := c.machine.watchProgress()
		var neededCount int
		c.machine.readState(func(state *round.State) { neededCount = state.CountAvailableSlots(save.Run, save.Round, save.Member) })
		if neededCount == 0 {
			return func() {}
		}
		released := c.gate.tryAcquirePosition(neededCount/replicaCount + gateSlack)
		if released == nil {
			return c.gate.releasePosition
		}
		select {
		case <-released:
		case <-progress:
		case <-timeout:
			return func() {}
		case <-ctx.Done():
			return func() {}
		}
	}
}

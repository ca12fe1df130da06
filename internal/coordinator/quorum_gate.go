package coordinator

import (
	"context"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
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
	// released has a capacity of 1. It wakes one waiting update, which wakes the next if it passes. Waking all would make
	// the cost of a burst quadratic.
	released chan struct{}
}

// tryAcquirePosition takes a position if fewer than limit are taken.
func (g *quorumGate) tryAcquirePosition(limit int) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.inFlightCount >= limit {
		return false
	}
	g.inFlightCount++
	return true
}

func (g *quorumGate) releasePosition() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.inFlightCount--
	sendSignal(g.released)
}

// enterGate returns once the update may be replicated or its round has no slot for it.
func (c *coordinator) enterGate(ctx context.Context, save *round.Save) (leave func()) {
	replicaCount := max(1, len(c.node.GetStatus().Voters))
	timeout := time.After(gateTimeout)
	defer sendSignal(c.gate.released)
	for {
		progress := c.machine.watchProgress()
		var neededCount int
		c.machine.readState(func(state *round.State) { neededCount = state.CountAvailableSlots(save.Run, save.Round, save.Member) })
		if neededCount == 0 {
			return func() {}
		}
		if c.gate.tryAcquirePosition(neededCount/replicaCount + gateSlack) {
			return c.gate.releasePosition
		}
		select {
		case <-c.gate.released:
		case <-progress:
		case <-timeout:
			return func() {}
		case <-ctx.Done():
			return func() {}
		}
	}
}

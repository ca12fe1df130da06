package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	// maximumUnconfirmedBatches bounds the heartbeat rounds that reads cause at a time.
	maximumUnconfirmedBatches = 4
	readRetryTicks            = 10
	// readTimeoutTicks is how long reads wait for a replica that is behind.
	readTimeoutTicks = 60
)

// readBatch is the reads that share one ReadIndex.
type readBatch struct {
	requestIDs   []uint64
	context      []byte
	retryTick    int
	deadlineTick int
	index        uint64 // 0 until the leader has confirmed it
	// term is that of the confirmation. Raft confirms a single voter's read before it has committed an entry of its
	// term, when its commit index can still be too low after a restart. So the read also waits for such an entry.
	term uint64
}

type readState struct {
	waiting     []uint64
	batches     []*readBatch
	nextContext uint64
	// ready becomes true with the first applied ReadIndex after recovery.
	ready bool
}

// RequestReadIndex requests a linearizable barrier: its Result follows once the state machine has applied every command
// that was committed before this call.
func (c *Core) RequestReadIndex(requestID uint64) {
	if cause := c.explainUnavailability(); cause != "" {
		c.output.Results = append(c.output.Results, newFailure(requestID, cause))
		return
	}
	c.reads.waiting = append(c.reads.waiting, requestID)
}

func (c *Core) dispatchReads() {
	reads := &c.reads
	if c.leader == raft.None {
		return
	}
	unconfirmedCount := 0
	for _, batch := range reads.batches {
		if batch.index == 0 {
			unconfirmedCount++
		}
	}
	needsBarrier := !reads.ready && c.recovery == nil && len(reads.batches) == 0
	if needsBarrier || len(reads.waiting) > 0 && unconfirmedCount < maximumUnconfirmedBatches {
		reads.nextContext++
		reads.batches = append(reads.batches, &readBatch{
			requestIDs:   reads.waiting,
			context:      binary.LittleEndian.AppendUint64(nil, reads.nextContext),
			deadlineTick: c.tickCount + readTimeoutTicks,
		})
		reads.waiting = nil
	}
	for _, batch := range reads.batches {
		if batch.index == 0 && c.tickCount >= batch.retryTick {
			batch.retryTick = c.tickCount + readRetryTicks
			c.node.ReadIndex(batch.context)
		}
	}
}

func (c *Core) receiveReadStates(states []raft.ReadState) {
	for _, state := range states {
		for _, batch := range c.reads.batches {
			if batch.index == 0 && bytes.Equal(batch.context, state.RequestCtx) {
				batch.index, batch.term = state.Index, c.term
			}
		}
	}
	c.completeReads()
}

func (c *Core) completeReads() {
	if c.recovery != nil {
		return
	}
	c.reads.batches = slices.DeleteFunc(c.reads.batches, func(batch *readBatch) bool {
		if batch.index == 0 || batch.index > c.applied.position.Index || batch.term > c.applied.position.Term {
			return false
		}
		c.reads.ready = true
		for _, requestID := range batch.requestIDs {
			c.output.Results = append(c.output.Results, Result{RequestID: requestID})
		}
		return true
	})
}

// retryReads sends the unconfirmed reads to a new leader without delay.
func (c *Core) retryReads() {
	for _, batch := range c.reads.batches {
		batch.retryTick = 0
	}
}

func (c *Core) tickReads() {
	cause := c.explainUnavailability()
	var failedIDs []uint64
	if cause != "" {
		failedIDs, c.reads.waiting = c.reads.waiting, nil
	}
	c.reads.batches = slices.DeleteFunc(c.reads.batches, func(batch *readBatch) bool {
		if cause == "" && c.tickCount < batch.deadlineTick {
			return false
		}
		failedIDs = append(failedIDs, batch.requestIDs...)
		return true
	})
	for _, requestID := range failedIDs {
		c.output.Results = append(c.output.Results, newFailure(requestID, cmp.Or(cause, "it did not catch up with the leader in time")))
	}
}

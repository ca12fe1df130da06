package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// healthTicks is the interval between Health messages.
	healthTicks = 5
	// blobFailureTicks is how long a replica reports a disk error after it failed to store, read or repair a blob.
	blobFailureTicks = 100

	// A leader transfers its leadership if its write latency exceeds slowDiskFactor times a follower's plus slowDiskMargin.
	slowDiskFactor = 4
	slowDiskMargin = 30 * time.Millisecond
	// A proposal or a write that has waited for slowWriteThreshold makes the replicas measure their disks.
	slowWriteThreshold = 250 * time.Millisecond
	// hungDuration is the age from which one unfinished write counts as the leader's write latency.
	hungDuration = 1500 * time.Millisecond
	// hungBlobDuration is the same for an operation on a blob, which is larger and competes with others.
	hungBlobDuration = 3 * time.Second
	// diskTimeout is the age from which an unfinished operation is a disk error.
	diskTimeout = 10 * time.Second
)

// Health is what every replica tells the others periodically.
type Health struct {
	// Eligible reports that the replica has caught up and can write to its disk.
	Eligible bool
	// Isolated reports that the replica hears no majority, so that it does not lead.
	Isolated bool
	// ReceiverIsSilent reports that the replica has not heard the receiver for an election timeout.
	ReceiverIsSilent bool
	// ReceiverIsFailingSource reports that blob transfers from the receiver to the replica fail.
	ReceiverIsFailingSource bool
	// LacksBlobQuorum reports that the replica exchanges blobs with no majority, so that it should not lead.
	LacksBlobQuorum bool
	// WriteLatency is the greater of the median and the last of the recent log writes.
	WriteLatency time.Duration
	// WriteAge is how long the oldest log write or blob operation in progress has taken so far.
	WriteAge time.Duration
	// HoldingSnapshot reports that the replica is fetching the blobs of a snapshot.
	HoldingSnapshot bool
	// HasLostBlobs reports that the log refers to a blob that no member has.
	HasLostBlobs bool
}

// getDiskError returns the reason why this replica should not lead, or nil.
func (c *Core) getDiskError() error {
	if c.storage.failure == nil && c.isDiskHung() {
		return fmt.Errorf("a file operation has not returned for %v", diskTimeout)
	}
	return c.getDiskFailure()
}

// getDiskFailure returns the recent error of a file operation, or nil. It is nil for a disk that only hangs.
func (c *Core) getDiskFailure() error {
	switch {
	case c.storage.failure != nil:
		return c.storage.failure
	case c.tickCount < c.election.blobFailureTick+blobFailureTicks:
		return c.election.blobFailure
	default:
		return nil
	}
}

func (c *Core) isDiskHung() bool {
	return max(c.getWriteAge(), c.getBlobOperationAge()) >= diskTimeout
}

// tickDiskHealth observes the blob store, so that its failures count whichever caller met them.
func (c *Core) tickDiskHealth() {
	election := &c.election
	operation, err := c.config.Blobs.PollHealth()
	if operation != election.blobOperation {
		election.blobOperation, election.blobOperationTick = operation, c.tickCount
	}
	if err != nil {
		election.blobFailure, election.blobFailureTick = err, c.tickCount
	}
	if c.getDiskError() == nil {
		election.healthyTick = c.tickCount
	}
}

func (c *Core) getBlobOperationAge() time.Duration {
	if c.election.blobOperation == 0 {
		return 0
	}
	return c.getDurationSince(c.election.blobOperationTick)
}

func (c *Core) getDurationSince(tick int) time.Duration {
	return time.Duration(c.tickCount-tick) * TickInterval
}

func (c *Core) getWriteAge() time.Duration {
	if c.storage.current == nil {
		return 0
	}
	return c.getDurationSince(c.storage.current.startTick)
}

// measureDisk starts an empty log write unless one is in progress.
func (c *Core) measureDisk() {
	c.storage.next.required = c.storage.next.required || c.storage.current == nil
}

func (c *Core) broadcastHealth() {
	health := Health{
		Eligible: c.recovery == nil && c.getDiskError() == nil, Isolated: c.isIsolated(),
		WriteAge: max(c.getWriteAge(), c.getBlobOperationAge()), HoldingSnapshot: c.isHoldingSnapshot() && !c.isDiskHung(),
		HasLostBlobs: c.repairs.lostCount > 0, LacksBlobQuorum: !c.hasBlobQuorum(),
	}
	if latencies := c.storage.latencies; len(latencies) > 0 {
		health.WriteLatency = max(slices.Sorted(slices.Values(latencies))[len(latencies)/2], latencies[len(latencies)-1])
	}
	for _, id := range c.listPeers() {
		health.ReceiverIsSilent, health.ReceiverIsFailingSource = c.isSilent(id), c.config.IsFailingSource(id)
		c.sendMessage(id, Message{Health: new(health)})
	}
}

func (c *Core) receiveHealth(from uint64, health Health) {
	c.election.health[from] = health
	if transfer := c.holding.transfers[from]; transfer != nil && health.HoldingSnapshot {
		transfer.deadlineTick = c.tickCount + snapshotTimeoutTicks
	}
	if from != c.leader {
		return
	}
	if health.WriteAge >= slowWriteThreshold {
		c.measureDisk() // a stall of a disk that the replicas share must not look like the leader's own
	}
	if health.Isolated {
		c.election.countdown = c.getCampaignStagger()
		_ = c.node.ForgetLeader() // never fails
	}
}

// checkLeaderDisk transfers the leadership if the leader's disk is full, hung or much slower than a
// follower's, because every command waits for the leader's copy of its blobs.
func (c *Core) checkLeaderDisk() {
	if held := c.requests.held; len(held) > 0 && c.tickCount%healthTicks == 0 && c.getDurationSince(held[0].startTick) >= slowWriteThreshold {
		c.measureDisk()
	}
	var latency time.Duration
	if len(c.storage.latencies) == latencySampleCount {
		latency = slices.Min(c.storage.latencies)
	}
	if age := c.getWriteAge(); age >= hungDuration {
		latency = max(latency, age)
	}
	if age := c.getBlobOperationAge(); age >= hungBlobDuration {
		latency = max(latency, age)
	}
	diskError := c.getDiskFailure() // A hung disk counts only by its latency, because the followers may share the stall.
	if diskError == nil && latency < slowDiskMargin {
		return
	}
	if diskError != nil && !c.canPeersCommit() {
		return // A successor would serve no read before its first commit, whereas this leader still confirms reads.
	}
	successor := c.selectSuccessor()
	if successor == raft.None || c.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	health := c.election.health[successor]
	if diskError != nil || latency > slowDiskFactor*max(health.WriteLatency, health.WriteAge)+slowDiskMargin {
		c.config.Logger.Warn("transferring the leadership because the disk is slow or failing",
			"successor", successor, "write_latency", latency, "error", diskError)
		c.storage.latencies = nil
		c.node.TransferLeader(successor)
	}
}

// canPeersCommit reports whether a majority of the voters may store entries without this replica. A silent peer counts,
// because another one may reach it.
func (c *Core) canPeersCommit() bool {
	voters, peerCount := c.applied.membership.Voters, 0
	for _, id := range voters {
		if id != c.config.ID && (c.election.health[id].Eligible || c.isSilent(id)) {
			peerCount++
		}
	}
	return peerCount > len(voters)/2
}

// selectSuccessor returns the eligible follower with the longest log among those that hear this replica, or raft.None.
func (c *Core) selectSuccessor() (successor uint64) {
	var bestMatch uint64
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if health := c.election.health[id]; health.Eligible && !health.ReceiverIsSilent && !health.LacksBlobQuorum && slices.Contains(c.applied.membership.Voters, id) &&
			c.tickCount-c.election.contactTicks[id] <= 2*healthTicks && progress.Match > bestMatch {
			successor, bestMatch = id, progress.Match
		}
	})
	return successor
}

// TransferLeadership starts to transfer the leadership to the best follower, if this replica is the leader.
func (c *Core) TransferLeadership() {
	if c.role != raft.StateLeader || c.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	if successor := c.selectSuccessor(); successor != raft.None {
		c.node.TransferLeader(successor)
	}
}

package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"sparsemerge/internal/format/digest"
)

const (
	// healthTicks is the interval between Health messages.
	healthTicks = 5
	// blobFailureTicks is how long a replica reports a disk error after it failed to store, read or repair a blob.
	blobFailureTicks = 100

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
	// HoldingSnapshot reports that the replica is fetching the blobs of a snapshot.
	HoldingSnapshot bool
	// HasLostBlobs reports that the log refers to a blob that no member has.
	HasLostBlobs bool
	// IsLowOnSpace is as in Config.
	IsLowOnSpace bool
	// RefusedBlob, unless zero, is a blob of the leader's entries that the disk has refused within blobFailureTicks.
	RefusedBlob digest.Digest
	// ExtraTimeout is as in Status.
	ExtraTimeout time.Duration
	// Measurement is the latest one of the replica. The followers repeat that of the leader.
	Measurement Measurement
}

// getDiskError returns the reason why this replica should not lead, or nil.
func (c *Core) getDiskError() error {
	switch {
	case c.storage.failure != nil:
		return c.storage.failure
	case c.isDiskHung():
		return fmt.Errorf("a file operation has not returned for %v", diskTimeout)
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

func (c *Core) broadcastHealth() {
	health := Health{
		Eligible: c.recovery == nil && c.getDiskError() == nil, Isolated: c.isIsolated(), ExtraTimeout: c.getExtraTimeout(),
		HoldingSnapshot: c.isHoldingSnapshot() && !c.isDiskHung(), HasLostBlobs: c.repairs.lostCount > 0, Measurement: c.measurement.Measurement,
		IsLowOnSpace: c.config.IsLowOnSpace(), RefusedBlob: c.getRefusedBlob(),
	}
	for _, id := range c.listPeers() {
		health.ReceiverIsSilent = c.isSilent(id)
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
	if c.measurement.Tolerance = health.Measurement.Tolerance; health.Measurement.ID != c.measurement.ID && health.Measurement.ID != 0 {
		c.startMeasurement(health.Measurement)
	}
	if health.Isolated {
		c.election.countdown = c.getCampaignStagger()
		_ = c.node.ForgetLeader() // never fails
	}
}

// selectSuccessor returns the fastest of the eligible followers that hear this replica and that isSelected accepts, or raft.None.
// A longer log decides between equally fast ones.
func (c *Core) selectSuccessor(isSelected func(id uint64) bool) (successor uint64) {
	var bestDuration time.Duration
	var bestMatch uint64
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		health := c.election.health[id]
		if !health.Eligible || health.ReceiverIsSilent || !isSelected(id) || progress.Match == 0 ||
			!slices.Contains(c.applied.membership.Voters, id) || c.tickCount-c.election.contactTicks[id] > 2*healthTicks {
			return
		}
		duration := measurementTimeout
		if health.Measurement.isFinished() {
			duration = health.Measurement.getLongestDuration().Truncate(slowMargin)
		}
		if successor == raft.None || cmp.Or(cmp.Compare(duration, bestDuration), cmp.Compare(bestMatch, progress.Match)) < 0 {
			successor, bestDuration, bestMatch = id, duration, progress.Match
		}
	})
	return successor
}

// TransferLeadership starts to transfer the leadership to the best follower, if this replica is the leader.
// If successors is not empty, only those followers are considered.
func (c *Core) TransferLeadership(successors []uint64) {
	if c.role != raft.StateLeader || c.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	isSelected := func(id uint64) bool { return len(successors) == 0 || slices.Contains(successors, id) }
	if successor := c.selectSuccessor(isSelected); successor != raft.None {
		c.measurement.resignationTick = c.tickCount
		c.node.TransferLeader(successor)
	}
}

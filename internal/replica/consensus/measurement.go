package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// The leader regularly has every replica time the same sample of a leader's work. It gives up its role once it has lost
// too much time against a follower. Work that fails is repeated, so a full, hung or slow disk, a lack of descriptors, a
// failing or slow link and a slow processor differ only in how long it takes. See journal/slow-servers.md.
const (
	// A measurement starts measurementTicks after the last one, if the log has grown.
	measurementTicks = 80
	// It starts earlier, but at most every urgentMeasurementTicks, once a write or a proposal has waited for slowWaitTicks.
	urgentMeasurementTicks = 10
	slowWaitTicks          = 5
	// measurementTimeout ends a measurement that the leader does not finish.
	measurementTimeout = 10 * time.Second

	// The sample is a sixteenth of the blobs that the log has gained since the last measurement with any, within these limits.
	// It at most doubles, so that it does not follow a checkpoint.
	minimumSampleSize, maximumSampleSize = 32 << 10, 1 << 20

	// A share of a step exceeds slowFactor times the follower's duration plus slowMargin. The leader loses that share of the measurement's time.
	slowFactor = 2
	slowMargin = 100 * time.Millisecond
	// initialTolerance is the lost time that ends a leadership. That doubles the tolerance, so a slowness that follows the
	// role causes few elections. It halves after toleranceDecayTicks without lost time.
	initialTolerance    = 1500 * time.Millisecond
	toleranceDecayTicks = 400
)

// Step is one part of a Measurement.
type Step int

// The steps run concurrently.
const (
	// StepProcessor lasts until the process has received a fixed amount of CPU time.
	StepProcessor Step = iota
	// StepDisk writes and syncs the sample.
	StepDisk
	// StepLinks exchanges the sample with enough voters for a majority, each of which must be able to write.
	StepLinks
	StepCount
)

// Measurement asks the driver to cancel the previous one, and to report each Step to CompleteStep once it has succeeded.
type Measurement struct {
	ID         uint64
	SampleSize int64
	// Durations is 0 for each step that has not finished.
	Durations [StepCount]time.Duration
	// Tolerance passes from leader to leader.
	Tolerance time.Duration
}

func (m Measurement) isFinished() bool {
	return !slices.Contains(m.Durations[:], 0)
}

func (m Measurement) getLongestDuration() time.Duration {
	return slices.Max(m.Durations[:])
}

type measurementState struct {
	Measurement
	startTick int
	// lossLimit is the time that the leader's links may lose in this measurement alone. It grows from a third of the tolerance
	// with the sample, because a successor repeats the work on the blobs.
	lossLimit time.Duration
	// A follower ignores deposedLeader until deposalEndTick, because of the measurement deposalID.
	deposedLeader, deposalID uint64
	deposalEndTick           int

	// The other fields apply to the leader.
	isRunning  bool
	endTick    int
	startIndex uint64
	// lostTime is the sum over the consecutive measurements that lost time. The last of them ended at lossTick.
	lostTime time.Duration
	lossTick int
	// resignationTick is when this replica last began to give up its role, or 0.
	resignationTick int
	// commitIndex has been the commit index, or the log has been committed, since commitTick.
	commitIndex uint64
	commitTick  int
}

func (c *Core) startMeasurement(started Measurement) {
	started.Durations = [StepCount]time.Duration{}
	c.measurement.Measurement, c.measurement.startTick, c.output.Measurement = started, c.tickCount, &started
	c.measurement.lossLimit = started.Tolerance/3 + started.Tolerance*time.Duration(started.SampleSize)/maximumSampleSize
}

// CompleteStep reports that a step of the Measurement with the given id has taken duration.
func (c *Core) CompleteStep(id uint64, step Step, duration time.Duration) {
	if own := &c.measurement; id == own.ID {
		if own.Durations[step] = max(duration, 1); own.isFinished() {
			c.broadcastHealth()
		}
	}
}

// resetMeasurements follows a change of the leader.
func (c *Core) resetMeasurements() {
	own := &c.measurement
	own.isRunning, own.lostTime = false, 0
	own.endTick, own.lossTick, own.commitTick = c.tickCount, c.tickCount, c.tickCount
	if c.role == raft.StateLeader {
		own.resignationTick = 0
	}
}

// tickMeasurement runs on the leader.
func (c *Core) tickMeasurement() {
	own, status := &c.measurement, c.node.BasicStatus()
	if commitIndex := status.GetCommit(); commitIndex != own.commitIndex || commitIndex == c.storage.lastIndex {
		own.commitIndex, own.commitTick = commitIndex, c.tickCount
	}
	switch {
	case own.resignationTick != 0 && c.tickCount-own.resignationTick >= electionTicks: // The transfer needs the blobs of the uncommitted entries.
		c.stepDown()
	case status.LeadTransferee != raft.None || own.resignationTick != 0:
	case own.isRunning:
		c.judgeMeasurement()
	case c.isMeasurementDue():
		if c.tickCount-own.lossTick >= toleranceDecayTicks {
			own.Tolerance, own.lossTick = own.Tolerance/2, c.tickCount
		}
		var blobBytes int64
		for _, name := range listEntryBlobs(c.config.Disk.listEntriesAfter(own.startIndex)) {
			blobBytes += c.config.Blobs.GetSize(name)
		}
		own.isRunning, own.startIndex = true, c.storage.lastIndex
		c.startMeasurement(Measurement{
			ID:         uint64(c.tickCount) + c.term<<32,
			SampleSize: max(min(cmp.Or(blobBytes/16, own.SampleSize), 2*own.SampleSize, maximumSampleSize), minimumSampleSize), Tolerance: max(own.Tolerance, initialTolerance),
		})
		c.broadcastHealth()
	}
}

func (c *Core) isMeasurementDue() bool {
	own := &c.measurement
	waitStartTick := own.commitTick
	if held := c.requests.held; len(held) > 0 {
		waitStartTick = min(waitStartTick, held[0].startTick)
	}
	if c.storage.current != nil {
		waitStartTick = min(waitStartTick, c.storage.current.startTick)
	}
	isUrgent := c.tickCount-waitStartTick >= slowWaitTicks || c.getDiskError() != nil
	// An overloaded cluster is urgent all the time, and must not spend its time on measurements.
	pauseTicks := min(max(urgentMeasurementTicks, 2*int(own.getLongestDuration()/TickInterval)), measurementTicks)
	return len(c.applied.membership.Voters) > 1 && (own.lostTime > 0 || isUrgent && c.tickCount-own.endTick >= pauseTicks ||
		c.storage.lastIndex != own.startIndex && c.tickCount-own.endTick >= measurementTicks)
}

// judgeMeasurement compares the leader with the fastest follower that has finished. An unfinished step counts with its age.
func (c *Core) judgeMeasurement() {
	own, age := &c.measurement, c.getDurationSince(c.measurement.startTick)
	successor := c.selectSuccessor(func(id uint64) bool {
		other := c.election.health[id].Measurement
		return other.ID == own.ID && other.isFinished()
	})
	var lostTime, totalDifference time.Duration
	for step, followerDuration := range c.election.health[successor].Measurement.Durations {
		duration := own.Durations[step]
		if duration == 0 {
			duration = age
		}
		if Step(step) == StepLinks { // The other follower is late too, so the successor's links are no better.
			followerDuration += c.election.health[successor].ExtraTimeout
		}
		excessShare := 1 - float64(slowFactor*followerDuration+slowMargin)/float64(max(duration, 1))
		lostTime, totalDifference = max(lostTime, time.Duration(excessShare*float64(max(age, duration)))), totalDifference+duration-followerDuration
	}
	if successor == raft.None || totalDifference < 0 {
		lostTime = 0
	}
	switch diskError := c.getDiskError(); {
	case successor != raft.None && (own.lostTime+lostTime > own.Tolerance || diskError != nil):
		c.config.Logger.Warn("transferring the leadership to a faster replica", "successor", successor, "disk_error", diskError,
			"processor_disk_links", own.Durations, "successor_processor_disk_links", c.election.health[successor].Measurement.Durations)
		own.Tolerance, own.resignationTick = 2*own.Tolerance, c.tickCount
		c.broadcastHealth()
		c.node.TransferLeader(successor)
	case age >= measurementTimeout || own.isFinished() && (successor != raft.None || age >= own.getLongestDuration()+time.Second):
		if own.isRunning, own.endTick = false, c.tickCount; lostTime > 0 {
			own.lostTime, own.lossTick = own.lostTime+lostTime, c.tickCount
		} else {
			own.lostTime = 0
		}
	}
}

// judgeLeaderLinks runs on a follower. A transfer would have to cross the leader's slow link, so the follower ignores that
// leader as if it were silent. An election follows only if a majority does the same.
func (c *Core) judgeLeaderLinks() {
	own, reported := &c.measurement, c.election.health[c.leader].Measurement
	lostTime := c.getDurationSince(own.startTick) - slowFactor*(own.Durations[StepLinks]+c.getExtraTimeout()) - slowMargin
	if c.leader == raft.None || own.ID>>32 != c.term || own.ID == own.deposalID || !own.isFinished() || reported.Durations[StepLinks] != 0 || lostTime <= own.lossLimit {
		return
	}
	c.config.Logger.Warn("ignoring the leader, whose links are slow", "leader", c.leader, "lost_seconds", lostTime.Seconds())
	own.deposedLeader, own.deposalID, own.deposalEndTick, own.Tolerance = c.leader, own.ID, c.tickCount+3*electionTicks/2, 2*own.Tolerance
	c.election.countdown = c.getCampaignStagger()
	_ = c.node.ForgetLeader() // never fails
}

// isDeposed reports whether the follower ignores the leadership of peer.
func (c *Core) isDeposed(peer uint64) bool {
	own := &c.measurement
	return peer == own.deposedLeader && c.tickCount < own.deposalEndTick && own.deposalID>>32 == c.term
}

// hasRecentlyResigned makes a slow replica campaign later than the others.
func (c *Core) hasRecentlyResigned() bool {
	return c.measurement.resignationTick != 0 && c.tickCount-c.measurement.resignationTick < toleranceDecayTicks
}

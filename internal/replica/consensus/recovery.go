package consensus

import (
	"errors"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// bootstrapIndex is the index and the term of the snapshot that holds the initial voters.
	bootstrapIndex = 1
	// probeRoundCount is 2 because a leader sends entries before its own fsync. It can commit one with this
	// replica's earlier acknowledgement after another follower has reported, then crash and report without it.
	// That commit precedes the end of the first round, so the follower's second report includes the entry.
	probeRoundCount = 2
	// overrideTicks is how long a probe round waits for reports after an override.
	overrideTicks = 20
)

// ErrNotRecovering reports an override on a replica that is not recovering.
var ErrNotRecovering = errors.New("the replica is not recovering, so there is nothing to override")

// Probe asks a replica for a Report.
type Probe struct {
	Nonce uint64
}

// Report describes a replica's durable state at some time after the Probe with the same Nonce was sent.
type Report struct {
	Nonce      uint64
	Term       uint64
	Position   Position
	Membership Membership
	// LastChangeIndex is the index of the last configuration change in the log, applied or not.
	LastChangeIndex uint64
}

// recoveryState exists from a start without a valid runtime marker until the log has caught up. The disk may
// be old or empty, so the replica may have voted and acknowledged entries that it no longer knows of.
type recoveryState struct {
	// The current probe round. roundIndex equals probeRoundCount once probing is complete.
	roundIndex int
	nonce      uint64
	reported   map[uint64]bool
	// deadlineTick, unless 0, is when the round ends with the reports that it has.
	deadlineTick int

	// The maxima over all reports.
	term       uint64
	floor      Position
	floorPeer  uint64
	membership Membership
	// lastChangeIndex beyond membership.Index means that the learner may have become a voter.
	lastChangeIndex uint64
}

// forbids reports whether message could elect a leader that lacks an entry which this replica once acknowledged.
func (r *recoveryState) forbids(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return r.roundIndex < probeRoundCount || Position{Term: message.GetLogTerm(), Index: message.GetIndex()}.isBehind(r.floor)
	default:
		return message.GetType() == raftpb.MsgTimeoutNow
	}
}

func (c *Core) startRecovery() {
	c.config.Logger.Info("recovering: no runtime marker confirms that the log is current")
	c.recovery = &recoveryState{membership: c.applied.membership, lastChangeIndex: c.applied.lastChangeIndex}
	c.startProbeRound()
}

func (c *Core) startProbeRound() {
	c.recovery.nonce, c.recovery.reported = c.config.Random.Uint64(), make(map[uint64]bool)
	c.sendProbes()
}

func (c *Core) sendProbes() {
	for _, id := range c.listPeers() {
		c.send(id, Message{Probe: &Probe{Nonce: c.recovery.nonce}})
	}
}

// answerProbe reports after the queued writes, because the leader may already have sent their entries.
// A follower that cannot write reports at once: it has acknowledged only what is on its disk.
func (c *Core) answerProbe(from uint64, probe Probe) {
	report := func() {
		c.send(from, Message{Report: &Report{
			Nonce: probe.Nonce, Term: c.storage.hardState.GetTerm(), Position: c.config.Disk.getPosition(),
			Membership: c.applied.membership, LastChangeIndex: c.applied.lastChangeIndex,
		}})
	}
	if c.node != nil {
		c.drainReady()
	}
	if c.storage.failure == nil {
		c.storage.next.callbacks = append(c.storage.next.callbacks, report)
	} else if c.role != raft.StateLeader {
		report()
	}
}

func (c *Core) receiveReport(from uint64, report *Report) {
	recovery := c.recovery
	if recovery == nil || recovery.roundIndex == probeRoundCount || report.Nonce != recovery.nonce {
		return
	}
	recovery.reported[from] = true
	recovery.term = max(recovery.term, report.Term)
	recovery.lastChangeIndex = max(recovery.lastChangeIndex, report.LastChangeIndex)
	if recovery.floor.isBehind(report.Position) {
		recovery.floor, recovery.floorPeer = report.Position, from
	}
	if report.Membership.Index > recovery.membership.Index {
		recovery.membership = report.Membership
		c.addAddresses(report.Membership.Addresses)
	}
	if c.isKnownMember() && len(c.listAwaitedPeers()) == 0 {
		c.finishProbeRound()
	}
}

// isKnownMember is false for a new replica that the operator has not added yet, and for a replaced one.
func (c *Core) isKnownMember() bool {
	if membership := c.recovery.membership; membership.Index > 0 {
		_, isMember := membership.Addresses[c.config.ID]
		return isMember
	}
	return !c.config.Join
}

// listAwaitedPeers returns the replicas without which recovery cannot continue. It follows the newest
// membership that any replica has reported, because the one on an old disk may be obsolete.
func (c *Core) listAwaitedPeers() []uint64 {
	recovery, membership := c.recovery, c.recovery.membership
	if recovery.roundIndex == probeRoundCount {
		return []uint64{recovery.floorPeer}
	}
	required := slices.Concat(membership.Voters, membership.OutgoingVoters)
	switch {
	case membership.Index == 0:
		required = slices.Collect(maps.Keys(c.config.Peers))
	case membership.Replacement == nil:
	case membership.Replacement.NewID == c.config.ID:
		// Every quorum that ever counted this replica also contains a voter that stays.
		required = slices.DeleteFunc(required, func(id uint64) bool { return id == membership.Replacement.OldID })
	case recovery.lastChangeIndex > membership.Index:
		required = append(required, membership.Replacement.NewID)
	}
	slices.Sort(required)
	return slices.DeleteFunc(slices.Compact(required), func(id uint64) bool { return id == c.config.ID || recovery.reported[id] })
}

func (c *Core) tickRecovery() {
	recovery := c.recovery
	switch {
	case recovery == nil || recovery.roundIndex == probeRoundCount:
	case recovery.deadlineTick != 0 && c.tickCount >= recovery.deadlineTick,
		c.isKnownMember() && len(c.listAwaitedPeers()) == 0:
		c.finishProbeRound()
	case c.tickCount%heartbeatTicks == 0:
		c.sendProbes()
	}
}

func (c *Core) finishProbeRound() {
	recovery := c.recovery
	if recovery.roundIndex++; recovery.roundIndex < probeRoundCount {
		if recovery.deadlineTick != 0 {
			recovery.deadlineTick = c.tickCount + overrideTicks
		}
		c.startProbeRound()
		return
	}
	if c.node != nil {
		c.checkCaughtUp() // an override has lowered the floor
		return
	}
	if c.storage.next.required || c.storage.current != nil {
		return // an override arrived while the new term was being written
	}
	// A term above every reported one makes the leader step down and forget this replica's match index.
	// The vote for itself prevents a second vote in a term in which it may have campaigned.
	term := max(recovery.term, c.storage.hardState.GetTerm(), bootstrapIndex) + 1
	commitIndex := c.storage.hardState.GetCommit()
	if c.storage.lastIndex == 0 && recovery.floor.Index <= bootstrapIndex && !c.config.Join {
		c.queueBootstrap()
		commitIndex = bootstrapIndex
	}
	c.storage.hardState = &raftpb.HardState{Term: &term, Vote: new(c.config.ID), Commit: &commitIndex}
	c.storage.next.required = true
	c.storage.next.callbacks = append(c.storage.next.callbacks, c.startRaft)
}

// queueBootstrap creates the cluster. It is safe without a flag because no initial voter has an entry.
func (c *Core) queueBootstrap() {
	voters := slices.Sorted(maps.Keys(c.config.Peers))
	content := snapshotContent{Membership: Membership{Index: bootstrapIndex, Voters: voters, Addresses: c.config.Peers}}
	position := Position{Term: bootstrapIndex, Index: bootstrapIndex}
	c.queueSnapshot(newSnapshot(position, raftpb.EnsureConfState(&raftpb.ConfState{Voters: voters}), content), content)
}

// checkCaughtUp ends the recovery once the durable log has reached the highest reported position.
func (c *Core) checkCaughtUp() {
	recovery := c.recovery
	if recovery == nil || recovery.roundIndex < probeRoundCount || c.node == nil || c.config.Disk.getPosition().isBehind(recovery.floor) {
		return
	}
	c.config.Logger.Info("recovery complete", "index", c.config.Disk.getPosition().Index)
	c.recovery = nil
	c.storage.next.required = true // writes the marker
	c.setMembership(c.applied.membership)
	c.completeReads()
}

// OverrideRecovery repeats the probes and continues with the replicas that answer. Entries that only the
// silent replicas hold can be lost.
func (c *Core) OverrideRecovery() error {
	recovery := c.recovery
	if recovery == nil {
		return ErrNotRecovering
	}
	c.config.Logger.Warn("recovery overridden by the operator", "awaited_peers", c.listAwaitedPeers())
	recovery.roundIndex, recovery.floor, recovery.deadlineTick = 0, Position{}, c.tickCount+overrideTicks
	c.startProbeRound()
	return nil
}

// stepHeartbeat guards against a leader that remembers entries which this replica has lost. That needs an
// override of the recovery. Raft would panic; a new term makes the leader forget instead.
func (c *Core) stepHeartbeat(message *raftpb.Message) {
	c.drainReady()
	if message.GetTerm() >= c.term && message.GetCommit() > c.storage.lastIndex {
		c.config.Logger.Error("the leader expects entries that this log lacks", "commit_index", message.GetCommit(), "last_index", c.storage.lastIndex)
		c.advanceTerm(message.GetTerm() + 1)
	}
	c.step(message)
}

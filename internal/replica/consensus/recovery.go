package consensus

import (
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

// Probe asks a replica for a Report.
type Probe struct {
	Nonce uint64
}

// Report describes a replica's durable state at some time after the Probe with the same Nonce was sent.
type Report struct {
	Nonce uint64
	Term  uint64
	// Position is zero unless the replica is a voter.
	Position   Position
	Membership Membership
	// LastChangeIndex is the index of the last configuration change in the log, applied or not.
	LastChangeIndex uint64
}

// recoveryState exists from a start without a valid runtime marker until the log has caught up. The disk may
// be old or empty, so the replica may have voted and acknowledged entries that it no longer knows of.
type recoveryState struct {
	// survey is the probing in progress, or nil.
	survey *survey
	// floor is the result of the last complete survey, or nil before the first.
	floor *floor
	// membership is the newest that any replica has reported.
	membership Membership
	// lastChangeIndex beyond membership.Index means that the learner may have become a voter.
	lastChangeIndex uint64
}

// floor is the highest reported position, which covers every entry that this replica once acknowledged.
type floor struct {
	position Position
	peer     uint64
}

// survey is probeRoundCount rounds of probes.
type survey struct {
	roundIndex int
	nonce      uint64
	reported   map[uint64]bool
	// isOverride makes a round end at deadlineTick with the reports that it has.
	isOverride   bool
	deadlineTick int

	// The maxima over all reports.
	term  uint64
	floor floor
}

// isForbidden reports whether message could elect a leader that lacks an entry which this replica once acknowledged.
func (r *recoveryState) isForbidden(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return Position{Term: message.GetLogTerm(), Index: message.GetIndex()}.isBehind(r.floor.position)
	default:
		return message.GetType() == raftpb.MsgTimeoutNow
	}
}

func (c *Core) startRecovery() {
	c.config.Logger.Info("recovering: no runtime marker confirms that the log is current")
	c.recovery = &recoveryState{membership: c.applied.membership, lastChangeIndex: c.applied.lastChangeIndex}
	c.startProbeRound(&survey{})
}

func (c *Core) startProbeRound(current *survey) {
	current.nonce, current.reported = c.config.Random.Uint64(), make(map[uint64]bool)
	current.deadlineTick = c.tickCount + overrideTicks
	c.recovery.survey = current
	c.sendProbes()
}

func (c *Core) sendProbes() {
	for _, id := range c.listPeers() {
		c.send(id, Message{Probe: &Probe{Nonce: c.recovery.survey.nonce}})
	}
}

// answerProbe reports after the queued writes, because the leader may already have sent their entries.
// A follower that cannot write reports at once: it has acknowledged only what is on its disk.
func (c *Core) answerProbe(from uint64, probe Probe) {
	report := func() {
		answer := &Report{
			Nonce: probe.Nonce, Term: c.storage.hardState.GetTerm(),
			Membership: c.applied.membership, LastChangeIndex: c.applied.lastChangeIndex,
		}
		// A learner or a retired replica never campaigns, so nobody could reach a position that only it holds.
		// Its committed entries are also on a majority of the voters.
		if c.isCommittedVoter() {
			answer.Position = c.config.Disk.getPosition()
		}
		c.send(from, Message{Report: answer})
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
	if recovery == nil || recovery.survey == nil || report.Nonce != recovery.survey.nonce {
		return
	}
	current := recovery.survey
	current.reported[from] = true
	current.term = max(current.term, report.Term)
	if current.floor.position.isBehind(report.Position) {
		current.floor = floor{position: report.Position, peer: from}
	}
	recovery.lastChangeIndex = max(recovery.lastChangeIndex, report.LastChangeIndex)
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
	if recovery.survey == nil {
		return []uint64{recovery.floor.peer}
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
	return slices.DeleteFunc(slices.Compact(required), func(id uint64) bool { return id == c.config.ID || recovery.survey.reported[id] })
}

func (c *Core) tickRecovery() {
	recovery := c.recovery
	switch {
	case recovery == nil:
	case recovery.survey == nil:
		// The floor may be an uncommitted entry whose only holder has since lost its disk. If a majority waits
		// for it, no leader is ever elected. A new survey is as safe as a restart.
		if c.requests.leaderlessTicks >= leaderWaitTicks && c.tickCount%electionTicks == 0 {
			c.startProbeRound(&survey{})
		}
	case recovery.survey.isOverride && c.tickCount >= recovery.survey.deadlineTick,
		c.isKnownMember() && len(c.listAwaitedPeers()) == 0:
		c.finishProbeRound()
	case c.tickCount%heartbeatTicks == 0:
		c.sendProbes()
	}
}

func (c *Core) finishProbeRound() {
	recovery, finished := c.recovery, c.recovery.survey
	if finished.roundIndex++; finished.roundIndex < probeRoundCount {
		c.startProbeRound(finished)
		return
	}
	previous := recovery.floor
	recovery.survey, recovery.floor = nil, &finished.floor
	if previous == nil {
		c.queueNewTerm(finished.term)
		return
	}
	if finished.floor.position.isBehind(previous.position) {
		c.config.Logger.Warn("no replica reports the position that the recovery waited for; lowering it",
			"previous_index", previous.position.Index, "index", finished.floor.position.Index)
	}
	c.checkCaughtUp()
}

// queueNewTerm starts Raft once a term above reportedTerm is durable.
func (c *Core) queueNewTerm(reportedTerm uint64) {
	// A term above every reported one makes the leader step down and forget this replica's match index.
	// The vote for itself prevents a second vote in a term in which it may have campaigned.
	term := max(reportedTerm, c.storage.hardState.GetTerm(), bootstrapIndex) + 1
	commitIndex := c.storage.hardState.GetCommit()
	if c.storage.lastIndex == 0 && c.recovery.floor.position.Index <= bootstrapIndex && !c.config.Join {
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
	if recovery == nil || c.node == nil || c.config.Disk.getPosition().isBehind(recovery.floor.position) {
		return
	}
	c.config.Logger.Info("recovery complete", "index", c.config.Disk.getPosition().Index)
	c.recovery = nil
	c.storage.next.required = true // writes the marker
	c.setMembership(c.applied.membership)
	c.completeReads()
}

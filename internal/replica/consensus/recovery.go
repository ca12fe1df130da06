package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// bootstrapIndex is the index and the term of the snapshot that holds the initial voters.
const bootstrapIndex = 1

// recoveryState exists from a start without a valid runtime marker until the log has caught up. The disk may
// be old or empty, so the replica may have voted and acknowledged entries that it no longer knows of.
type recoveryState struct {
	// probing is nil unless probe rounds are in progress.
	probing *probingState
	// target is the result of the last complete probing, or nil before the first.
	target *recoveryTarget
	// formation is the one whose reports the recovery uses.
	formation Formation
	// membership is the newest that any replica has reported.
	membership Membership
	// lastChangeIndex beyond membership.Index means that the learner may have become a voter.
	lastChangeIndex uint64
}

// recoveryTarget is the highest reported position, which covers every entry that this replica once acknowledged.
type recoveryTarget struct {
	position Position
	peer     uint64
}

func (t *recoveryTarget) raisePosition(position Position, peer uint64) {
	if t.position.isBehind(position) {
		*t = recoveryTarget{position: position, peer: peer}
	}
}

// isForbidden reports whether message could elect a leader that lacks an entry which this replica once acknowledged.
func (r *recoveryState) isForbidden(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return Position{Term: message.GetLogTerm(), Index: message.GetIndex()}.isBehind(r.target.position)
	default:
		return message.GetType() == raftpb.MsgTimeoutNow
	}
}

func (c *Core) startRecovery() {
	c.config.Logger.Info("recovering: no runtime marker confirms that the log is current")
	c.recovery = &recoveryState{formation: c.formation.own, membership: c.applied.membership, lastChangeIndex: c.applied.getLastChangeIndex()}
	c.startProbing(false)
}

func (c *Core) tickRecovery() {
	switch {
	case c.recovery == nil:
	case c.recovery.probing != nil:
		c.tickProbing()
	case c.requests.leaderlessTicks >= leaderWaitTicks && c.tickCount%electionTicks == 0:
		// The target may be an uncommitted entry whose only holder has since lost its disk. If a majority waits
		// for it, no leader is ever elected. Probing again is as safe as a restart.
		c.startProbing(false)
	}
}

func (c *Core) finishProbing() {
	recovery, finished, previous := c.recovery, c.recovery.probing, c.recovery.target
	if previous != nil && c.hasQuorumWithoutFailedDisks() {
		finished.target = finished.reachableTarget
	}
	recovery.probing, recovery.target = nil, &finished.target
	if previous == nil {
		c.queueNewTerm(finished.probe.Term)
		return
	}
	if finished.target.position.isBehind(previous.position) {
		c.config.Logger.Warn("no replica reports the position that the recovery waited for; lowering it",
			"previous_index", previous.position.Index, "index", finished.target.position.Index)
	}
	c.checkCaughtUp()
}

// queueNewTerm starts Raft once a term of at least newTerm is durable.
func (c *Core) queueNewTerm(newTerm uint64) {
	// The vote for itself prevents a second vote in a term in which it may have voted.
	term := max(newTerm, c.storage.hardState.GetTerm())
	commitIndex := c.storage.hardState.GetCommit()
	if c.storage.lastIndex == 0 && c.recovery.target.position.Index <= bootstrapIndex && !c.config.Join {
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
	content.TermStarts = termStarts{position}
	c.queueSnapshot(newSnapshot(position, raftpb.EnsureConfState(&raftpb.ConfState{Voters: voters}), content), content)
}

// checkCaughtUp ends the recovery once the durable log has reached the highest reported position.
func (c *Core) checkCaughtUp() {
	recovery := c.recovery
	if recovery == nil || c.node == nil || c.config.Disk.getPosition().isBehind(recovery.target.position) {
		return
	}
	c.config.Logger.Info("recovery complete", "index", c.config.Disk.getPosition().Index)
	c.recovery, c.storage.writeID.Epoch = nil, c.drawEpoch()
	c.storage.next.required = true // writes the marker
	c.setMembership(c.applied.membership)
	c.completeReads()
}

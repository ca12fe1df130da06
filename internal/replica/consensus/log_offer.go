package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/format/digest"
)

// LogOffer is the log of a voter that cannot lead because its disk has failed. A recovery may wait for its entries,
// so the peers copy them. See journal/bugs-replication.md.
type LogOffer struct {
	// Previous is the position before Entries.
	Previous Position
	Entries  []*raftpb.Entry
}

// heldOffer waits for the blobs of the offered entries that follow this replica's log.
type heldOffer struct {
	hold
	LogOffer
}

func (c *Core) hasFailedDisk() bool {
	return c.tickCount-c.election.healthyTick >= downTicks
}

// getOfferedPosition returns the end of the durable log, or the entry before the first one that is not known to be
// committed and whose blobs this replica cannot supply.
func (c *Core) getOfferedPosition() Position {
	position := c.getCommitPosition()
	for _, entry := range c.config.Disk.listEntriesAfter(position.Index) {
		if names := listEntryBlobs([]*raftpb.Entry{entry}); len(names) > 0 && (c.getBlobOperationAge() >= diskTimeout || !c.hasBlobs(names)) {
			break
		}
		position = Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	return position
}

func (c *Core) tickLogOffer() {
	if c.leader != raft.None || !c.hasFailedDisk() || c.tickCount%electionTicks != 0 || !c.isCommittedVoter() {
		return
	}
	lastIndex := c.getOfferedPosition().Index
	entries := slices.DeleteFunc(slices.Clone(c.config.Disk.listEntriesAfter(0)), func(entry *raftpb.Entry) bool { return entry.GetIndex() > lastIndex })
	if len(entries) == 0 {
		return
	}
	previousIndex := entries[0].GetIndex() - 1
	previousTerm, err := c.config.Disk.Log.Term(previousIndex)
	checkInvariant(err)
	for _, id := range c.listPeers() {
		c.sendMessage(id, Message{LogOffer: &LogOffer{Previous: Position{Term: previousTerm, Index: previousIndex}, Entries: entries}})
	}
}

// listEntriesAfter returns the offered entries that extend a log which ends at position.
func (o LogOffer) listEntriesAfter(position Position) []*raftpb.Entry {
	previous := o.Previous
	for index, entry := range o.Entries {
		if previous == position {
			return o.Entries[index:]
		}
		previous = Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	return nil
}

func (c *Core) holdLogOffer(from uint64, offer LogOffer) {
	position := c.config.Disk.getPosition()
	entries := offer.listEntriesAfter(position)
	if len(entries) == 0 || c.storage.failure != nil {
		return
	}
	held := &heldOffer{hold: c.newHold(listFetches(listEntryBlobs(entries), 0, from)), LogOffer: LogOffer{Previous: position, Entries: entries}}
	c.dropHeldOffer()
	c.holding.offer = held
}

func (c *Core) dropHeldOffer() {
	if held := c.holding.offer; held != nil {
		held.release()
		c.holding.offer = nil
	}
}

func (c *Core) isOfferMissing(name digest.Digest) bool {
	return c.holding.offer != nil && c.holding.offer.isMissing(name)
}

// computeImpliedCommitIndex returns the index of the second last configuration change once entries are appended, or 0.
// A leader proposes a change only after the previous one is committed. Raft relies on a follower knowing that,
// because it would otherwise campaign with a current log among obsolete voters.
func (c *Core) computeImpliedCommitIndex(entries []*raftpb.Entry) (commitIndex uint64) {
	lastChangeIndex := c.applied.getLastChangeIndex()
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			commitIndex, lastChangeIndex = lastChangeIndex, entry.GetIndex()
		}
	}
	return commitIndex
}

// releaseHeldOffer appends the offered entries. It replaces no entry and acknowledges nothing to a leader, and the
// result is a prefix of the sender's log, so Raft's log matching and leader completeness still hold.
func (c *Core) releaseHeldOffer() {
	held := c.holding.offer
	if held == nil || c.leader == raft.None && !c.isSatisfied(&held.hold) {
		return
	}
	defer c.dropHeldOffer()
	if c.leader != raft.None || c.storage.lastIndex != held.Previous.Index || held.Entries[len(held.Entries)-1].GetTerm() > c.term {
		return
	}
	// MsgApp is Raft's only input for entries. The response goes to this replica, which ignores it.
	c.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(c.config.ID), Term: new(c.term),
		LogTerm: new(held.Previous.Term), Index: new(held.Previous.Index), Entries: held.Entries,
		Commit: new(c.computeImpliedCommitIndex(held.Entries)),
	})
	_ = c.node.ForgetLeader() // never fails
	c.drainReady()            // pins the entries' blobs before the hold ends
}

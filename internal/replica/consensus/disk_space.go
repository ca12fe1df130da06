package consensus

import (
	"slices"

	"sparsemerge/internal/format/digest"
)

const (
	// reclamationTicks is the interval between the snapshots of a replica that is low on disk space.
	reclamationTicks = 100
	// Such a snapshot must free reclamationFactor times its size, because on a full disk it consumes the log's reserve.
	reclamationFactor = 2
)

// hasPeerLowOnSpace reports whether a peer may be unable to store the blobs of the next entry.
func (c *Core) hasPeerLowOnSpace() bool {
	return slices.ContainsFunc(c.listPeers(), func(id uint64) bool { return c.election.health[id].IsLowOnSpace && !c.isSilent(id) })
}

// tickReclamation unpins the blobs that only the log's history refers to. A full disk takes no further blob, so no regular
// snapshot would become due. A full follower cannot append the entries that it lacks, and needs the leader's smaller snapshot.
func (c *Core) tickReclamation() {
	applied := &c.applied
	if c.tickCount%reclamationTicks != 0 || c.recovery != nil || c.storage.failure != nil ||
		!c.config.IsLowOnSpace() && (!c.IsLeader() || !c.hasPeerLowOnSpace()) {
		return
	}
	if c.hasBlobs(c.storage.snapshotBlobs) {
		c.compactEntries(c.storage.snapshotIndex)
	}
	if !applied.snapshotRunning && applied.position.Index > applied.snapshotIndex {
		applied.snapshotRunning = true
		c.output.Tasks = append(c.output.Tasks, &Task{snapshot: true, requiresAllBlobs: true, requiresGain: true})
	}
}

// computeReclaimedBytes returns the size of the blobs that the log's applied part refers to, except the retained ones.
func (c *Core) computeReclaimedBytes(retained []digest.Digest) (byteCount int64) {
	isReclaimed := map[digest.Digest]bool{}
	for _, name := range c.listReferencedBlobs() {
		isReclaimed[name] = true
	}
	for _, name := range slices.Concat(retained, listEntryBlobs(c.config.Disk.listEntriesAfter(c.applied.position.Index))) {
		delete(isReclaimed, name)
	}
	for name := range isReclaimed {
		byteCount += c.config.Blobs.GetSize(name)
	}
	return byteCount
}

func (c *Core) getRefusedBlob() (name digest.Digest) {
	if c.tickCount < c.election.refusalTick+blobFailureTicks && !c.config.Blobs.HasBlob(c.election.refusedBlob) {
		name = c.election.refusedBlob
	}
	return name
}

// hasUnstorableEntry reports whether the log has an uncommitted entry that a majority of the voters cannot append. That entry holds
// up all later ones, even those that would free space. Raft drops it only under a leader that lacks it, which that majority can elect.
func (c *Core) hasUnstorableEntry() bool {
	var refused []digest.Digest
	voters := c.applied.membership.Voters
	for _, id := range voters {
		if name := c.election.health[id].RefusedBlob; !name.IsZero() && !c.isSilent(id) {
			refused = append(refused, name)
		}
	}
	return len(refused) > len(voters)/2 && slices.ContainsFunc(listEntryBlobs(c.config.Disk.listEntriesAfter(c.node.BasicStatus().GetCommit())),
		func(name digest.Digest) bool { return slices.Contains(refused, name) })
}

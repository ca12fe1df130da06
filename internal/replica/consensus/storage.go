package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/format/digest"
)

const writeRetryTicks = 10

// batch is a write together with everything that waits for it.
type batch struct {
	write Write
	// required is false if only the commit index changed, which need not be durable by itself.
	required bool
	// compaction marks a write whose snapshot is this replica's own, so that the log continues after it.
	compaction bool
	content    snapshotContent // of write.Snapshot
	responses  []*raftpb.Message
	callbacks  []func()
	startTick  int
}

// reference pins the blobs of a snapshot, or of log entries that end at index.
type reference struct {
	index   uint64
	release func()
}

// storageState is the write queue. Raft's appends accumulate in next while current is on its way to the
// disk, so that one fsync serves all of them.
type storageState struct {
	writeID   WriteID
	hardState *raftpb.HardState
	// lastIndex is the end of Raft's log, including entries that are not durable yet.
	lastIndex uint64

	current *batch
	next    batch
	// compaction is a snapshot that waits for its turn on the disk.
	compaction *batch

	// failure is the error of current, which is written again at retryTick.
	failure   error
	retryTick int

	// The durable snapshot.
	snapshotIndex uint64
	snapshotBlobs []digest.Digest

	entryReferences    []reference
	snapshotReferences []reference
}

// loadDisk restores the state machine, pins every blob that the log refers to and fetches the missing ones.
func (c *Core) loadDisk() error {
	disk := c.config.Disk
	c.storage.hardState = disk.getHardState()
	c.storage.lastIndex = disk.getPosition().Index
	snapshot, err := disk.Log.Snapshot()
	if err != nil || raft.IsEmptySnap(snapshot) {
		return err
	}
	content, err := decodeSnapshot(snapshot)
	if err != nil {
		return err
	}
	c.acceptSnapshot(snapshot, content)
	c.installSnapshot(snapshot, content)
	entries := disk.listEntriesAfter(0)
	c.acceptEntries(entries)
	for _, entry := range entries {
		if entry.GetIndex() <= c.storage.hardState.GetCommit() {
			c.observeCommittedEntry(entry)
		}
	}
	c.scheduleRepairs(listEntryBlobs(entries))
	return nil
}

// queueAppend merges a MsgStorageAppend into the next write.
func (c *Core) queueAppend(message *raftpb.Message) {
	next := &c.storage.next
	if message.Term != nil {
		hardState := &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
		next.required = next.required || raft.MustSync(hardState, c.storage.hardState, 0)
		c.storage.hardState = hardState
	}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		content, err := decodeSnapshot(snapshot)
		checkInvariant(err)
		c.queueSnapshot(snapshot, content)
	}
	if entries := message.GetEntries(); len(entries) > 0 {
		c.acceptEntries(entries)
		kept := slices.DeleteFunc(next.write.Entries, func(entry *raftpb.Entry) bool {
			return entry.GetIndex() >= entries[0].GetIndex()
		})
		next.write.Entries, next.required = slices.Concat(kept, entries), true
	}
	next.responses = append(next.responses, message.GetResponses()...)
}

func (c *Core) queueSnapshot(snapshot *raftpb.Snapshot, content snapshotContent) {
	c.acceptSnapshot(snapshot, content)
	c.storage.lastIndex = snapshot.GetMetadata().GetIndex()
	c.storage.compaction = nil
	next := &c.storage.next
	next.write.Snapshot, next.write.Entries, next.content, next.required = snapshot, nil, content, true
}

// acceptEntries records that entries have entered Raft's log.
func (c *Core) acceptEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	c.storage.lastIndex = entries[len(entries)-1].GetIndex()
	if names := listEntryBlobs(entries); len(names) > 0 {
		c.storage.entryReferences = append(c.storage.entryReferences, reference{c.storage.lastIndex, c.config.Blobs.PinBlobs(names...)})
	}
	c.applied.changeIndices = slices.DeleteFunc(c.applied.changeIndices, func(index uint64) bool { return index >= entries[0].GetIndex() })
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			c.applied.changeIndices = append(c.applied.changeIndices, entry.GetIndex())
		}
	}
}

// acceptSnapshot records that Raft has replaced its log and its configuration by snapshot.
func (c *Core) acceptSnapshot(snapshot *raftpb.Snapshot, content snapshotContent) {
	c.pinSnapshot(snapshot.GetMetadata().GetIndex(), content.Blobs)
	c.applied.restoredIndex = snapshot.GetMetadata().GetIndex()
	c.applied.confState = snapshot.GetMetadata().GetConfState()
	c.applied.changeIndices = nil
	c.formation.own = c.formation.own.mergeWith(content.Formation)
	c.setMembership(content.Membership)
}

func (c *Core) pinSnapshot(index uint64, names []digest.Digest) {
	c.storage.snapshotReferences = append(c.storage.snapshotReferences, reference{index, c.config.Blobs.PinBlobs(names...)})
}

// installSnapshot restores the state machine from a snapshot that is durable.
func (c *Core) installSnapshot(snapshot *raftpb.Snapshot, content snapshotContent) {
	metadata := snapshot.GetMetadata()
	c.setDurableSnapshot(metadata.GetIndex(), content.Blobs, metadata.GetIndex())
	c.output.Tasks = append(c.output.Tasks, &Task{
		restore: &Position{metadata.GetTerm(), metadata.GetIndex()}, state: content.State, termStarts: content.TermStarts,
	})
}

// setDurableSnapshot unpins the blobs of older snapshots and of the entries up to compactedIndex.
func (c *Core) setDurableSnapshot(index uint64, names []digest.Digest, compactedIndex uint64) {
	storage := &c.storage
	storage.snapshotIndex, storage.snapshotBlobs = index, names
	storage.snapshotReferences = releaseReferences(storage.snapshotReferences, index-1)
	storage.entryReferences = releaseReferences(storage.entryReferences, compactedIndex)
	if index >= c.applied.unlistedIndex {
		c.applied.releaseUnlistedBlobs()
	}
	c.scheduleRepairs(names)
}

// releaseSupersededBlobs makes room for the blobs of the leader's snapshot. That snapshot is committed, so no replica
// needs the blobs that only the durable snapshot refers to. Those of the entries stay, because a follower may need them.
func (c *Core) releaseSupersededBlobs(snapshot *raftpb.Snapshot) {
	storage := &c.storage
	if snapshot.GetMetadata().GetIndex() <= storage.snapshotIndex {
		return
	}
	content, err := decodeSnapshot(snapshot)
	checkInvariant(err)
	isRetained := make(map[digest.Digest]bool, len(content.Blobs))
	for _, name := range content.Blobs {
		isRetained[name] = true
	}
	storage.snapshotBlobs = slices.DeleteFunc(slices.Clone(storage.snapshotBlobs), func(name digest.Digest) bool { return !isRetained[name] })
	retained := reference{storage.snapshotIndex, c.config.Blobs.PinBlobs(storage.snapshotBlobs...)}
	storage.snapshotReferences = append(releaseReferences(storage.snapshotReferences, storage.snapshotIndex), retained)
}

func releaseReferences(references []reference, lastIndex uint64) []reference {
	return slices.DeleteFunc(references, func(candidate reference) bool {
		if candidate.index <= lastIndex {
			candidate.release()
		}
		return candidate.index <= lastIndex
	})
}

// startWrite hands the next write to the driver. It reports whether it completed a batch that needed none.
func (c *Core) startWrite() (completed bool) {
	storage := &c.storage
	if storage.current != nil {
		return false
	}
	var started batch
	if storage.compaction != nil {
		started, storage.compaction = *storage.compaction, nil
		started.write.Entries = c.config.Disk.listEntriesAfter(started.write.Snapshot.GetMetadata().GetIndex())
		// The latest commit index may lie beyond these entries, and the durable one before the snapshot.
		hardState := c.config.Disk.getHardState()
		started.write.HardState = &raftpb.HardState{
			Term: hardState.Term, Vote: hardState.Vote,
			Commit: new(max(hardState.GetCommit(), started.write.Snapshot.GetMetadata().GetIndex())),
		}
	} else {
		started, storage.next = storage.next, batch{}
		started.write.HardState = storage.hardState
	}
	if !started.required {
		c.deliverResponses(&started)
		return len(started.responses)+len(started.callbacks) > 0
	}
	storage.writeID.Sequence++
	started.startTick = c.tickCount
	started.write.WriteID, started.write.Recovered = storage.writeID, c.recovery == nil
	storage.current, c.output.Write = &started, &started.write
	return false
}

// CompleteWrite reports the outcome of Output.Write. A failed write is repeated until it succeeds; until
// then the replica acknowledges nothing and does not vote.
func (c *Core) CompleteWrite(err error) {
	storage := &c.storage
	if err != nil {
		if storage.failure == nil {
			c.config.Logger.Error("log write failed; retrying until the disk accepts it", "error", err)
		}
		storage.failure, storage.retryTick = err, c.tickCount+writeRetryTicks
		return
	}
	if storage.failure != nil {
		c.config.Logger.Info("log writes succeed again")
	}
	completed := storage.current
	storage.current, storage.failure = nil, nil
	write := &completed.write
	if completed.compaction {
		c.compactLog(completed)
	} else {
		checkInvariant(c.config.Disk.ApplyWrite(write))
		if write.Snapshot != nil {
			c.installSnapshot(write.Snapshot, completed.content)
		}
	}
	c.deliverResponses(completed)
	c.checkCaughtUp()
}

// compactLog keeps the entries since the previous snapshot in memory, so that a follower that is slightly
// behind does not need a snapshot.
func (c *Core) compactLog(completed *batch) {
	log, snapshot, previousIndex := c.config.Disk.Log, completed.write.Snapshot, c.storage.snapshotIndex
	index := snapshot.GetMetadata().GetIndex()
	_, err := log.CreateSnapshot(index, snapshot.GetMetadata().GetConfState(), snapshot.GetData())
	checkInvariant(err)
	c.compactEntries(previousIndex)
	c.setDurableSnapshot(index, completed.content.Blobs, previousIndex)
}

// compactEntries drops the entries up to lastIndex, which a durable snapshot must cover, and unpins their blobs.
func (c *Core) compactEntries(lastIndex uint64) {
	if firstIndex, _ := c.config.Disk.Log.FirstIndex(); lastIndex >= firstIndex {
		checkInvariant(c.config.Disk.Log.Compact(lastIndex))
	}
	c.storage.entryReferences = releaseReferences(c.storage.entryReferences, lastIndex)
}

func (c *Core) deliverResponses(completed *batch) {
	for _, response := range completed.responses {
		c.sendRaft(response)
	}
	for _, callback := range completed.callbacks {
		callback()
	}
}

func (c *Core) tickStorage() {
	if c.storage.failure != nil && c.tickCount == c.storage.retryTick {
		c.output.Write = &c.storage.current.write
	}
}

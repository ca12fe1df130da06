package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/format/digest"
)

// StateMachine is the replicated application state. Its methods are called from one goroutine.
type StateMachine interface {
	// ApplyCommand executes a committed command. It must be deterministic. A leader does not send a nil result to the
	// proposer, which then answers from its own state machine.
	ApplyCommand(command []byte) (result []byte)
	// TakeSnapshot returns the state and every blob that it refers to.
	TakeSnapshot() (data []byte, blobs []digest.Digest, err error)
	// RestoreSnapshot replaces the state by that of a snapshot.
	RestoreSnapshot(data []byte) error
}

// BlobReporter is a StateMachine with commands that add references to blobs that their entries do not list.
type BlobReporter interface {
	// TakeUnlistedBlobs returns the state's blobs if such a command was applied since the last call.
	TakeUnlistedBlobs() []digest.Digest
}

// Task is work for the state machine: apply entries, restore a snapshot or take one.
// It runs outside the Core, so that a slow state machine does not delay heartbeats.
type Task struct {
	entries   []*raftpb.Entry
	responses []*raftpb.Message
	restore   *Position
	snapshot  bool

	termStarts termStarts // of the snapshot to restore
	// requiresAllBlobs discards a snapshot with a missing blob, because no follower could install it.
	requiresAllBlobs bool
	// requiresGain discards a snapshot that frees too little space.
	requiresGain bool

	state  []byte
	blobs  []digest.Digest
	values [][]byte // the result of each entry
}

// RunTask carries out the task. After an error the replica must stop.
func (t *Task) RunTask(machine StateMachine) (err error) {
	switch {
	case t.snapshot:
		if t.state, t.blobs, err = machine.TakeSnapshot(); err != nil {
			return fmt.Errorf("take a snapshot: %w", err)
		}
	case t.restore != nil && t.restore.Index > bootstrapIndex:
		if err := machine.RestoreSnapshot(t.state); err != nil {
			return fmt.Errorf("restore the snapshot at index %d: %w", t.restore.Index, err)
		}
	}
	t.values = make([][]byte, len(t.entries))
	for index, entry := range t.entries {
		if proposal := decodeCommandEntry(entry); proposal != nil {
			t.values[index] = machine.ApplyCommand(proposal.Command)
		}
	}
	if reporter, ok := machine.(BlobReporter); ok && len(t.entries) > 0 {
		t.blobs = reporter.TakeUnlistedBlobs()
	}
	return nil
}

// applyState describes what the state machine has applied.
type applyState struct {
	position   Position
	termStarts termStarts
	membership Membership
	confState  *raftpb.ConfState
	// restoredIndex is the index of the latest snapshot that Raft accepted. Tasks that were already running
	// then must not change the membership.
	restoredIndex uint64
	// changeIndices are those of the configuration changes in the log since restoredIndex, applied or not.
	changeIndices []uint64

	// unlistedBlobs are pinned and repaired until a snapshot includes unlistedIndex.
	unlistedBlobs   []digest.Digest
	unlistedIndex   uint64
	releaseUnlisted func()

	// These decide when the next snapshot is due.
	snapshotIndex   uint64
	blobBytes       int64
	snapshotRunning bool
}

// getLastChangeIndex returns the index of the last configuration change in the log, or 0.
func (s *applyState) getLastChangeIndex() uint64 {
	if len(s.changeIndices) == 0 {
		return 0
	}
	return s.changeIndices[len(s.changeIndices)-1]
}

func (s *applyState) releaseUnlistedBlobs() {
	if s.releaseUnlisted != nil {
		s.releaseUnlisted()
	}
	s.unlistedBlobs, s.releaseUnlisted = nil, nil
}

// CompleteTask reports that task has run without error.
func (c *Core) CompleteTask(task *Task) {
	applied := &c.applied
	switch {
	case task.snapshot:
		c.queueCompaction(task)
	case task.restore != nil:
		applied.position, applied.snapshotIndex, applied.blobBytes = *task.restore, task.restore.Index, 0
		applied.termStarts = task.termStarts
	}
	formationID := c.formation.own.ID
	for index, entry := range task.entries {
		applied.position = Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		applied.termStarts = applied.termStarts.addPosition(applied.position)
		c.observeCommittedEntry(entry)
		proposal := decodeCommandEntry(entry)
		if proposal == nil {
			proposal = c.applyChange(entry)
		}
		if proposal == nil {
			continue
		}
		for _, name := range proposal.Blobs {
			applied.blobBytes += c.config.Blobs.GetSize(name)
		}
		// The leader answers for the origin, so that a slow disk there does not delay the result.
		if proposal.Origin == c.config.ID || (c.leader == c.config.ID && task.values[index] != nil) {
			c.replyToOrigin(proposal, RemoteResult{Value: task.values[index]})
		}
	}
	if len(task.entries) > 0 && len(task.blobs) > 0 {
		release := c.config.Blobs.PinBlobs(task.blobs...)
		applied.releaseUnlistedBlobs()
		applied.unlistedBlobs, applied.unlistedIndex, applied.releaseUnlisted = task.blobs, applied.position.Index, release
		c.scheduleRepairs(task.blobs)
	}
	if c.formation.own.ID != formationID {
		c.storage.next.required = true // persists the commit index, from which the next start derives the formation
	}
	for _, response := range task.responses {
		c.stepRaft(response)
	}
	c.completeReads()
	if !applied.snapshotRunning && c.isSnapshotDue() {
		applied.snapshotRunning = true
		c.output.Tasks = append(c.output.Tasks, &Task{snapshot: true})
	}
}

// isSnapshotDue is also true after a membership change, because Raft ignores a snapshot that does not list
// its receiver.
func (c *Core) isSnapshotDue() bool {
	applied := &c.applied
	return applied.position.Index > max(applied.snapshotIndex, applied.restoredIndex) &&
		(applied.position.Index-applied.snapshotIndex >= c.config.SnapshotEntryCount ||
			applied.blobBytes >= c.config.SnapshotBlobBytes ||
			applied.membership.Index > applied.snapshotIndex)
}

func (c *Core) queueCompaction(task *Task) {
	applied := &c.applied
	applied.snapshotRunning = false
	if applied.position.Index <= max(applied.snapshotIndex, applied.restoredIndex) || task.requiresAllBlobs && !c.hasBlobs(task.blobs) ||
		task.requiresGain && c.computeReclaimedBytes(task.blobs) <= reclamationFactor*int64(len(task.state)) {
		return
	}
	applied.snapshotIndex, applied.blobBytes = applied.position.Index, 0
	content := snapshotContent{Membership: applied.membership, Blobs: task.blobs, State: task.state, TermStarts: applied.termStarts}
	if c.formation.own.Index <= applied.position.Index {
		content.Formation = c.formation.own
	}
	c.pinSnapshot(applied.position.Index, task.blobs)
	c.storage.compaction = &batch{
		write:    Write{Snapshot: newSnapshot(applied.position, applied.confState, content)},
		required: true, compaction: true, content: content,
	}
}

func newSnapshot(position Position, confState *raftpb.ConfState, content snapshotContent) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Data:     encodeSnapshot(content),
		Metadata: &raftpb.SnapshotMetadata{Index: &position.Index, Term: &position.Term, ConfState: confState},
	}
}

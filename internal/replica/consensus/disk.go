package consensus

import (
	"cmp"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// incompleteEpoch marks the writes of a LogIncomplete log, so that it stays incomplete across a reboot.
const incompleteEpoch = 0

// WriteID identifies one write of the log. The log and the runtime marker both hold the latest write ID.
type WriteID struct {
	// Epoch is random and changes with every recovery, so that two histories of one disk never compare.
	Epoch    uint64 `json:"epoch"`
	Sequence uint64 `json:"sequence"`
}

// CoversMarker reports whether a log with write ID s holds every write up to marker. The log may be ahead of the
// marker: a process that is killed between the fsync and the marker update has sent nothing about that write.
func (s WriteID) CoversMarker(marker WriteID) bool {
	return s.Epoch == marker.Epoch && s.Sequence >= marker.Sequence
}

// Write is one atomic change of the log.
type Write struct {
	WriteID WriteID
	// Recovered selects what happens to the runtime marker after the fsync: if true it is set to WriteID,
	// otherwise it is removed.
	Recovered bool
	HardState *raftpb.HardState
	// Snapshot, unless nil, replaces the whole log.
	Snapshot *raftpb.Snapshot
	// Entries replace those from their first index on.
	Entries []*raftpb.Entry
}

// Disk is the state that a sequence of writes produces.
type Disk struct {
	WriteID WriteID
	Log     *raft.MemoryStorage
}

// NewDisk returns the state of an empty disk.
func NewDisk() *Disk {
	return &Disk{Log: raft.NewMemoryStorage()}
}

// ApplyWrite changes the state by write.
func (d *Disk) ApplyWrite(write *Write) error {
	d.WriteID = write.WriteID
	if write.Snapshot != nil {
		if err := d.Log.ApplySnapshot(write.Snapshot); err != nil {
			return fmt.Errorf("apply the snapshot at index %d: %w", write.Snapshot.GetMetadata().GetIndex(), err)
		}
	}
	if err := d.Log.Append(write.Entries); err != nil {
		return err
	}
	return d.Log.SetHardState(write.HardState)
}

// Position is the term and index of a log's last entry.
type Position struct {
	Term, Index uint64
}

// isBehind compares two logs as a Raft election does.
func (p Position) isBehind(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

func (d *Disk) getPosition() Position {
	index, err := d.Log.LastIndex()
	checkInvariant(err)
	term, err := d.Log.Term(index)
	checkInvariant(err)
	return Position{Term: term, Index: index}
}

func (d *Disk) getHardState() *raftpb.HardState {
	hardState, _, err := d.Log.InitialState()
	checkInvariant(err)
	return hardState
}

// listEntriesAfter returns the entries above index that are not compacted.
func (d *Disk) listEntriesAfter(index uint64) []*raftpb.Entry {
	firstIndex, err := d.Log.FirstIndex()
	checkInvariant(err)
	firstIndex = max(firstIndex, index+1)
	lastIndex := d.getPosition().Index
	if firstIndex > lastIndex {
		return nil
	}
	entries, err := d.Log.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	checkInvariant(err)
	return entries
}

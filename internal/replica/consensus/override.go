package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	divergenceAdvice = "the data directory may hold the only copy of acknowledged updates, so move it away and keep it, then start the replica again"

	// An override raises the term by a random amount from overrideTermGap to twice that, because the skipped replicas
	// may have reached later terms. Their entries then never win an election, and never match an entry of the same term.
	overrideTermGap = 1 << 20
	// maximumTermStartCount bounds the size of a snapshot.
	maximumTermStartCount = 1 << 16
)

var (
	// ErrNotRecovering reports an override on a replica that is not recovering.
	ErrNotRecovering = errors.New("the replica is not recovering, so there is nothing to override")
	// ErrDiverged reports that the cluster continued without entries which this replica knows to be committed.
	ErrDiverged = errors.New("the leader's log contradicts this replica's committed log")
)

// OverrideRecovery repeats the probes and continues with the replicas that answer. Entries that only the
// silent replicas hold can be lost.
func (c *Core) OverrideRecovery() error {
	if c.recovery == nil {
		return ErrNotRecovering
	}
	c.config.Logger.Warn("recovery overridden by the operator", "awaited_peers", c.listAwaitedPeers())
	c.startProbing(true)
	return nil
}

// termStarts lists the first known committed entry of each term. It is never modified in place.
type termStarts []Position

// addPosition returns the list for a log that continues with the committed entry at position.
func (s termStarts) addPosition(position Position) termStarts {
	if len(s) > 0 && s[len(s)-1].Term == position.Term {
		return s
	}
	return append(slices.Clip(s[max(0, len(s)+1-maximumTermStartCount):]), position)
}

// findTerm returns the term of the entry at index, which must not lie beyond the log.
func (s termStarts) findTerm(index uint64) (term uint64, isKnown bool) {
	for _, start := range slices.Backward(s) {
		if start.Index <= index {
			return start.Term, true
		}
	}
	return 0, false
}

// stepHeartbeat guards against a leader that remembers entries which this replica has lost. That needs an
// override of the recovery. Raft would panic; a new term makes the leader forget instead.
func (c *Core) stepHeartbeat(message *raftpb.Message) {
	c.drainReady()
	if message.GetTerm() >= c.term && message.GetCommit() > c.storage.lastIndex {
		c.config.Logger.Error("the leader expects entries that this log lacks", "commit_index", message.GetCommit(), "last_index", c.storage.lastIndex)
		c.advanceTerm(message.GetTerm() + 1)
	}
	c.stepRaft(message)
}

// checkDivergence guards against the return of a replica that an override skipped, and that alone holds
// committed entries. Raft never compares committed entries, so the two states would differ silently.
func (c *Core) checkDivergence(message *raftpb.Message) error {
	if message.GetTerm() < c.term {
		return nil
	}
	log := c.config.Disk.Log
	commitIndex := max(c.config.Disk.getHardState().GetCommit(), c.storage.snapshotIndex)
	snapshot := message.GetSnapshot().GetMetadata()
	positions := []Position{{message.GetLogTerm(), message.GetIndex()}, {snapshot.GetTerm(), snapshot.GetIndex()}}
	if snapshot.GetIndex() > commitIndex {
		content, err := decodeSnapshot(message.GetSnapshot())
		checkInvariant(err)
		if term, isKnown := content.TermStarts.findTerm(commitIndex); isKnown {
			positions = append(positions, Position{term, commitIndex})
		}
	}
	for _, entry := range message.GetEntries() {
		positions = append(positions, Position{entry.GetTerm(), entry.GetIndex()})
	}
	for _, position := range positions {
		if position.Index == 0 || position.Index > commitIndex {
			continue
		}
		term, err := log.Term(position.Index)
		if err != nil { // compacted: the term was at most that of the commit index
			commitTerm, _ := log.Term(commitIndex)
			term = min(position.Term, commitTerm)
		}
		if term != position.Term {
			return fmt.Errorf("%w at index %d, which happens after a recovery override; %s", ErrDiverged, position.Index, divergenceAdvice)
		}
	}
	return nil
}

package consensus

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Formation says which creation of a cluster a log belongs to. Every creation starts at the same term and index, so
// positions do not tell a log from before a restore from a current one. See journal/bugs-replication.md.
type Formation struct {
	// ID is random. It is that of the first committed formation entry, or 0 if the log has none.
	ID uint64
	// Index is that of the entry. Without one, the committed log is known to have none up to Index.
	Index uint64
}

// conflictsWith reports whether the two logs certainly have different committed entries.
func (f Formation) conflictsWith(other Formation) bool {
	return f.ID != other.ID && (f.ID != 0 || f.Index >= other.Index) && (other.ID != 0 || other.Index >= f.Index)
}

// mergeWith returns the more specific of two formations that do not conflict.
func (f Formation) mergeWith(other Formation) Formation {
	if f.ID == 0 && (other.ID != 0 || other.Index > f.Index) {
		return other
	}
	return f
}

// getFormation returns the formation of the sender's log. Releases up to 0.4.0 send none, and cannot apply a formation entry.
func (m Message) getFormation() Formation {
	if m.Formation == nil {
		return Formation{Index: math.MaxUint64}
	}
	return *m.Formation
}

type formationState struct {
	own Formation
	// peers holds the formation in each peer's latest message.
	peers map[uint64]Formation
	// proposedTerm is the last term in which this replica proposed a formation entry.
	proposedTerm uint64
}

// observeCommittedEntry must be called for the committed entries in order. Repeated entries have no effect.
func (c *Core) observeCommittedEntry(entry *raftpb.Entry) {
	c.formation.own = c.formation.own.mergeWith(Formation{ID: decodeFormationEntry(entry), Index: entry.GetIndex()})
}

// proposeFormation gives an ID to a log without one, once every member runs a release that can apply the entry.
func (c *Core) proposeFormation() {
	if c.formation.own.ID != 0 || c.formation.proposedTerm == c.term || !c.canChangeMembership() || c.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	for id := range c.applied.membership.Addresses {
		if peer, isKnown := c.formation.peers[id]; id != c.config.ID && (!isKnown || c.isSilent(id) || peer == Message{}.getFormation()) {
			return
		}
	}
	c.formation.proposedTerm = c.term
	entry := encodeFormationEntry(max(c.config.Random.Uint64(), 1))
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(c.config.ID), Entries: []*raftpb.Entry{entry}})
}

// receiveForeignMessage handles a message from a log of another formation, which changes neither the term nor the log.
// The replica stops only for a leader, because the other replicas may need its reports to elect one, and only if a
// majority contradicts its log, because a leader of an earlier formation may resume after a pause.
func (c *Core) receiveForeignMessage(message Message) {
	switch messageType := message.Raft.GetType(); {
	case message.Probe != nil:
		c.answerProbe(message.From, Probe{Nonce: message.Probe.Nonce})
	case message.Report != nil:
		c.receiveReport(message.From, message.Report)
	case !c.isContradictedByMajority():
	case messageType == raftpb.MsgApp || messageType == raftpb.MsgSnap || messageType == raftpb.MsgHeartbeat:
		c.output.Err = fmt.Errorf("%w: replica %d leads formation %016x of the cluster, and this log belongs to formation %016x, "+
			"as a data directory from before `cluster restore` does; %s",
			ErrDiverged, message.From, message.getFormation().ID, c.formation.own.ID, divergenceAdvice)
	}
}

func (c *Core) isContradictedByMajority() bool {
	replicaCount := 0
	for _, peer := range c.formation.peers {
		if peer.conflictsWith(c.formation.own) {
			replicaCount++
		}
	}
	return replicaCount > len(c.config.Peers)/2
}

// isMajorityFormation reports whether as many replicas as a majority of the voters have a log with the ID of formation.
func (c *Core) isMajorityFormation(formation Formation) bool {
	replicaCount := 0
	if c.formation.own.ID == formation.ID {
		replicaCount++
	}
	for _, peer := range c.formation.peers {
		if peer.ID == formation.ID {
			replicaCount++
		}
	}
	return formation.ID != 0 && replicaCount > len(c.config.Peers)/2
}

// receiveForeignReport handles a report that conflicts with the formation which the recovery follows. The majority
// decides between the two. Without one the report is no answer, so a log of an earlier formation never recovers.
func (c *Core) receiveForeignReport(from uint64) {
	recovery, reported := c.recovery, c.formation.peers[from]
	switch {
	case c.isMajorityFormation(recovery.formation):
		recovery.probing.logStates[from] = LogIncomplete
	case c.isMajorityFormation(reported) && !reported.conflictsWith(c.formation.own):
		recovery.formation, recovery.membership, recovery.lastChangeIndex = reported, c.applied.membership, c.applied.getLastChangeIndex()
		c.startProbing(recovery.probing.isOverride)
	}
}

package consensus

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Replacement swaps the voter OldID for a new replica. The new replica is a learner until it has caught up,
// then the leader swaps the two in one joint consensus.
type Replacement struct {
	OldID   uint64 `json:"old_id"`
	NewID   uint64 `json:"new_id"`
	Address string `json:"address"`
}

// Membership is the replicated set of replicas. Its maps and slices are never modified in place.
type Membership struct {
	// Index and Term identify the log entry of the change that produced it.
	Index, Term uint64
	Voters      []uint64
	// OutgoingVoters are the previous voters during a joint consensus.
	OutgoingVoters []uint64
	Addresses      map[uint64]string
	// Replacement is the one in progress, or nil.
	Replacement *Replacement
	// RetiredIDs were members once and cannot be used again.
	RetiredIDs []uint64
}

func (m Membership) canVote(id uint64) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.OutgoingVoters, id)
}

func (c *Core) setMembership(membership Membership) {
	c.applied.membership = membership
	// The configured peers stay until they are retired, because this membership may be older than the configuration.
	if c.recovery == nil {
		c.addresses = maps.Clone(c.config.Peers)
		maps.DeleteFunc(c.addresses, func(id uint64, _ string) bool { return slices.Contains(membership.RetiredIDs, id) })
	}
	c.addAddresses(membership.Addresses)
}

func (c *Core) addAddresses(addresses map[uint64]string) {
	maps.Copy(c.addresses, addresses)
	c.output.Addresses = maps.Clone(c.addresses)
}

// listPeers also returns the replicas that have connected without being known, because they may have joined since.
func (c *Core) listPeers() []uint64 {
	ids := slices.Collect(maps.Keys(c.addresses))
	for id := range c.election.contactTicks {
		if !c.isSilent(id) && !slices.Contains(c.applied.membership.RetiredIDs, id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool { return id == c.config.ID })
}

// isCommittedVoter reports whether this replica can campaign once it has applied its committed entries.
func (c *Core) isCommittedVoter() bool {
	if c.recovery != nil && slices.Contains(c.recovery.membership.RetiredIDs, c.config.ID) {
		return false
	}
	isVoter := c.applied.membership.canVote(c.config.ID)
	for _, entry := range c.config.Disk.listEntriesAfter(c.applied.membership.Index) {
		change, _ := decodeChangeEntry(entry)
		for _, single := range change.GetChanges() {
			isPromotion := single.GetType() == raftpb.ConfChangeAddNode && single.GetNodeId() == c.config.ID
			isVoter = isVoter || isPromotion && entry.GetIndex() <= c.storage.hardState.GetCommit()
		}
	}
	return isVoter
}

// tickMembership asks the peers for their membership while a configuration change is pending without a leader.
func (c *Core) tickMembership() {
	c.promoteLearner()
	if c.applied.getLastChangeIndex() > c.applied.position.Index && c.leader == raft.None && c.tickCount%electionTicks == 0 {
		for _, id := range c.listPeers() {
			c.sendMessage(id, Message{Probe: &Probe{}})
		}
	}
}

// learnCommittedChange commits a configuration change that the reporting peer has applied. A leader that removes
// itself may step down before anybody else knows of the commit; the others would then wait for its vote.
func (c *Core) learnCommittedChange(from uint64, report *Report) {
	if c.node == nil {
		return
	}
	c.drainReady()
	index, isLogDurable := report.Membership.Index, c.storage.current == nil && !c.storage.next.required
	term, err := c.config.Disk.Log.Term(index)
	if c.leader != raft.None || !isLogDurable || index <= c.storage.hardState.GetCommit() || err != nil || term != report.Membership.Term {
		return
	}
	// A heartbeat is Raft's only input for a commit index. Its term excludes leaders from before the commit.
	c.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &from, Term: new(max(c.term, report.Term)), Commit: &index})
	_ = c.node.ForgetLeader() // never fails
}

// canChangeMembership reports whether Raft would accept a configuration change now.
func (c *Core) canChangeMembership() bool {
	applied := &c.applied
	return c.role == raft.StateLeader && applied.position.Term == c.term &&
		applied.getLastChangeIndex() <= applied.position.Index && len(applied.membership.OutgoingVoters) == 0
}

// proposeReplacement adds the learner. A replacement in progress is corrected by one that names its voter or its learner.
func (c *Core) proposeReplacement(proposal *Proposal) {
	replacement, membership := *proposal.Replacement, c.applied.membership
	previous := membership.Replacement
	if previous != nil && previous.NewID == replacement.OldID {
		replacement.OldID = previous.OldID
	}
	isInProgress := previous != nil && *previous == replacement
	isComplete := slices.Contains(membership.RetiredIDs, replacement.OldID) && membership.Addresses[replacement.NewID] == replacement.Address
	switch {
	case !c.canChangeMembership():
		c.replyToOrigin(proposal, RemoteResult{Failure: "an election or another membership change is in progress"})
	case isInProgress || isComplete:
		c.replyToOrigin(proposal, RemoteResult{})
	case !slices.Contains(membership.Voters, replacement.OldID):
		c.replyToOrigin(proposal, RemoteResult{Invalid: true, Failure: fmt.Sprintf("replica %d is not one of the voters %v", replacement.OldID, membership.Voters)})
	case previous != nil && previous.OldID != replacement.OldID:
		c.replyToOrigin(proposal, RemoteResult{Invalid: true, Failure: fmt.Sprintf("replica %d at %s has not replaced replica %d yet; "+
			"start it and repeat this request once it votes, or replace replica %d again with another address",
			previous.NewID, previous.Address, previous.OldID, previous.OldID)})
	case membership.Addresses[replacement.NewID] != "" || slices.Contains(membership.RetiredIDs, replacement.NewID):
		c.replyToOrigin(proposal, RemoteResult{Invalid: true, Failure: fmt.Sprintf("ID %d has been used before; choose a new one", replacement.NewID)})
	default:
		context, err := json.Marshal(Proposal{Origin: proposal.Origin, RequestID: proposal.RequestID, Replacement: &replacement})
		checkInvariant(err)
		changes := []*raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: &replacement.NewID}}
		if previous != nil {
			changes = append(changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(previous.NewID)})
		}
		c.proposeChange(&raftpb.ConfChangeV2{Changes: changes, Context: context})
	}
}

func (c *Core) proposeChange(change *raftpb.ConfChangeV2) {
	_ = c.node.ProposeConfChange(change) // a dropped change is proposed again
	c.drainReady()
}

// promoteLearner completes a replacement once the learner has recovered and holds the latest snapshot.
func (c *Core) promoteLearner() {
	replacement := c.applied.membership.Replacement
	if replacement == nil || !c.canChangeMembership() || !c.election.health[replacement.NewID].Eligible {
		return
	}
	progress := c.node.Status().Progress[replacement.NewID]
	if progress.RecentActive && progress.Match >= max(c.storage.snapshotIndex, c.applied.membership.Index) && c.config.CanRetire(replacement.OldID) {
		c.proposeChange(&raftpb.ConfChangeV2{Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(replacement.NewID)},
			{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(replacement.OldID)},
		}})
	}
}

// applyChange applies entry if it is a configuration change, and returns the proposal that caused it, if any.
func (c *Core) applyChange(entry *raftpb.Entry) *Proposal {
	change, proposal := decodeChangeEntry(entry)
	if change == nil || entry.GetIndex() <= c.applied.restoredIndex {
		return proposal
	}
	previous, confState := c.applied.membership, c.node.ApplyConfChange(change)
	next := Membership{
		Index: entry.GetIndex(), Term: entry.GetTerm(), Voters: confState.GetVoters(), OutgoingVoters: confState.GetVotersOutgoing(),
		Addresses: maps.Clone(previous.Addresses), Replacement: previous.Replacement, RetiredIDs: slices.Clone(previous.RetiredIDs),
	}
	if proposal != nil {
		next.Replacement = proposal.Replacement
		next.Addresses[proposal.Replacement.NewID] = proposal.Replacement.Address
	}
	for _, id := range slices.Sorted(maps.Keys(next.Addresses)) {
		if !next.canVote(id) && !slices.Contains(confState.GetLearners(), id) {
			delete(next.Addresses, id)
			next.RetiredIDs = append(next.RetiredIDs, id)
		}
	}
	if next.Replacement != nil && !next.canVote(next.Replacement.OldID) {
		next.Replacement = nil
	}
	c.applied.confState = confState
	c.setMembership(next)
	c.config.Logger.Info("membership changed", "voters", next.Voters, "outgoing_voters", next.OutgoingVoters, "learners", confState.GetLearners())
	return proposal
}

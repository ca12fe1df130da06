package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/format/digest"
)

// Only the leader calls Raft's Tick. The other replicas run the election timer in this file and call
// ForgetLeader and Campaign: Raft's timer is random between one and two timeouts, also after a split vote,
// and cannot be seeded. See journal/election-timer.md.
const (
	// leaseMarginTicks lets the other followers forget the leader before the first campaign reaches them.
	leaseMarginTicks = 2
	// staggerTicks separates the campaigns of two voters by more than a wide-area round trip.
	staggerTicks = 5
	// reconnectTicks is what remains of the election timeout after the connection to the leader closed.
	reconnectTicks = 6
	// campaignRetryTicks is the shortest interval between two campaigns of one replica.
	campaignRetryTicks = 8
	// The election timeout is silenceFactor times the silences that have ended within silenceMemoryTicks, from
	// electionTicks to maximumElectionTicks. See journal/overload.md.
	silenceFactor, silenceMemoryTicks, maximumElectionTicks = 3, 300, 100
)

type electionState struct {
	// silentTicks counts the ticks since the last message from the leader.
	silentTicks int
	// countdown is the number of ticks until the next campaign.
	countdown int
	// candidacyCount counts the candidacies since the last leader; each one waits longer for its votes.
	candidacyCount int

	blobFailure     error
	blobFailureTick int
	// refusedBlob is the last blob of a leader's message that the disk has refused, at refusalTick.
	refusedBlob digest.Digest
	refusalTick int
	// healthyTick is the last tick without a disk error.
	healthyTick int
	// blobOperation has been the oldest operation of the blob store since blobOperationTick.
	blobOperation     uint64
	blobOperationTick int
	health            map[uint64]Health
	// contactTicks holds the tick of the last message from each peer.
	contactTicks map[uint64]int
	// silences holds each peer's recent silences that would lengthen the election timeout, and extraTicks the result.
	silences   map[uint64][]silence
	extraTicks int
}

type silence struct{ ticks, endTick int }

func (c *Core) recordContact(peer uint64) {
	election := &c.election
	if lastTick, isKnown := election.contactTicks[peer]; isKnown && silenceFactor*(c.tickCount-lastTick) > electionTicks {
		election.silences[peer] = append(election.silences[peer], silence{c.tickCount - lastTick, c.tickCount})
	}
	election.contactTicks[peer] = c.tickCount
}

// adaptElectionTimeout follows the delays that most peers have had repeatedly. Those come from an overload, which an
// election would not end. One outage, or one slow peer, changes nothing.
func (c *Core) adaptElectionTimeout() {
	var repeatedTicks []int
	for _, peer := range c.listPeers() {
		recent := slices.DeleteFunc(c.election.silences[peer], func(s silence) bool { return c.tickCount-s.endTick > silenceMemoryTicks })
		slices.SortFunc(recent, func(a, b silence) int { return b.ticks - a.ticks })
		if c.election.silences[peer], repeatedTicks = recent, append(repeatedTicks, 0); len(recent) > 1 {
			repeatedTicks[len(repeatedTicks)-1] = recent[1].ticks
		}
	}
	if slices.Sort(repeatedTicks); len(repeatedTicks) > 0 {
		c.election.extraTicks = min(max(silenceFactor*repeatedTicks[(len(repeatedTicks)-1)/2], electionTicks), maximumElectionTicks) - electionTicks
	}
}

func (c *Core) getExtraTimeout() time.Duration {
	return time.Duration(c.election.extraTicks) * TickInterval
}

func (c *Core) getElectionTicks() int { return electionTicks + c.election.extraTicks }

func (c *Core) drawRetryTicks(attemptCount int) int {
	ticks := campaignRetryTicks * c.getElectionTicks() / electionTicks
	return attemptCount*ticks + c.config.Random.IntN(ticks)
}

// getCampaignStagger orders the voters other than the leader by ID.
func (c *Core) getCampaignStagger() int {
	ticks := leaseMarginTicks
	for _, id := range c.applied.membership.Voters {
		if id < c.config.ID && id != c.leader {
			ticks += staggerTicks
		}
	}
	return ticks
}

func (c *Core) isSilent(peer uint64) bool {
	return c.tickCount-c.election.contactTicks[peer] > c.getElectionTicks()
}

// isIsolated reports whether a majority of the voters has been silent for an election timeout.
func (c *Core) isIsolated() bool {
	voters, heardCount := c.applied.membership.Voters, 0
	for _, id := range voters {
		if id == c.config.ID || !c.isSilent(id) {
			heardCount++
		}
	}
	return len(voters) > 0 && heardCount <= len(voters)/2
}

func (c *Core) tickElection() {
	election := &c.election
	c.adaptElectionTimeout()
	if c.tickCount%healthTicks == 0 {
		c.broadcastHealth()
	}
	if c.drainReady(); c.role == raft.StateLeader && c.isIsolated() {
		c.advanceTerm(c.term + 1) // Raft's own check takes much longer, while the heartbeats prevent an election
		c.broadcastHealth()
	}
	if c.hasUnstorableEntry() {
		if c.role == raft.StateLeader {
			c.config.Logger.Warn("stepping down because the disks of a majority refuse the blob of an uncommitted entry")
			c.stepDown()
		}
		election.countdown = 2*c.getElectionTicks() + c.getCampaignStagger() // A replica without that entry must win.
	}
	if c.role == raft.StateLeader {
		c.node.Tick()
		c.tickMeasurement()
		return
	}
	c.judgeLeaderLinks()
	if election.silentTicks++; election.silentTicks >= c.getElectionTicks() {
		_ = c.node.ForgetLeader() // never fails
	}
	isPersistingVote := c.role == raft.StateCandidate && c.storage.current != nil
	isYielding := (c.getDiskError() != nil || c.hasRecentlyResigned()) && c.tickCount%4 != 0 // lets a healthy replica campaign first
	if c.recovery != nil || c.storage.failure != nil || isPersistingVote || isYielding {
		return
	}
	if election.countdown--; election.countdown <= 0 && c.applied.membership.canVote(c.config.ID) {
		election.countdown = c.drawRetryTicks(1)
		_ = c.node.Campaign() // never fails
	}
}

func (c *Core) observeElectionMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		if message.GetTerm() >= c.term {
			c.election.silentTicks, c.election.countdown = 0, c.getElectionTicks()+c.getCampaignStagger()
		}
	case raftpb.MsgPreVote:
		if message.GetFrom() == c.leader && message.GetTerm() > c.term {
			_ = c.node.ForgetLeader() // the leader has stepped down, so its lease protects nothing
		}
		c.reachTerm(message.GetTerm() - 1) // so a candidate's term exceeds that of a majority by at most 1
	}
}

// observeRole reacts to a change of the term, the role or the leader.
func (c *Core) observeRole() {
	status := c.node.BasicStatus()
	if status.Lead == c.leader && status.RaftState == c.role && status.GetTerm() == c.term {
		return
	}
	election := &c.election
	if c.role == raft.StateLeader {
		election.countdown = 1 // a recovering replica deposes the leader, which is still the best candidate
	}
	if status.RaftState == raft.StateCandidate {
		election.candidacyCount = min(election.candidacyCount+1, 8)
		election.countdown = c.drawRetryTicks(election.candidacyCount)
	}
	if c.leader != raft.None {
		c.rejectHeldProposals("the leader changed", func(*heldProposal) bool { return true })
		c.failSentRequests("the leader changed")
	}
	c.leader, c.role, c.term = status.Lead, status.RaftState, status.GetTerm()
	c.resetMeasurements()
	if c.leader != raft.None {
		c.config.Logger.Info("leader elected", "leader", c.leader, "term", c.term)
		election.candidacyCount, c.requests.leaderlessTicks = 0, 0
		c.retryReads()
	}
}

// ReportDisconnect tells the Core that a connection with peer ended, so that messages may be lost.
func (c *Core) ReportDisconnect(peer uint64) {
	if transfer := c.holding.transfers[peer]; transfer != nil {
		transfer.deadlineTick = min(transfer.deadlineTick, c.tickCount+snapshotTimeoutTicks)
	}
	if peer != c.leader {
		return
	}
	c.failSentRequests("the connection to the leader ended")
	if skippedTicks := electionTicks - reconnectTicks - c.election.silentTicks; skippedTicks > 0 {
		c.election.silentTicks += skippedTicks
		c.election.countdown -= skippedTicks
	}
}

// ReportLostBlob tells the Core that a blob is corrupt here and that no peer could supply it. A leader that
// has it in an uncommitted entry steps down: no follower can append that entry, so a new leader must replace it.
func (c *Core) ReportLostBlob(name digest.Digest, err error) {
	if c.role == raft.StateLeader && slices.Contains(listEntryBlobs(c.config.Disk.listEntriesAfter(c.node.BasicStatus().GetCommit())), name) {
		c.config.Logger.Error("stepping down because the blob of an uncommitted entry is lost", "error", err)
		c.election.blobFailure, c.election.blobFailureTick = err, c.tickCount
		c.stepDown()
	}
}

// stepDown ends the leadership. The caller must have a reason to yield in tickElection, so that another replica wins.
func (c *Core) stepDown() {
	c.drainReady() // updates c.term
	c.advanceTerm(c.term + 1)
	c.election.countdown = electionTicks
}

// advanceTerm makes this replica a follower without a leader in term, which must exceed its own. Raft has no call for that,
// but it adopts the higher term of any message, and MsgForgetLeader has no other effect.
func (c *Core) advanceTerm(term uint64) {
	checkInvariant(c.node.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term}))
	if status := c.node.BasicStatus(); status.GetTerm() != term || status.RaftState != raft.StateFollower || status.Lead != raft.None {
		checkInvariant(fmt.Errorf("expected a follower without a leader in term %d, got %+v", term, status))
	}
	c.drainReady()
}

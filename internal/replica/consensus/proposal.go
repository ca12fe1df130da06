package consensus

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// leaderWaitTicks is how long requests wait for an election.
	leaderWaitTicks = 40
	// proposalTimeoutTicks bounds the wait for a proposal that was lost without notice.
	proposalTimeoutTicks = 1200
)

// request is a proposal whose caller waits on this replica.
type request struct {
	proposal     *Proposal
	deadlineTick int
	sent         bool
}

type heldProposal struct {
	hold
	proposal  *Proposal
	startTick int
}

type requestState struct {
	pending map[uint64]*request
	unsent  []*request
	// held are the proposals of any origin that wait for the leader's own copy of their blobs.
	held []*heldProposal
	// leaderlessTicks counts the ticks since this replica last knew a leader.
	leaderlessTicks int
}

// ProposeRequest submits a command or a replacement. proposal.RequestID must be unique, also across restarts.
// The driver stores the blobs locally and offers them to the peers in the meantime.
func (c *Core) ProposeRequest(proposal *Proposal) {
	if cause := c.explainUnavailability(); cause != "" {
		c.output.Results = append(c.output.Results, newFailure(proposal.RequestID, cause))
		return
	}
	proposal.Origin = c.config.ID
	pending := &request{proposal: proposal, deadlineTick: c.tickCount + proposalTimeoutTicks}
	c.requests.pending[proposal.RequestID] = pending
	c.requests.unsent = append(c.requests.unsent, pending)
}

// explainUnavailability returns why requests must fail at once, so that their clients move on, or "".
func (c *Core) explainUnavailability() string {
	switch {
	case c.election.health[c.leader].ReceiverIsSilent:
		return "its messages do not reach the leader"
	case c.leader != raft.None, c.requests.leaderlessTicks < leaderWaitTicks && !c.isIsolated():
		return ""
	case c.recovery != nil:
		return "it is recovering"
	default:
		return "it knows no leader"
	}
}

func (c *Core) dispatchRequests() {
	if c.leader == raft.None {
		return
	}
	for _, pending := range c.requests.unsent {
		pending.sent = true
		if c.leader == c.config.ID {
			c.holdProposal(pending.proposal)
		} else {
			c.sendMessage(c.leader, Message{Proposal: pending.proposal})
		}
	}
	c.requests.unsent = nil
}

func (c *Core) holdProposal(proposal *Proposal) {
	if c.leader != c.config.ID {
		c.replyToOrigin(proposal, RemoteResult{Failure: fmt.Sprintf("replica %d is no longer the leader", c.config.ID)})
		return
	}
	held := &heldProposal{proposal: proposal, startTick: c.tickCount, hold: c.newHold(listFetches(proposal.Blobs, proposal.Origin, 0))}
	c.requests.held = append(c.requests.held, held)
}

// proposeHeldProposals appends, as one batch, the proposals whose blobs are durable on the leader.
func (c *Core) proposeHeldProposals() {
	if len(c.requests.held) == 0 || c.storage.failure != nil || c.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	var satisfied []*heldProposal
	c.requests.held = slices.DeleteFunc(c.requests.held, func(held *heldProposal) bool {
		if !c.isSatisfied(&held.hold) {
			return false
		}
		satisfied = append(satisfied, held)
		return true
	})
	var entries []*raftpb.Entry
	for _, held := range satisfied {
		defer held.release()
		if held.proposal.Replacement != nil {
			c.proposeReplacement(held.proposal)
		} else {
			entries = append(entries, encodeCommandEntry(held.proposal))
		}
	}
	if len(entries) > 0 {
		c.stepRaft(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(c.config.ID), Entries: entries})
		c.drainReady() // pins the entries' blobs before the holds end
	}
}

func (c *Core) rejectHeldProposals(cause string, isSelected func(*heldProposal) bool) {
	c.requests.held = slices.DeleteFunc(c.requests.held, func(held *heldProposal) bool {
		if !isSelected(held) {
			return false
		}
		held.release()
		c.replyToOrigin(held.proposal, RemoteResult{Failure: cause})
		return true
	})
}

func (c *Core) replyToOrigin(proposal *Proposal, result RemoteResult) {
	result.RequestID = proposal.RequestID
	if proposal.Origin == c.config.ID {
		c.completeRequest(result.convertToResult())
	} else {
		c.sendMessage(proposal.Origin, Message{Result: &result})
	}
}

func (c *Core) completeRequest(result Result) {
	if c.requests.pending[result.RequestID] != nil {
		delete(c.requests.pending, result.RequestID)
		c.output.Results = append(c.output.Results, result)
	}
}

func (c *Core) failRequests(cause string, isSelected func(*request) bool) {
	for _, requestID := range slices.Sorted(maps.Keys(c.requests.pending)) {
		if isSelected(c.requests.pending[requestID]) {
			c.completeRequest(newFailure(requestID, cause))
		}
	}
	c.requests.unsent = slices.DeleteFunc(c.requests.unsent, isSelected)
}

// failSentRequests ends the wait for every proposal that went to the leader.
func (c *Core) failSentRequests(cause string) {
	c.failRequests(cause, func(pending *request) bool { return pending.sent })
}

func (c *Core) tickRequests() {
	if c.leader == raft.None {
		c.requests.leaderlessTicks++
	}
	if cause := c.explainUnavailability(); cause != "" {
		c.failRequests(cause, func(*request) bool { return true })
	}
	if c.storage.failure != nil {
		c.rejectHeldProposals(c.storage.failure.Error(), func(*heldProposal) bool { return true })
	}
	c.rejectHeldProposals("its blobs do not reach the leader", func(held *heldProposal) bool {
		return c.tickCount-held.startTick >= electionTicks && c.config.IsFailingSource(held.proposal.Origin)
	})
	if c.tickCount%electionTicks == 0 {
		c.failRequests("the proposal timed out", func(pending *request) bool { return c.tickCount >= pending.deadlineTick })
	}
}

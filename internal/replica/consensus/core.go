// Package consensus is the replication protocol without I/O: Raft stepping, holding of messages until their
// blobs are durable, recovery of an old or empty disk, compaction and voter replacement.
//
// A driver feeds a Core with ticks, messages, requests and completions from one goroutine, then calls FlushOutput
// and carries out the Output. Package replica is the production driver; the tests drive the same Core in a
// deterministic simulation.
package consensus

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/format/digest"
)

// TickInterval is the period at which the driver calls AdvanceClock.
const TickInterval = 50 * time.Millisecond

const (
	heartbeatTicks = 4
	electionTicks  = 20

	// maximumAppendBytes is small because a follower holds a whole MsgApp until all its blobs are durable.
	maximumAppendBytes     = 64 << 10
	maximumInflightAppends = 512
)

// BlobStore is the in-memory index of the local durable blobs.
type BlobStore interface {
	HasBlob(name digest.Digest) bool
	GetSize(name digest.Digest) int64
	PinBlobs(names ...digest.Digest) (release func())
	// PollHealth identifies the oldest file operation in progress, or returns 0, and returns a failure of the disk
	// since the previous call.
	PollHealth() (oldestOperation uint64, err error)
}

// Config describes a replica at start-up.
type Config struct {
	ID uint64
	// Peers maps the initial voters to their addresses.
	Peers map[uint64]string
	// Join states that the cluster exists, so that this replica never creates one.
	Join bool
	// Disk is the content of the log. The Core takes ownership of it.
	Disk *Disk
	// Marker is the write ID in the runtime marker, or nil if there is no valid marker.
	Marker *WriteID
	// IsTruncated reports that the log has lost records before its last write.
	IsTruncated bool
	Blobs       BlobStore
	// IsFailingSource reports whether blob transfers from peer have recently failed while its messages arrived.
	IsFailingSource func(peer uint64) bool
	// CanRetire reports whether the cluster no longer needs the data that a replaced voter keeps outside the log.
	CanRetire func(id uint64) bool
	// IsLowOnSpace reports whether the disk is full, or may be before the peers hear of it.
	IsLowOnSpace func() bool
	// A snapshot is taken once the entries since the last one reach either limit.
	SnapshotEntryCount uint64
	SnapshotBlobBytes  int64
	Random             *rand.Rand
	Logger             *slog.Logger
}

// Output is the work that the driver must carry out.
type Output struct {
	Messages []Message
	// Write must be made durable, then reported to CompleteWrite. At most one is outstanding.
	Write *Write
	// Tasks must be run in order, and each reported to CompleteTask.
	Tasks []*Task
	// Fetches must each be reported to CompleteFetch.
	Fetches []Fetch
	// Measurement, unless nil, must be started.
	Measurement *Measurement
	// Results complete the requests passed to ProposeRequest and RequestReadIndex.
	Results []Result
	// Addresses, unless nil, replaces the set of replicas that the transport connects to.
	Addresses map[uint64]string
	// Err, unless nil, means that the replica must stop without carrying out the rest.
	Err error
}

// Core is one replica's protocol state. It is not safe for concurrent use.
type Core struct {
	config Config
	// node is nil until the recovery protocol has persisted a new term.
	node      *raft.RawNode
	output    Output
	tickCount int
	addresses map[uint64]string

	leader uint64
	role   raft.StateType
	term   uint64

	formation   formationState
	repairs     repairState
	storage     storageState
	applied     applyState
	holding     holdingState
	election    electionState
	measurement measurementState
	requests    requestState
	reads       readState
	recovery    *recoveryState // nil once the replica has caught up
}

// NewCore returns the Core of a starting replica. The driver must call FlushOutput before anything else.
func NewCore(config Config) (*Core, error) {
	c := &Core{config: config, addresses: make(map[uint64]string)}
	c.holding.fetching = make(map[digest.Digest]bool)
	c.holding.transfers = make(map[uint64]*snapshotTransfer)
	c.election.health = make(map[uint64]Health)
	c.election.contactTicks, c.election.silences = make(map[uint64]int), make(map[uint64][]silence)
	c.requests.pending = make(map[uint64]*request)
	c.reads.nextContext = config.Random.Uint64()
	c.formation.peers = make(map[uint64]Formation)
	c.repairs.blobs = make(map[digest.Digest]*repair)
	c.addAddresses(config.Peers)
	if err := c.loadDisk(); err != nil {
		return nil, err
	}
	switch {
	case config.Marker != nil && config.Disk.WriteID.CoversMarker(*config.Marker):
		c.storage.writeID = config.Disk.WriteID
		c.storage.next.required = true // renews the marker before any response relies on the disk
		c.startRaft()
		return c, nil
	case config.Disk.WriteID.Epoch == incompleteEpoch: // as on an empty disk
	case config.Marker != nil || config.IsTruncated:
		// The log is known to be old. A reboot would lose that knowledge, so incompleteEpoch is written before any report.
		c.storage.next.required = true
	default:
		c.storage.writeID.Epoch = c.drawEpoch()
	}
	c.startRecovery()
	return c, nil
}

func (c *Core) drawEpoch() uint64 {
	return max(c.config.Random.Uint64(), incompleteEpoch+1)
}

func (c *Core) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.config.ID,
		ElectionTick:              maximumElectionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   c.config.Disk.Log,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maximumAppendBytes,
		MaxCommittedSizePerReady:  16 << 20,
		MaxInflightMsgs:           maximumInflightAppends,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{c.config.Logger},
	})
	checkInvariant(err)
	c.node = node
	c.term = node.BasicStatus().GetTerm()
	c.election.countdown = c.getCampaignStagger()
}

// AdvanceClock advances the logical clock by TickInterval.
func (c *Core) AdvanceClock() {
	c.tickCount++
	c.tickStorage()
	c.tickDiskHealth()
	c.tickRepairs()
	c.tickRecovery()
	c.tickLogOffer()
	c.tickRequests()
	c.tickReads()
	if c.node != nil {
		c.tickElection()
		c.tickSnapshotTransfers()
		c.tickReclamation()
		c.tickMembership()
		c.proposeFormation()
	}
}

// ReceiveMessage processes a message from a peer. The transport may drop and delay messages, but must deliver
// those of one peer and one Lane in order, also across a restart of that peer.
func (c *Core) ReceiveMessage(message Message) {
	if !message.isValidFor(c.config.ID) {
		return
	}
	if c.formation.peers[message.From] = message.getFormation(); message.getFormation().conflictsWith(c.formation.own) {
		c.receiveForeignMessage(message)
		return
	}
	c.recordContact(message.From)
	switch {
	case message.Probe != nil:
		c.answerProbe(message.From, *message.Probe)
	case message.Report != nil:
		c.learnCommittedChange(message.From, message.Report)
		c.receiveReport(message.From, message.Report)
	case message.Health != nil:
		c.receiveHealth(message.From, *message.Health)
	case message.Proposal != nil:
		c.holdProposal(message.Proposal)
	case message.Result != nil:
		c.completeRequest(message.Result.convertToResult())
	case message.LogOffer != nil && c.node != nil:
		c.holdLogOffer(message.From, *message.LogOffer)
	case message.Raft != nil && c.node != nil:
		c.receiveRaft(message.Raft)
	}
}

// RefuseMessage replaces ReceiveMessage while the sender's certificate may be revoked. It changes neither the term nor
// the log. It fails the requests that would wait for the message, and reports the log's position, which an override needs.
func (c *Core) RefuseMessage(message Message) {
	const cause = "no majority of the voters has confirmed the revocations"
	switch {
	case !message.isValidFor(c.config.ID):
	case message.Probe != nil && message.Probe.Term == 0:
		c.answerProbe(message.From, *message.Probe)
	case message.Proposal != nil:
		c.replyToOrigin(message.Proposal, RemoteResult{Failure: cause})
	case message.Result != nil:
		c.failSentRequests(cause)
	}
}

func (c *Core) receiveRaft(message *raftpb.Message) {
	if c.recovery != nil && c.recovery.isForbidden(message) || message.GetTerm() == c.term && c.isDeposed(message.GetFrom()) {
		return
	}
	c.observeElectionMessage(message)
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgSnap:
		if err := c.checkDivergence(message); err != nil {
			c.output.Err = err
			return
		}
		c.holdMessage(message)
	case raftpb.MsgHeartbeat:
		c.stepHeartbeat(message)
	default:
		c.stepRaft(message)
	}
}

// stepRaft ignores the error of Step, which only reports a message from an unknown peer or a dropped proposal.
func (c *Core) stepRaft(message *raftpb.Message) {
	_ = c.node.Step(message)
}

// FlushOutput returns the work that has accumulated since the previous call.
func (c *Core) FlushOutput() Output {
	for progress := true; progress; {
		if c.node != nil {
			c.drainReady()
			c.releaseHeldMessages()
			c.releaseHeldOffer()
			c.dispatchRequests()
			c.proposeHeldProposals()
			c.dispatchReads()
			c.drainReady()
		}
		progress = c.startWrite()
	}
	output := c.output
	c.output = Output{}
	return output
}

// drainReady moves everything that Raft has produced into the output and the write queue.
func (c *Core) drainReady() {
	for c.node.HasReady() {
		ready := c.node.Ready()
		c.observeRole()
		c.receiveReadStates(ready.ReadStates)
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				c.queueAppend(message)
			case raft.LocalApplyThread:
				c.output.Tasks = append(c.output.Tasks, &Task{entries: message.GetEntries(), responses: message.GetResponses()})
			default:
				c.sendRaft(message)
			}
		}
	}
}

func (c *Core) sendRaft(message *raftpb.Message) {
	switch {
	case message.GetTo() == c.config.ID:
		c.stepRaft(message)
		return
	case message.GetType() == raftpb.MsgApp && !c.admitAppend(message):
		return
	case message.GetType() == raftpb.MsgSnap:
		c.startSnapshotTransfer(message)
	case message.GetType() == raftpb.MsgVoteResp && !message.GetReject():
		c.election.countdown = c.getElectionTicks() + c.getCampaignStagger()
	}
	c.sendMessage(message.GetTo(), Message{Raft: message})
}

func (c *Core) sendMessage(to uint64, message Message) {
	message.From, message.To, message.Formation = c.config.ID, to, new(c.formation.own)
	c.output.Messages = append(c.output.Messages, message)
}

// checkInvariant panics on an error that only a programming error or damaged memory can cause, as Raft does.
func checkInvariant(err error) {
	if err != nil {
		panic(fmt.Errorf("replication invariant violated: %w", err))
	}
}

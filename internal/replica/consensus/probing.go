package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// overrideTicks is how long a probe round waits for reports after an override.
const overrideTicks = 13

// The probe rounds of a recovery. They maintain, as the elections do, that no term exceeds by more than 1 the term
// that a majority has reached. So the highest term of readTermRound, plus 1, bounds every term of the lost disk, even
// if a voter does not answer. See journal/recovery-quorum.md.
const (
	readTermRound = iota
	// spreadTermRound brings the peers to the highest term.
	spreadTermRound
	// fenceRound brings them to the next term before they report their positions. After that, no leader can commit
	// an unreported entry with an acknowledgement from the lost disk.
	fenceRound
)

// Probe asks a replica to reach Term, and then to send a Report.
type Probe struct {
	Nonce uint64
	Term  uint64
}

// Report describes a replica's durable state at some time after the Probe with the same Nonce was sent.
type Report struct {
	Nonce    uint64
	Term     uint64
	LogState LogState
	// Position is zero unless the replica is a voter.
	Position   Position
	Membership Membership
	// LastChangeIndex is the index of the last configuration change in the log, applied or not.
	LastChangeIndex uint64
	// HasFailedDisk reports that the disk has been failing for downTicks. The replica may then never lead, so that
	// nobody can reach Position beyond OfferedPosition, the end of its LogOffer.
	HasFailedDisk   bool
	OfferedPosition Position
}

type probingState struct {
	roundIndex     int
	probe          Probe
	roundStartTick int
	// logStates holds the answers of the current round.
	logStates map[uint64]LogState
	// isOverride makes each round end after overrideTicks, with the reports that it has.
	isOverride bool

	startTick int
	// reportTicks holds the tick of each peer's last report in any round.
	reportTicks map[uint64]int
	// The maxima over all reports.
	term   uint64
	target recoveryTarget
	// reachableTarget omits the entries that the peers in hasFailedDisk do not offer.
	reachableTarget recoveryTarget
	hasFailedDisk   map[uint64]bool
}

func (c *Core) startProbing(isOverride bool) {
	c.recovery.probing = &probingState{
		roundIndex: readTermRound, isOverride: isOverride, startTick: c.tickCount,
		reportTicks: make(map[uint64]int), hasFailedDisk: make(map[uint64]bool),
	}
	c.startProbeRound()
}

func (c *Core) startProbeRound() {
	probing := c.recovery.probing
	probing.probe.Nonce, probing.logStates, probing.roundStartTick = c.config.Random.Uint64(), make(map[uint64]LogState), c.tickCount
	switch {
	case c.recovery.target != nil: // the first probing has fenced the lost disk
	case probing.roundIndex == spreadTermRound:
		probing.probe.Term = max(probing.term, c.storage.hardState.GetTerm(), bootstrapIndex)
		if probing.isOverride {
			probing.probe.Term += overrideTermGap + c.config.Random.Uint64N(overrideTermGap)
		}
	case probing.roundIndex == fenceRound:
		probing.probe.Term++
	}
	c.sendProbes()
}

func (c *Core) sendProbes() {
	for _, id := range c.listPeers() {
		c.sendMessage(id, Message{Probe: new(c.recovery.probing.probe)})
	}
}

func (c *Core) tickProbing() {
	probing := c.recovery.probing
	if probing.isOverride && c.tickCount >= probing.roundStartTick+overrideTicks || c.isProbeRoundComplete() {
		c.finishProbeRound()
	} else if c.tickCount%heartbeatTicks == 0 {
		c.sendProbes()
	}
}

func (c *Core) finishProbeRound() {
	if c.recovery.probing.roundIndex == fenceRound {
		c.finishProbing()
		return
	}
	c.recovery.probing.roundIndex++
	c.startProbeRound()
}

// answerProbe reports after the queued writes, because the leader may already have sent their entries.
// A follower that cannot write reports at once: it has acknowledged only what is on its disk.
func (c *Core) answerProbe(from uint64, probe Probe) {
	sendReport := func() {
		answer := &Report{
			Nonce: probe.Nonce, Term: c.config.Disk.getHardState().GetTerm(), LogState: c.getLogState(),
			Membership: c.applied.membership, LastChangeIndex: c.applied.getLastChangeIndex(),
			HasFailedDisk: c.hasFailedDisk(), OfferedPosition: c.getCommitPosition(),
		}
		// A learner or a retired replica never campaigns, so nobody could reach a position that only it holds.
		// Its committed entries are also on a majority of the voters.
		if c.isCommittedVoter() {
			answer.Position, answer.OfferedPosition = c.config.Disk.getPosition(), c.getOfferedPosition()
		}
		c.sendMessage(from, Message{Report: answer})
	}
	c.reachTerm(probe.Term)
	if c.storage.failure == nil {
		c.storage.next.callbacks = append(c.storage.next.callbacks, sendReport)
	} else if c.role != raft.StateLeader {
		sendReport()
	}
}

// getCommitPosition returns the last entry of the durable log that is known to be committed.
func (c *Core) getCommitPosition() Position {
	index := c.config.Disk.getHardState().GetCommit()
	if position := c.applied.position; position.Index > index {
		return position
	}
	term, _ := c.config.Disk.Log.Term(index) // 0 if compacted, which the applied position then covers
	return Position{Term: term, Index: index}
}

// reachTerm queues a write of term if this replica's is lower. Before Raft runs, it does nothing if the replica's
// answer does not count, or if the write from which Raft will start is already queued.
func (c *Core) reachTerm(term uint64) {
	if c.node != nil {
		if c.drainReady(); term > c.term {
			c.advanceTerm(term)
		}
		return
	}
	if storage := &c.storage; term > storage.hardState.GetTerm() && c.recovery.target == nil && c.getLogState() != LogIncomplete {
		storage.hardState = &raftpb.HardState{Term: &term, Vote: new(c.config.ID), Commit: new(storage.hardState.GetCommit())}
		storage.next.required = true
	}
}

func (c *Core) receiveReport(from uint64, report *Report) {
	recovery := c.recovery
	if recovery == nil || recovery.probing == nil {
		return
	}
	probing := recovery.probing
	if probing.reportTicks[from] = c.tickCount; report.Nonce != probing.probe.Nonce {
		return
	}
	if c.formation.peers[from].conflictsWith(recovery.formation) {
		c.receiveForeignReport(from)
		return
	}
	recovery.formation = recovery.formation.mergeWith(c.formation.peers[from])
	if probing.logStates[from] = report.LogState; report.Term < probing.probe.Term {
		probing.logStates[from] = LogIncomplete
	}
	probing.term = max(probing.term, report.Term)
	probing.target.raisePosition(report.Position, from)
	if report.HasFailedDisk {
		probing.hasFailedDisk[from] = true
		probing.reachableTarget.raisePosition(report.OfferedPosition, from)
	} else {
		probing.reachableTarget.raisePosition(report.Position, from)
	}
	recovery.lastChangeIndex = max(recovery.lastChangeIndex, report.LastChangeIndex)
	if report.Membership.Index > recovery.membership.Index {
		recovery.membership = report.Membership
		c.addAddresses(report.Membership.Addresses)
	}
	if c.isProbeRoundComplete() {
		c.finishProbeRound()
	}
}

package consensus

import "go.etcd.io/raft/v3/raftpb"

// mutation turns one rule of the recovery protocol off, to show that the simulation detects the consequence.
type mutation string

const (
	withoutRecovery mutation = "recovery"
	withoutTarget   mutation = "target"
	withoutNewTerm  mutation = "new-term"
	// withoutLaterRounds ends the probing after readTermRound.
	withoutLaterRounds mutation = "later-rounds"
	// withoutSpreadRound starts fenceRound without waiting for the reports of spreadTermRound.
	withoutSpreadRound mutation = "spread-round"
	// withoutFence leaves the peers' terms unchanged by probes.
	withoutFence mutation = "fence"
	// withoutPreVoteTerm grants a pre-vote without reaching the candidate's term, as plain Raft does.
	withoutPreVoteTerm mutation = "pre-vote-term"
	// withoutSelfExclusion counts the recovering replica towards its own majority, so it needs one answer fewer.
	withoutSelfExclusion mutation = "self-exclusion"
	// withoutLogStates counts the answer of an empty or old disk.
	withoutLogStates mutation = "log-states"
)

func (m mutation) deliverMessage(core *Core, message Message) {
	switch {
	case m == withoutPreVoteTerm && message.Raft.GetType() == raftpb.MsgPreVote && core.recovery == nil:
		core.stepRaft(message.Raft)
		return
	case message.Probe != nil && (m == withoutFence || m == withoutLaterRounds):
		message.Probe.Term = 0
	case message.Report != nil && core.recovery != nil && core.recovery.probing != nil:
		m.alterReport(core.config.ID, core.recovery.probing, message.Report)
	}
	core.ReceiveMessage(message)
	if m == withoutSpreadRound && core.recovery != nil && core.recovery.probing != nil && core.recovery.probing.roundIndex == spreadTermRound {
		core.finishProbeRound()
	}
}

func (m mutation) alterReport(receiver uint64, probing *probingState, report *Report) {
	switch m {
	case withoutTarget:
		report.Position = Position{}
	case withoutNewTerm:
		report.Term = 0
	case withoutLaterRounds:
		probing.roundIndex, probing.probe.Term = fenceRound, max(probing.probe.Term, report.Term+1)
	case withoutFence:
		report.Term = max(report.Term, probing.probe.Term)
	case withoutSelfExclusion:
		probing.logStates[receiver] = LogConfirmed
	case withoutLogStates:
		report.LogState = LogConfirmed
	}
}

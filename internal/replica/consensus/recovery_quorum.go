package consensus

import (
	"maps"
	"slices"
)

// downTicks is how long a voter must leave the probes unanswered before a recovery relies on unconfirmed logs.
const downTicks = 100

// LogState says whether a log holds everything that its replica has acknowledged.
type LogState int

const (
	// LogIncomplete is an empty log, or one that the marker has exposed as old, until its recovery is complete.
	// It is the zero value, so it also stands for a peer whose release does not report a LogState.
	LogIncomplete LogState = iota
	// LogUnconfirmed is a log without a marker, as after a reboot. It is complete, or undetectably old.
	LogUnconfirmed
	// LogConfirmed is the log of a replica that is not recovering.
	LogConfirmed
)

func (c *Core) getLogState() LogState {
	switch {
	case c.recovery == nil:
		return LogConfirmed
	case c.storage.writeID.Epoch == incompleteEpoch:
		return LogIncomplete
	default:
		return LogUnconfirmed
	}
}

// isRecoveryQuorum reports whether the answers of other voters certainly include a majority of complete logs. That
// majority intersects every quorum that the recovering replica was part of, in a replica that has forgotten nothing.
//
// With trustsUnconfirmed, it assumes that at most one log is undetectably old. If own is unconfirmed, then either own
// is that log and no answer is, or own is complete and needs no answer.
func isRecoveryQuorum(voterCount int, own LogState, answers []LogState, trustsUnconfirmed bool) bool {
	counts := map[LogState]int{}
	for _, answer := range answers {
		counts[answer]++
	}
	completeCount := counts[LogConfirmed]
	switch {
	case !trustsUnconfirmed:
	case own == LogUnconfirmed:
		completeCount += counts[LogUnconfirmed]
	default:
		completeCount += max(0, counts[LogUnconfirmed]-1)
	}
	return completeCount > voterCount/2
}

// isProbeRoundComplete is true with a recovery quorum, or once every voter has answered. The latter suffices while at
// most a minority of the logs is old or empty.
func (c *Core) isProbeRoundComplete() bool {
	if !c.isKnownMember() {
		return false
	}
	awaited, probing := c.listAwaitedPeers(), c.recovery.probing
	if len(awaited) == 0 {
		return true
	}
	mayBeUp := func(id uint64) bool { return c.tickCount < max(probing.startTick, probing.reportTicks[id])+downTicks }
	return c.hasRecoveryQuorum(nil, !slices.ContainsFunc(awaited, mayBeUp))
}

// hasQuorumWithoutFailedDisks reports whether the round would be complete if the voters with a failed disk were down.
func (c *Core) hasQuorumWithoutFailedDisks() bool {
	return c.hasRecoveryQuorum(c.recovery.probing.hasFailedDisk, true)
}

func (c *Core) hasRecoveryQuorum(isExcluded map[uint64]bool, trustsUnconfirmed bool) bool {
	membership := c.recovery.membership
	if c.recovery.lastChangeIndex > membership.Index || len(membership.OutgoingVoters) > 0 {
		return false // the voters are changing, so the quorums are not known
	}
	var answers []LogState
	for _, id := range membership.Voters {
		if !isExcluded[id] {
			answers = append(answers, c.recovery.probing.logStates[id])
		}
	}
	return isRecoveryQuorum(len(membership.Voters), c.getLogState(), answers, trustsUnconfirmed)
}

// isKnownMember is false for a new replica that the operator has not added yet, and for a replaced one.
func (c *Core) isKnownMember() bool {
	if membership := c.recovery.membership; membership.Index > 0 {
		_, isMember := membership.Addresses[c.config.ID]
		return isMember
	}
	return !c.config.Join
}

// listAwaitedPeers returns the replicas that the recovery waits for. It follows the newest
// membership that any replica has reported, because the one on an old disk may be obsolete.
func (c *Core) listAwaitedPeers() []uint64 {
	recovery, membership := c.recovery, c.recovery.membership
	if recovery.probing == nil {
		return []uint64{recovery.target.peer}
	}
	required := slices.Concat(membership.Voters, membership.OutgoingVoters)
	switch {
	case membership.Index == 0:
		required = slices.Collect(maps.Keys(c.config.Peers))
	case membership.Replacement == nil:
	case membership.Replacement.NewID == c.config.ID && len(membership.Voters) > 1:
		// Every quorum that ever counted this replica also contains a voter that stays.
		required = slices.DeleteFunc(required, func(id uint64) bool { return id == membership.Replacement.OldID })
	case recovery.lastChangeIndex > membership.Index:
		required = append(required, membership.Replacement.NewID)
	}
	slices.Sort(required)
	return slices.DeleteFunc(slices.Compact(required), func(id uint64) bool {
		_, hasAnswered := recovery.probing.logStates[id]
		return id == c.config.ID || hasAnswered
	})
}

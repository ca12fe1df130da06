package consensus

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// canHideEntry reports whether replica 0 can have forgotten an entry that a quorum with it has stored, without any
// other replica reporting it. A replica that does not answer is LogIncomplete in states.
func canHideEntry(states []LogState, oldDiskLimit int) bool {
	for quorum := uint(1); quorum < 1<<len(states); quorum += 2 {
		counts := map[LogState]int{}
		for index, state := range states {
			counts[state] += int(quorum >> index & 1)
		}
		if bits.OnesCount(quorum) > len(states)/2 && counts[LogConfirmed] == 0 && counts[LogUnconfirmed] <= oldDiskLimit {
			return true
		}
	}
	return false
}

// The rule accepts exactly the safe combinations, so every weaker rule can lose an entry.
func TestRecoveryQuorumIsSufficientAndNecessary(t *testing.T) {
	var checkCombinations func(states []LogState)
	checkCombinations = func(states []LogState) {
		if voterCount := len(states); voterCount == 3 || voterCount == 5 {
			require.Equal(t, !canHideEntry(states, voterCount), isRecoveryQuorum(voterCount, states[0], states[1:], false), states)
			require.Equal(t, !canHideEntry(states, 1), isRecoveryQuorum(voterCount, states[0], states[1:], true), states)
		}
		for next := LogIncomplete; next <= LogConfirmed && len(states) < 5; next++ {
			checkCombinations(append(slices.Clip(states), next))
		}
	}
	checkCombinations([]LogState{LogIncomplete})
	checkCombinations([]LogState{LogUnconfirmed})
}

func rebootReplicas(replicas ...*simulatedReplica) {
	for _, replica := range replicas {
		replica.crashProcess(false)
		replica.marker = nil
		replica.startProcess()
	}
}

// commitWithout commits a command that the lagging replicas do not receive.
func (s *simulator) commitWithout(t *testing.T, leader *simulatedReplica, lagging []*simulatedReplica) {
	for _, replica := range lagging {
		s.blockedLinks[link{leader.id, replica.id}] = true
	}
	s.requireCommit(t, leader)
}

func TestFiveVotersWithOneDownSurviveReboots(t *testing.T) {
	s := newSimulator(1, 5)
	leader, followers := s.startCluster(t)
	s.commitWithout(t, leader, followers[2:])
	leader.crashProcess(false)
	for rebootCount := 4; rebootCount > 0; rebootCount-- {
		rebootReplicas(followers[:rebootCount]...)
		for _, follower := range followers {
			require.True(t, s.retryRequest(scenarioTimeout, follower, s.submitRead), s.describeReplicas())
		}
		s.requireCommit(t, followers[0])
	}
}

// The command is on three of five disks. One voter is down and another has an undetectably old disk.
func TestPowerCutWithOneVoterDownToleratesOneOldDisk(t *testing.T) {
	s := newSimulator(1, 5)
	leader, followers := s.startCluster(t)
	oldCopy := followers[0].disk.cloneDisk()
	s.commitWithout(t, leader, followers[2:])
	leader.crashProcess(false)
	followers[0].replaceDisk(oldCopy)
	rebootReplicas(followers...)
	require.True(t, s.retryRequest(scenarioTimeout, followers[3], s.submitRead))
}

// The only copy is on a voter whose answers take 3 s.
func TestPowerCutWithAllVotersUpToleratesTwoOldDisks(t *testing.T) {
	s := newSimulator(1, 5)
	leader, followers := s.startCluster(t)
	oldCopies := []simulatedDisk{followers[0].disk.cloneDisk(), followers[1].disk.cloneDisk()}
	s.commitWithout(t, leader, followers[2:])
	for index, oldCopy := range oldCopies {
		followers[index].replaceDisk(oldCopy)
	}
	clear(s.blockedLinks)
	for _, follower := range followers {
		s.linkDelays[link{leader.id, follower.id}] = 3 * time.Second
	}
	rebootReplicas(s.replicas...)
	s.scheduleEvent(15*time.Second, func() { clear(s.linkDelays) })
	require.True(t, s.retryRequest(time.Minute, followers[3], s.submitRead))
}

// A disk that was empty has a log once its probing ends, but lacks the command.
func TestEmptyDiskDoesNotCountAfterInterruptedRecovery(t *testing.T) {
	requireViolationOnlyWith(t, withoutLogStates, func(s *simulator, leader *simulatedReplica, followers []*simulatedReplica) {
		oldCopy := followers[1].disk.cloneDisk()
		s.isDropped = func(message Message) bool { return message.GetLane() == LaneLog && message.To >= followers[2].id }
		s.requireCommit(t, leader)
		s.isDropped = func(message Message) bool { return message.GetLane() == LaneLog }
		followers[0].replaceDisk(newSimulatedDisk())
		followers[0].startProcess()
		require.True(t, s.runUntil(time.Second, func() bool { return followers[0].core.node != nil }))
		leader.crashProcess(false)
		followers[1].replaceDisk(oldCopy)
		s.isDropped = nil
		rebootReplicas(followers...)
		require.False(t, s.retryRequest(scenarioTimeout, followers[3], s.submitRead))
		leader.startProcess()
		require.True(t, s.retryRequest(scenarioTimeout, followers[3], s.submitRead))
	})
}

// A leader that the recovery does not reach still holds an acknowledgement from the lost disk.
func TestFenceStopsLeaderThatDoesNotAnswer(t *testing.T) {
	requireViolationOnlyWith(t, withoutFence, func(s *simulator, leader *simulatedReplica, followers []*simulatedReplica) {
		damaged, late := followers[0], followers[1]
		s.setIsolation(leader.id, true)
		s.connectReplicas(leader, damaged)
		s.connectReplicas(leader, late)
		s.isDropped = func(message Message) bool { return isAppend(message) && message.To == late.id }
		s.submitCommand(leader, func(error) {})
		s.runFor(100 * time.Millisecond)

		s.blockedLinks[link{damaged.id, leader.id}], s.blockedLinks[link{leader.id, damaged.id}] = true, true
		damaged.replaceDisk(newSimulatedDisk())
		damaged.startProcess()
		require.True(t, s.runUntil(time.Second, func() bool { return damaged.core.node != nil }))
		s.isDropped = nil
		s.setIsolation(late.id, true)
		s.connectReplicas(leader, late)
		s.runFor(time.Second)
		require.True(t, s.retryRequest(scenarioTimeout, followers[3], s.submitRead))
	})
}

// A candidate that the recovery does not reach still holds a vote from the lost disk, for a term far above the others'.
func TestRecoveredTermCoversVoteForCandidateThatDoesNotAnswer(t *testing.T) {
	requireViolationOnlyWith(t, withoutPreVoteTerm, func(s *simulator, leader *simulatedReplica, followers []*simulatedReplica) {
		candidate, damaged, votedTerm := followers[0], followers[1], leader.core.term+4
		s.isDropped = func(message Message) bool {
			switch message.Raft.GetType() {
			case raftpb.MsgPreVote:
				return message.From != candidate.id
			case raftpb.MsgVote:
				return message.To != damaged.id || message.Raft.GetTerm() < votedTerm
			default:
				return false
			}
		}
		leader.crashProcess(false)
		leader.startProcess()
		require.True(t, s.runUntil(scenarioTimeout, func() bool { return damaged.core.term == votedTerm }))
		s.runFor(20 * time.Millisecond)
		require.Equal(t, candidate.id, damaged.core.storage.hardState.GetVote())

		s.setIsolation(candidate.id, true)
		damaged.replaceDisk(newSimulatedDisk())
		damaged.startProcess()
		require.True(t, s.runUntil(time.Second, func() bool { return damaged.core.node != nil }))
		require.Equal(t, raft.StateCandidate, candidate.core.role)
		if damaged.core.term < votedTerm {
			s.reportViolation(false, "replica %d has term %d, so it can vote twice in term %d", damaged.id, damaged.core.term, votedTerm)
		}
	})
}

// Interrupted recoveries raise the term of one voter only. That voter then loses its disk, and recovers from the others.
func TestRecoveredTermCoversFencesOfInterruptedRecoveries(t *testing.T) {
	requireViolationOnlyWith(t, withoutSpreadRound, func(s *simulator, leader *simulatedReplica, followers []*simulatedReplica) {
		interrupted, fenced, silent, majorityTerm := followers[0], followers[1], followers[2], leader.core.term
		s.isDropped = func(message Message) bool {
			return message.Raft != nil || message.Probe != nil && message.To != fenced.id && (message.To == silent.id || message.Probe.Term > majorityTerm)
		}
		for range 3 {
			interrupted.replaceDisk(newSimulatedDisk())
			interrupted.startProcess()
			s.runFor(time.Second)
			require.Nil(t, interrupted.core.node, "the probing ended")
		}
		interrupted.crashProcess(false)
		lostTerm := fenced.core.term
		require.Greater(t, lostTerm, majorityTerm)
		require.Equal(t, majorityTerm, leader.core.term)

		s.isDropped = func(message Message) bool { return message.Raft != nil }
		fenced.replaceDisk(newSimulatedDisk())
		fenced.startProcess()
		require.True(t, s.runUntil(time.Second, func() bool { return fenced.core.node != nil }))
		if fenced.core.term < lostTerm {
			s.reportViolation(false, "replica %d has term %d, below term %d that it reported to a fence", fenced.id, fenced.core.term, lostTerm)
		}
	})
}

func (s *simulator) connectReplicas(first, second *simulatedReplica) {
	delete(s.blockedLinks, link{first.id, second.id})
	delete(s.blockedLinks, link{second.id, first.id})
}

// requireViolationOnlyWith runs scenario on five voters, with and without the mutation.
func requireViolationOnlyWith(t *testing.T, mutated mutation, scenario func(s *simulator, leader *simulatedReplica, followers []*simulatedReplica)) {
	for _, applied := range []mutation{"", mutated} {
		s := newSimulator(1, 5)
		leader, followers := s.startCluster(t)
		s.mutation = applied
		found := catchViolation(func() { scenario(s, leader, followers) })
		require.Equal(t, applied != "", found != nil, "without %q: %+v", applied, found)
		t.Logf("without %q: %+v", applied, found)
	}
}

// Three complete logs of five suffice only while the voters are known: the silent leader may count other quorums.
func TestRecoveryNeedsEveryVoterWhileVotersChange(t *testing.T) {
	for stage, isPromotionApplied := range map[string]bool{"promotion appended": false, "joint consensus": true} {
		t.Run(stage, func(t *testing.T) {
			s := newSimulator(1, 5)
			leader, followers := s.startCluster(t)
			damaged, learner := followers[0], s.addReplica()
			s.isDropped = func(message Message) bool { return message.Health != nil } // prevents the promotion
			s.submitReplacement(leader, followers[3].id, learner.id)
			learner.startProcess()
			require.True(t, s.retryRequest(scenarioTimeout, learner, s.submitRead))
			s.runFor(time.Second)
			if leader = s.findLeader(); leader == damaged {
				damaged = followers[1]
			}

			promotionIndex := leader.core.storage.lastIndex + 1
			s.isDropped = func(message Message) bool {
				if isPromotionApplied {
					return isAppend(message) && message.Raft.GetIndex() >= promotionIndex
				}
				return message.Raft.GetType() == raftpb.MsgAppResp && message.Raft.GetIndex() >= promotionIndex
			}
			s.runFor(time.Second)
			require.Equal(t, promotionIndex, damaged.core.applied.getLastChangeIndex())
			require.Equal(t, isPromotionApplied, len(damaged.core.applied.membership.OutgoingVoters) > 0)

			s.isDropped = func(message Message) bool { return message.Raft != nil }
			leader.crashProcess(false)
			damaged.replaceDisk(newSimulatedDisk())
			damaged.startProcess()
			require.False(t, s.runUntil(scenarioTimeout, func() bool { return damaged.core.node != nil }), "the probing ended without the leader")

			s.isDropped = nil
			leader.startProcess()
			require.True(t, s.retryRequest(scenarioTimeout, damaged, s.submitRead), s.describeReplicas())
		})
	}
}

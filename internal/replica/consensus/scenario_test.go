package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/format/digest"
)

const scenarioTimeout = 20 * time.Second

// startCluster returns once every replica has applied a first command.
func (s *simulator) startCluster(t *testing.T) (leader *simulatedReplica, followers []*simulatedReplica) {
	s.startAll()
	s.runFor(5 * time.Second)
	s.requireCommit(t, s.replicas[0])
	s.runFor(time.Second)
	leader = s.findLeader()
	return leader, slices.DeleteFunc(slices.Clone(s.replicas), func(replica *simulatedReplica) bool { return replica == leader })
}

func (s *simulator) requireCommit(t *testing.T, origin *simulatedReplica) {
	t.Helper()
	require.True(t, s.retryRequest(scenarioTimeout, origin, s.submitCommand), s.describeReplicas())
}

func isAppend(message Message) bool { return message.Raft.GetType() == raftpb.MsgApp }

// With one probe round, a replica can miss an entry that it acknowledged and that is committed afterwards.
func TestLaterProbeRoundFindsEntryCommittedDuringFirst(t *testing.T) {
	for _, mutated := range []mutation{"", withoutLaterRounds} {
		s := newSimulator(1, 3)
		leader, followers := s.startCluster(t)
		damaged, origin := followers[0], followers[1]
		s.mutation = mutated
		found := catchViolation(func() {
			// The leader sends an entry that it has not synced. Only one follower receives and acknowledges it.
			leader.diskLatency, leader.disk.blobs[getCommandBlob(s.lastRequestID+1)] = time.Minute, true
			s.isDropped = func(message Message) bool { return isAppend(message) && message.To == origin.id }
			isAcknowledged := false
			s.submitCommand(origin, func(err error) { isAcknowledged = err == nil })
			s.runFor(100 * time.Millisecond)
			// That follower loses its disk. The other one reports its position, then completes the commit.
			damaged.replaceDisk(newSimulatedDisk())
			damaged.startProcess()
			s.runFor(20 * time.Millisecond)
			s.isDropped = func(message Message) bool { return message.Probe != nil }
			require.True(t, s.runUntil(time.Second, func() bool { return isAcknowledged }))
			// The leader restarts without the entry, and reports.
			leader.crashProcess(false)
			leader.diskLatency, s.isDropped = time.Millisecond, nil
			s.setIsolation(origin.id, true)
			leader.startProcess()
			s.retryRequest(5*time.Second, leader, s.submitCommand)
			s.setIsolation(origin.id, false)
			s.requireCommit(t, damaged)
		})
		require.Equal(t, mutated != "", found != nil && found.isDataLoss, "%+v", found)
		require.Equal(t, mutated != "", found != nil, "%+v", found)
	}
}

// A majority that waits for an uncommitted entry must not wait indefinitely once its only holder has lost it.
func TestRecoveryDoesNotWaitForLostUncommittedEntry(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	s.isDropped = func(message Message) bool { return message.Raft != nil }
	s.submitCommand(leader, func(error) {})
	s.runFor(100 * time.Millisecond)
	for _, follower := range followers {
		follower.crashProcess(false)
		follower.marker = nil
		follower.startProcess()
	}
	s.runFor(time.Second)
	require.Equal(t, leader.core.config.Disk.getPosition(), followers[0].core.recovery.target.position)
	leader.replaceDisk(newSimulatedDisk())
	leader.startProcess()
	s.isDropped = nil
	s.requireCommit(t, leader)
}

// A process that is killed between an fsync and the marker update restarts without the other voters.
func TestLogAheadOfMarkerNeedsNoRecovery(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	followers[1].crashProcess(false)
	s.submitCommand(leader, func(error) {})
	require.True(t, s.runUntil(time.Second, func() bool { return followers[0].currentWrite != nil }))
	followers[0].crashProcess(true)
	require.NotEqual(t, *followers[0].marker, followers[0].disk.replayWrites().WriteID)
	followers[0].startProcess()
	s.requireCommit(t, followers[0])
}

// A copy of the disk from before an earlier recovery is old, whatever its sequence number.
func TestCopyFromEarlierEpochNeedsRecovery(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	for range 20 {
		s.requireCommit(t, leader)
	}
	damaged := followers[0]
	oldCopy := damaged.disk.cloneDisk()
	damaged.replaceDisk(newSimulatedDisk())
	damaged.startProcess()
	require.True(t, s.retryRequest(scenarioTimeout, damaged, s.submitRead))
	s.runFor(time.Second)
	require.Greater(t, oldCopy.replayWrites().WriteID.Sequence, damaged.marker.Sequence)
	damaged.replaceDisk(oldCopy)
	damaged.startProcess()
	require.True(t, damaged.core.GetStatus().Recovering)
}

// The times are virtual. The limit leaves 1 s of the product's 3 s to the client and the coordinator.
func TestFailoverTime(t *testing.T) {
	faults := map[string]func(s *simulator, leader *simulatedReplica){
		"silent leader": func(_ *simulator, leader *simulatedReplica) { leader.pauseProcess(time.Hour) },
		"leader that only sends": func(s *simulator, leader *simulatedReplica) {
			s.isDropped = func(message Message) bool { return message.To == leader.id }
		},
		"killed leader": func(s *simulator, leader *simulatedReplica) {
			leader.crashProcess(false)
			s.closeConnections(leader.id)
		},
	}
	for name, injectFault := range faults {
		for _, latency := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
			t.Run(fmt.Sprint(name, ", round trip ", 2*latency), func(t *testing.T) {
				var pauses []time.Duration
				for seed := range uint64(60) {
					s := newSimulator(seed, 3+2*int(seed%2))
					s.latency = latency
					leader, followers := s.startCluster(t)
					for _, origin := range s.replicas {
						s.submitCommand(origin, func(error) {})
					}
					s.runFor(s.drawDuration(4*latency + 20*time.Millisecond))
					injectFault(s, leader)
					start := s.now
					s.requireCommit(t, followers[s.random.IntN(len(followers))])
					pauses = append(pauses, s.now-start)
				}
				slices.Sort(pauses)
				t.Logf("median %v, maximum %v", pauses[len(pauses)/2], slices.Max(pauses))
				require.Less(t, slices.Max(pauses), 2*time.Second)
			})
		}
	}
}

func TestStallsAndSlowDisksCauseNoElection(t *testing.T) {
	s := newSimulator(1, 3)
	s.latency = 40 * time.Millisecond
	s.startCluster(t)
	term := s.getLastTerm()
	for _, replica := range s.replicas {
		replica.diskLatency = 2 * time.Second
	}
	for range 300 {
		replica := s.replicas[s.random.IntN(len(s.replicas))]
		s.submitCommand(replica, func(err error) { require.NoError(t, err) })
		replica.pauseProcess(s.drawDuration(700 * time.Millisecond))
		s.runFor(time.Second)
	}
	require.Equal(t, term, s.getLastTerm())
}

func TestSlowDiskDoesNotSlowMajority(t *testing.T) {
	s := newSimulator(1, 3)
	slow, _ := s.startCluster(t)
	slow.diskLatency = 500 * time.Millisecond
	for range 18 {
		s.requireCommit(t, slow)
	}
	require.NotEqual(t, slow.id, s.findLeader().id)
	for _, origin := range s.replicas {
		start := s.now
		s.requireCommit(t, origin)
		require.Less(t, s.now-start, 50*time.Millisecond)
	}
}

func TestFullDiskStopsOnlyItsReplica(t *testing.T) {
	s := newSimulator(1, 3)
	full, followers := s.startCluster(t)
	full.isDiskFull, full.disk.blobs[getCommandBlob(s.lastRequestID+1)] = true, true
	for range 30 {
		s.requireCommit(t, full)
	}
	require.NotEmpty(t, full.core.GetStatus().DiskError)

	followers[0].isDiskFull = true
	require.False(t, s.retryRequest(5*time.Second, followers[1], s.submitCommand))
	full.isDiskFull = false
	s.requireCommit(t, full)
	require.True(t, s.retryRequest(scenarioTimeout, full, s.submitRead))
}

// No follower can append an entry whose only blob is corrupt, so its leader must step down.
func TestLeaderWithLostUncommittedBlobStepsDown(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	s.isDropped = isAppend
	s.submitCommand(leader, func(err error) { require.Error(t, err) })
	lostCommand := s.lastRequestID
	s.runFor(100 * time.Millisecond)
	s.corruptBlobs = map[digest.Digest]bool{getCommandBlob(lostCommand): true}
	for _, replica := range s.replicas {
		delete(replica.disk.blobs, getCommandBlob(lostCommand))
	}
	s.isDropped = nil
	s.requireCommit(t, followers[0])
	require.NotContains(t, s.history, lostCommand)
}

// An override can lose acknowledged commands. The replica that still holds them must stop, not diverge.
func TestReplicaSkippedByOverrideStopsIfItDiverges(t *testing.T) {
	for _, lostCount := range []int{0, 3, 4 * simulatedSnapshotEntryCount} {
		s := newSimulator(1, 3)
		skipped, followers := s.startCluster(t)
		survivingCount := len(s.history)
		s.setIsolation(followers[1].id, true)
		for range lostCount {
			s.requireCommit(t, skipped)
		}
		skipped.crashProcess(false)
		s.setIsolation(followers[1].id, false)
		followers[0].replaceDisk(newSimulatedDisk())
		followers[0].startProcess()
		require.False(t, s.retryRequest(5*time.Second, followers[1], s.submitRead))

		s.history, s.acknowledgedCount = s.history[:survivingCount], survivingCount
		require.NoError(t, followers[0].core.OverrideRecovery())
		s.requireCommit(t, followers[1])
		s.isHistoryChecked = false
		found := catchViolation(func() {
			skipped.startProcess()
			s.runFor(5 * time.Second)
		})
		if lostCount == 0 {
			require.Nil(t, found)
			require.Equal(t, followers[1].machine.commands, skipped.machine.commands)
		} else {
			require.NotNil(t, found)
			require.Contains(t, found.text, ErrDiverged.Error())
		}
	}
}

// A learner never campaigns, so recovering voters must not wait for an entry that only it holds.
func TestRecoveryIgnoresPositionOfLearner(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	learner := s.addReplica()
	s.isDropped = func(message Message) bool { return message.Health != nil } // prevents the promotion
	s.submitReplacement(leader, followers[0].id, learner.id)
	learner.startProcess()
	require.True(t, s.retryRequest(scenarioTimeout, learner, s.submitRead))
	s.runFor(time.Second)

	leader.diskLatency, leader.disk.blobs[getCommandBlob(s.lastRequestID+1)] = time.Minute, true
	s.isDropped = func(message Message) bool { return isAppend(message) && message.To != learner.id }
	s.submitCommand(leader, func(error) {})
	s.runFor(100 * time.Millisecond)
	require.True(t, leader.core.config.Disk.getPosition().isBehind(learner.core.config.Disk.getPosition()))
	leader.diskLatency, s.isDropped = time.Millisecond, nil
	for _, voter := range append(followers, leader) {
		voter.crashProcess(false)
		voter.marker = nil
		voter.startProcess()
	}
	s.requireCommit(t, leader)
}

func TestLeaderWithHungDiskTransfersLeadership(t *testing.T) {
	s := newSimulator(1, 3)
	hung, followers := s.startCluster(t)
	hung.diskLatency = time.Hour
	require.True(t, s.retryRequest(2500*time.Millisecond, followers[0], s.submitCommand))
}

func TestStallOfSharedDiskCausesNoElection(t *testing.T) {
	const diskLatency = 6 * time.Second
	for seed := range uint64(50) {
		s := newSimulator(seed, 3)
		leader, _ := s.startCluster(t)
		for range 18 {
			s.requireCommit(t, leader)
		}
		term := s.getLastTerm()
		for _, replica := range s.replicas {
			replica.diskLatency = diskLatency
		}
		// The command waits for its blob, a measurement of the disk, its entry and the state machine.
		require.True(t, s.retryRequest(5*diskLatency, leader, s.submitCommand), "seed %d", seed)
		require.Equal(t, term, s.getLastTerm(), "seed %d", seed)
	}
}

// Heartbeats keep such a follower from campaigning, so its requests must fail for its clients to move on.
func TestFollowerThatLeaderCannotHearFailsRequests(t *testing.T) {
	s := newSimulator(1, 3)
	_, followers := s.startCluster(t)
	s.isDropped = func(message Message) bool { return message.From == followers[0].id }
	var results []error
	recordResult := func(err error) { results = append(results, err) }
	s.submitCommand(followers[0], recordResult)
	s.submitRead(followers[0], recordResult)
	s.runFor(1500 * time.Millisecond)
	s.submitCommand(followers[0], recordResult)
	require.Len(t, results, 3)
	for _, err := range results {
		require.ErrorIs(t, err, ErrUnavailable)
	}
	s.isDropped = nil
	s.requireCommit(t, followers[0])
}

// Raft answers a single voter's ReadIndex with its commit index at once, before an entry of the new term is committed.
// After a restart that index is too low, because a change of the commit index alone is not written.
func TestSingleVoterReadsAcknowledgedCommandsAfterRestart(t *testing.T) {
	s := newSimulator(1, 1)
	voter, _ := s.startCluster(t)
	found := catchViolation(func() {
		voter.crashProcess(false)
		voter.startProcess()
		require.True(t, s.retryRequest(scenarioTimeout, voter, s.submitRead))
	})
	require.Nil(t, found)
}

package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/testbed/knownbug"
)

// The command is on three of five disks. Two become undetectably old, and the third fills up before it stores the commit index.
func TestRecoveryKeepsEntryThatFailedDiskDoesNotKnowAsCommitted(t *testing.T) {
	for seed := range uint64(10) {
		s := newSimulator(seed, 5)
		leader, followers := s.startCluster(t)
		failed, oldCopies := followers[0], []simulatedDisk{leader.disk.cloneDisk(), followers[1].disk.cloneDisk()}
		s.commitWithout(t, leader, followers[2:])
		leader.replaceDisk(oldCopies[0])
		followers[1].replaceDisk(oldCopies[1])
		failed.isDiskFull = true
		clear(s.blockedLinks)
		rebootReplicas(failed)
		require.Less(t, failed.core.getCommitPosition().Index, failed.core.storage.lastIndex)
		for _, follower := range followers[2:] {
			follower.crashProcess(false)
		}
		if seed%2 == 1 { // a failing write becomes older than diskTimeout
			failed.processEvent(func() { failed.core.storage.next.required = true })
			s.runFor(2 * diskTimeout)
		}
		rebootReplicas(leader, followers[1], followers[2], followers[3])
		require.Nil(t, catchViolation(func() {
			require.True(t, s.retryRequest(scenarioTimeout, followers[3], s.submitRead), s.describeReplicas())
			s.requireCommit(t, followers[3])
		}), "seed %d", seed)
	}
}

// The failed replica alone holds an uncommitted entry whose blob it cannot supply.
func TestRecoveryDoesNotWaitForEntryThatFailedDiskCannotSupply(t *testing.T) {
	for name, damage := range map[string]func(failed *simulatedReplica){
		"unreadable": func(failed *simulatedReplica) { failed.corruptBlob(getCommandBlob(failed.simulator.lastRequestID)) },
		"hung": func(failed *simulatedReplica) {
			failed.isBlobVolumeHung = true
			failed.storeBlob(getCommandBlob(0), func(error) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulator(1, 5)
			failed, followers := s.startCluster(t)
			for _, follower := range followers {
				follower.crashProcess(false)
			}
			s.submitCommand(failed, func(error) {})
			s.runFor(200 * time.Millisecond)
			failed.isDiskFull = true
			damage(failed)
			s.runFor(diskTimeout)
			rebootReplicas(followers...)
			s.requireCommit(t, followers[0])
			require.Len(t, s.history, 2)
		})
	}
}

// A follower without a lease refuses the leader's messages, but its own still arrive.
func TestLeadershipIsNotTransferredToFollowerThatHearsNoLeader(t *testing.T) {
	for index := range 4 {
		s := newSimulator(1, 5)
		leader, followers := s.startCluster(t)
		s.isDropped = func(message Message) bool { return message.To == followers[index].id }
		s.runFor(2 * time.Second)
		leader.isDiskFull = true
		s.requireCommit(t, followers[(index+1)%4])
	}
}

// A leader from before a restore resumes after a pause, and sends heartbeats until it notices its isolation.
func TestLeaderOfEarlierFormationStopsNoCurrentReplica(t *testing.T) {
	earlier := createEarlierFormation(1, 3, 2)
	formerLeader := earlier[slices.IndexFunc(earlier, func(replica *simulatedReplica) bool { return replica.core.IsLeader() })]
	s := newSimulator(1, 3)
	s.startCluster(t)
	s.getReplica(formerLeader.id).crashProcess(false)
	formerLeader.simulator.isDropped = func(message Message) bool {
		if message.From == formerLeader.id {
			s.sendMessage(message)
		}
		return true
	}
	formerLeader.simulator.runFor(3 * time.Second)
	require.Nil(t, catchViolation(func() { s.requireCommit(t, s.getReplica(formerLeader.id%3+1)) }))
}

// Raft assumes that a replica knows all but the last configuration change in its log to be committed.
func TestCopiedLogWinsNoElectionAmongReplacedVoters(t *testing.T) {
	s := newSimulator(1, 3)
	failed, followers := s.startCluster(t)
	lagging, retired, added := followers[0], followers[1], s.addReplica()
	require.NoError(t, s.replaceVoterAndWait(t, failed, retired.id, added.id))
	s.isDropped = func(message Message) bool { return message.To == lagging.id && message.GetLane() == LaneLog }
	added.startProcess()
	require.True(t, s.runUntil(scenarioTimeout, func() bool { return len(failed.core.GetStatus().RetiredIDs) > 0 }))

	s.setIsolation(added.id, true)
	s.isDropped = func(message Message) bool {
		return (message.From == failed.id || message.To == failed.id) && message.LogOffer == nil
	}
	failed.isDiskFull = true
	require.False(t, s.runUntil(scenarioTimeout, lagging.core.IsLeader), "one of three voters is not a majority")
	require.Equal(t, failed.core.config.Disk.getPosition(), lagging.core.config.Disk.getPosition(), s.describeReplicas())
	s.setIsolation(added.id, false)
	s.requireCommit(t, lagging)
}

// A new leader serves no read before a majority has stored an entry of its term.
func TestReadsContinueAfterTheDisksOfAFollowerAndTheLeaderFill(t *testing.T) {
	for seed := range uint64(10) {
		s := newSimulator(seed, 3)
		leader, followers := s.startCluster(t)
		lagging, healthy := followers[0], followers[1]
		lagging.isDiskFull = true
		for range 30 {
			s.requireCommit(t, leader)
		}
		s.runFor(time.Duration(1+3*seed) * time.Second)
		leader.isDiskFull = true
		require.False(t, s.retryRequest(5*time.Second, healthy, s.submitCommand))
		require.True(t, s.retryRequest(scenarioTimeout, healthy, s.submitRead), "seed %d: %s", seed, s.describeReplicas())
		lagging.isDiskFull = false
		s.requireCommit(t, healthy)
	}
}

func TestLeaderWithFullDiskTransfersLeadershipAlthoughItHearsOnlyOneFollower(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	s.blockedLinks[link{leader.id, followers[0].id}], s.blockedLinks[link{followers[0].id, leader.id}] = true, true
	s.runFor(2 * time.Second)
	leader.isDiskFull = true
	s.requireCommit(t, followers[1])
}

func TestReadsResumeAfterTheLeaderRestartsWhileAllDisksAreFull(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	for _, replica := range s.replicas {
		replica.isDiskFull, replica.hasLogReserve = true, true
	}
	require.False(t, s.retryRequest(5*time.Second, followers[0], s.submitCommand))
	require.True(t, s.retryRequest(scenarioTimeout, followers[0], s.submitRead))
	leader.crashProcess(false)
	leader.startProcess()
	require.True(t, s.retryRequest(scenarioTimeout, followers[0], s.submitRead))
}

func TestLargeSnapshotIsSentAgainOnlyAfterItsTransferTimeOrADisconnection(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	receiver := followers[0].id
	leader.core.startSnapshotTransfer(&raftpb.Message{To: &receiver, Snapshot: &raftpb.Snapshot{Data: make([]byte, 10<<20)}})
	s.runFor(time.Minute)
	require.Contains(t, leader.core.holding.transfers, receiver)
	leader.core.ReportDisconnect(receiver)
	s.runFor(2 * snapshotTimeoutTicks * TickInterval)
	require.Empty(t, leader.core.holding.transfers)
}

// The disks fill before the leader learns that they are low on space, so the entry with a blob reaches its log.
func TestCommandWithoutBlobsCommitsAfterAnEntryThatNoMajorityCanStore(t *testing.T) {
	checkCommit := func(seed uint64, replicaCount, fullCount int, hasPendingEntry bool) error {
		s := newSimulator(seed, replicaCount)
		leader, followers := s.startCluster(t)
		s.lastRequestID++
		command, failure := s.lastRequestID, errors.New("the command without blobs has no result")
		for _, replica := range s.replicas { // The simulated state machine refers to one blob per command.
			replica.disk.blobs[getCommandBlob(command)] = true
			defer replica.PinBlobs(getCommandBlob(command))()
		}
		for _, follower := range followers[len(followers)-fullCount:] {
			follower.isDiskFull, follower.hasLogReserve = true, true
		}
		if fullCount <= replicaCount/2 { // The other follower of three is down.
			followers[0].crashProcess(false)
		}
		if hasPendingEntry {
			s.submitCommand(leader, func(error) {})
		}
		s.runFor(time.Second)
		s.retryRequest(scenarioTimeout, leader, func(origin *simulatedReplica, onResult func(error)) {
			s.lastRequestID++
			requestID := s.lastRequestID
			origin.processEvent(func() {
				origin.callbacks[requestID] = func(result Result) { failure = result.Err; onResult(result.Err) }
				origin.core.ProposeRequest(&Proposal{RequestID: requestID, Command: encodeNumber(command)})
			})
		})
		return failure
	}
	require.NoError(t, checkCommit(1, 3, 2, false))
	for seed := range uint64(10) {
		for _, counts := range [][2]int{{3, 2}, {5, 3}, {5, 4}} {
			require.NoError(t, checkCommit(1+seed, counts[0], counts[1], true), "seed %d, %d of %d disks", 1+seed, counts[1], counts[0])
		}
	}
	require.NoError(t, checkCommit(1, 3, 1, false))
	knownbug.ExpectFailure(t, "A disk that fills during a publication blocks every command while a coordinator is down", checkCommit(1, 3, 1, true))
}

package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
)

// corruptBlob removes the blob from the replica's disk, as a read that finds it corrupt does.
func (r *simulatedReplica) corruptBlob(name digest.Digest) {
	r.simulator.corruptBlobs = map[digest.Digest]bool{name: true}
	delete(r.disk.blobs, name)
	r.processEvent(func() { r.core.ReportMissingBlob(name) })
}

func TestLostBlobOfExpiredEntryDoesNotBlockCatchUp(t *testing.T) {
	// The command counts place the entry on both sides of the leader's snapshot.
	for commandCount := range simulatedSnapshotEntryCount {
		s := newSimulator(1, 3)
		leader, followers := s.startCluster(t)
		for range commandCount {
			s.requireCommit(t, leader)
		}
		lagging, lost := followers[0], followers[1]
		lagging.crashProcess(false)
		for range retainedBlobCount + 1 {
			s.requireCommit(t, leader)
		}
		lost.crashProcess(false)
		leader.corruptBlob(getCommandBlob(s.history[len(s.history)-retainedBlobCount-1]))
		lagging.startProcess()
		require.True(t, s.retryRequest(scenarioTimeout, lagging, s.submitCommand), "%d commands: %s", commandCount, s.describeReplicas())
		s.runFor(2 * time.Second)
		require.Zero(t, leader.core.GetStatus().MissingBlobCount)
	}
}

// No follower can install a snapshot with a lost blob, so the entries are its only way to catch up.
func TestLostBlobOfRetainedEntryCausesNoCompaction(t *testing.T) {
	for commandCount := range simulatedSnapshotEntryCount {
		s := newSimulator(1, 3)
		leader, followers := s.startCluster(t)
		for range commandCount + 1 {
			s.requireCommit(t, leader)
		}
		s.runFor(time.Second)
		name := getCommandBlob(s.history[len(s.history)-1])
		lagging := followers[0]
		lagging.crashProcess(false)
		s.requireCommit(t, leader)
		s.runFor(time.Second)
		for _, replica := range []*simulatedReplica{leader, followers[1]} {
			replica.corruptBlob(name)
		}
		delete(lagging.disk.blobs, name)
		snapshotIndex := leader.core.storage.snapshotIndex
		s.runFor(time.Minute)
		require.Equal(t, snapshotIndex, leader.core.storage.snapshotIndex)
		lagging.startProcess()
		require.True(t, s.retryRequest(scenarioTimeout, lagging, s.submitRead), "%d commands: %s", commandCount, s.describeReplicas())
	}
}

func TestStallOfSharedDiskBeyondDiskTimeoutCausesNoElection(t *testing.T) {
	const diskLatency = diskTimeout + 2*time.Second
	for seed := range uint64(20) {
		s := newSimulator(seed, 3)
		leader, _ := s.startCluster(t)
		for range 18 {
			s.requireCommit(t, leader)
		}
		term := s.getLastTerm()
		for _, replica := range s.replicas {
			replica.diskLatency = diskLatency
		}
		require.True(t, s.retryRequest(5*diskLatency, leader, s.submitCommand), "seed %d", seed)
		require.Equal(t, term, s.getLastTerm(), "seed %d", seed)
	}
}

func TestBlobThatEveryMemberHasLostDoesNotBlockCatchUp(t *testing.T) {
	// The command counts place the blob in an entry and in the leader's snapshot.
	for commandCount := range simulatedSnapshotEntryCount {
		s := newSimulator(1, 3)
		leader, followers := s.startCluster(t)
		for range commandCount + retainedBlobCount {
			s.requireCommit(t, leader)
		}
		s.runFor(time.Second)
		name, erased, down := getCommandBlob(s.history[len(s.history)-retainedBlobCount/2]), followers[0], followers[1]
		erased.replaceDisk(newSimulatedDisk())
		leader.corruptBlob(name)
		delete(down.disk.blobs, name)
		s.isDropped = func(message Message) bool { return message.GetLane() == LaneLog && message.To == erased.id }
		erased.startProcess()
		s.runFor(time.Second)
		s.blockedLinks[link{down.id, erased.id}], s.isDropped = true, nil
		require.False(t, s.retryRequest(scenarioTimeout, erased, s.submitRead), "the unreachable replica may have the blob")
		clear(s.blockedLinks)
		require.True(t, s.retryRequest(scenarioTimeout, erased, s.submitRead), "%d commands: %s", commandCount, s.describeReplicas())
		s.runFor(2 * time.Second)
		require.Equal(t, 1, erased.core.GetStatus().LostBlobCount)
	}
}

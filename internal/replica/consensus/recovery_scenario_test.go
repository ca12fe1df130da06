package consensus

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"sparsemerge/internal/testbed/knownbug"
)

// Two of the three disks with the command are exposed as old, and the third is down.
func TestExposedOldDiskStaysIncompleteAfterReboot(t *testing.T) {
	s := newSimulator(1, 5)
	leader, followers := s.startCluster(t)
	oldCopies := []simulatedDisk{followers[0].disk.cloneDisk(), followers[1].disk.cloneDisk()}
	s.commitWithout(t, leader, followers[2:])
	leader.crashProcess(false)
	require.Nil(t, catchViolation(func() {
		for index, oldCopy := range oldCopies {
			followers[index].replaceDisk(oldCopy)
			followers[index].startProcess()
		}
		s.runFor(time.Second)
		rebootReplicas(followers[:2]...)
		require.False(t, s.retryRequest(scenarioTimeout, followers[3], s.submitRead))
		clear(s.blockedLinks)
		leader.startProcess()
		require.True(t, s.retryRequest(scenarioTimeout, followers[3], s.submitRead))
	}))
}

// convertToEarlierRelease removes from a disk what releases up to 0.4.0 did not store. Its formation entry must be compacted.
func convertToEarlierRelease(t *testing.T, disk simulatedDisk) {
	write := *disk.writes[0]
	content, err := decodeSnapshot(write.Snapshot)
	require.NoError(t, err)
	require.NotZero(t, content.Formation.ID)
	write.Snapshot = &raftpb.Snapshot{
		Metadata: write.Snapshot.GetMetadata(),
		Data:     encodeSnapshot(snapshotContent{Membership: content.Membership, Blobs: content.Blobs, State: content.State}),
	}
	disk.writes[0] = &write
}

func TestLogOfEarlierFormationStopsItsReplica(t *testing.T) {
	for electionCount := 2; electionCount < 6; electionCount++ {
		for _, isEarlierRelease := range []bool{false, true} {
			t.Run(fmt.Sprint(electionCount, " elections, earlier release ", isEarlierRelease), func(t *testing.T) {
				disk := createEarlierFormation(1, 3, electionCount)[2].disk
				if isEarlierRelease {
					convertToEarlierRelease(t, disk)
				}
				s := newSimulator(1, 3)
				s.startCluster(t)
				foreign := s.replicas[2]
				foreign.replaceDisk(disk)
				foreign.hasForeignDisk = true
				rebootReplicas(s.replicas...)
				require.Nil(t, catchViolation(func() {
					s.requireCommit(t, s.replicas[0])
					s.runFor(time.Second)
					require.True(t, s.retryRequest(scenarioTimeout, foreign, s.submitRead))
				}))
				require.ErrorContains(t, foreign.stopError, "cluster restore")
			})
		}
	}
}

// A replica of an earlier release cannot apply a formation entry, and would drop the ID from its snapshots.
func TestFormationIDWaitsForEveryMemberToBeUpgraded(t *testing.T) {
	s := newSimulator(1, 3)
	s.replicas[2].isEarlierRelease = true
	leader, _ := s.startCluster(t)
	require.NotEqual(t, s.replicas[2], leader)
	for range 3 * simulatedSnapshotEntryCount {
		s.requireCommit(t, leader)
	}
	require.Zero(t, leader.core.formation.own.ID)
	s.replicas[2].isEarlierRelease = false
	s.runFor(time.Second)
	rebootReplicas(s.replicas...)
	for _, replica := range s.replicas {
		require.NotZero(t, replica.core.formation.own.ID)
		require.Equal(t, leader.core.formation.own, replica.core.formation.own)
		s.requireCommit(t, replica)
	}
}

// The skipped replica has led several terms that the survivors never saw.
func TestReplicaSkippedByOverrideNeitherWinsNorInstallsSnapshot(t *testing.T) {
	for _, laterCount := range []int{1, 4 * simulatedSnapshotEntryCount} {
		s := newSimulator(1, 3)
		skipped, followers := s.startCluster(t)
		survivingCount := len(s.history)
		followers[1].crashProcess(false)
		for range 8 {
			leader := s.findLeader()
			leader.crashProcess(false)
			leader.startProcess()
			s.requireCommit(t, skipped)
		}
		skipped.crashProcess(false)
		followers[0].replaceDisk(newSimulatedDisk())
		followers[0].startProcess()
		followers[1].startProcess()
		s.history, s.acknowledgedCount = s.history[:survivingCount], survivingCount
		require.NoError(t, followers[0].core.OverrideRecovery())
		for range laterCount {
			s.requireCommit(t, followers[1])
		}
		s.runFor(time.Second)
		skipped.hasForeignDisk = true
		rebootReplicas(s.replicas...)
		require.Nil(t, catchViolation(func() { s.requireCommit(t, followers[1]); s.runFor(5 * time.Second) }))
		require.ErrorIs(t, skipped.stopError, ErrDiverged)
	}
}

// The only other disk with the command is undetectably old, and so is a second one.
func TestRecoveryWaitsForCommittedEntriesOfFailedDisk(t *testing.T) {
	s := newSimulator(1, 5)
	failed, followers := s.startCluster(t)
	oldCopies := []simulatedDisk{followers[0].disk.cloneDisk(), followers[1].disk.cloneDisk()}
	s.commitWithout(t, failed, followers[2:])
	failed.isDiskFull = true
	clear(s.blockedLinks)
	s.isDropped = func(message Message) bool { return message.LogOffer != nil }
	for index, oldCopy := range oldCopies {
		followers[index].replaceDisk(oldCopy)
	}
	rebootReplicas(followers...)
	require.Nil(t, catchViolation(func() {
		require.False(t, s.retryRequest(scenarioTimeout, followers[3], s.submitRead))
		failed.isDiskFull = false
		require.True(t, s.retryRequest(scenarioTimeout, followers[3], s.submitRead))
	}))
}

func TestLeaderWithHungBlobVolumeTransfersLeadershipAndReportsIt(t *testing.T) {
	s := newSimulator(1, 3)
	hung, followers := s.startCluster(t)
	hung.isBlobVolumeHung = true
	require.True(t, s.retryRequest(5*time.Second, followers[0], s.submitCommand))
	s.runFor(10 * time.Second)
	require.Contains(t, hung.core.GetStatus().DiskError, "has not returned")
}

func TestMissingBlobsAreFetchedUntilTheyArePresent(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	for range 2 * simulatedSnapshotEntryCount {
		s.requireCommit(t, leader)
	}
	s.runFor(time.Second)
	damaged := followers[0]
	damaged.crashProcess(false)
	s.corruptBlobs = maps.Clone(damaged.disk.blobs)
	clear(damaged.disk.blobs)
	s.setIsolation(damaged.id, true)
	damaged.startProcess()
	s.runFor(10 * time.Second)
	require.GreaterOrEqual(t, damaged.core.GetStatus().MissingBlobCount, retainedBlobCount)
	s.setIsolation(damaged.id, false)
	s.runFor(3 * time.Second)
	require.Zero(t, damaged.core.GetStatus().MissingBlobCount)
	for _, command := range s.history[len(s.history)-retainedBlobCount:] {
		require.True(t, damaged.HasBlob(getCommandBlob(command)))
	}
}

// The voters are not changing, so five voters must tolerate a reboot while one is down.
func TestOverwrittenMembershipChangeDoesNotBlockRecovery(t *testing.T) {
	s := newSimulator(1, 5)
	deposed, followers := s.startCluster(t)
	s.setIsolation(deposed.id, true)
	s.submitReplacement(deposed, followers[0].id, s.addReplica().id)
	s.runFor(3 * time.Second)
	s.requireCommit(t, followers[0])
	s.setIsolation(deposed.id, false)
	s.requireCommit(t, deposed)
	s.runFor(time.Second)
	followers[3].crashProcess(false)
	rebootReplicas(followers[2])
	require.True(t, s.retryRequest(scenarioTimeout, followers[2], s.submitRead), s.describeReplicas())
}

func (s *simulator) replaceVoterAndWait(t *testing.T, origin *simulatedReplica, oldID, newID uint64) (result error) {
	hasResult := false
	s.requestReplacement(origin, oldID, newID, func(err error) { hasResult, result = true, err })
	require.True(t, s.runUntil(scenarioTimeout, func() bool { return hasResult }))
	s.runFor(time.Second)
	return result
}

func TestPendingReplacementIsCorrectedButNotCancelled(t *testing.T) {
	s := newSimulator(1, 5)
	leader, followers := s.startCluster(t)
	first, second, third := s.addReplica(), s.addReplica(), s.addReplica()
	require.NoError(t, s.replaceVoterAndWait(t, leader, followers[0].id, first.id))
	require.ErrorContains(t, s.replaceVoterAndWait(t, leader, followers[1].id, second.id), "replica 6 at host6 has not replaced")
	for range 2 {
		require.NoError(t, s.replaceVoterAndWait(t, leader, first.id, second.id))
	}
	require.NoError(t, s.replaceVoterAndWait(t, leader, followers[0].id, third.id))
	third.startProcess()
	s.runFor(10 * time.Second)
	require.ElementsMatch(t, []uint64{first.id, second.id, followers[0].id}, third.core.GetStatus().RetiredIDs)
}

func TestOnlyVoterIsReplaced(t *testing.T) {
	s := newSimulator(1, 1)
	leader, _ := s.startCluster(t)
	added := s.addReplica()
	added.configuredPeers = map[uint64]string{added.id: "host2"}
	require.NoError(t, s.replaceVoterAndWait(t, leader, leader.id, added.id))
	added.startProcess()
	require.True(t, s.runUntil(scenarioTimeout, added.core.IsLeader), s.describeReplicas())
	leader.crashProcess(false)
	s.requireCommit(t, added)
}

func TestOldDiskRecoversAfterAllItsPeersWereReplaced(t *testing.T) {
	s := newSimulator(1, 3)
	s.startCluster(t)
	remaining := s.replicas[2]
	oldCopy := remaining.disk.cloneDisk()
	for index, added := range []*simulatedReplica{s.addReplica(), s.addReplica()} {
		retired := s.replicas[index]
		added.configuredPeers = map[uint64]string{2: "host2", 3: "host3", 4: "host4", 5: "host5"}
		require.NoError(t, s.replaceVoterAndWait(t, remaining, retired.id, added.id))
		added.startProcess()
		s.runFor(10 * time.Second)
		retired.crashProcess(false)
	}
	remaining.replaceDisk(oldCopy)
	rebootReplicas(remaining)
	require.True(t, s.retryRequest(scenarioTimeout, remaining, s.submitRead), s.describeReplicas())
}

func TestCatchUpNeedsNoSpaceForTwoSnapshots(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	returning := followers[0]
	commitUntilSnapshot := func(replica *simulatedReplica) {
		for previousIndex := replica.core.storage.snapshotIndex; replica.core.storage.snapshotIndex == previousIndex; s.runFor(time.Second) {
			s.requireCommit(t, leader)
		}
	}
	commitUntilSnapshot(returning)
	returning.crashProcess(false)
	for range 3 {
		commitUntilSnapshot(leader)
	}
	returning.blobLimit = retainedBlobCount * 3 / 2
	returning.startProcess()
	require.True(t, s.retryRequest(scenarioTimeout, returning, s.submitRead), s.describeReplicas())
}

// The rebooted replica cannot tell its disk from a copy that lacks a command which only it and the leader held.
func TestThreeVotersWithOneDownSurviveReboot(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	leader.crashProcess(false)
	rebootReplicas(followers[0])
	var err error
	if !s.retryRequest(scenarioTimeout, followers[0], s.submitRead) {
		err = fmt.Errorf("no read succeeded: %s", s.describeReplicas())
	}
	knownbug.ExpectFailure(t, "Three coordinators with one down wait after a reboot", err)
}

func TestHungFollowerDoesNotKeepOldSnapshotOnLeader(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	commitSnapshots := func() {
		for range 4 * simulatedSnapshotEntryCount {
			s.requireCommit(t, leader)
		}
	}
	hung := followers[0]
	hung.crashProcess(false)
	commitSnapshots()
	hung.isBlobVolumeHung = true
	hung.startProcess()
	require.True(t, s.runUntil(scenarioTimeout, hung.core.isHoldingSnapshot))
	oldBlob := leader.core.storage.snapshotBlobs[0]
	commitSnapshots()
	require.True(t, s.runUntil(scenarioTimeout, func() bool { return !leader.HasBlob(oldBlob) }))
}

package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestReadsDoNotMultiplyTheProbesOfALaggingFollower(t *testing.T) {
	s := newSimulator(1, 3)
	leader, followers := s.startCluster(t)
	s.runFor(time.Second)
	lagging, byteCount := followers[0], 0
	lastIndex := lagging.core.storage.lastIndex
	s.isDropped = func(message Message) bool { // The follower never answers the entries that follow its log, as if it held them.
		if message.To != lagging.id || message.Raft.GetType() != raftpb.MsgApp || message.Raft.GetIndex() != lastIndex {
			return false
		}
		for _, entry := range message.Raft.GetEntries() {
			byteCount += len(entry.GetData())
		}
		return true
	}
	for _, replica := range s.replicas { // The simulated state machine refers to one blob per command.
		replica.disk.blobs[getCommandBlob(1)] = true
		defer replica.PinBlobs(getCommandBlob(1))()
	}
	for range 2 {
		s.lastRequestID++
		requestID := s.lastRequestID
		leader.processEvent(func() {
			leader.callbacks[requestID] = func(Result) {}
			leader.core.ProposeRequest(&Proposal{RequestID: requestID, Command: append(encodeNumber(1), make([]byte, 30_000)...)})
		})
		s.runFor(time.Second)
	}
	const seconds, readInterval = 5, 5 * time.Millisecond
	byteCount = 0
	for range seconds * time.Second / readInterval {
		s.submitRead(leader, func(error) {})
		s.runFor(readInterval)
	}
	require.InDelta(t, 125_000, byteCount/seconds, 40_000)
	s.isDropped = nil
	s.runFor(2 * time.Second)
	require.Equal(t, leader.core.storage.lastIndex, lagging.core.storage.lastIndex)
}

package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/testbed/knownbug"
)

// runStarved delivers all messages in one burst per burstInterval, for duration, and submits a command each second.
func (s *simulator) runStarved(burstInterval, duration time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(TickInterval) {
		if s.now%time.Second < TickInterval {
			s.submitCommand(s.replicas[0], func(error) {})
		}
		for _, sender := range s.replicas {
			for _, receiver := range s.replicas {
				s.linkDelays[link{sender.id, receiver.id}] = burstInterval - s.now%burstInterval
			}
		}
	}
	clear(s.linkDelays)
}

// On starved cores the ticks still arrive, but a process handles its connections only in bursts. Every replica is
// equally slow, so no election can help.
func TestStarvedClusterKeepsItsLeader(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		s := newSimulator(1, replicaCount)
		s.startCluster(t)
		term := s.getLastTerm()
		for _, burstInterval := range []time.Duration{500 * time.Millisecond, 1200 * time.Millisecond} {
			s.runStarved(burstInterval, 4*time.Second)
		}
		s.runStarved(3*time.Second, time.Minute)
		require.NotNil(t, s.findLeader(), s.describeReplicas())
		require.Equal(t, term, s.getLastTerm(), s.describeReplicas())
	}
}

// The first long silence looks like a partition, so the leader steps down.
func TestSuddenlyStarvedClusterElectsALastingLeader(t *testing.T) {
	s := newSimulator(1, 3)
	s.startCluster(t)
	firstTerm := s.getLastTerm()
	s.runStarved(3*time.Second, time.Minute)
	require.NotNil(t, s.findLeader(), s.describeReplicas())
	term := s.getLastTerm()
	var err error
	if term != firstTerm {
		err = fmt.Errorf("the leader of term %d was lost: %s", firstTerm, s.describeReplicas())
	}
	knownbug.ExpectFailure(t, "A sudden starvation costs an election", err)
	s.runStarved(3*time.Second, time.Minute)
	require.Equal(t, term, s.getLastTerm(), s.describeReplicas())
	s.runFor(silenceMemoryTicks*TickInterval + 4*time.Second)
	require.Zero(t, s.findLeader().core.GetStatus().ExtraTimeout)
}

// Every link is saturated, and the leader's the most, because it has the most to send.
func TestOverloadedFollowerDoesNotReplaceALeaderForItsLink(t *testing.T) {
	s := newSimulator(1, 3)
	leader, _ := s.startCluster(t)
	term := s.getLastTerm()
	s.runStarved(800*time.Millisecond, 4*time.Second)
	leader.blobLinkDelay = 3 * time.Second
	s.runStarved(800*time.Millisecond, time.Minute)
	require.Equal(t, term, s.getLastTerm())
	s.runLoad(time.Minute)
	require.NotEqual(t, leader.id, s.findLeader().id, "only the leader's link is still slow")
}

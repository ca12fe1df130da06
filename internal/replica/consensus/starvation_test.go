package consensus

import (
	"fmt"
	"testing"
	"time"

	"sparsemerge/internal/testbed/knownbug"
)

// On starved cores the ticks still arrive, but a process handles its connections only in bursts. Every replica is
// equally slow, so no election can help.
func TestStarvedClusterKeepsItsLeader(t *testing.T) {
	const burstInterval = 3 * time.Second
	s := newSimulator(1, 3)
	s.startCluster(t)
	term := s.getLastTerm()
	for end := s.now + time.Minute; s.now < end; s.runFor(TickInterval) {
		for _, sender := range s.replicas {
			for _, receiver := range s.replicas {
				s.linkDelays[link{sender.id, receiver.id}] = burstInterval - s.now%burstInterval
			}
		}
	}
	var err error
	if leader := s.findLeader(); leader == nil || leader.core.term != term {
		err = fmt.Errorf("the leader of term %d was lost: %s", term, s.describeReplicas())
	}
	knownbug.ExpectFailure(t, "Starved coordinators lose their leader", err)
}

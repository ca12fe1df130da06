package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *simulator) blockBlobLinks(isSelected func(link) bool) {
	for _, sender := range s.replicas {
		for _, receiver := range s.replicas {
			if route := (link{sender.id, receiver.id}); sender != receiver {
				s.blockedBlobLinks[route] = isSelected(route)
			}
		}
	}
}

// runLoad submits a command to every replica each second.
func (s *simulator) runLoad(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(time.Second) {
		for _, origin := range s.replicas {
			s.submitCommand(origin, func(error) {})
		}
	}
}

func TestLeaderWithFailingBlobLinksIsReplacedOnce(t *testing.T) {
	for name, isBlocked := range map[string]func(route link, leader uint64) bool{
		"outgoing": func(route link, leader uint64) bool { return route.from == leader },
		"incoming": func(route link, leader uint64) bool { return route.to == leader },
		"both":     func(route link, leader uint64) bool { return route.from == leader || route.to == leader },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				s := newSimulator(seed, 3+2*int(seed%2))
				leader, followers := s.startCluster(t)
				s.blockBlobLinks(func(route link) bool { return isBlocked(route, leader.id) })
				s.runLoad(5 * time.Second)
				require.NotEqual(t, leader.id, s.findLeader().id, "seed %d", seed)
				term := s.getLastTerm()
				s.runLoad(40 * time.Second)
				s.requireCommit(t, followers[0])
				require.Equal(t, term, s.getLastTerm(), "seed %d", seed)
				clear(s.blockedBlobLinks)
				s.requireCommit(t, leader)
			}
		})
	}
}

func TestFailingBlobLinksCauseNoElectionThatCannotHelp(t *testing.T) {
	for name, isBlocked := range map[string]func(route link, follower uint64) bool{
		"one follower": func(route link, follower uint64) bool { return route.from == follower || route.to == follower },
		"all links":    func(link, uint64) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				s := newSimulator(seed, 3+2*int(seed%2))
				leader, followers := s.startCluster(t)
				s.blockBlobLinks(func(route link) bool { return isBlocked(route, followers[0].id) })
				s.runLoad(5 * time.Second) // The first election can precede the failures between the followers.
				term := s.getLastTerm()
				s.runLoad(40 * time.Second)
				require.Equal(t, term, s.getLastTerm(), "seed %d", seed)
				clear(s.blockedBlobLinks)
				s.requireCommit(t, leader)
			}
		})
	}
}

package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

const (
	probeInterval, probeTimeout = 2 * time.Second, 4 * time.Second
	// unreachableFailureCount keeps a restart or one late response from being reported as a blocked link.
	unreachableFailureCount = 2
)

// listProbedPeers omits the links of coordinators and of unavailable stores, which the coordinators observe themselves.
// It requires s.mutex, like listUnreachablePeers.
func (s *Store) listProbedPeers() []placement.Store {
	name := s.config.Credentials.Name
	return slices.DeleteFunc(slices.Clone(s.directory.Stores), func(peer placement.Store) bool {
		return protocol.IsCoordinatorName(name) || peer.IsCoordinator() || peer.Name == name || peer.IsUnavailable || peer.IsDrained
	})
}

func (s *Store) listUnreachablePeers() (names []string) {
	for _, peer := range s.listProbedPeers() {
		if s.probeFailureCounts[peer.Name] >= unreachableFailureCount {
			names = append(names, peer.Name)
		}
	}
	return names
}

// probePeers takes any response of the right certificate, also a refusal, as proof of a link.
func (s *Store) probePeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	s.mutex.Lock()
	peers := s.listProbedPeers()
	s.mutex.Unlock()
	isReached := make([]bool, len(peers))
	var group sync.WaitGroup
	for index, peer := range peers {
		group.Go(func() {
			response, sender, err := s.callStore(ctx, peer.Address, routeProbe.GetMethod(), routeProbe.FormatPath(), nil, 0)
			if isReached[index] = sender.Name == peer.Name; err == nil {
				_ = response.Body.Close() // The body is empty.
			}
		})
	}
	group.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failureCounts := map[string]int{}
	for index, peer := range peers {
		if !isReached[index] {
			failureCounts[peer.Name] = s.probeFailureCounts[peer.Name] + 1
		}
	}
	s.probeFailureCounts = failureCounts
}

package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Five voters tolerate the loss of the replaced one and a lasting fault of one other, at every stage of the replacement.
func TestReplacementToleratesOneMoreFault(t *testing.T) {
	for name, injectFault := range map[string]func(*simulator, *simulatedReplica){
		"kill":      func(s *simulator, target *simulatedReplica) { target.crashProcess(true); s.closeConnections(target.id) },
		"isolation": func(s *simulator, target *simulatedReplica) { s.setIsolation(target.id, true) },
		"reboot": func(_ *simulator, target *simulatedReplica) {
			target.crashProcess(true)
			target.marker = nil
			target.startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(60) {
				s := newSimulator(seed, 5)
				s.latency = 10 * time.Millisecond
				leader, followers := s.startCluster(t)
				old, added := s.replicas[s.random.IntN(5)], s.addReplica()
				if s.random.IntN(2) == 0 && old != leader {
					old.crashProcess(false)
				}
				s.submitReplacement(leader, old.id, added.id)
				added.startProcess()
				changeCount, lastIndex := s.random.IntN(4), leader.core.storage.lastIndex
				require.True(t, s.runUntil(scenarioTimeout, func() bool { return leader.core.storage.lastIndex >= lastIndex+uint64(changeCount) }))
				s.runFor(s.drawDuration(4 * s.latency))
				target := []*simulatedReplica{leader, added, followers[s.random.IntN(4)]}[s.random.IntN(3)]
				injectFault(s, target)
				origin := followers[slices.IndexFunc(followers, func(replica *simulatedReplica) bool { return replica != old && replica != target })]
				s.runFor(time.Second)
				require.True(t, s.retryRequest(5*time.Second, origin, s.submitCommand), "seed %d: %s", seed, s.describeReplicas())
			}
		})
	}
}

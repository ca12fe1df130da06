package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startMeasurement is the driver's part. Each step is repeated until drawDuration reports a success.
func (r *simulatedReplica) startMeasurement(measurement Measurement) {
	s, startTime := r.simulator, r.simulator.now
	canWrite := func(replica *simulatedReplica) bool { return !replica.isDiskFull && !replica.isBlobVolumeHung }
	for step, drawDuration := range [...]func() (time.Duration, bool){
		StepProcessor: func() (time.Duration, bool) { return 30*time.Millisecond + r.processorDelay, true },
		StepDisk:      func() (time.Duration, bool) { return r.drawDiskLatency(), canWrite(r) },
		StepLinks: func() (time.Duration, bool) {
			voters, durations := r.core.applied.membership.Voters, []time.Duration{0}
			for _, id := range voters {
				peer, outbound, inbound := s.getReplica(id), link{r.id, id}, link{id, r.id}
				if peer != r && peer.core != nil && canWrite(peer) && !s.blockedLinks[outbound] && !s.blockedLinks[inbound] && !s.blockedBlobLinks[outbound] && !s.blockedBlobLinks[inbound] {
					durations = append(durations, max(0, peer.pausedUntil-s.now)+s.drawLinkDelay(outbound)+peer.drawDiskLatency()+s.drawLinkDelay(inbound)+r.blobLinkDelay+peer.blobLinkDelay)
				}
			}
			slices.Sort(durations)
			return durations[min(len(voters)/2, len(durations)-1)], len(durations) > len(voters)/2
		},
	} {
		var runStep func()
		runStep = func() {
			if duration, isSuccess := drawDuration(); isSuccess {
				r.scheduleWhileRunning(duration, func() { r.core.CompleteStep(measurement.ID, Step(step), s.now-startTime) })
			} else if r.core.measurement.ID == measurement.ID {
				r.scheduleWhileRunning(200*time.Millisecond, runStep)
			}
		}
		runStep()
	}
}

// slowdowns make one resource of a replica slow, or normal again with a delay of 0.
var slowdowns = map[string]func(replica *simulatedReplica, delay time.Duration){
	"processor": func(replica *simulatedReplica, delay time.Duration) { replica.processorDelay = delay },
	"disk": func(replica *simulatedReplica, delay time.Duration) {
		replica.diskLatency = 4*time.Millisecond + 2*delay
	},
	"link": func(replica *simulatedReplica, delay time.Duration) { replica.blobLinkDelay = delay },
}

func runSlowdownScenarios(t *testing.T, test func(t *testing.T, s *simulator, slowDown func(*simulatedReplica, time.Duration))) {
	for name, slowDown := range slowdowns {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				s := newSimulator(seed, 3+2*int(seed%2))
				s.latency = []time.Duration{time.Millisecond, 40 * time.Millisecond}[seed/2%2]
				test(t, s, slowDown)
			})
		}
	}
}

func TestSlowLeaderIsReplacedOnce(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 5 * time.Second} {
		runSlowdownScenarios(t, func(t *testing.T, s *simulator, slowDown func(*simulatedReplica, time.Duration)) {
			leader, followers := s.startCluster(t)
			slowDown(leader, delay)
			s.runLoad(8 * time.Second)
			require.NotEqual(t, leader.id, s.findLeader().id)
			term := s.getLastTerm()
			s.runLoad(time.Minute)
			require.Equal(t, term, s.getLastTerm())
			var durations []time.Duration
			for range 9 {
				startTime := s.now
				s.requireCommit(t, followers[0])
				durations = append(durations, s.now-startTime)
			}
			require.Less(t, slices.Sorted(slices.Values(durations))[4], 250*time.Millisecond, "median duration of a commit")
		})
	}
}

// The messages still arrive within the election timeout, and a transfer would need several of them.
func TestFollowersReplaceALeaderWhoseLinksDelayEveryMessage(t *testing.T) {
	for seed := range uint64(8) {
		s := newSimulator(seed, 3+2*int(seed%2))
		s.latency = 40 * time.Millisecond
		leader, followers := s.startCluster(t)
		delayLinks := func(follower *simulatedReplica) {
			s.linkDelays[link{leader.id, follower.id}], s.linkDelays[link{follower.id, leader.id}] = 600*time.Millisecond, 600*time.Millisecond
		}
		term := s.getLastTerm()
		delayLinks(followers[0])
		s.runLoad(20 * time.Second)
		require.Equal(t, term, s.getLastTerm(), "expected no election for one slow link")
		for _, follower := range followers {
			delayLinks(follower)
		}
		s.runLoad(3 * time.Second)
		require.NotEqual(t, leader.id, s.findLeader().id, "seed %d", seed)
		term = s.getLastTerm()
		s.runLoad(time.Minute)
		require.Equal(t, term, s.getLastTerm())
	}
}

func TestSlowFollowerOrSlowClusterCausesNoElection(t *testing.T) {
	runSlowdownScenarios(t, func(t *testing.T, s *simulator, slowDown func(*simulatedReplica, time.Duration)) {
		_, followers := s.startCluster(t)
		term := s.getLastTerm()
		slowDown(followers[0], 2*time.Second)
		s.runLoad(time.Minute)
		for _, replica := range s.replicas {
			slowDown(replica, 2*time.Second)
		}
		s.runLoad(time.Minute)
		require.Equal(t, term, s.getLastTerm())
	})
}

// Without the growing tolerance, the leader would change about 150 times.
func TestSlownessThatFollowsTheRoleCausesFewElections(t *testing.T) {
	s := newSimulator(1, 3)
	s.startCluster(t)
	runSlowLeader := func(duration, delay time.Duration) (electionCount uint64) {
		term := s.getLastTerm()
		for end := s.now + duration; s.now < end; s.runLoad(time.Second) {
			for _, replica := range s.replicas {
				if replica.processorDelay = 0; replica == s.findLeader() {
					replica.processorDelay = delay
				}
			}
		}
		return s.getLastTerm() - term
	}
	require.LessOrEqual(t, runSlowLeader(10*time.Minute, 600*time.Millisecond), uint64(8))
	require.Zero(t, runSlowLeader(4*time.Minute, 0))
	require.EqualValues(t, 1, runSlowLeader(8*time.Second, 600*time.Millisecond), "the tolerance has decayed")
}

func TestIdleClusterMeasuresNothing(t *testing.T) {
	s := newSimulator(1, 3)
	leader, _ := s.startCluster(t)
	s.runFor(10 * time.Second)
	id := leader.core.measurement.ID
	s.runFor(time.Minute)
	require.Equal(t, id, leader.core.measurement.ID)
}

package consensus

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	scheduleCount = flag.Uint64("schedules", 60, "number of random fault schedules for each voter count")
	disabledStep  = flag.String("without", "", "recovery step to turn off: recovery, floor, new-term or second-round")
)

const faultPeriod = 30 * time.Second

// schedule applies random load and faults. At most a minority of the disks is damaged at a time.
type schedule struct {
	*simulator
	diskCopies map[uint64][]simulatedDisk
	isOver     bool
}

// runSchedule returns the violation that the schedule of seed provokes, or nil.
func runSchedule(seed uint64, voterCount int, weakened weakening) (*simulator, *violation) {
	s := schedule{simulator: newSimulator(seed, voterCount), diskCopies: map[uint64][]simulatedDisk{}}
	s.weakening = weakened
	s.latency = []time.Duration{time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond}[seed%3]
	return s.simulator, catchViolation(func() {
		s.startAll()
		s.repeatAction(150*time.Millisecond, func() { s.submitCommand(s.drawReplica(), func(error) {}) })
		s.repeatAction(400*time.Millisecond, func() { s.submitRead(s.drawReplica(), func(error) {}) })
		s.repeatAction(time.Second, func() {
			replica := s.drawReplica()
			s.diskCopies[replica.id] = append(s.diskCopies[replica.id], replica.disk.clone())
		})
		s.repeatAction(time.Duration(1+seed%4)*600*time.Millisecond, s.injectFault)
		s.runFor(faultPeriod)
		s.isOver = true
		s.checkConvergence()
	})
}

func (s *schedule) repeatAction(maximumInterval time.Duration, action func()) {
	s.scheduleEvent(s.drawDuration(maximumInterval), func() {
		if !s.isOver {
			action()
			s.repeatAction(maximumInterval, action)
		}
	})
}

func (s *schedule) drawReplica() *simulatedReplica {
	return s.replicas[s.random.IntN(len(s.replicas))]
}

func (s *schedule) injectFault() {
	target, duration := s.drawReplica(), s.drawDuration(4*time.Second)
	if leader := s.findLeader(); leader != nil && s.random.IntN(3) == 0 {
		target = leader
	}
	faults := []func(*simulatedReplica, time.Duration){
		s.killProcess, s.killProcess, s.cutPower, s.damageDisk, s.damageDisk, s.isolateReplica, s.blockLink, s.delayLink,
		s.slowDownDisk, s.fillDisk, s.replaceVoter, s.damageDiskOfMajority, (*simulatedReplica).pause,
	}
	faults[s.random.IntN(len(faults))](target, duration)
}

func (s *schedule) killProcess(target *simulatedReplica, duration time.Duration) {
	target.crash(s.random.IntN(2) == 0)
	s.closeConnections(target.id)
	s.scheduleEvent(duration/2, target.start)
}

func (s *schedule) cutPower(target *simulatedReplica, duration time.Duration) {
	targets := []*simulatedReplica{target}
	if s.random.IntN(4) == 0 {
		targets = s.replicas
	}
	for _, replica := range targets {
		replica.crash(s.random.IntN(2) == 0)
		replica.marker = nil
		s.scheduleEvent(s.drawDuration(duration/2), replica.start)
	}
}

func (s *schedule) damageDisk(target *simulatedReplica, duration time.Duration) {
	damagedCount := 0
	for _, replica := range s.replicas {
		if replica.isDamaged && replica != target {
			damagedCount++
		}
	}
	if damagedCount >= len(s.peers)/2 {
		return
	}
	disk := newSimulatedDisk()
	if copies := s.diskCopies[target.id]; len(copies) > 0 && s.random.IntN(3) > 0 {
		disk = copies[s.random.IntN(len(copies))].clone()
	}
	target.replaceDisk(disk)
	if s.random.IntN(2) == 0 {
		target.marker = nil
	}
	s.scheduleEvent(duration/8, target.start)
}

// damageDiskOfMajority lets a bare majority commit, damages one of its disks, then isolates the leader.
func (s *schedule) damageDiskOfMajority(target *simulatedReplica, duration time.Duration) {
	leader := s.findLeader()
	if leader == nil || leader == target {
		return
	}
	others := slices.DeleteFunc(slices.Clone(s.replicas), func(replica *simulatedReplica) bool { return replica == leader || replica == target })
	for _, lagging := range others[:len(s.peers)/2] {
		s.blockedLinks[link{leader.id, lagging.id}] = true
	}
	s.scheduleEvent(duration/4, func() {
		if !s.isOver {
			s.damageDisk(target, 0)
			s.scheduleEvent(s.drawDuration(8*s.latency), func() { s.isolateReplica(leader, duration) })
		}
	})
}

func (s *schedule) isolateReplica(target *simulatedReplica, duration time.Duration) {
	s.setIsolation(target.id, true)
	s.scheduleEvent(duration, func() { s.setIsolation(target.id, false) })
}

func (s *schedule) blockLink(target *simulatedReplica, duration time.Duration) {
	route := link{target.id, s.drawReplica().id}
	s.blockedLinks[route] = true
	s.scheduleEvent(duration, func() { delete(s.blockedLinks, route) })
}

func (s *schedule) delayLink(target *simulatedReplica, duration time.Duration) {
	route := link{target.id, s.drawReplica().id}
	s.linkDelays[route] = s.drawDuration(duration)
	s.scheduleEvent(duration, func() { delete(s.linkDelays, route) })
}

func (s *schedule) slowDownDisk(target *simulatedReplica, duration time.Duration) {
	target.diskLatency = s.drawDuration(time.Second)
	s.scheduleEvent(duration, func() { target.diskLatency = 4 * time.Millisecond })
}

func (s *schedule) fillDisk(target *simulatedReplica, duration time.Duration) {
	target.isDiskFull = true
	s.scheduleEvent(duration, func() { target.isDiskFull = false })
}

func (s *schedule) replaceVoter(target *simulatedReplica, duration time.Duration) {
	if len(s.replicas) < len(s.peers)+3 {
		origin := s.drawReplica()
		added := s.addReplica()
		s.scheduleEvent(duration/2, added.start)
		s.scheduleEvent(s.drawDuration(duration/2), func() { s.submitReplacement(origin, target.id, added.id) })
	}
}

// checkConvergence checks that, once the faults have ended, every voter accepts commands, holds every
// acknowledged one and has released the blobs that it no longer needs.
func (s *schedule) checkConvergence() {
	s.runFor(6 * time.Second)
	clear(s.blockedLinks)
	s.runFor(6 * time.Second)
	if !s.runUntil(10*time.Second, func() bool { return s.findLeader() != nil }) {
		s.reportViolation(false, "no leader: %s", s.describeReplicas())
	}
	for _, id := range s.findLeader().core.applied.membership.Voters {
		replica := s.getReplica(id)
		if !s.retryRequest(10*time.Second, replica, s.submitCommand) || !s.retryRequest(10*time.Second, replica, s.submitRead) {
			s.reportViolation(false, "replica %d does not answer: %s", id, s.describeReplicas())
		}
	}
	leader := s.findLeader()
	for range 4 * simulatedSnapshotEntryCount {
		s.retryRequest(time.Second, leader, s.submitCommand)
	}
	s.runFor(time.Second)
	for _, id := range leader.core.applied.membership.Voters {
		if blobCount := len(s.getReplica(id).disk.blobs); blobCount > 3*simulatedSnapshotEntryCount+retainedBlobCount {
			s.reportViolation(false, "replica %d keeps %d blobs", id, blobCount)
		}
	}
}

func (s *simulator) describeReplicas() (text string) {
	for _, replica := range s.replicas {
		if replica.core != nil {
			text += fmt.Sprintf("\n%+v", replica.core.GetStatus())
		}
	}
	return text
}

// runSchedules returns the violations by seed, and the number of acknowledged commands.
func runSchedules(voterCount int, weakened weakening) (violations map[uint64]violation, acknowledgedCount int) {
	violations = map[uint64]violation{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range *scheduleCount {
		group.Go(func() error {
			finished, found := runSchedule(seed, voterCount, weakened)
			mutex.Lock()
			defer mutex.Unlock()
			if acknowledgedCount += finished.acknowledgedCount; found != nil {
				violations[seed] = *found
			}
			return nil
		})
	}
	_ = group.Wait()
	return violations, acknowledgedCount
}

// Promise: no fault loses an acknowledged command or its blob, or makes a read stale.
func TestRandomFaultSchedules(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			violations, acknowledgedCount := runSchedules(voterCount, weakening(*disabledStep))
			lossCount := 0
			for seed, found := range violations {
				if t.Errorf("seed %d: %s", seed, found.text); found.isDataLoss {
					lossCount++
				}
			}
			t.Logf("%d schedules, %d commands: %d lose data, %d break another promise",
				*scheduleCount, acknowledgedCount, lossCount, len(violations)-lossCount)
		})
	}
}

// The simulation can fail: without recovery, some of the same schedules lose acknowledged commands.
func TestRandomFaultSchedulesLoseDataWithoutRecovery(t *testing.T) {
	for _, weakened := range []weakening{withoutRecovery, withoutFloor} {
		for _, voterCount := range []int{3, 5} {
			isDataLoss := false
			for seed := uint64(0); seed < 60 && !isDataLoss; seed++ {
				_, found := runSchedule(seed, voterCount, weakened)
				isDataLoss = found != nil && found.isDataLoss
			}
			require.True(t, isDataLoss, "%d voters without %s", voterCount, weakened)
		}
	}
}

func TestSeedDeterminesHistory(t *testing.T) {
	first, _ := runSchedule(7, 5, "")
	second, _ := runSchedule(7, 5, "")
	require.NotEmpty(t, first.history)
	require.Equal(t, first.history, second.history)
	require.Equal(t, first.eventCount, second.eventCount)
}

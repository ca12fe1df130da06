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
	disabledRule  = flag.String("without", "", "rule of the recovery to turn off; see mutation_test.go")
)

const faultPeriod = 30 * time.Second

// schedule applies random load and faults. At most a minority of the disks is damaged at a time.
type schedule struct {
	*simulator
	diskCopies map[uint64][]simulatedDisk
	isOver     bool
	hasOutage  bool
	// With allowsOneOldDisk, a damaged disk is empty while lastOldDisk has not recovered.
	allowsOneOldDisk bool
	lastOldDisk      *simulatedReplica
}

type faultFunc = func(target *simulatedReplica, duration time.Duration)

// scheduleFunc returns the violation that the schedule of seed provokes, or nil.
type scheduleFunc func(seed uint64, voterCount int, mutated mutation) (*simulator, *violation)

func newSchedule(seed uint64, voterCount int, mutated mutation) *schedule {
	s := &schedule{simulator: newSimulator(seed, voterCount), diskCopies: map[uint64][]simulatedDisk{}}
	s.mutation = mutated
	s.latency = []time.Duration{time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond}[seed%3]
	return s
}

// runSchedule injects every kind of fault, each for a few seconds.
func runSchedule(seed uint64, voterCount int, mutated mutation) (*simulator, *violation) {
	s := newSchedule(seed, voterCount, mutated)
	return s.simulator, catchViolation(func() {
		s.runFaultPeriod(seed, s.listFaults())
		s.checkConvergence()
	})
}

// runOutageSchedule also stops the leader, after it has committed with a bare majority, for the rest of the fault period.
func runOutageSchedule(seed uint64, voterCount int, mutated mutation) (*simulator, *violation) {
	s := newSchedule(seed, voterCount, mutated)
	s.allowsOneOldDisk = true
	return s.simulator, catchViolation(func() {
		s.repeatAction(4*time.Second, func() { s.startOutage(s.damageDisk) })
		s.runFaultPeriod(seed, s.listFaults())
		for _, replica := range s.replicas {
			replica.isDown = false
			replica.startProcess()
		}
		s.checkConvergence()
	})
}

// runPermanentOutageSchedule damages no disk, and requires progress without the voter that is down.
func runPermanentOutageSchedule(seed uint64, voterCount int, mutated mutation) (*simulator, *violation) {
	s := newSchedule(seed, voterCount, mutated)
	return s.simulator, catchViolation(func() {
		s.startAll()
		s.runFor(5 * time.Second)
		s.startOutage(s.cutPower)
		s.runFaultPeriod(seed, []faultFunc{
			s.killProcess, s.cutPower, s.cutPower, s.isolateReplica, s.blockLink, s.delayLink, s.slowDownDisk, s.fillDisk, (*simulatedReplica).pauseProcess,
		})
		s.checkConvergence()
	})
}

func (s *schedule) runFaultPeriod(seed uint64, faults []faultFunc) {
	s.startAll()
	s.repeatAction(150*time.Millisecond, func() { s.submitCommand(s.drawReplica(), func(error) {}) })
	s.repeatAction(400*time.Millisecond, func() { s.submitRead(s.drawReplica(), func(error) {}) })
	s.repeatAction(time.Second, func() {
		replica := s.drawReplica()
		s.diskCopies[replica.id] = append(s.diskCopies[replica.id], replica.disk.cloneDisk())
	})
	s.repeatAction(time.Duration(1+seed%4)*600*time.Millisecond, func() { s.injectFault(faults) })
	s.runFor(faultPeriod)
	s.isOver = true
}

// startOutage, once per schedule, lets a bare majority commit and stops its leader. Then fault hits some of the others.
func (s *schedule) startOutage(fault faultFunc) {
	leader := s.findLeader()
	if leader == nil || s.hasOutage {
		return
	}
	s.hasOutage = true
	others := slices.DeleteFunc(slices.Clone(s.replicas), func(replica *simulatedReplica) bool { return replica == leader })
	s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, lagging := range others[:len(s.peers)/2] {
		s.blockedLinks[link{leader.id, lagging.id}] = true
	}
	s.scheduleEvent(s.drawDuration(time.Second), func() {
		if s.isOver {
			return
		}
		leader.crashProcess(false)
		leader.isDown = true
		for _, current := range others[len(s.peers)/2:] {
			if s.random.IntN(3) > 0 {
				fault(current, s.drawDuration(4*time.Second))
			}
		}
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

func (s *schedule) listFaults() []faultFunc {
	return []faultFunc{
		s.killProcess, s.killProcess, s.cutPower, s.damageDisk, s.damageDisk, s.isolateReplica, s.blockLink, s.delayLink,
		s.slowDownDisk, s.fillDisk, s.replaceVoter, s.damageDiskOfMajority, (*simulatedReplica).pauseProcess,
	}
}

func (s *schedule) injectFault(faults []faultFunc) {
	target, duration := s.drawReplica(), s.drawDuration(4*time.Second)
	if leader := s.findLeader(); leader != nil && s.random.IntN(3) == 0 {
		target = leader
	}
	faults[s.random.IntN(len(faults))](target, duration)
}

func (s *schedule) killProcess(target *simulatedReplica, duration time.Duration) {
	target.crashProcess(s.random.IntN(2) == 0)
	s.closeConnections(target.id)
	s.scheduleEvent(duration/2, target.startProcess)
}

func (s *schedule) cutPower(target *simulatedReplica, duration time.Duration) {
	targets := []*simulatedReplica{target}
	if s.random.IntN(4) == 0 {
		targets = s.replicas
	}
	for _, replica := range targets {
		replica.crashProcess(s.random.IntN(2) == 0)
		replica.marker = nil
		s.scheduleEvent(s.drawDuration(duration/2), replica.startProcess)
	}
}

func (s *schedule) canDamageDisk(target *simulatedReplica) bool {
	damagedCount := 0
	for _, replica := range s.replicas {
		if replica.isDamaged && replica != target {
			damagedCount++
		}
	}
	return damagedCount < len(s.peers)/2
}

func (s *schedule) damageDisk(target *simulatedReplica, duration time.Duration) {
	if !s.canDamageDisk(target) {
		return
	}
	disk := newSimulatedDisk()
	mayBeOld := !s.allowsOneOldDisk || s.lastOldDisk == nil || !s.lastOldDisk.isDamaged
	if copies := s.diskCopies[target.id]; len(copies) > 0 && mayBeOld && s.random.IntN(3) > 0 {
		disk, s.lastOldDisk = copies[s.random.IntN(len(copies))].cloneDisk(), target
	}
	target.replaceDisk(disk)
	if s.random.IntN(2) == 0 {
		target.marker = nil
	}
	s.scheduleEvent(duration/8, target.startProcess)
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
		s.scheduleEvent(duration/2, added.startProcess)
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
		if replica.isDown {
			continue
		}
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
		if blobCount := len(s.getReplica(id).disk.blobs); !s.getReplica(id).isDown && blobCount > 3*simulatedSnapshotEntryCount+retainedBlobCount {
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
func runSchedules(run scheduleFunc, voterCount int, mutated mutation) (violations map[uint64]violation, acknowledgedCount int) {
	violations = map[uint64]violation{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range *scheduleCount {
		group.Go(func() error {
			finished, found := run(seed, voterCount, mutated)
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
	for _, test := range []struct {
		name       string
		voterCount int
		run        scheduleFunc
	}{
		{"1 voter", 1, runSchedule}, {"3 voters", 3, runSchedule}, {"5 voters", 5, runSchedule},
		{"3 voters, outage", 3, runOutageSchedule}, {"5 voters, outage", 5, runOutageSchedule},
		{"5 voters, permanent outage", 5, runPermanentOutageSchedule},
		{"5 voters, reboots during a recovery", 5, runRecoveryRebootSchedule}, {"5 voters, failed disk", 5, runFailedDiskSchedule},
		{"3 voters, earlier formation", 3, runEarlierFormationSchedule}, {"5 voters, earlier formation", 5, runEarlierFormationSchedule},
		{"3 voters, overlapping replacements", 3, runReplacementSchedule},
		{"1 voter, stores", 1, runStoreSchedule}, {"3 voters, stores", 3, runStoreSchedule}, {"5 voters, stores", 5, runStoreSchedule},
	} {
		t.Run(test.name, func(t *testing.T) {
			violations, acknowledgedCount := runSchedules(test.run, test.voterCount, mutation(*disabledRule))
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
	for _, mutated := range []mutation{withoutRecovery, withoutTarget} {
		for _, voterCount := range []int{3, 5} {
			require.True(t, findDataLoss(runSchedule, voterCount, mutated), "%d voters without %s", voterCount, mutated)
		}
	}
}

func TestRandomFaultSchedulesLoseDataWithWeakerRecoveryQuorum(t *testing.T) {
	for _, mutated := range []mutation{withoutSelfExclusion, withoutLogStates} {
		require.True(t, findDataLoss(runOutageSchedule, 5, mutated), "without %s", mutated)
	}
}

func findDataLoss(run scheduleFunc, voterCount int, mutated mutation) bool {
	for seed := range *scheduleCount { // A later seed would not show that TestRandomFaultSchedules finds the fault.
		if _, found := run(seed, voterCount, mutated); found != nil && found.isDataLoss {
			return true
		}
	}
	return false
}

func TestSeedDeterminesHistory(t *testing.T) {
	first, _ := runSchedule(7, 5, "")
	second, _ := runSchedule(7, 5, "")
	require.NotEmpty(t, first.history)
	require.Equal(t, first.history, second.history)
	require.Equal(t, first.eventCount, second.eventCount)
}

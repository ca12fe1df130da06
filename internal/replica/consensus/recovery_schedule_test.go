package consensus

import (
	"errors"
	"slices"
	"time"
)

// listNetworkFaults returns the faults that change no disk and no marker.
func (s *schedule) listNetworkFaults() []faultFunc {
	return []faultFunc{s.isolateReplica, s.blockLink, s.delayLink, (*simulatedReplica).pauseProcess}
}

// runRecoveryRebootSchedule rolls back the disks of a bare majority whose leader is down. Their markers expose them,
// and they reboot while they wait for that leader.
func runRecoveryRebootSchedule(seed uint64, voterCount int, mutated mutation) (*simulator, *violation) {
	s := newSchedule(seed, voterCount, mutated)
	return s.simulator, catchViolation(func() {
		s.startAll()
		s.runFor(5 * time.Second)
		oldDisks := map[uint64]simulatedDisk{}
		for _, replica := range s.replicas {
			oldDisks[replica.id] = replica.disk.cloneDisk()
		}
		s.startOutage(func(target *simulatedReplica, _ time.Duration) {
			target.replaceDisk(oldDisks[target.id])
			target.startProcess()
			s.repeatAction(20*time.Second, func() {
				if target.core.tickCount > 1 { // it has examined its marker
					rebootReplicas(target)
				}
			})
		})
		s.runFaultPeriod(seed, []faultFunc{s.isolateReplica, s.blockLink, s.delayLink})
		for _, replica := range s.replicas {
			replica.isDown = false
			replica.startProcess()
		}
		s.checkConvergence()
	})
}

// createEarlierFormation returns the replicas of a cluster with the same IDs, after electionCount further elections.
func createEarlierFormation(seed uint64, voterCount, electionCount int) []*simulatedReplica {
	s := newSimulator(^seed, voterCount)
	s.lastRequestID = 1 << 32
	s.startAll()
	for range electionCount + 1 {
		rebootReplicas(s.replicas...)
		s.runFor(3 * time.Second)
		for range s.random.IntN(simulatedSnapshotEntryCount) + 2 {
			s.retryRequest(time.Second, s.replicas[0], s.submitCommand)
		}
	}
	s.runFor(time.Second)
	return s.replicas
}

// runEarlierFormationSchedule gives a minority empty disks, or disks from before the cluster was formed again.
func runEarlierFormationSchedule(seed uint64, voterCount int, mutated mutation) (*simulator, *violation) {
	s := newSchedule(seed, voterCount, mutated)
	return s.simulator, catchViolation(func() {
		earlier := createEarlierFormation(seed, voterCount, int(seed%8)*int(seed%3))
		s.startAll()
		s.runFor(5 * time.Second)
		installEarlierDisk := func(target *simulatedReplica, duration time.Duration) {
			if s.canDamageDisk(target) {
				target.replaceDisk(earlier[target.id-1].disk.cloneDisk())
				target.hasForeignDisk = true
				s.cutPower(target, duration)
			}
		}
		s.runFaultPeriod(seed, append(s.listNetworkFaults(), s.killProcess, s.cutPower, s.eraseDisk, installEarlierDisk, installEarlierDisk))
		s.checkConvergence()
	})
}

func (s *schedule) eraseDisk(target *simulatedReplica, duration time.Duration) {
	if s.canDamageDisk(target) {
		target.replaceDisk(newSimulatedDisk())
		s.scheduleEvent(duration/8, target.startProcess)
	}
}

// runFailedDiskSchedule requires progress although the leader's disk fails permanently while its process runs.
// That leader alone holds its last entry, and the others reboot.
func runFailedDiskSchedule(seed uint64, voterCount int, mutated mutation) (*simulator, *violation) {
	s := newSchedule(seed, voterCount, mutated)
	return s.simulator, catchViolation(func() {
		s.startAll()
		s.runFor(5 * time.Second)
		failed := s.findLeader()
		others := slices.DeleteFunc(slices.Clone(s.replicas), func(replica *simulatedReplica) bool { return replica == failed })
		for _, other := range others {
			other.crashProcess(false)
		}
		s.submitCommand(failed, func(error) {})
		s.runFor(100*time.Millisecond + s.drawDuration(2*time.Second))
		failed.isDiskFull, failed.isDown = true, true
		rebootReplicas(others...)
		rebootOther := func(target *simulatedReplica, _ time.Duration) {
			if target != failed {
				rebootReplicas(target)
			}
		}
		s.runFaultPeriod(seed, append(s.listNetworkFaults(), rebootOther))
		s.checkConvergence()
	})
}

// runReplacementSchedule submits overlapping replacements, and starts the new replicas late.
// Every voter whose replacement was acknowledged must be retired in the end.
func runReplacementSchedule(seed uint64, voterCount int, mutated mutation) (*simulator, *violation) {
	s := newSchedule(seed, voterCount, mutated)
	return s.simulator, catchViolation(func() {
		var replacedIDs []uint64
		replaceVoter := func(target *simulatedReplica, duration time.Duration) {
			if len(s.replicas) >= len(s.peers)+5 {
				return
			}
			origin, added := s.replicas[s.random.IntN(len(s.peers))], s.addReplica()
			s.scheduleEvent(2*duration, added.startProcess)
			s.requestReplacement(origin, target.id, added.id, func(err error) {
				if err == nil {
					replacedIDs = append(replacedIDs, target.id)
				} else if errors.Is(err, ErrInvalidReplacement) {
					added.isDown = true
				}
			})
		}
		s.startAll()
		s.runFor(5 * time.Second)
		s.runFaultPeriod(seed, append(s.listNetworkFaults(), s.killProcess, replaceVoter, replaceVoter, replaceVoter))
		s.checkConvergence()
		membership := s.findLeader().core.applied.membership
		for _, id := range replacedIDs {
			if !slices.Contains(membership.RetiredIDs, id) {
				s.reportViolation(false, "the replacement of %d was acknowledged, but the membership is %+v", id, membership)
			}
		}
	})
}

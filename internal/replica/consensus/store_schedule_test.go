package consensus

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sparsemerge/internal/format/digest"
)

const (
	// withoutFencing counts the confirmations of a superseded process and of a leaving store.
	withoutFencing mutation = "fencing"
	// withoutDraining erases a store as soon as it is leaving, and retires a coordinator whatever its store holds.
	withoutDraining mutation = "draining"
)

// runStoreSchedule gives each replica 0 to 3 stores beside its coordinator's. At most a minority of the replicas is damaged at a time.
func runStoreSchedule(seed uint64, voterCount int, mutated mutation) (*simulator, *violation) {
	s := &storeSchedule{
		schedule: newSchedule(seed, voterCount, mutated), effects: map[uint64]func(storeState) storeState{}, states: []storeState{{round: 1}},
		damageTimes: map[uint64]time.Duration{}, isSupervising: map[*Core]bool{},
	}
	s.canRetire = func(leader *simulatedReplica, id uint64) bool {
		return s.getState(len(leader.machine.commands)).directory.CanRetire(formatCoordinatorName(id)) || mutated == withoutDraining
	}
	return s.simulator, catchViolation(func() {
		for _, coordinator := range s.replicas {
			s.addStore(coordinator.id, coordinator)
			for range s.random.IntN(4) {
				s.addStore(coordinator.id, nil)
			}
		}
		var maintainStores func()
		maintainStores = func() {
			s.superviseStores()
			s.repairPayloads()
			s.eraseDrainedStores()
			s.checkPayloads(voterCount/2 + 1)
			s.scheduleEvent(400*time.Millisecond, maintainStores)
		}
		maintainStores()
		s.repeatAction(200*time.Millisecond, func() { s.uploadUpdate(s.drawStore(), s.drawReplica()) })
		s.repeatAction(8*time.Second, s.publishRound)
		s.repeatAction(time.Second, func() {
			store := s.drawStore()
			store.diskCopies = append(store.diskCopies, maps.Clone(store.disk))
		})
		s.runFaultPeriod(seed, []faultFunc{
			s.killProcess, s.cutPower, s.isolateReplica, s.delayLink, (*simulatedReplica).pauseProcess, s.replaceCoordinator,
			s.killStore, s.cutPowerOfStores, s.isolateStore, s.damageStore, s.damageStore, s.damageConfirmer, s.damageConfirmer, s.damageReplica, s.addNewStore, s.removeStore,
		})
		s.checkConvergence()
		previousCount := s.savedCount
		s.uploadUpdate(s.findStore(formatCoordinatorName(s.findLeader().id)), s.findLeader())
		s.runFor(12 * time.Second)
		if len(s.damageTimes) > 0 || s.savedCount == previousCount {
			s.reportViolation(false, "%d updates were saved after the faults, and these replicas are not refilled: %v", s.savedCount-previousCount, s.damageTimes)
		}
		s.checkPayloads(voterCount)
		s.checkStoresSettled()
	})
}

// checkStoresSettled checks that every removal has ended, and that no store keeps an expired payload.
func (s *storeSchedule) checkStoresSettled() {
	state := s.getCommittedState()
	for _, listed := range state.directory.Stores {
		if listed.IsLeaving && !listed.IsDrained {
			s.reportViolation(false, "%s is still leaving: %+v", listed.Name, state.directory)
		}
		for _, round := range s.findStore(listed.Name).disk {
			if round+retainedRoundCount < state.round {
				s.reportViolation(false, "%s keeps a payload of round %d in round %d", listed.Name, round, state.round)
			}
		}
	}
}

func (s *storeSchedule) drawStore() *simulatedStore {
	return s.stores[s.random.IntN(len(s.stores))]
}

func (s *storeSchedule) restartStore(store *simulatedStore, duration time.Duration) {
	if store.crashProcess(); store.coordinator != nil {
		s.killProcess(store.coordinator, duration)
	} else {
		s.scheduleEvent(duration/2, func() { s.startStore(store) })
	}
}

func (s *storeSchedule) killStore(_ *simulatedReplica, duration time.Duration) {
	s.restartStore(s.drawStore(), duration)
}

// cutPowerOfStores stops every store. A simulated disk holds only what has been synced.
func (s *storeSchedule) cutPowerOfStores(_ *simulatedReplica, duration time.Duration) {
	for _, store := range s.stores {
		s.restartStore(store, s.drawDuration(duration))
	}
}

func (s *storeSchedule) isolateStore(_ *simulatedReplica, duration time.Duration) {
	store := s.drawStore()
	store.isIsolated = true
	s.scheduleEvent(duration, func() { store.isIsolated = false })
}

// replaceDisk gives the store an old or empty disk, unless a majority of the replicas could then be damaged.
func (s *storeSchedule) replaceDisk(store *simulatedStore, duration time.Duration) {
	if _, isDamaged := s.damageTimes[store.replica]; !isDamaged && len(s.damageTimes) >= len(s.peers)/2 {
		return
	}
	s.damageTimes[store.replica], store.disk = s.now, map[digest.Digest]uint32{}
	if len(store.diskCopies) > 0 && s.random.IntN(2) == 0 && !store.isRemoved {
		store.disk = maps.Clone(store.diskCopies[s.random.IntN(len(store.diskCopies))])
	}
	s.restartStore(store, duration/4)
}

func (s *storeSchedule) damageStore(_ *simulatedReplica, duration time.Duration) {
	s.replaceDisk(s.drawStore(), duration)
}

func (s *storeSchedule) damageConfirmer(*simulatedReplica, time.Duration) {
	s.damagesNextConfirmer = true
}

// damageReplica loses the disks of every machine of one replica, the coordinator's log included.
func (s *storeSchedule) damageReplica(target *simulatedReplica, duration time.Duration) {
	replica := s.findStore(formatCoordinatorName(target.id)).replica
	for _, store := range s.stores {
		if store.replica == replica {
			s.replaceDisk(store, duration)
		}
	}
	s.damageDisk(target, duration)
}

func (s *storeSchedule) addNewStore(target *simulatedReplica, _ time.Duration) {
	s.addStore(s.findStore(formatCoordinatorName(target.id)).replica, nil)
}

func (s *storeSchedule) removeStore(origin *simulatedReplica, _ time.Duration) {
	if store := s.drawStore(); store.coordinator == nil {
		s.submitDirectory(origin, s.getCommittedState().directory.PlanRemoval(store.name))
	}
}

func (s *storeSchedule) replaceCoordinator(target *simulatedReplica, duration time.Duration) {
	replicaCount := len(s.replicas)
	if s.replaceVoter(target, duration); len(s.replicas) > replicaCount {
		s.addStore(s.findStore(formatCoordinatorName(target.id)).replica, s.replicas[replicaCount])
	}
}

// The simulation can fail: without either rule, some of the same schedules leave a saved payload in too few replicas.
func TestStoreSchedulesLoseDataWithoutFencingOrDraining(t *testing.T) {
	for mutated, voterCounts := range map[mutation][]int{withoutFencing: {3}, withoutDraining: {1, 3}} {
		require.False(t, slices.ContainsFunc(voterCounts, func(voterCount int) bool { return !findDataLoss(runStoreSchedule, voterCount, mutated) }), "without %s", mutated)
	}
}

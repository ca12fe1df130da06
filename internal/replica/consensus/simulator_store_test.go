package consensus

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

const retainedRoundCount = 3

// storeState is the part of the replicated state that concerns payloads.
type storeState struct {
	directory placement.Directory
	round     uint32
	payloads  []placement.Payload
}

func (s storeState) getRetention() placement.Retention {
	return placement.Retention{{First: s.round - min(s.round, retainedRoundCount), Last: math.MaxUint32}}
}

// simulatedStore is one store process and its disk.
type simulatedStore struct {
	name    string
	replica uint64
	// coordinator, unless nil, is the process that contains the store.
	coordinator *simulatedReplica
	core        *Core
	// disk maps each fsynced payload to its round.
	disk       map[digest.Digest]uint32
	diskCopies []map[digest.Digest]uint32
	isIsolated bool
	isRemoved  bool

	// These are lost in a crash. instance is empty while the process is down.
	instance  string
	directory placement.Directory
	assigned  []placement.Payload
}

// storeSchedule adds stores, their supervision by the leader, and uploads to a schedule.
type storeSchedule struct {
	*schedule
	stores []*simulatedStore
	// effects holds what each command does to the state, and states the state after each prefix of the history.
	effects map[uint64]func(storeState) storeState
	states  []storeState
	// damageTimes has the replicas with a lost disk that the leader has not yet seen complete.
	damageTimes   map[uint64]time.Duration
	isSupervising map[*Core]bool
	savedCount    int
	// damagesNextConfirmer takes the disk of a store between its confirmation and a late proposal.
	damagesNextConfirmer bool
}

func (s *storeSchedule) getState(commandCount int) storeState {
	for len(s.states) <= commandCount {
		state := s.states[len(s.states)-1]
		if effect := s.effects[s.history[len(s.states)-1]]; effect != nil {
			state = effect(state)
		}
		s.states = append(s.states, state)
	}
	return s.states[commandCount]
}

func (s *storeSchedule) getCommittedState() storeState {
	return s.getState(len(s.history))
}

func (s *storeSchedule) submitEffect(origin *simulatedReplica, effect func(storeState) storeState) {
	s.effects[s.lastRequestID+1] = effect
	s.submitCommand(origin, func(error) {})
}

func (s *storeSchedule) submitDirectory(origin *simulatedReplica, next placement.Directory) {
	s.submitEffect(origin, func(state storeState) storeState {
		if next.Revision == state.directory.Revision+1 {
			state.directory = next
		}
		return state
	})
}

func (s *storeSchedule) addStore(replica uint64, coordinator *simulatedReplica) {
	store := &simulatedStore{name: fmt.Sprint("aggregator-", len(s.stores)), replica: replica, coordinator: coordinator, disk: map[digest.Digest]uint32{}}
	if coordinator != nil {
		store.name = formatCoordinatorName(coordinator.id)
	}
	s.stores = append(s.stores, store)
	s.startStore(store)
}

func formatCoordinatorName(id uint64) string {
	return fmt.Sprint("coordinator-", id)
}

func (s *storeSchedule) findStore(name string) *simulatedStore {
	return s.stores[slices.IndexFunc(s.stores, func(store *simulatedStore) bool { return store.name == name })]
}

func (s *storeSchedule) startStore(store *simulatedStore) {
	if store.instance == "" && !store.isRemoved {
		store.instance = fmt.Sprint(s.random.Uint64())
	}
}

func (store *simulatedStore) crashProcess() {
	store.instance, store.directory, store.assigned = "", placement.Directory{}, nil
}

// isReachable first lets a coordinator's store follow the crashes and starts of its process.
func (s *storeSchedule) isReachable(store *simulatedStore) bool {
	if store.coordinator != nil && store.core != store.coordinator.core {
		store.crashProcess()
		if store.core = store.coordinator.core; store.core != nil {
			s.startStore(store)
		}
	}
	return store.instance != "" && !store.isIsolated && (store.coordinator == nil || store.core != nil)
}

// drawTransferDelay is sometimes long enough for a store to lose its disk, restart and be refilled meanwhile.
func (s *storeSchedule) drawTransferDelay() time.Duration {
	if s.random.IntN(8) == 0 {
		return s.drawDuration(4 * time.Second)
	}
	return s.latency + s.drawDuration(50*time.Millisecond)
}

// uploadUpdate follows package store: it collects confirmations, and then proposes the update.
func (s *storeSchedule) uploadUpdate(origin *simulatedStore, proposer *simulatedReplica) {
	member := s.random.Uint32N(1000)
	if !s.isReachable(origin) {
		return
	}
	payload := placement.Payload{Digest: getCommandBlob(s.random.Uint64()), Round: s.getCommittedState().round, Member: member}
	directory, candidates := origin.directory, origin.directory.ListCandidates(origin.name, member)
	var confirmations []placement.Confirmation
	for _, replica := range slices.Sorted(maps.Keys(candidates)) {
		stores := candidates[replica]
		payload.Stores = append(payload.Stores, stores[0].Name)
		position := len(payload.Stores) - 1
		s.scheduleEvent(s.drawTransferDelay(), func() {
			index := slices.IndexFunc(stores, func(listed placement.Store) bool {
				return s.isReachable(s.findStore(listed.Name)) && s.findStore(listed.Name).directory.Revision > 0
			})
			isLagging := directory.IsMajority(len(confirmations))
			if index < 0 || isLagging && (index > 0 || s.random.IntN(2) == 0) {
				return
			}
			target := s.findStore(stores[index].Name)
			target.disk[payload.Digest] = payload.Round
			if isLagging {
				return
			}
			payload.Stores[position] = target.name
			if confirmations = append(confirmations, placement.Confirmation{Store: target.name, Instance: target.instance}); directory.IsMajority(len(confirmations)) {
				delay := s.drawTransferDelay()
				if s.damagesNextConfirmer && !s.isOver {
					s.damagesNextConfirmer, delay = false, 2*time.Second+s.drawDuration(3*time.Second)
					s.replaceDisk(target, 0)
				}
				s.scheduleEvent(delay, func() { s.submitSave(proposer, payload, confirmations) })
			}
		})
	}
}

func (s *storeSchedule) submitSave(proposer *simulatedReplica, payload placement.Payload, confirmations []placement.Confirmation) {
	s.submitEffect(proposer, func(state storeState) storeState {
		if payload.Round == state.round && (state.directory.IsDurable(confirmations) || s.mutation == withoutFencing) {
			state.payloads = append(slices.Clip(state.payloads), payload)
			s.savedCount++
		}
		return state
	})
}

func (s *storeSchedule) publishRound() {
	s.submitEffect(s.drawReplica(), func(state storeState) storeState {
		state.round++
		state.payloads = slices.DeleteFunc(slices.Clone(state.payloads), func(payload placement.Payload) bool {
			return state.getRetention().IsExpired(protocol.RunID{}, payload.Round)
		})
		return state
	})
}

// superviseStores is one pass of every replica that believes that it leads. Its assignments may arrive late and out of order.
func (s *storeSchedule) superviseStores() {
	for _, leader := range s.replicas {
		core := leader.core
		if core == nil || !core.IsLeader() || s.isSupervising[core] {
			continue
		}
		s.isSupervising[core] = true
		state, startTime, responses := s.getState(len(leader.machine.commands)), s.now, map[string]placement.Response{}
		assigned, duration := state.directory.AssignPayloads(state.payloads), 2*s.latency+s.drawDuration(200*time.Millisecond)
		for _, store := range s.stores {
			if store.coordinator != nil && core.applied.membership.Addresses[store.coordinator.id] == "" {
				if _, isListed := state.directory.FindStore(store.name); !isListed {
					continue
				}
			}
			s.scheduleEvent(s.drawTransferDelay()/4, func() {
				if s.isReachable(store) {
					report := store.applyAssignment(state, assigned[store.name])
					if s.now <= startTime+duration {
						responses[store.name] = placement.Response{Report: report, Name: store.name, Replica: store.replica}
					}
				}
			})
		}
		s.scheduleEvent(duration+1, func() {
			s.observeResponses(state.directory, responses, startTime)
			if delete(s.isSupervising, core); leader.core != core {
				return
			}
			successors, membership := map[string]string{}, core.applied.membership
			for id := range membership.Addresses {
				successors[formatCoordinatorName(id)] = ""
			}
			if replacement := membership.Replacement; replacement != nil {
				successors[formatCoordinatorName(replacement.OldID)] = formatCoordinatorName(replacement.NewID)
			}
			observation := placement.Observation{ReplicaCount: len(s.peers), Responses: responses, Abandoned: map[string]bool{}, Successors: successors}
			for _, listed := range state.directory.Stores {
				observation.Abandoned[listed.Name] = listed.IsUnavailable && s.random.IntN(3) == 0
			}
			if next, isChanged := state.directory.PlanRevision(observation); isChanged {
				s.submitDirectory(leader, next)
			}
		})
	}
}

// applyAssignment deletes without any delay, which safety must not depend on.
func (store *simulatedStore) applyAssignment(state storeState, payloads []placement.Payload) placement.Report {
	retention := state.getRetention()
	if own, _ := state.directory.FindStore(store.name); own.Instance == store.instance {
		if !state.directory.Equal(store.directory) {
			store.directory, store.assigned = state.directory, nil
		}
		maps.DeleteFunc(store.disk, func(_ digest.Digest, round uint32) bool { return retention.IsExpired(protocol.RunID{}, round) })
		isUnneeded := func(payload placement.Payload) bool {
			_, isPresent := store.disk[payload.Digest]
			return isPresent || retention.IsExpired(protocol.RunID{}, payload.Round)
		}
		store.assigned = slices.DeleteFunc(store.assigned, isUnneeded)
		for _, payload := range payloads {
			if !isUnneeded(payload) && !slices.ContainsFunc(store.assigned, func(known placement.Payload) bool { return known.Digest == payload.Digest }) {
				store.assigned = append(store.assigned, payload)
			}
		}
	}
	return placement.Report{Instance: store.instance, Revision: store.directory.Revision, StoreUsage: protocol.StoreUsage{MissingCount: len(store.assigned)}}
}

// repairPayloads fetches a few payloads at a time, so that a refill takes seconds.
func (s *storeSchedule) repairPayloads() {
	for _, store := range s.stores {
		if !s.isReachable(store) {
			continue
		}
		for range min(len(store.assigned), 15) {
			payload := store.assigned[s.random.IntN(len(store.assigned))]
			if slices.ContainsFunc(store.directory.Stores, func(listed placement.Store) bool {
				source := s.findStore(listed.Name)
				_, isPresent := source.disk[payload.Digest]
				return isPresent && s.isReachable(source)
			}) {
				store.disk[payload.Digest] = payload.Round
			}
		}
	}
}

// observeResponses ends the damage of a replica once its status has no problem, as `cluster wait` sees it.
func (s *storeSchedule) observeResponses(directory placement.Directory, responses map[string]placement.Response, startTime time.Duration) {
	maps.DeleteFunc(s.damageTimes, func(replica uint64, damageTime time.Duration) bool {
		return damageTime < startTime && directory.Equal(s.getCommittedState().directory) && len(directory.ListTargets()[replica]) > 0 &&
			!slices.ContainsFunc(directory.Stores, func(listed placement.Store) bool {
				return listed.Replica == replica && !listed.IsDrained && (listed.IsUnavailable || !directory.IsComplete(responses[listed.Name].Report))
			})
	})
}

// eraseDrainedStores destroys each machine that the operator has been told is no longer needed.
func (s *storeSchedule) eraseDrainedStores() {
	leader, directory := s.findLeader(), s.getCommittedState().directory
	for _, store := range s.stores {
		listed, _ := directory.FindStore(store.name)
		isErased := listed.IsDrained || listed.IsLeaving && s.mutation == withoutDraining
		if store.coordinator != nil {
			// A learner that a later replacement has cancelled may still be draining.
			isErased = leader != nil && slices.Contains(leader.core.applied.membership.RetiredIDs, store.coordinator.id) &&
				(listed.Name == "" || listed.IsDrained || store.coordinator.id <= uint64(len(s.peers)))
		}
		if isErased {
			store.crashProcess()
			store.isRemoved, store.disk = true, map[digest.Digest]uint32{}
		}
	}
}

// checkPayloads requires each saved payload in minimumCount replicas, of which a damaged one is excused.
func (s *storeSchedule) checkPayloads(minimumCount int) {
	for _, payload := range s.getCommittedState().payloads {
		replicas := maps.Clone(s.damageTimes)
		for _, store := range s.stores {
			if _, isPresent := store.disk[payload.Digest]; isPresent {
				replicas[store.replica] = 0
			}
		}
		if len(replicas) < minimumCount {
			s.reportViolation(true, "a payload of round %d on %v is in %d replicas, expected %d", payload.Round, payload.Stores, len(replicas), minimumCount)
		}
	}
}

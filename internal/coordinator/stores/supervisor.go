// Package stores is the coordinator's supervision of the stores: the leader keeps their directory current and sends their
// assignments, and any replica reads their status.
package stores

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
)

const (
	// StepInterval is the period at which the caller calls SuperviseStores.
	StepInterval       = 50 * time.Millisecond
	assignmentInterval = 500 * time.Millisecond
	// A store is unavailable once it has been silent for minimumSilence, and for silenceFactor times the duration of an
	// exchange that two stores have needed within silenceMemory. So congestion, which delays all of them, moves no traffic.
	minimumSilence = 2 * time.Second
	silenceFactor  = 3
	silenceMemory  = time.Minute
	// exchangeTimeout also limits that silence.
	exchangeTimeout = 15 * time.Second
	// abandonmentDelay outlasts a restart. Short rounds expire meanwhile, so their payloads need no repair.
	abandonmentDelay = 30 * time.Second
	// A leader resigns after isolationTimeout without minimumStoreGain stores that another coordinator reaches, at most once
	// per resignationInterval.
	minimumStoreGain    = 2
	isolationTimeout    = 3 * time.Second
	resignationInterval = time.Minute
)

// Config connects a Supervisor to its replica.
type Config struct {
	// Name is that of the replica's certificate.
	Name          string
	CountReplicas func() int
	ReadState     func(visit func(*round.State))
	// ListNodes returns the name of each coordinator and "" for each healthy aggregator, by address, and
	// placement.Observation.Successors.
	ListNodes func() (names, successors map[string]string)
	// ListSlowAddresses returns the aggregators that were late in a merge.
	ListSlowAddresses func() []string
	// Exchange sends an assignment to the node with the given address and name, which may be this one.
	Exchange        func(ctx context.Context, address, name string, assignment placement.Assignment) (placement.Response, error)
	CommitDirectory func(context.Context, placement.Directory) error
	// TransferLeadership lets one of the coordinators with the given names lead.
	TransferLeadership func(ctx context.Context, names []string) error
	Logger             *slog.Logger
}

// Supervisor runs one exchange at a time with each store, so that a silent one delays no other.
type Supervisor struct {
	config Config
	// Only SuperviseStores uses these. isolationTime is zero unless listBetterLeaders returns any.
	isolationTime, resignationTime time.Time

	mutex sync.Mutex
	// contacts are by address. They are forgotten when the leadership ends.
	contacts map[string]*contact
	stepTime time.Time
}

type contact struct {
	isExchanging bool
	// The last exchange started at startTime, for revision. Since silenceStart, unless that is zero, none has succeeded.
	startTime, silenceStart time.Time
	revision                uint64
	hasFailed, isSilent     bool
	// response is that of the last successful exchange, after which the store knew each run's payloads before nextRounds.
	// nextRounds is nil if that exchange assigned nothing.
	response   placement.Response
	nextRounds map[protocol.RunID]uint32
	// longestDuration is that of the slowest recent successful exchange, which ended at longestTime.
	longestDuration time.Duration
	longestTime     time.Time
	// unavailableTime is when the leader first saw the store unavailable, or zero.
	unavailableTime time.Time
}

// NewSupervisor returns a supervisor that knows no store.
func NewSupervisor(config Config) *Supervisor {
	return &Supervisor{config: config, contacts: map[string]*contact{}}
}

// GetDirectory returns the directory of the local state.
func (s *Supervisor) GetDirectory() (directory placement.Directory) {
	s.config.ReadState(func(state *round.State) { directory = state.Stores })
	return directory
}

// listAddresses returns the name of every store of directory and of every other node, which may be a new store, by address.
func listAddresses(directory placement.Directory, nodes map[string]string) map[string]string {
	for _, listed := range directory.Stores {
		// A new node may have the address of a lost one.
		if name := nodes[listed.Address]; name == "" || !protocol.IsCoordinatorName(name) && !listed.IsUnavailable {
			nodes[listed.Address] = listed.Name
		}
	}
	return nodes
}

// SuperviseStores starts the exchanges that are due, and commits the directory that follows from the finished ones.
// The exchanges last until ctx ends.
func (s *Supervisor) SuperviseStores(ctx context.Context, isLeader bool) error {
	if !isLeader {
		s.isolationTime = time.Time{}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		clear(s.contacts)
		return nil
	}
	nodes, successors := s.config.ListNodes()
	directory := s.GetDirectory()
	observation, isComplete := s.observeStores(ctx, directory, listAddresses(directory, nodes))
	observation.ReplicaCount, observation.Successors = s.config.CountReplicas(), successors
	switch betterLeaders := s.listBetterLeaders(observation); {
	case !isComplete || len(betterLeaders) == 0:
		s.isolationTime = time.Time{}
	case s.isolationTime.IsZero():
		s.isolationTime = time.Now()
	case time.Since(s.isolationTime) > isolationTimeout && time.Since(s.resignationTime) > resignationInterval:
		s.resignationTime = time.Now()
		s.config.Logger.Warn("transferring the leadership, because other coordinators reach more stores", "successors", betterLeaders)
		return s.config.TransferLeadership(ctx, betterLeaders)
	}
	next, isChanged := directory.PlanRevision(observation)
	if !isComplete || !isChanged {
		return nil
	}
	if err := s.config.CommitDirectory(ctx, next); err != nil {
		return err
	}
	for _, current := range next.Stores {
		if previous, _ := directory.FindStore(current.Name); previous != current {
			s.config.Logger.Info("store changed", "store", current.Name, "is_new_process", previous.Instance != current.Instance,
				"is_unavailable", current.IsUnavailable, "is_abandoned", current.IsAbandoned, "is_slow", current.IsSlow, "is_leaving", current.IsLeaving, "is_drained", current.IsDrained)
		}
	}
	return nil
}

// listBetterLeaders returns the coordinators that reach the most aggregators' stores, if that is at least minimumStoreGain more
// than this one does. A store counts for the leader if it answers or sends heartbeats, so its own slowness costs no election.
func (s *Supervisor) listBetterLeaders(observation placement.Observation) (names []string) {
	answerCount, largestCount := 0, 0
	for name, response := range observation.Responses {
		if largestCount = max(largestCount, response.ReachedStoreCount); !protocol.IsCoordinatorName(name) {
			answerCount++
		}
	}
	if largestCount < max(answerCount, observation.Responses[s.config.Name].ReachedStoreCount)+minimumStoreGain {
		return nil
	}
	for name, response := range observation.Responses {
		if response.ReachedStoreCount == largestCount {
			names = append(names, name)
		}
	}
	return names
}

// observeStores also reports whether every available store has either answered this leader or been silent for too long.
func (s *Supervisor) observeStores(ctx context.Context, directory placement.Directory, names map[string]string) (_ placement.Observation, isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasPaused := time.Since(s.stepTime) > minimumSilence/2
	s.stepTime = time.Now()
	for address, known := range s.contacts {
		if _, isListed := names[address]; !isListed {
			delete(s.contacts, address)
		} else if wasPaused && !known.silenceStart.IsZero() { // A pause of this process says nothing about a store.
			known.silenceStart = s.stepTime
		}
	}
	s.startExchanges(ctx, directory.Revision, names)
	observation := placement.Observation{Responses: map[string]placement.Response{}, Abandoned: map[string]bool{}, SlowAddresses: s.config.ListSlowAddresses()}
	silenceLimit, isComplete := s.getSilenceLimit(), true
	for address, name := range names {
		known := s.contacts[address]
		listed, isListed := directory.FindStore(name)
		known.isSilent = known.isSilent || !known.silenceStart.IsZero() && time.Since(known.silenceStart) > silenceLimit
		if known.longestDuration > silenceLimit && time.Since(known.longestTime) < silenceMemory { // Otherwise it would return with each answer.
			observation.SlowAddresses = append(observation.SlowAddresses, address)
		}
		switch response := known.response; {
		case known.isSilent:
		case response.Name == "":
			isComplete = isComplete && (!isListed || listed.IsUnavailable)
		case response.Name == name || !protocol.IsCoordinatorName(response.Name):
			observation.Responses[response.Name] = response
		}
		if !listed.IsUnavailable {
			known.unavailableTime = time.Time{}
		} else if known.unavailableTime.IsZero() {
			known.unavailableTime = time.Now()
		}
	}
	for _, listed := range directory.Stores {
		known := s.contacts[listed.Address]
		observation.Abandoned[listed.Name] = listed.IsUnavailable && (names[listed.Address] != listed.Name || time.Since(known.unavailableTime) > abandonmentDelay)
	}
	return observation, isComplete
}

func (s *Supervisor) getSilenceLimit() time.Duration {
	silences := []time.Duration{0, 0}
	for _, known := range s.contacts {
		if time.Since(known.longestTime) < silenceMemory {
			silences = append(silences, known.longestDuration)
		}
	}
	slices.Sort(silences)
	return min(max(silenceFactor*silences[len(silences)-2], minimumSilence), exchangeTimeout)
}

// startExchanges requires s.mutex.
func (s *Supervisor) startExchanges(ctx context.Context, revision uint64, names map[string]string) {
	var dueAddresses []string
	var leases []placement.RoundRange
	for address := range names {
		if s.contacts[address] == nil {
			s.contacts[address] = new(contact)
		}
		known := s.contacts[address]
		if leases = append(leases, known.response.Leases...); !known.isExchanging && (known.revision != revision || time.Since(known.startTime) >= assignmentInterval) {
			dueAddresses = append(dueAddresses, address)
		}
	}
	if len(dueAddresses) == 0 {
		return
	}
	var common placement.Assignment
	type suffix struct {
		run        protocol.RunID
		firstRound uint32
	}
	nextRounds, payloads := map[protocol.RunID]uint32{}, map[suffix][]placement.Payload{}
	getFirstRounds := func(known *contact) map[protocol.RunID]uint32 {
		if known.response.Revision == common.Directory.Revision {
			return known.nextRounds
		}
		return nil
	}
	s.config.ReadState(func(state *round.State) {
		common.Directory, common.Retention, common.Leases = state.Stores, append(state.GetRetention(), leases...), leases
		for _, run := range state.ListCurrentRuns() {
			nextRounds[run.ID] = run.GetVersion() + 1
			for _, address := range dueAddresses {
				known := s.contacts[address]
				if key := (suffix{run.ID, getFirstRounds(known)[run.ID]}); payloads[key] == nil && names[address] != "" && !known.hasFailed {
					payloads[key] = run.ListPayloads(key.firstRound)
				}
			}
		}
	})
	assigned, listings := map[suffix]map[string][]placement.Payload{}, map[suffix]placement.Listing{}
	for key, listed := range payloads {
		assigned[key], listings[key] = common.Directory.AssignPayloads(listed), placement.NewListing(listed, key.firstRound, nextRounds[key.run]-1)
	}
	for _, address := range dueAddresses {
		known, name, assignment := s.contacts[address], names[address], placement.Assignment{}
		firstRounds := getFirstRounds(known)
		if _, isListed := common.Directory.FindStore(name); isListed && !known.hasFailed { // After a failure, it must first answer again.
			assignment = common
			assignment.Store, assignment.Payloads, assignment.IsIncremental = name, map[protocol.RunID][]placement.Payload{}, len(firstRounds) > 0
			assignment.Listings = map[protocol.RunID]placement.Listing{}
			for run := range nextRounds {
				key := suffix{run, firstRounds[run]}
				assignment.Payloads[run], assignment.Listings[run] = assigned[key][name], listings[key]
			}
		}
		if known.isExchanging, known.startTime, known.revision = true, time.Now(), common.Directory.Revision; known.silenceStart.IsZero() {
			known.silenceStart = known.startTime
		}
		go s.runExchange(ctx, known, address, name, assignment, nextRounds)
	}
}

func (s *Supervisor) runExchange(ctx context.Context, known *contact, address, name string, assignment placement.Assignment, nextRounds map[protocol.RunID]uint32) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	response, err := s.config.Exchange(ctx, address, name, assignment)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known.isExchanging, known.hasFailed = false, err != nil; err != nil {
		return
	}
	if duration := time.Since(known.startTime); duration > known.longestDuration || time.Since(known.longestTime) > silenceMemory {
		known.longestDuration, known.longestTime = duration, time.Now()
	}
	known.response, known.silenceStart, known.isSilent = response, time.Time{}, false
	if known.nextRounds = nextRounds; assignment.Store == "" {
		known.nextRounds = nil
	}
}

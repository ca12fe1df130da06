package coordinator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"sparsemerge/internal/coordinator/round"
	"sparsemerge/internal/format/placement"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/identity"
	"sparsemerge/internal/replica"
	"sparsemerge/internal/store"
)

const (
	supervisionInterval     = 500 * time.Millisecond
	leadershipCheckInterval = 50 * time.Millisecond
	// storeTimeout is how long a store may take to answer the leader before it counts as unavailable.
	storeTimeout = 2 * time.Second
)

// storeSupervisor keeps the directory of stores current and sends the assignments, while this replica leads.
// It also reads the status of the stores for any replica.
type storeSupervisor struct {
	settings        Config
	machine         *machine
	node            *replica.Node
	local           *store.Store
	listAggregators func() []protocol.AggregatorStatus
	executeCommand  func(context.Context, *round.Command, ...replica.Blob) (round.Result, error)

	// These belong to the task. Every available store knows its payloads of the rounds before sent.nextRound.
	sent     assignmentCursor
	leases   []placement.RoundRange
	interval time.Duration
}

type assignmentCursor struct {
	revision  uint64
	run       protocol.RunID
	nextRound uint32
}

func (s *storeSupervisor) newTask() task {
	return task{name: "supervise stores", step: s.superviseStores, getInterval: func() time.Duration { return s.interval }}
}

func (s *storeSupervisor) superviseStores(ctx context.Context) error {
	if s.interval = leadershipCheckInterval; !s.node.IsLeader() || !s.machine.isUpgraded() {
		return nil
	}
	s.interval = supervisionInterval
	var common placement.Assignment
	var payloads []placement.Payload
	var cursor assignmentCursor
	s.machine.readState(func(state *round.State) {
		common.Directory, common.Retention = state.Stores, append(state.GetRetention(), s.leases...)
		if run := state.GetLastRun(); run != nil {
			cursor = assignmentCursor{revision: state.Stores.Revision, run: run.ID, nextRound: run.GetVersion() + 1}
			if s.sent.revision != cursor.revision || s.sent.run != cursor.run {
				s.sent = assignmentCursor{}
			}
			common.Run, common.IsIncremental, payloads = run.ID, s.sent.nextRound > 0, run.ListPayloads(s.sent.nextRound)
		}
	})
	directory, assigned := common.Directory, common.Directory.AssignPayloads(payloads)
	responses, _ := s.collectResponses(ctx, directory, func(name string) placement.Assignment {
		assignment := common
		assignment.Store, assignment.Payloads = name, assigned[name]
		return assignment
	})
	s.sent, s.leases = cursor, nil
	for _, listed := range directory.Stores {
		response := responses[listed.Name]
		if s.leases = append(s.leases, response.Leases...); response.Revision != directory.Revision && !listed.IsUnavailable {
			s.sent = assignmentCursor{}
		}
	}
	next, isChanged := directory.PlanRevision(len(s.settings.Node.Coordinators), responses, s.listSuccessors())
	if !isChanged || !s.node.IsLeader() {
		return nil
	}
	if _, err := s.executeCommand(ctx, &round.Command{SetStores: &round.SetStores{Directory: next}}); err != nil {
		return err
	}
	for _, current := range next.Stores {
		if previous, _ := directory.FindStore(current.Name); previous != current {
			s.settings.Logger.Info("store changed", "store", current.Name, "is_new_process", previous.Instance != current.Instance,
				"is_unavailable", current.IsUnavailable, "is_leaving", current.IsLeaving, "is_drained", current.IsDrained)
		}
	}
	s.interval = 0
	return nil
}

// listSuccessors returns the argument of placement.Directory.PlanRevision.
func (s *storeSupervisor) listSuccessors() map[string]string {
	successors := map[string]string{}
	for _, voter := range s.node.GetStatus().Voters {
		name := identity.FormatNodeName(identity.RoleCoordinator, voter.ID)
		if _, isListed := successors[name]; !isListed {
			successors[name] = ""
		}
		if voter.Replaces != 0 {
			successors[identity.FormatNodeName(identity.RoleCoordinator, voter.Replaces)] = name
		}
	}
	return successors
}

// collectResponses asks every store of directory, and every other node in case it is a new one. It returns the responses
// by name, and the failures by address.
func (s *storeSupervisor) collectResponses(ctx context.Context, directory placement.Directory, getAssignment func(name string) placement.Assignment,
) (responses map[string]placement.Response, failures map[string]error) {
	own := s.settings.Credentials
	names := map[string]string{} // by address
	for _, aggregator := range s.listAggregators() {
		if aggregator.Healthy {
			names[aggregator.Address] = ""
		}
	}
	for _, listed := range directory.Stores {
		if names[listed.Address] == "" || !listed.IsUnavailable { // A new store may have the address of a lost one.
			names[listed.Address] = listed.Name
		}
	}
	for _, voter := range s.node.GetStatus().Voters { // A replacement may have taken over an address.
		names[voter.Address] = identity.FormatNodeName(identity.RoleCoordinator, voter.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	responses, failures = map[string]placement.Response{}, map[string]error{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for address, name := range names {
		group.Go(func() {
			var assignment placement.Assignment
			if _, isListed := directory.FindStore(name); isListed {
				assignment = getAssignment(name)
			}
			response, err := placement.Response{Name: own.Name, Address: address, Replica: own.GetReplica()}, error(nil)
			if name == own.Name {
				response.Report = s.local.ApplyAssignment(assignment)
			} else {
				response, err = s.local.ExchangeAssignment(ctx, address, assignment)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[address] = err
			} else if name == response.Name || !protocol.IsCoordinatorName(response.Name) {
				responses[response.Name] = response
			}
		})
	}
	group.Wait()
	return responses, failures
}

func (s *storeSupervisor) getDirectory() (directory placement.Directory) {
	s.machine.readState(func(state *round.State) { directory = state.Stores })
	return directory
}

// listStatus asks every store about itself.
func (s *storeSupervisor) listStatus(ctx context.Context) []protocol.StoreStatus {
	directory, list := s.getDirectory(), []protocol.StoreStatus{}
	responses, failures := s.collectResponses(ctx, directory, func(string) placement.Assignment { return placement.Assignment{} })
	for _, listed := range directory.Stores {
		response := responses[listed.Name]
		status := protocol.StoreStatus{
			Name: listed.Name, Address: listed.Address, Replica: listed.Replica, IsLeaving: listed.IsLeaving, IsDrained: listed.IsDrained,
			StoreUsage: response.StoreUsage,
		}
		switch {
		case failures[listed.Address] != nil:
			status.Problem = failures[listed.Address].Error()
		case response.DiskError != "":
			status.Problem = response.DiskError
		case listed.IsUnavailable || response.Instance != listed.Instance || response.Revision < directory.Revision:
			status.Problem = "it is waiting for the leader's assignment"
		case response.MissingCount > 0:
			status.Problem = fmt.Sprintf("it is fetching %d missing payloads", response.MissingCount)
		}
		list = append(list, status)
	}
	return list
}

// handleDrainStore marks an aggregator's store as leaving. It does nothing for any other name.
func (c *coordinator) handleDrainStore(call *apiCall) (any, error) {
	directory := c.stores.getDirectory()
	listed, isFound := directory.FindStore(call.request.PathValue("name"))
	if !isFound || listed.IsLeaving || listed.IsCoordinator() {
		return acknowledged, nil
	}
	return c.executeRequest(call, &round.Command{SetStores: &round.SetStores{Directory: directory.PlanRemoval(listed.Name)}})
}

// canRetire implements replica.Config.CanRetire.
func (m *machine) canRetire(id uint64) bool {
	if !m.mutex.TryRLock() {
		return false
	}
	defer m.mutex.RUnlock()
	return m.state.Stores.CanRetire(identity.FormatNodeName(identity.RoleCoordinator, id))
}

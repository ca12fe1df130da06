package faults

import (
	"context"
	"math/rand/v2"
	"slices"

	"sparsemerge/internal/testbed/loadgen"
)

// Role selects the target of a fault at the moment of injection.
type Role string

// Roles. With RoleCluster the fault chooses its own targets.
const (
	RoleLeader     Role = "leader"
	RoleFollower   Role = "follower"
	RoleAggregator Role = "aggregator"
	RoleStore      Role = "store"
	RoleMembers    Role = "members"
	RoleAgent      Role = "agent"
	RoleTrainer    Role = "trainer"
	RoleCluster    Role = "cluster"
)

// injection is the input of one fault.
type injection struct {
	*Testbed
	load           *loadgen.Workload
	random         *rand.Rand
	target, leader *Target
	role           Role
}

// kind is one kind of fault.
type kind struct {
	name  string
	roles []Role
	// isNodeLoss marks the loss of one node. If that is a server, the pause counts towards the failover time.
	isNodeLoss bool
	// mayBlockRounds marks a fault that takes a majority or all members away, so that rounds resume only when it is healed.
	mayBlockRounds bool
	needsLoopDisk  bool
	// needsProxies marks a fault that is unavailable on an emulated network, and needsEmulation the opposite.
	needsProxies, needsEmulation bool
	needsShifts                  bool
	// isDegradation marks a fault under which everything still works, but slowly.
	isDegradation bool
	// isAppended marks a fault that follows the shuffled ones, so that it changes no seed's order or parameters of those.
	isAppended bool
	inject     func(ctx context.Context, i injection) (heal func() error, err error)
}

var (
	replicaRoles = []Role{RoleLeader, RoleFollower}
	diskRoles    = []Role{RoleLeader, RoleFollower, RoleAgent, RoleStore}
	serverRoles  = []Role{RoleLeader, RoleFollower, RoleAggregator, RoleStore}
	processRoles = []Role{RoleLeader, RoleFollower, RoleAggregator, RoleAgent, RoleStore}
	storageRoles = []Role{RoleLeader, RoleFollower, RoleStore}
	clusterRoles = []Role{RoleCluster}
)

// catalog lists every kind of fault, the appended ones last. A schedule starts with its first kind and that kind's first role.
var catalog = []kind{
	{name: "kill", roles: processRoles, isNodeLoss: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return KillTargets(i.target), nil
	}},
	{name: "stop", roles: replicaRoles, isNodeLoss: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return i.target.StartProcess, i.target.StopProcess()
	}},
	{name: "pause", roles: processRoles, isNodeLoss: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return PauseTarget(i.target)
	}},
	{name: "crash", roles: []Role{RoleTrainer}, inject: func(_ context.Context, i injection) (func() error, error) {
		return wrapInfallibleUndo(i.target.Trainer.SimulateCrash())
	}},
	{name: "pause", roles: []Role{RoleTrainer}, inject: func(_ context.Context, i injection) (func() error, error) {
		return wrapInfallibleUndo(i.target.Trainer.PauseTraining())
	}},
	{name: "partition", roles: processRoles, isNodeLoss: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return wrapInfallibleUndo(i.Network.IsolateNode(i.target.Name))
	}},
	// Members still reach the replica, so it can be asked for stale reads and for acknowledgements that it must not give.
	{name: "partition_from_peers", roles: replicaRoles, isNodeLoss: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return wrapInfallibleUndo(i.Network.AddRules(slices.Concat(i.ListOutboundRules(i.target), i.ListInboundRules(i.target))...))
	}},
	{name: "one_way_partition_outbound", roles: serverRoles, isNodeLoss: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return wrapInfallibleUndo(i.Network.AddRules(i.ListOutboundRules(i.target)...))
	}},
	{name: "one_way_partition_inbound", roles: serverRoles, isNodeLoss: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return wrapInfallibleUndo(i.Network.AddRules(i.ListInboundRules(i.target)...))
	}},
	{name: "drop_replies", roles: processRoles, isNodeLoss: true, inject: func(_ context.Context, i injection) (func() error, error) {
		if i.target.Node == nil {
			return wrapInfallibleUndo(i.Network.AddRules(Rule{Source: i.target.Name, Effect: DropReplies}))
		}
		return wrapInfallibleUndo(i.Network.AddRules(Rule{Destination: i.target.Name, Effect: DropReplies}))
	}},
	{name: "power_loss", roles: diskRoles, isNodeLoss: true, needsLoopDisk: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return i.CutPower(i.target)
	}},
	{name: "full_disk", roles: diskRoles, needsLoopDisk: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return i.FillDisk(i.target)
	}},
	{name: "corrupt_blobs", roles: storageRoles, inject: func(_ context.Context, i injection) (func() error, error) {
		return func() error { return nil }, i.CorruptBlobs(i.target, i.random)
	}},
	{name: "empty_disk", roles: diskRoles, inject: func(_ context.Context, i injection) (func() error, error) {
		return EraseDisk(i.target)
	}},
	{name: "old_disk", roles: diskRoles, inject: injectOldDisk},
	{name: "wrong_clock", roles: processRoles, inject: injectWrongClock},
	{name: "wrong_sums", roles: []Role{RoleAggregator}, needsProxies: true, inject: func(ctx context.Context, i injection) (func() error, error) {
		answered, heal, err := i.ServeWrongSums(i.target)
		if err == nil {
			select {
			case <-answered:
			case <-ctx.Done():
			}
		}
		return heal, err
	}},

	{name: "kill_leader_and_aggregator", roles: clusterRoles, inject: func(_ context.Context, i injection) (func() error, error) {
		return KillTargets(append([]*Target{i.leader}, i.Aggregators[:min(1, len(i.Aggregators))]...)...), nil
	}},
	{name: "kill_all_aggregators", roles: clusterRoles, inject: func(_ context.Context, i injection) (func() error, error) {
		return KillTargets(i.Aggregators...), nil
	}},
	{name: "kill_minority", roles: clusterRoles, inject: func(_ context.Context, i injection) (func() error, error) {
		return KillTargets(i.shuffleCoordinators()[:len(i.Coordinators)/2]...), nil
	}},
	{name: "kill_majority", roles: clusterRoles, mayBlockRounds: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return KillTargets(i.shuffleCoordinators()[:len(i.Coordinators)/2+1]...), nil
	}},
	{name: "power_loss", roles: clusterRoles, mayBlockRounds: true, needsLoopDisk: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return i.CutPower(i.ListTargets()...)
	}},
	{name: "drop_all_replies_to_members", roles: clusterRoles, mayBlockRounds: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return wrapInfallibleUndo(i.Network.AddRules(Rule{Source: SimulatedMembers, Effect: DropReplies}))
	}},
	{name: "empty_disk_with_lagging_peers", roles: clusterRoles, mayBlockRounds: true, inject: injectEmptyDiskWithLaggingPeers},
	{name: "kill_during_recovery", roles: clusterRoles, mayBlockRounds: true, inject: injectKillDuringRecovery},
	{name: "power_loss_during_recovery", roles: clusterRoles, mayBlockRounds: true, needsLoopDisk: true, inject: injectPowerLossDuringRecovery},
	{name: "flapping_links", roles: clusterRoles, inject: injectFlappingLinks},
	{name: "rotate_signing_key", roles: replicaRoles, isAppended: true, inject: injectKeyRotation},
	{name: "kill_region", roles: replicaRoles, isAppended: true, inject: func(_ context.Context, i injection) (func() error, error) {
		return KillTargets(i.listRegion()...), nil
	}},
	{name: "partition_region", roles: replicaRoles, isAppended: true, inject: injectRegionPartition},
	{name: "slow_disk", roles: storageRoles, isAppended: true, isDegradation: true, inject: injectSlowDisk},
	{name: "slow_cpu", roles: append(slices.Clone(serverRoles), RoleCluster), isAppended: true, isDegradation: true, inject: injectSlowCPU},
	{name: "slow_link", roles: serverRoles, isAppended: true, isDegradation: true, needsEmulation: true, inject: injectSlowLink},
	{name: "lossy_link", roles: append(slices.Clone(serverRoles), RoleMembers), isAppended: true, isDegradation: true, needsEmulation: true, inject: injectLossyLink},
	{name: "overload", roles: clusterRoles, isAppended: true, isDegradation: true, needsEmulation: true, inject: injectOverload},
	{name: "shifts", roles: []Role{RoleMembers}, isAppended: true, isDegradation: true, needsShifts: true, inject: injectShifts},
}

func wrapInfallibleUndo(heal func()) (func() error, error) {
	return func() error { heal(); return nil }, nil
}

// shuffleCoordinators returns the leader and then the followers in random order.
func (i injection) shuffleCoordinators() []*Target {
	followers := slices.DeleteFunc(slices.Clone(i.Coordinators), func(target *Target) bool { return target == i.leader })
	i.random.Shuffle(len(followers), func(a, b int) { followers[a], followers[b] = followers[b], followers[a] })
	return append([]*Target{i.leader}, followers...)
}

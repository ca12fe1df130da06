// Package bench runs a load generator against a cluster, optionally under faults, and reports its measurements and
// the violations in its history. `sparsemerge bench` and the fault tests share it.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/testbed/loadgen"
)

// Options describe a benchmark.
type Options struct {
	loadgen.Config
	// ClusterDirectory names a running cluster. If it is empty, the benchmark starts one in Directory.
	ClusterDirectory string
	// Directory is an existing, empty directory for the local cluster, the agents and their logs.
	Directory                         string
	CoordinatorCount, AggregatorCount int
	// ServerCoreCount, if positive, pins each local server to that many cores of its own, with taskset.
	ServerCoreCount int
	// Binary is the sparsemerge executable. The default is the running executable.
	Binary string
	// Injector, unless nil, controls the links and disks of the local cluster.
	Injector FaultInjector
}

// Session is a cluster with an enrolled workload whose run has been created.
type Session struct {
	Workload *loadgen.Workload
	Operator *operator.Operator
	// Cluster is nil if the cluster was given.
	Cluster *localcluster.Cluster
	// Trainers drive the agent processes.
	Trainers []*loadgen.Trainer

	options Options
	agents  []*localcluster.Process
	sampler *sampler
	// isReleased is true once the run and the members on a given cluster have ended.
	isReleased bool
}

// StartSession sets a benchmark up. The caller must call Close.
func StartSession(ctx context.Context, options Options) (_ *Session, err error) {
	s := &Session{options: options}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.Close())
		}
	}()
	if options.ClusterDirectory != "" {
		s.Operator, err = operator.OpenDirectory(options.ClusterDirectory)
	} else {
		err = s.startCluster(ctx)
	}
	if err != nil {
		return nil, err
	}
	if s.Workload, err = loadgen.EnrolMembers(ctx, s.Operator, s.options.Config); err != nil {
		return nil, err
	}
	if options.Injector != nil {
		options.Injector.AttachWorkload(s.Workload)
	}
	var trainerStarts []func()
	for index, invitation := range s.Workload.AgentInvitations {
		startTrainer, err := s.startAgent(ctx, fmt.Sprintf("agent-%d", index+1), invitation)
		if err != nil {
			return nil, err
		}
		trainerStarts = append(trainerStarts, startTrainer)
	}
	if err := s.Workload.CreateRun(ctx); err != nil {
		return nil, err
	}
	for _, startTrainer := range trainerStarts {
		startTrainer()
	}
	if options.Injector != nil {
		options.Injector.AttachTrainers(s.Trainers)
	}
	s.sampler = startSampler(ctx, s)
	return s, nil
}

func (s *Session) startCluster(ctx context.Context) (err error) {
	options := &s.options
	s.Cluster, err = localcluster.CreateCluster(filepath.Join(options.Directory, "cluster"), localcluster.Options{
		CoordinatorCount: options.CoordinatorCount, AggregatorCount: options.AggregatorCount, Binary: options.Binary,
	})
	if err != nil {
		return err
	}
	s.Operator = s.Cluster.Operator
	if coreCount, nodes := options.ServerCoreCount, s.Cluster.ListNodes(); coreCount*len(nodes) > runtime.NumCPU() {
		return fmt.Errorf("%d servers with %d cores each need more than this machine's %d cores", len(nodes), coreCount, runtime.NumCPU())
	} else if coreCount > 0 {
		for index, node := range nodes {
			cores := fmt.Sprintf("%d-%d", index*coreCount, (index+1)*coreCount-1)
			node.Binary, node.Arguments = "taskset", append([]string{"--cpu-list", cores, node.Binary}, node.Arguments...)
		}
	}
	if options.Injector != nil {
		if options.DialContext, err = options.Injector.AttachCluster(s.Cluster, *options); err != nil {
			return err
		}
	}
	return s.Cluster.StartNodes(ctx)
}

// startAgent enrols and starts an agent process. Its trainer can start once the run exists.
func (s *Session) startAgent(ctx context.Context, name string, invitation protocol.Invitation) (startTrainer func(), err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	process := &localcluster.Process{Name: name, Binary: cmp.Or(s.options.Binary, executable), LogPath: filepath.Join(s.options.Directory, name+".log")}
	dataDirectory, proxy := filepath.Join(s.options.Directory, name), ""
	if s.options.Injector != nil {
		if dataDirectory, proxy, err = s.options.Injector.AttachAgent(process); err != nil {
			return nil, err
		}
	}
	identity, err := member.JoinCluster(ctx, dataDirectory, invitation, proxy)
	if err != nil {
		return nil, fmt.Errorf("enrol %s: %w", name, err)
	}
	process.Arguments = []string{"member", "agent", "--directory", dataDirectory, "--exit-with-stdin"}
	s.agents = append(s.agents, process)
	return func() {
		s.Trainers = append(s.Trainers, s.Workload.StartTrainer(dataDirectory, identity.Member))
	}, process.StartProcess()
}

// Close ends every process that the session started and releases its disks. On a given cluster, it ends its run and members.
func (s *Session) Close() (err error) {
	if s.sampler != nil {
		s.sampler.stop()
	}
	for _, trainer := range s.Trainers {
		trainer.Stop()
	}
	for _, agent := range s.agents {
		agent.KillProcess()
	}
	if s.Cluster != nil {
		err = s.Cluster.Close()
	} else if s.Workload != nil && !s.isReleased {
		ctx, cancel := context.WithTimeout(context.Background(), finalCheckTimeout)
		defer cancel()
		err = s.Workload.ReleaseCluster(ctx)
	}
	if s.options.Injector != nil {
		err = errors.Join(err, s.options.Injector.Close())
	}
	return err
}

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
	"sparsemerge/internal/testbed/faults"
	"sparsemerge/internal/testbed/loadgen"
)

// A testbed's disks are sparse files of baseDiskSize plus diskSizePerUpdateByte times the uploads of one round, plus
// diskSizePerParameter for checkpoints and deltas.
const (
	baseDiskSize          = 2 << 30
	diskSizePerUpdateByte = 30
	diskSizePerParameter  = 64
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
	// UseTestbed puts the links and disks of the local cluster under the control of the fault injector.
	UseTestbed bool
}

// Session is a cluster with an enrolled workload whose run has been created.
type Session struct {
	Workload *loadgen.Workload
	Operator *operator.Operator
	// Cluster is nil if the cluster was given, and Testbed is nil without Options.UseTestbed.
	Cluster *localcluster.Cluster
	Testbed *faults.Testbed
	// Trainers drive the agent processes.
	Trainers []*loadgen.Trainer

	options  Options
	agents   []*localcluster.Process
	sampler  *sampler
	schedule *faults.Schedule
}

// Start sets a benchmark up. The caller must call Close.
func Start(ctx context.Context, options Options) (_ *Session, err error) {
	s := &Session{options: options}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.Close())
		}
	}()
	if options.ClusterDirectory != "" {
		s.Operator, err = operator.Open(options.ClusterDirectory)
	} else {
		err = s.startCluster(ctx)
	}
	if err != nil {
		return nil, err
	}
	if s.Workload, err = loadgen.Enrol(ctx, s.Operator, s.options.Config); err != nil {
		return nil, err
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
	s.sampler = startSampler(ctx, s)
	return s, nil
}

func (s *Session) startCluster(ctx context.Context) (err error) {
	options := &s.options
	s.Cluster, err = localcluster.Create(filepath.Join(options.Directory, "cluster"), localcluster.Options{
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
	if options.UseTestbed {
		updateSize := int64(4 * float64(options.ParameterCount) / options.Compression)
		diskSize := baseDiskSize + diskSizePerUpdateByte*int64(options.MemberCount)*updateSize + diskSizePerParameter*int64(options.ParameterCount)
		if s.Testbed, err = faults.NewTestbed(s.Cluster, filepath.Join(options.Directory, "disks"), diskSize); err != nil {
			return err
		}
		options.DialContext = s.Testbed.Network.GetDialer(faults.SimulatedMembers)
	}
	return s.Cluster.Start(ctx)
}

// startAgent enrols and starts an agent process. Its trainer can start once the run exists.
func (s *Session) startAgent(ctx context.Context, name string, invitation protocol.Invitation) (startTrainer func(), err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	process := &localcluster.Process{Name: name, Binary: cmp.Or(s.options.Binary, executable), LogPath: filepath.Join(s.options.Directory, name+".log")}
	target, proxy := &faults.Target{DataDirectory: filepath.Join(s.options.Directory, name)}, ""
	if s.Testbed != nil {
		target = s.Testbed.AddAgent(process)
		// An agent behind a proxy gets the slowest link.
		if proxy, err = s.Testbed.Network.StartProxy(s.Workload.ShapeLink(s.Testbed.Network.GetDialer(name), 0)); err != nil {
			return nil, err
		}
	}
	identity, err := member.Join(ctx, target.DataDirectory, invitation, proxy)
	if err != nil {
		return nil, fmt.Errorf("enrol %s: %w", name, err)
	}
	process.Arguments = []string{"member", "agent", "--directory", target.DataDirectory, "--exit-with-stdin"}
	s.agents = append(s.agents, process)
	return func() {
		trainer := s.Workload.StartTrainer(target.DataDirectory, identity.Member)
		s.Trainers, target.Trainer = append(s.Trainers, trainer), trainer
	}, process.Start()
}

// Close ends every process that the session started and releases its disks.
func (s *Session) Close() (err error) {
	if s.sampler != nil {
		s.sampler.stop()
	}
	for _, trainer := range s.Trainers {
		trainer.Stop()
	}
	for _, agent := range s.agents {
		agent.Kill()
	}
	if s.Cluster != nil {
		err = s.Cluster.Close()
	}
	if s.Testbed != nil {
		err = errors.Join(err, s.Testbed.Close())
	}
	return err
}

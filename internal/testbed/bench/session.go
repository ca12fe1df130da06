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
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/member"
	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/platform/wait"
	"sparsemerge/internal/testbed/loadgen"
	"sparsemerge/internal/testbed/wan"
)

// Options describe a benchmark.
type Options struct {
	loadgen.Config
	// ClusterDirectory names a running cluster. If it is empty, the benchmark starts one in Directory.
	ClusterDirectory string
	// Directory is an existing, empty directory for the local cluster, the agents and their logs.
	Directory                         string
	CoordinatorCount, AggregatorCount int
	// StoreCount is per coordinator.
	StoreCount int
	// ServerCoreCount, if positive, pins each local server to that many cores of its own, with taskset.
	ServerCoreCount int
	// ServerMbit limits each local server's link, and RegionRoundTrip separates the regions.
	ServerMbit      float64
	RegionRoundTrip time.Duration
	// MTU is that of the emulated network, or 0 for wan.DefaultMTU.
	MTU int
	// Binary is the sparsemerge executable. The default is the running executable.
	Binary string
	// Injector, unless nil, controls the links and disks of the local cluster.
	Injector FaultInjector
	// FaultNames, if any, select the faults and their order. Each then follows healthy rounds, and starts at peak traffic.
	FaultNames []string
	// HealthyRoundCount rounds without a fault follow each pass over the faults, so that no restart hides a leak.
	HealthyRoundCount uint32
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
	var trainerStarts []func() error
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
	if s.options.Network != nil {
		s.limitServerLinks()
	}
	for _, startTrainer := range trainerStarts {
		if err := startTrainer(); err != nil {
			return nil, err
		}
	}
	if options.Injector != nil {
		if err := options.Injector.AttachTrainers(s.Trainers); err != nil {
			return nil, err
		}
	}
	s.sampler = startSampler(ctx, s)
	return s, nil
}

func (s *Session) startCluster(ctx context.Context) (err error) {
	options := &s.options
	clusterOptions := localcluster.Options{
		CoordinatorCount: options.CoordinatorCount, AggregatorCount: options.AggregatorCount, StoreCount: options.StoreCount, Binary: options.Binary, LinkMbit: options.ServerMbit,
	}
	if options.NeedsEmulatedNetwork() {
		if options.Network, err = wan.NewNetwork(cmp.Or(options.MTU, wan.DefaultMTU)); err != nil {
			return err
		}
		clusterOptions.AllocateAddress = s.addServerHost
	}
	if s.Cluster, err = localcluster.CreateCluster(filepath.Join(options.Directory, "cluster"), clusterOptions); err != nil {
		return err
	}
	s.Operator = s.Cluster.Operator
	if options.Network != nil {
		s.moveNodesToHosts()
	}
	if err := pinNodes(s.Cluster.ListNodes(), options.ServerCoreCount); err != nil {
		return err
	}
	if options.Injector != nil {
		if options.DialContext, err = options.Injector.AttachCluster(s.Cluster, *options); err != nil {
			return err
		}
	}
	return s.Cluster.StartNodes(ctx)
}

// startAgent enrols and starts an agent process. Its trainer can start once the run exists.
func (s *Session) startAgent(ctx context.Context, name string, invitation protocol.Invitation) (startTrainer func() error, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	process := &localcluster.Process{Name: name, Binary: cmp.Or(s.options.Binary, executable), LogPath: filepath.Join(s.options.Directory, name+".log")}
	var host *wan.Host
	link := s.options.GetMemberLink(0)
	if network := s.options.Network; network != nil {
		if host, err = network.AddAgent(wan.Link{RoundTrip: link.RoundTrip}); err != nil {
			return nil, err
		}
	}
	dataDirectory, proxy := filepath.Join(s.options.Directory, name), ""
	if s.options.Injector != nil {
		if dataDirectory, proxy, err = s.options.Injector.AttachAgent(process, host); err != nil {
			return nil, err
		}
	}
	identity, err := member.JoinCluster(ctx, dataDirectory, invitation, member.JoinOptions{Proxy: proxy})
	if err != nil {
		return nil, fmt.Errorf("enrol %s: %w", name, err)
	}
	if process.Arguments = []string{"member", "agent", "--directory", dataDirectory, "--exit-with-stdin"}; host != nil {
		process.Binary, process.Arguments = host.WrapCommand(process.Binary, process.Arguments)
	}
	s.agents = append(s.agents, process)
	return func() error {
		if host != nil { // Like the simulated members, an agent gets version 0 without a limit.
			client := member.NewTrainerClient(dataDirectory)
			for client.TakesPreviews = true; wait.SleepForDuration(ctx, pollPeriod) && process.IsRunning(); {
				if version, _ := client.GetVector(ctx, s.Workload.Run, 0, false); version.Values != nil { // It may not listen yet.
					break
				}
			}
			process.KillProcess() // Its connections would go on at the speed that they have measured.
			host.SetLink(link)
			if err := process.StartProcess(); err != nil {
				return err
			}
		}
		s.Trainers = append(s.Trainers, s.Workload.StartTrainer(dataDirectory, identity.Member, s.options.Injector != nil))
		return nil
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
	} else if s.Workload != nil {
		ctx, cancel := context.WithTimeout(context.Background(), finalCheckTimeout)
		defer cancel()
		err = s.Workload.ReleaseCluster(ctx)
	}
	if s.options.Injector != nil {
		err = errors.Join(err, s.options.Injector.Close())
	}
	if s.options.Network != nil {
		err = errors.Join(err, s.options.Network.Close())
	}
	return err
}

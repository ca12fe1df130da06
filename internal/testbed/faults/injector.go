package faults

import (
	"log/slog"
	"path/filepath"

	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/testbed/bench"
	"sparsemerge/internal/testbed/loadgen"
	"sparsemerge/internal/testbed/wan"
)

// A disk is a sparse file of baseDiskSize plus diskSizePerUpdateByte times the uploads of one round, plus
// diskSizePerParameter for checkpoints and deltas.
const (
	baseDiskSize          = 2 << 30
	diskSizePerUpdateByte = 30
	diskSizePerParameter  = 64
)

// Injector implements bench.FaultInjector. Its fields are set once bench.StartSession has returned.
type Injector struct {
	*Schedule
	Testbed *Testbed

	workload *loadgen.Workload
	options  bench.Options
}

// AttachCluster creates the Testbed.
func (i *Injector) AttachCluster(cluster *localcluster.Cluster, options bench.Options) (_ loadgen.DialFunc, err error) {
	updateSize := int64(4 * float64(options.ParameterCount) / options.Compression)
	diskSize := baseDiskSize + diskSizePerUpdateByte*int64(options.MemberCount)*updateSize + diskSizePerParameter*int64(options.ParameterCount)
	if !needsLoopDisks(options.FaultNames) {
		diskSize = 0
	}
	if i.Testbed, err = NewTestbed(cluster, options.Network, filepath.Join(options.Directory, "disks"), diskSize); err != nil {
		return nil, err
	}
	i.options = options
	return i.Testbed.Network.GetDialer(SimulatedMembers), nil
}

// AttachWorkload sets the workload under which faults are injected.
func (i *Injector) AttachWorkload(workload *loadgen.Workload) { i.workload = workload }

// AttachAgent gives agent a disk, and a proxy with the slowest link unless it has a host.
func (i *Injector) AttachAgent(agent *localcluster.Process, host *wan.Host) (dataDirectory, proxy string, err error) {
	if host != nil {
		i.Testbed.Network.hostNames.Store(host.Address, agent.Name)
	} else {
		proxy, err = i.Testbed.Network.StartProxy(i.workload.ShapeLink(i.Testbed.Network.GetDialer(agent.Name), 0))
	}
	return i.Testbed.AddAgent(agent).DataDirectory, proxy, err
}

// AttachTrainers completes the targets and creates the Schedule.
func (i *Injector) AttachTrainers(trainers []*loadgen.Trainer) (err error) {
	for index, trainer := range trainers {
		i.Testbed.Agents[index].Trainer = trainer
	}
	i.Schedule = NewSchedule(i.Testbed, i.workload, i.options.Seed)
	i.healthyRoundCount = i.options.HealthyRoundCount
	if i.isSelected = len(i.options.FaultNames) > 0; i.isSelected {
		i.faults, err = selectFaults(i.faults, i.options.FaultNames)
		i.report.FaultsUnavailable = ""
	} else if i.report.FaultsUnavailable != "" {
		slog.Warn(i.report.FaultsUnavailable)
	}
	return err
}

// Close closes the Testbed, if there is one.
func (i *Injector) Close() error {
	if i.Testbed == nil {
		return nil
	}
	return i.Testbed.Close()
}

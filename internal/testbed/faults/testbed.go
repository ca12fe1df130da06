// Package faults injects faults into the real processes of a local cluster: signals, partitions, dropped replies,
// power loss, full, corrupt, empty and old disks, wrong clocks and sums, slow machines and overload. Only a binary
// with the build tag "faults" has code for it.
package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/testbed/loadgen"
	"sparsemerge/internal/testbed/wan"
)

const (
	// SimulatedMembers is the source name of the load generator's connections.
	SimulatedMembers = "simulated-members"
	// recoveryTimeout is how long the cluster may take to become healthy after a fault is healed.
	recoveryTimeout = 2 * time.Minute
)

// Target is a process that faults can hit.
type Target struct {
	*localcluster.Process
	// DataDirectory is empty for an aggregator that is no store. So is RuntimeDirectory, and for an agent.
	DataDirectory, RuntimeDirectory string
	// Node is set for a coordinator or aggregator, and Trainer for an agent.
	Node    *localcluster.Node
	Trainer *loadgen.Trainer

	disk *loopDisk
}

// Testbed is a local cluster whose links and disks are under the control of this process.
type Testbed struct {
	Cluster                                   *localcluster.Cluster
	Network                                   *Network
	Coordinators, Aggregators, Stores, Agents []*Target
	// DiskError, if not nil, says why this user cannot mount loop devices. Power loss and full disks are then unavailable.
	DiskError error

	directory      string
	diskSize       int64
	corruptedBlobs map[string]bool
}

// NewTestbed routes the connections of cluster, whose nodes must not have started, through proxies unless emulation is set, and gives each
// coordinator and store a file system of diskSize bytes in directory, unless that is 0. The caller must call Close after closing the cluster.
func NewTestbed(cluster *localcluster.Cluster, emulation *wan.Network, directory string, diskSize int64) (_ *Testbed, err error) {
	names := map[string]string{}
	for _, node := range cluster.ListNodes() {
		names[node.Address] = node.Name
	}
	b := &Testbed{Cluster: cluster, Network: newNetwork(names), directory: directory, diskSize: diskSize, corruptedBlobs: map[string]bool{}}
	if emulation != nil {
		b.Network.attachEmulation(emulation)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, b.Close())
		}
	}()
	for _, node := range cluster.ListNodes() {
		target := &Target{Process: &node.Process, Node: node}
		var settings config.Node
		if err := config.ReadTOML(filepath.Join(node.Directory, config.NodeFile), &settings); err != nil {
			return nil, err
		}
		switch {
		case slices.Contains(cluster.Coordinators, node):
			b.Coordinators = append(b.Coordinators, target)
		case node.Replica != 0:
			b.Stores = append(b.Stores, target)
		default:
			b.Aggregators = append(b.Aggregators, target)
		}
		if node.Replica != 0 {
			b.attachDisk(target)
			target.RuntimeDirectory, node.DataDirectory, settings.DataDirectory = node.RuntimeDirectory, target.DataDirectory, target.DataDirectory
		}
		node.Environment = append(node.Environment, slowDiskVariable+"="+target.getSlowDiskMarker())
		if emulation == nil {
			if settings.Proxy, err = b.Network.StartProxy(b.Network.GetDialer(node.Name)); err != nil {
				return nil, err
			}
		}
		if err := config.WriteNode(node.Directory, settings); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// AddAgent gives process a disk. The caller enrols the member in the target's DataDirectory, and sets its Trainer.
func (b *Testbed) AddAgent(process *localcluster.Process) *Target {
	target := &Target{Process: process}
	b.attachDisk(target)
	b.Agents = append(b.Agents, target)
	return target
}

// attachDisk falls back to a plain directory if the user cannot mount a loop device.
func (b *Testbed) attachDisk(target *Target) {
	mountPath := filepath.Join(b.directory, target.Name)
	target.DataDirectory = filepath.Join(mountPath, "data")
	if b.DiskError == nil && b.diskSize > 0 {
		if disk, err := createLoopDisk(mountPath, b.diskSize); err != nil {
			b.DiskError = err
		} else {
			target.disk = disk
		}
	}
}

// ListServers returns the coordinators, the aggregators and the stores.
func (b *Testbed) ListServers() []*Target {
	return slices.Concat(b.Coordinators, b.Aggregators, b.Stores)
}

// ListTargets returns the servers and the agents.
func (b *Testbed) ListTargets() []*Target { return append(b.ListServers(), b.Agents...) }

// ListReplicationRules returns the rules that hold all traffic between coordinators.
func (b *Testbed) ListReplicationRules() (rules []Rule) {
	for _, source := range b.Coordinators {
		for _, destination := range b.Coordinators {
			rules = append(rules, Rule{Source: source.Name, Destination: destination.Name, Effect: HoldTraffic})
		}
	}
	return rules
}

// ListOutboundRules returns the rules that hold the connections that target opens to any server.
func (b *Testbed) ListOutboundRules(target *Target) []Rule {
	return []Rule{{Source: target.Name, Effect: HoldTraffic}}
}

// ListInboundRules returns the rules that hold the connections that servers open to target. Members still reach it.
func (b *Testbed) ListInboundRules(target *Target) (rules []Rule) {
	for _, source := range b.ListServers() {
		rules = append(rules, Rule{Source: source.Name, Destination: target.Name, Effect: HoldTraffic})
	}
	return rules
}

// Close kills every process, and releases the disks and the proxies.
func (b *Testbed) Close() error {
	err := b.Network.closeProxies()
	for _, target := range b.ListTargets() {
		target.KillProcess()
		if target.disk != nil {
			err = errors.Join(err, target.disk.unmountImage())
		}
	}
	return err
}

// FindLeader returns the coordinator that leads.
func (b *Testbed) FindLeader(ctx context.Context) (*Target, error) {
	node, err := b.Cluster.FindLeader(ctx)
	if err != nil {
		return nil, err
	}
	return b.Coordinators[slices.Index(b.Cluster.Coordinators, node)], nil
}

// WaitForRecovery waits until every node is healthy. It fails if a process has exited by itself.
func (b *Testbed) WaitForRecovery(ctx context.Context) error {
	for _, target := range b.ListTargets() {
		if !target.IsRunning() {
			return fmt.Errorf("%s exited by itself (%s); the end of %s:\n%s", target.Name, target.GetExitState(), target.LogPath, target.ReadLogTail())
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return b.Cluster.StartNodes(ctx)
}

// CutPower kills the targets without closing their connections, and discards their unsynced writes and their runtime
// directories. The returned function starts them again.
func (b *Testbed) CutPower(targets ...*Target) (restore func() error, err error) {
	if b.DiskError != nil {
		return nil, b.DiskError
	}
	var reconnections []func()
	for _, target := range targets {
		reconnections = append(reconnections, b.Network.IsolateNode(target.Name))
	}
	restart := killWithTrainers(targets...)
	for _, target := range targets {
		if target.disk != nil {
			err = errors.Join(err, target.disk.discardUnsyncedWrites(), os.RemoveAll(target.RuntimeDirectory))
		}
	}
	return func() error {
		for _, reconnect := range reconnections {
			reconnect()
		}
		return restart()
	}, err
}

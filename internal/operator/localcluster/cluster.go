// Package localcluster runs every node of a cluster as its own process on this machine, for `sparsemerge cluster up`,
// tests and benchmarks.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"al.essio.dev/pkg/shellescape"
	"golang.org/x/sync/errgroup"

	"sparsemerge/internal/operator"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

const (
	// LoopbackHost is the default host of every node.
	LoopbackHost = "127.0.0.1"

	logDirectory     = "logs"
	runtimeDirectory = "runtime"
)

// Options describe a new local cluster.
type Options struct {
	CoordinatorCount int
	AggregatorCount  int
	// StoreCount is the number of further aggregators that each replica gets as its stores.
	StoreCount int
	// LinkMbit is every server's link_mbit, or 0 for the default.
	LinkMbit float64
	// Host is the name or address of this machine on which the nodes listen. The default is LoopbackHost.
	Host string
	// Binary is the sparsemerge executable. The default is the running executable.
	Binary string
	// AllocateAddress, if set, returns the address of each server in place of a free port on Host.
	AllocateAddress func() (string, error)
}

// Cluster is a set of supervised nodes.
type Cluster struct {
	Directory    string
	Coordinators []*Node
	Aggregators  []*Node
	// Operator holds the operator's credentials and client.
	Operator *operator.Operator

	binary          string
	allocateAddress func() (string, error)
	// reservations hold the ports and, once isLocked, the lock of Directory.
	reservations []io.Closer
	isLocked     bool
}

// Node is one supervised coordinator or aggregator.
type Node struct {
	Process
	Role identity.Role
	ID   uint64
	// Replica is that of a coordinator or a store, and 0 for any other aggregator.
	Replica          uint64
	Address          string
	Directory        string
	DataDirectory    string
	RuntimeDirectory string
}

// FormatRestartCommand returns a shell command that starts the node, with the same directories, outside its supervisor.
func (n *Node) FormatRestartCommand() string {
	return shellescape.QuoteCommand(slices.Concat([]string{"env"}, n.Environment, []string{n.Binary, string(n.Role), "--directory", n.Directory}))
}

// CreateCluster provisions a cluster on free ports in directory. It starts no node. The caller must call Close.
func CreateCluster(directory string, options Options) (_ *Cluster, err error) {
	cluster := &Cluster{Directory: directory, binary: options.Binary, allocateAddress: options.AllocateAddress}
	defer func() {
		if err != nil {
			err = errors.Join(err, cluster.Close())
		}
	}()
	if options.AggregatorCount < 0 || options.StoreCount < 0 {
		return nil, fmt.Errorf("the cluster has %d aggregators and %d stores per replica, expected 0 or more", options.AggregatorCount, options.StoreCount)
	}
	definition := config.NewCluster()
	host := cmp.Or(options.Host, LoopbackHost)
	if definition.Coordinators, err = cluster.reserveServers(host, options.CoordinatorCount); err != nil {
		return nil, err
	}
	if definition.Aggregators, err = cluster.reserveServers(host, options.AggregatorCount+options.StoreCount*options.CoordinatorCount); err != nil {
		return nil, err
	}
	for index := range options.StoreCount * options.CoordinatorCount {
		definition.Aggregators[options.AggregatorCount+index].Replica = uint64(index%options.CoordinatorCount + 1)
	}
	for _, servers := range [][]config.Server{definition.Coordinators, definition.Aggregators} {
		for index := range servers {
			servers[index].LinkMbit = options.LinkMbit
		}
	}
	if err := provision.CreateCluster(directory, definition); err != nil {
		return nil, err
	}
	return cluster, cluster.ReloadDefinition()
}

// OpenCluster returns the provisioned cluster in directory. It starts no node. An empty binary means the running executable.
func OpenCluster(directory, binary string) (*Cluster, error) {
	cluster := &Cluster{Directory: directory, binary: binary}
	return cluster, cluster.ReloadDefinition()
}

// ReserveAddress returns a free loopback address that stays reserved until Close.
func (c *Cluster) ReserveAddress() (string, error) {
	servers, err := c.reserveServers(LoopbackHost, 1)
	if err != nil {
		return "", err
	}
	return servers[0].Address, nil
}

func (c *Cluster) reserveServers(host string, count int) ([]config.Server, error) {
	var servers []config.Server
	for index := range count {
		address, err := c.reserveAddress(host)
		if err != nil {
			return nil, err
		}
		servers = append(servers, config.Server{ID: uint64(index + 1), Address: address})
	}
	return servers, nil
}

func (c *Cluster) reserveAddress(host string) (string, error) {
	if c.allocateAddress != nil {
		return c.allocateAddress()
	}
	address, reservation, err := ReserveAddress(host)
	if err == nil {
		c.reservations = append(c.reservations, reservation)
	}
	return address, err
}

// ReloadDefinition reads the cluster file again. It adds new nodes without starting them, and kills nodes that were removed.
func (c *Cluster) ReloadDefinition() (err error) {
	if c.binary == "" {
		if c.binary, err = os.Executable(); err != nil {
			return fmt.Errorf("find the sparsemerge executable: %w", err)
		}
	}
	if c.Directory, err = filepath.Abs(c.Directory); err != nil {
		return err
	}
	if c.Operator, err = operator.OpenDirectory(c.Directory); err != nil {
		return err
	}
	if err := durable.MakeDirectory(filepath.Join(c.Directory, logDirectory)); err != nil {
		return err
	}
	removed := map[string]*Node{}
	for _, node := range c.ListNodes() {
		removed[node.Name] = node
	}
	nodes := map[identity.Role][]*Node{}
	for _, provisioned := range c.Operator.ListNodes() {
		node, found := removed[provisioned.Name]
		if !found {
			if node, err = c.newNode(provisioned); err != nil {
				return err
			}
		}
		delete(removed, node.Name)
		nodes[node.Role] = append(nodes[node.Role], node)
	}
	for _, node := range removed {
		node.KillProcess()
	}
	c.Coordinators, c.Aggregators = nodes[identity.RoleCoordinator], nodes[identity.RoleAggregator]
	return nil
}

func (c *Cluster) newNode(provisioned provision.Node) (*Node, error) {
	settings, err := config.LoadNode(provisioned.Directory)
	if err != nil {
		return nil, err
	}
	runtimePath := filepath.Join(c.Directory, runtimeDirectory, provisioned.Name)
	if provisioned.Server.RuntimeDirectory != "" {
		runtimePath = settings.RuntimeDirectory
	}
	replica := provisioned.Server.Replica
	if provisioned.Role == identity.RoleCoordinator {
		replica = provisioned.Server.GetCoordinatorReplica()
	}
	return &Node{
		Process: Process{
			Name: provisioned.Name, Binary: c.binary,
			Arguments:   []string{string(provisioned.Role), "--directory", provisioned.Directory, "--exit-with-stdin"},
			Environment: []string{config.RuntimeDirectoryVariable + "=" + runtimePath},
			LogPath:     filepath.Join(c.Directory, logDirectory, provisioned.Name+".log"),
		},
		Role: provisioned.Role, ID: settings.ID, Replica: replica, Address: settings.Address,
		Directory: provisioned.Directory, DataDirectory: settings.DataDirectory, RuntimeDirectory: runtimePath,
	}, nil
}

// ListNodes returns the coordinators and then the aggregators.
func (c *Cluster) ListNodes() []*Node {
	return slices.Concat(c.Coordinators, c.Aggregators)
}

// ListStores returns the aggregators that belong to a replica.
func (c *Cluster) ListStores() []*Node {
	return slices.DeleteFunc(slices.Clone(c.Aggregators), func(node *Node) bool { return node.Replica == 0 })
}

// StartNodes starts every node that is not running, and waits until all nodes are healthy. It fails if one exits meanwhile.
func (c *Cluster) StartNodes(ctx context.Context) error {
	// Without the lock, the nodes of another supervisor would pass the health check.
	if !c.isLocked {
		lock, err := durable.LockDirectory(c.Directory)
		if errors.Is(err, durable.ErrLocked) {
			return fmt.Errorf("the cluster in %q is already running; stop it first: %w", c.Directory, err)
		}
		if err != nil {
			return err
		}
		c.reservations, c.isLocked = append(c.reservations, lock), true
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, node := range c.ListNodes() {
		if !node.IsRunning() {
			if err := node.StartProcess(); err != nil {
				return err
			}
		}
		go func() {
			select {
			case <-node.GetExitChannel():
				cancel(fmt.Errorf("%s exited during start-up (%s); the end of %s:\n%s", node.Name, node.GetExitState(), node.LogPath, node.ReadLogTail()))
			case <-ctx.Done():
			}
		}()
	}
	return c.Operator.WaitUntilHealthy(ctx)
}

// FindLeader waits until a running coordinator is the leader, and returns it.
func (c *Cluster) FindLeader(ctx context.Context) (*Node, error) {
	leader, err := c.Operator.FindLeader(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(c.Coordinators, func(node *Node) bool { return node.ID == leader })
	if index < 0 {
		return nil, fmt.Errorf("leader %d is not a node of the local cluster", leader)
	}
	return c.Coordinators[index], nil
}

// StopNodes stops every node gracefully. Start starts them again.
func (c *Cluster) StopNodes() error {
	var group errgroup.Group
	for _, node := range c.ListNodes() {
		group.Go(node.StopProcess)
	}
	return group.Wait()
}

// Close kills every node that still runs and releases the ports.
func (c *Cluster) Close() error {
	for _, node := range c.ListNodes() {
		node.KillProcess()
	}
	var err error
	for _, reservation := range c.reservations {
		err = errors.Join(err, reservation.Close())
	}
	c.reservations, c.isLocked = nil, false
	return err
}

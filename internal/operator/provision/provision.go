// Package provision turns one cluster file into a cluster directory, which holds one self-contained directory per node:
//
//	cluster.toml      the cluster file
//	authority/        root secrets, needed only to add nodes and renew certificates
//	operator/         the operator's credentials
//	monitor/          read-only credentials and the nodes' addresses, for the status, Prometheus and health checks
//	member-restrictions/  the members' suspensions and revocations, for a restore
//	coordinator-ID/   configuration and credentials of each node
//	aggregator-ID/
package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

// Entries of a cluster directory.
const (
	ClusterFile       = "cluster.toml"
	OperatorDirectory = string(identity.RoleOperator)
	MonitorDirectory  = string(identity.RoleMonitor)

	authorityDirectory = "authority"
)

// ErrNoCluster reports a directory without a cluster file.
var ErrNoCluster = errors.New("no cluster")

// Node describes a provisioned node.
type Node struct {
	Name      string        `json:"name"`
	Role      identity.Role `json:"role"`
	Address   string        `json:"address"`
	Directory string        `json:"directory"`
	Server    config.Server `json:"-"`
}

// ListNodes returns the coordinators and then the aggregators of the cluster in directory.
func ListNodes(directory string, cluster config.Cluster) []Node {
	nodes := make([]Node, 0, len(cluster.Coordinators)+len(cluster.Aggregators))
	for _, server := range cluster.Coordinators {
		nodes = append(nodes, describeNode(directory, identity.RoleCoordinator, server))
	}
	for _, server := range cluster.Aggregators {
		nodes = append(nodes, describeNode(directory, identity.RoleAggregator, server))
	}
	return nodes
}

func describeNode(directory string, role identity.Role, server config.Server) Node {
	name := identity.FormatNodeName(role, server.ID)
	return Node{Name: name, Role: role, Address: server.Address, Directory: filepath.Join(directory, name), Server: server}
}

// LoadCluster reads the cluster file of a cluster directory.
func LoadCluster(directory string) (config.Cluster, error) {
	cluster, err := config.LoadCluster(filepath.Join(directory, ClusterFile))
	if errors.Is(err, fs.ErrNotExist) {
		return cluster, fmt.Errorf("%w in %q: %s is missing; name the cluster directory with --cluster, or create one with `sparsemerge cluster init`",
			ErrNoCluster, directory, ClusterFile)
	}
	return cluster, err
}

// CreateCluster generates the root secrets and every node's directory. It never overwrites a cluster.
func CreateCluster(directory string, cluster config.Cluster) error {
	if err := cluster.ValidateFields(); err != nil {
		return err
	}
	for _, name := range []string{authorityDirectory, OperatorDirectory} {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("%q already holds a cluster; choose another directory, or run `sparsemerge cluster renew` after editing its %s",
				directory, ClusterFile)
		}
	}
	// The file may be that of another cluster with a replaced coordinator. A cluster of joining coordinators never forms.
	cluster.Coordinators = slices.Clone(cluster.Coordinators)
	for index := range cluster.Coordinators {
		cluster.Coordinators[index].Join, cluster.Coordinators[index].PreviousAddress = false, ""
	}
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	authorityPath := filepath.Join(directory, authorityDirectory)
	if err := os.Mkdir(authorityPath, 0o700); err != nil { // Only a directory that this call has created is deleted below.
		return err
	}
	authority, err := identity.CreateAuthority(authorityPath)
	if err == nil {
		cluster.Authority = authority.GetDigest().String()
		err = saveCluster(directory, cluster)
	}
	if err != nil { // Nobody has the new keys yet, and they would prevent a repetition.
		return errors.Join(err, os.RemoveAll(filepath.Join(directory, OperatorDirectory)), os.RemoveAll(authorityPath))
	}
	return nil
}

// saveCluster writes every node's directory and then the cluster file.
func saveCluster(directory string, cluster config.Cluster) error {
	if err := writeNodes(directory, cluster); err != nil {
		return err
	}
	return writeClusterFile(directory, cluster)
}

func writeClusterFile(directory string, cluster config.Cluster) error {
	if err := writeMonitorClusterFile(directory, cluster); err != nil {
		return err
	}
	return config.WriteTOML(filepath.Join(directory, ClusterFile), cluster)
}

// writeMonitorClusterFile gives MonitorDirectory the nodes' addresses. It omits their settings, because a proxy's URL may have a password.
func writeMonitorClusterFile(directory string, cluster config.Cluster) error {
	listAddresses := func(servers []config.Server) (listed []config.Server) {
		for _, server := range servers {
			listed = append(listed, config.Server{ID: server.ID, Address: server.Address, Replica: server.Replica, PreviousAddress: server.PreviousAddress})
		}
		return listed
	}
	cluster.Coordinators, cluster.Aggregators = listAddresses(cluster.Coordinators), listAddresses(cluster.Aggregators)
	if err := durable.MakeDirectory(filepath.Join(directory, MonitorDirectory)); err != nil {
		return err
	}
	return config.WriteTOML(filepath.Join(directory, MonitorDirectory, ClusterFile), cluster)
}

// WriteNodes writes the configuration and a new certificate of every node, the operator and the monitor.
// Earlier certificates stay valid until they expire or are revoked, and data directories are not touched.
// cluster must still be the content of the cluster file.
func WriteNodes(directory string, cluster config.Cluster) error {
	authority, err := LoadAuthority(directory, cluster)
	if err != nil {
		return err
	}
	if err := durable.MakeDirectory(filepath.Join(directory, OperatorDirectory)); err != nil { // It holds the lock, and may be lost.
		return err
	}
	current, unlock, err := loadLockedCluster(directory)
	if err != nil {
		return err
	}
	defer unlock()
	if cluster.Authority = current.Authority; !reflect.DeepEqual(current, cluster) {
		return fmt.Errorf("another command has changed %s; repeat the command", ClusterFile)
	}
	if err := checkEdits(directory, cluster); err != nil {
		return err
	}
	revocations, err := ReadRevocations(directory, cluster)
	if err != nil {
		return err
	}
	if cluster.Authority == "" {
		cluster.Authority = authority.GetDigest().String()
		err = saveCluster(directory, cluster)
	} else if err = writeNodes(directory, cluster); err == nil { // The cluster file keeps the user's comments.
		err = writeMonitorClusterFile(directory, cluster)
	}
	if err != nil {
		return err
	}
	return StoreRevocations(directory, cluster, revocations) // A directory that was created again has none.
}

// checkEdits refuses the edits of the cluster file that must not reach the nodes' directories.
func checkEdits(directory string, cluster config.Cluster) error {
	return errors.Join(checkCoordinatorCount(directory, cluster), checkStoreReplicas(directory, cluster))
}

// checkCoordinatorCount refuses another number of coordinators, because the nodes would count majorities that the log does not have.
func checkCoordinatorCount(directory string, cluster config.Cluster) error {
	for _, node := range ListNodes(directory, cluster)[:len(cluster.Coordinators)] {
		if written, err := config.LoadNode(node.Directory); err == nil && len(written.Coordinators) != len(cluster.Coordinators) {
			return fmt.Errorf("%s lists %d coordinators, expected %d, because that number cannot change; "+
				"if every data directory is empty, delete the coordinator-* directories of %q and repeat the command",
				ClusterFile, len(cluster.Coordinators), len(written.Coordinators), directory)
		}
	}
	return nil
}

// checkStoreReplicas refuses to take a store from its replica, which would leave its payloads behind.
func checkStoreReplicas(directory string, cluster config.Cluster) error {
	for _, server := range cluster.Aggregators {
		node := describeNode(directory, identity.RoleAggregator, server)
		// A renewal also replaces a lost or damaged certificate.
		if issued, err := identity.ReadReplica(node.Directory); err == nil && issued != 0 && issued != server.Replica {
			return fmt.Errorf("%s stores the payloads of replica %d, so %s must keep `replica = %d`; to change that, "+
				"use `sparsemerge cluster remove-aggregator %d` and `sparsemerge cluster add-aggregator`", node.Name, issued, ClusterFile, issued, server.ID)
		}
	}
	return nil
}

func writeNodes(directory string, cluster config.Cluster) error {
	if err := cluster.ValidateFields(); err != nil {
		return err
	}
	if _, err := issueCertificates(directory, cluster, listSubjects(cluster)...); err != nil {
		return err
	}
	for _, node := range ListNodes(directory, cluster) {
		if err := config.WriteNode(node.Directory, cluster.GetNode(node.Server)); err != nil {
			return err
		}
	}
	return nil
}

package provision

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/durable"
	"sparsemerge/internal/platform/identity"
)

// loadLockedCluster reads the cluster file, which no other command changes until unlock is called. The lock is in
// OperatorDirectory, because `cluster up` holds that of directory.
func loadLockedCluster(directory string) (cluster config.Cluster, unlock func(), _ error) {
	if _, err := LoadCluster(directory); err != nil { // Its error explains a wrong directory.
		return cluster, nil, err
	}
	lock, err := durable.LockDirectory(filepath.Join(directory, OperatorDirectory))
	if err != nil {
		return cluster, nil, fmt.Errorf("only one command at a time can change %s: %w", ClusterFile, err)
	}
	unlock = func() { _ = lock.Close() }
	if cluster, err = LoadCluster(directory); err != nil {
		unlock()
	}
	return cluster, unlock, err
}

// AddAggregator gives server the next id, adds it to the cluster file and writes its directory, with the stored revocations.
func AddAggregator(directory string, server config.Server) (Node, error) {
	cluster, unlock, err := loadLockedCluster(directory)
	if err != nil {
		return Node{}, err
	}
	defer unlock()
	if err := checkEdits(directory, cluster); err != nil {
		return Node{}, err
	}
	// A removed aggregator may still run from its directory, and would load a new certificate there.
	for server.ID = getNextID(cluster.Aggregators); ; server.ID++ {
		if _, err := os.Stat(describeNode(directory, identity.RoleAggregator, server).Directory); err != nil {
			break
		}
	}
	cluster.Aggregators = append(cluster.Aggregators, server)
	revocations, err := ReadRevocations(directory, cluster)
	if err == nil {
		err = saveCluster(directory, cluster)
	}
	if err != nil {
		return Node{}, err
	}
	node := describeNode(directory, identity.RoleAggregator, server)
	return node, identity.StoreRevocations(node.Directory, revocations)
}

// RemoveAggregator removes an aggregator from the cluster file once revoke has succeeded. Its directory stays.
func RemoveAggregator(directory string, id uint64, revoke func(name string, cutoff time.Time) error) (Node, error) {
	cluster, unlock, err := loadLockedCluster(directory)
	if err != nil {
		return Node{}, err
	}
	defer unlock()
	index, err := findServer(identity.RoleAggregator, cluster.Aggregators, id)
	if err != nil {
		return Node{}, err
	}
	node := describeNode(directory, identity.RoleAggregator, cluster.Aggregators[index])
	cutoff, err := GetNextValidityStart(directory)
	if err == nil {
		err = revoke(node.Name, cutoff)
	}
	if err != nil {
		return Node{}, fmt.Errorf("%s was not removed, and its certificates may still be valid: %w", node.Name, err)
	}
	cluster.Aggregators = slices.Delete(cluster.Aggregators, index, index+1)
	return node, writeClusterFile(directory, cluster)
}

// ReplaceCoordinator replaces coordinator oldID with server, which gets an id that no coordinator has had.
// members are the addresses of the running cluster's voters and learner by id, which may differ from the cluster file.
// The new directory gets revocations, because the node confirms leases before it has a log.
// It changes the files only after commit has succeeded, so a failed call can be repeated.
func ReplaceCoordinator(directory string, oldID uint64, server config.Server, members map[uint64]string, revocations protocol.Revocations,
	commit func(newID uint64) error,
) (Node, error) {
	cluster, unlock, err := loadLockedCluster(directory)
	if err != nil {
		return Node{}, err
	}
	defer unlock()
	if err := checkEdits(directory, cluster); err != nil {
		return Node{}, err
	}
	index, err := findReplacedEntry(cluster.Coordinators, oldID, members)
	if err != nil {
		return Node{}, err
	}
	memberIDs := slices.Sorted(maps.Keys(members))
	newestID := slices.Max(append(listIDs(cluster.Coordinators), memberIDs...))
	server.ID, server.Join, server.Replica = newestID+1, true, cluster.Coordinators[index].GetCoordinatorReplica()
	server.LinkMbit = cluster.Coordinators[index].LinkMbit // The default could saturate the region's link.
	isUnlisted := newestID >= getNextID(cluster.Coordinators)
	if isLearner := newestID == cluster.Coordinators[index].ID && newestID != oldID; (isUnlisted || isLearner) && members[newestID] == server.Address {
		server.ID = newestID // an earlier call was committed
	}
	if len(cluster.Coordinators) == 1 && len(memberIDs) > 0 {
		server.PreviousAddress = members[memberIDs[0]]
	}
	cluster.Coordinators[index] = server
	// The cluster's first configuration is gone, so no coordinator may form it again after losing its disk.
	for index := range cluster.Coordinators {
		cluster.Coordinators[index].Join = true
	}
	if err := cluster.ValidateFields(); err != nil {
		return Node{}, err
	}
	if _, err := LoadAuthority(directory, cluster); err != nil {
		return Node{}, err
	}
	if err := commit(server.ID); err != nil {
		return Node{}, err
	}
	node := describeNode(directory, identity.RoleCoordinator, server)
	if err := identity.StoreRevocations(node.Directory, revocations); err != nil {
		return Node{}, err
	}
	return node, saveCluster(directory, cluster)
}

// findReplacedEntry returns the index of oldID in servers. A voter whose replacement has not completed is no longer
// listed; its entry is that of its learner, who was either cancelled or is the newest member.
func findReplacedEntry(servers []config.Server, oldID uint64, members map[uint64]string) (int, error) {
	index, err := findServer(identity.RoleCoordinator, servers, oldID)
	if err == nil || members[oldID] == "" {
		return index, err
	}
	if index := slices.IndexFunc(servers, func(server config.Server) bool { return members[server.ID] == "" }); index >= 0 {
		return index, nil
	}
	return findServer(identity.RoleCoordinator, servers, getNextID(servers)-1)
}

// FindCoordinator returns the coordinator with the given id.
func FindCoordinator(cluster config.Cluster, id uint64) (config.Server, error) {
	index, err := findServer(identity.RoleCoordinator, cluster.Coordinators, id)
	if err != nil {
		return config.Server{}, err
	}
	return cluster.Coordinators[index], nil
}

func findServer(role identity.Role, servers []config.Server, id uint64) (int, error) {
	ids := listIDs(servers)
	if index := slices.Index(ids, id); index >= 0 {
		return index, nil
	}
	return 0, fmt.Errorf("%s has no %s with id %d; its ids are %v", ClusterFile, role, id, ids)
}

func getNextID(servers []config.Server) uint64 {
	return slices.Max(append(listIDs(servers), 0)) + 1
}

func listIDs(servers []config.Server) []uint64 {
	ids := make([]uint64, len(servers))
	for index, server := range servers {
		ids[index] = server.ID
	}
	return ids
}

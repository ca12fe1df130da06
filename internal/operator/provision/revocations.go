package provision

import (
	"errors"
	"io/fs"
	"path/filepath"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
)

// ReadRevocations returns all that the cluster directory has. Releases up to 0.4.0 stored them only in the coordinators'
// directories, which another user may own.
func ReadRevocations(directory string, cluster config.Cluster) (union protocol.Revocations, _ error) {
	for _, stored := range listRevocationDirectories(directory, cluster) {
		revocations, err := identity.ReadRevocations(stored)
		if err != nil && !errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		union, _ = union.ComputeUnion(revocations)
	}
	return union, nil
}

// StoreRevocations adds revocations to the cluster directory.
func StoreRevocations(directory string, cluster config.Cluster, revocations protocol.Revocations) error {
	for _, stored := range listRevocationDirectories(directory, cluster) {
		if err := identity.StoreRevocations(stored, revocations); err != nil {
			return err
		}
	}
	return nil
}

// listRevocationDirectories returns the directories of the operator and the monitor, and those from which coordinators are installed again.
func listRevocationDirectories(directory string, cluster config.Cluster) []string {
	directories := []string{filepath.Join(directory, OperatorDirectory), filepath.Join(directory, MonitorDirectory)}
	for _, node := range ListNodes(directory, cluster)[:len(cluster.Coordinators)] {
		directories = append(directories, node.Directory)
	}
	return directories
}

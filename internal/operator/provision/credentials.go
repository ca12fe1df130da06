package provision

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
)

// GetNextValidityStart returns a time that separates the certificates issued so far from all later ones.
func GetNextValidityStart(directory string) (time.Time, error) {
	entries, err := os.ReadDir(directory)
	var directories []string
	for _, entry := range entries {
		directories = append(directories, filepath.Join(directory, entry.Name()))
	}
	return identity.GetNextValidityStart(directories...), err
}

// ReissueCertificate replaces the key and the certificate of name, and returns the start of its validity.
func ReissueCertificate(directory string, cluster config.Cluster, name string) (time.Time, error) {
	subjects := listSubjects(cluster)
	index := slices.IndexFunc(subjects, func(subject identity.Subject) bool { return subject.Name == name })
	if index < 0 {
		return time.Time{}, fmt.Errorf("the name is %q, expected operator, monitor or a node of %s, such as %s", name, ClusterFile, subjects[len(subjects)-1].Name)
	}
	_, unlock, err := loadLockedCluster(directory) // A renewal in progress would write an older certificate over this one.
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	return issueCertificates(directory, cluster, subjects[index])
}

// IssueOverrideCertificate returns a certificate for identity.OverrideName that exists only in memory.
func IssueOverrideCertificate(directory string, cluster config.Cluster) (tls.Certificate, error) {
	authority, err := LoadAuthority(directory, cluster)
	if err != nil {
		return tls.Certificate{}, err
	}
	content, err := authority.IssueIdentity(identity.Subject{Name: identity.OverrideName, Role: identity.RoleOperator, Lifetime: identity.ClockTolerance})
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(content, content)
}

// SignRevocations signs the committed revocations of coordinators with the authority's key.
func SignRevocations(directory string, cluster config.Cluster, revocations protocol.Revocations) (identity.SignedRevocations, error) {
	authority, err := LoadAuthority(directory, cluster)
	if err != nil {
		return nil, err
	}
	return authority.SignRevocations(revocations)
}

// StoreKeyChain gives the operator and the monitor the epochs of chain and of each other.
func StoreKeyChain(directory string, chain protocol.KeyChain) error {
	paths := []string{filepath.Join(directory, OperatorDirectory), filepath.Join(directory, MonitorDirectory)}
	for _, path := range paths {
		chain, _ = identity.LoadKeyEpochs(path, chain) // A missing or damaged file is replaced.
	}
	for _, path := range paths {
		if err := identity.StoreKeyChain(path, chain); err != nil && !errors.Is(err, fs.ErrNotExist) { // monitor/ may have been moved.
			return err
		}
	}
	return nil
}

func listSubjects(cluster config.Cluster) (subjects []identity.Subject) {
	for _, role := range []identity.Role{identity.RoleOperator, identity.RoleMonitor} {
		subjects = append(subjects, identity.Subject{Name: string(role), Role: role})
	}
	for _, node := range ListNodes("", cluster) {
		hosts := node.Server.ListHosts()
		if node.Role == identity.RoleCoordinator && cluster.MemberAddress != "" {
			hosts = append(hosts, config.Server{Address: cluster.MemberAddress}.ListHosts()...)
		}
		subjects = append(subjects, identity.Subject{Name: node.Name, Role: node.Role, Replica: node.Server.Replica, Hosts: hosts})
	}
	return subjects
}

func issueCertificates(directory string, cluster config.Cluster, subjects ...identity.Subject) (validityStart time.Time, err error) {
	authority, err := LoadAuthority(directory, cluster)
	if err != nil {
		return validityStart, err
	}
	if validityStart, err = GetNextValidityStart(directory); err != nil {
		return validityStart, err
	}
	for _, subject := range subjects {
		subject.ValidityStart, subject.Lifetime = validityStart, time.Duration(cluster.CertificateDays)*24*time.Hour
		if err := authority.IssueCredentials(filepath.Join(directory, subject.Name), subject); err != nil {
			return validityStart, err
		}
	}
	return validityStart, StoreKeyChain(directory, authority.GetKeyChain())
}

// LoadAuthority refuses an authority other than that of the cluster file or, if the file names none, of the credentials in directory.
func LoadAuthority(directory string, cluster config.Cluster) (*identity.Authority, error) {
	authorityPath := filepath.Join(directory, authorityDirectory)
	authority, err := identity.LoadAuthority(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w; if it is kept offline, copy it back for this command", err)
	}
	if cluster.Authority == authority.GetDigest().String() {
		return authority, nil
	}
	if cluster.Authority != "" {
		return nil, fmt.Errorf("%q and %q are from different clusters; copy the authority with digest %s back",
			authorityPath, filepath.Join(directory, ClusterFile), cluster.Authority)
	}
	for _, subject := range listSubjects(cluster) {
		if path := filepath.Join(directory, subject.Name); authority.IsForeignDirectory(path) {
			return nil, fmt.Errorf("%q and %q are from different clusters; copy this cluster's own authority back, "+
				"or, if it is already there, delete %q and run `sparsemerge cluster renew`", authorityPath, path, filepath.Join(path, identity.AuthorityFile))
		}
	}
	return authority, nil
}

// Package operator implements the operator's procedures on top of the coordinators' API.
package operator

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"

	"sparsemerge/internal/client"
	"sparsemerge/internal/format/protocol"
	"sparsemerge/internal/operator/provision"
	"sparsemerge/internal/platform/config"
	"sparsemerge/internal/platform/identity"
)

// attemptLimit ends a call after about a minute without a quorum, even if its context has no deadline.
const attemptLimit = 60

// Operator acts on one cluster with the operator's credentials.
type Operator struct {
	Directory   string
	Cluster     config.Cluster
	Credentials *identity.Credentials
	// HTTP reaches any node; CoordinatorHTTP and Client accept only coordinators.
	HTTP, CoordinatorHTTP *http.Client
	Client                *client.Client
}

// OpenDirectory reads the cluster file and the operator's credentials from a cluster directory. It makes no request.
func OpenDirectory(directory string) (*Operator, error) {
	return openWithRole(directory, filepath.Join(directory, provision.OperatorDirectory), identity.RoleOperator)
}

// OpenForStatus is OpenDirectory for a command that only reads the status. Without the operator's credentials it uses the
// monitor's, and directory may be a copy of provision.MonitorDirectory.
func OpenForStatus(directory string) (*Operator, error) {
	hasIdentity := func(path string) bool {
		_, err := os.Stat(filepath.Join(path, identity.IdentityFile))
		return err == nil
	}
	if !hasIdentity(filepath.Join(directory, provision.OperatorDirectory)) {
		for _, path := range []string{filepath.Join(directory, provision.MonitorDirectory), directory} {
			if hasIdentity(path) {
				return openWithRole(directory, path, identity.RoleMonitor)
			}
		}
	}
	return OpenDirectory(directory)
}

func openWithRole(directory, credentialsDirectory string, role identity.Role) (*Operator, error) {
	cluster, err := provision.LoadCluster(directory)
	if err != nil {
		return nil, err
	}
	credentials, err := identity.LoadCredentials(credentialsDirectory)
	if err != nil {
		return nil, err
	}
	if credentials.Role != role {
		return nil, fmt.Errorf("the certificate in %q has role %q, expected %q", credentialsDirectory, credentials.Role, role)
	}
	revocations, err := provision.ReadRevocations(directory, cluster)
	if err != nil {
		return nil, err
	}
	credentials.AddRevocations(revocations)
	transport := client.TransportOptions{UseEnvironmentProxy: true}
	httpClient := credentials.EnforceRevocations(client.NewHTTPClient(credentials.GetClientTLSForRole(identity.RoleCoordinator), transport))
	return &Operator{
		Directory: directory, Cluster: cluster, Credentials: credentials,
		HTTP: credentials.EnforceRevocations(client.NewHTTPClient(credentials.GetClientTLS(), transport)), CoordinatorHTTP: httpClient,
		Client: client.NewClient(client.Config{
			HTTP: httpClient, Coordinators: cluster.ListOperatorAddresses(), Keys: credentials.Keys, AttemptLimit: attemptLimit,
			StoreKeys: func(chain protocol.KeyChain) error {
				if err := provision.StoreKeyChain(directory, chain); err != nil { // A read-only directory can still run most commands.
					slog.Warn("the key epochs are not stored in the cluster directory", "error", err)
				}
				return nil
			},
		}),
	}, nil
}

// ListNodes returns the nodes of the cluster file.
func (o *Operator) ListNodes() []provision.Node {
	return provision.ListNodes(o.Directory, o.Cluster)
}

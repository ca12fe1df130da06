package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"

	"sparsemerge/internal/format/digest"
	"sparsemerge/internal/platform/durable"
)

const (
	// NodeFile is the name of the configuration file in a node's directory.
	NodeFile = "node.toml"
	// RuntimeDirectoryVariable is the environment variable in which systemd passes a unit's RuntimeDirectory.
	RuntimeDirectoryVariable = "RUNTIME_DIRECTORY"
)

// Node is the configuration of one coordinator or aggregator.
type Node struct {
	FormatVersion int    `toml:"format_version"`
	ID            uint64 `toml:"id"`
	// Address is the host:port at which others reach the node, and Listen the one that it binds.
	Address string `toml:"address"`
	Listen  string `toml:"listen,omitempty"`
	// MemberAddress is that of Cluster.
	MemberAddress string `toml:"member_address,omitempty"`
	// Join marks a coordinator that enters an existing cluster instead of forming one.
	Join          bool   `toml:"join,omitempty"`
	DataDirectory string `toml:"data_directory,omitempty"`
	// RuntimeDirectory holds the restart marker. It must never be backed up or restored with DataDirectory.
	RuntimeDirectory string `toml:"runtime_directory,omitempty"`
	// Proxy is the URL of an HTTP CONNECT proxy for the node's outbound connections.
	Proxy string `toml:"proxy,omitempty"`
	// LinkMbit is the speed of the machine's network link.
	LinkMbit     float64           `toml:"link_mbit,omitzero"`
	Coordinators map[uint64]string `toml:"coordinators"`

	// isLinkAssumed is true if LinkMbit is the default.
	isLinkAssumed bool
}

// LoadNode reads the NodeFile in directory and resolves its defaults and relative paths.
func LoadNode(directory string) (Node, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return Node{}, err
	}
	node := Node{FormatVersion: formatVersion}
	path := filepath.Join(directory, NodeFile)
	if err := ReadTOML(path, &node); err != nil {
		return Node{}, err
	}
	if err := node.validateFields(); err != nil {
		return Node{}, fmt.Errorf("%s: %w", path, err)
	}
	temporaryName := fmt.Sprintf("sparsemerge-%d-%.16s", os.Getuid(), digest.ComputeSHA256([]byte(directory)))
	node.isLinkAssumed = node.LinkMbit == 0
	node.Listen, node.LinkMbit = cmp.Or(node.Listen, node.Address), cmp.Or(node.LinkMbit, defaultLinkMbit)
	node.DataDirectory = resolvePath(directory, cmp.Or(node.DataDirectory, "data"))
	node.RuntimeDirectory = resolvePath(directory,
		cmp.Or(node.RuntimeDirectory, os.Getenv(RuntimeDirectoryVariable), filepath.Join(os.TempDir(), temporaryName)))
	return node, nil
}

// GetPacedMbit returns the speed below which the node keeps its transfers, or 0 for none. The default of LinkMbit may be far
// too low, so it applies only where the consensus needs it: on a coordinator that other machines reach.
func (n Node) GetPacedMbit(isCoordinator bool) float64 {
	host, _, _ := net.SplitHostPort(n.Address) // LoadNode has validated it.
	if n.isLinkAssumed && (!isCoordinator || host == "localhost" || net.ParseIP(host).IsLoopback()) {
		return 0
	}
	return n.LinkMbit
}

// WriteNode replaces the NodeFile in directory.
func WriteNode(directory string, node Node) error {
	node.FormatVersion = formatVersion
	return WriteTOML(filepath.Join(directory, NodeFile), node)
}

// ListCoordinators returns the coordinators' addresses in the order of their ids.
func (n Node) ListCoordinators() []string {
	addresses := make([]string, 0, len(n.Coordinators))
	for _, id := range slices.Sorted(maps.Keys(n.Coordinators)) {
		addresses = append(addresses, n.Coordinators[id])
	}
	return addresses
}

func (n Node) validateFields() error {
	if err := durable.CheckFormatVersion(n.FormatVersion, formatVersion); err != nil {
		return err
	}
	if len(n.Coordinators) == 0 {
		return errors.New("table [coordinators] is empty")
	}
	for id, address := range n.Coordinators {
		if err := validateAddress("address", address); err != nil {
			return fmt.Errorf("coordinator %d: %w", id, err)
		}
	}
	server := Server{ID: n.ID, Address: n.Address, Listen: n.Listen, Proxy: n.Proxy, LinkMbit: n.LinkMbit}
	return cmp.Or(server.validateFields(), validateMemberAddress(n.MemberAddress))
}

func resolvePath(directory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}

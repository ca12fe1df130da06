package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"

	"sparsemerge/internal/platform/durable"
)

const (
	defaultCertificateDays = 365
	maximumCertificateDays = 3650
	defaultLinkMbit        = 1000
	maximumLinkMbit        = 1_000_000
)

var dnsNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_-]*(\.[A-Za-z0-9_][A-Za-z0-9_-]*)*$`)

// Cluster is the one file that describes every node of a cluster.
type Cluster struct {
	FormatVersion int `toml:"format_version"`
	// Authority is the digest of the authority's certificate. The input of `cluster init` and files up to 0.5.0 have none.
	Authority       string `toml:"authority,omitempty"`
	CertificateDays int    `toml:"certificate_days"`
	// MemberAddress, if set, is that of a TCP load balancer in front of all coordinators. Members then use no other.
	MemberAddress string   `toml:"member_address,omitempty"`
	Coordinators  []Server `toml:"coordinator"`
	Aggregators   []Server `toml:"aggregator,omitempty"`
}

// Server is one node in a Cluster. Its fields other than Names, Replica and PreviousAddress mean the same as in Node.
type Server struct {
	ID      uint64 `toml:"id"`
	Address string `toml:"address"`
	Listen  string `toml:"listen,omitempty"`
	// Names are further DNS names and IP addresses for the node's certificate.
	Names []string `toml:"names,omitempty"`
	// Replica makes an aggregator a store of that replica. A coordinator's replica is its id, or that of the one it has replaced.
	Replica          uint64  `toml:"replica,omitzero"`
	LinkMbit         float64 `toml:"link_mbit,omitzero"`
	Join             bool    `toml:"join,omitempty"`
	DataDirectory    string  `toml:"data_directory,omitempty"`
	RuntimeDirectory string  `toml:"runtime_directory,omitempty"`
	Proxy            string  `toml:"proxy,omitempty"`
	// PreviousAddress is that of the replaced coordinator of a cluster with only one, which serves until this one votes.
	PreviousAddress string `toml:"previous_address,omitempty"`
}

// NewCluster returns a cluster with default settings and no nodes.
func NewCluster() Cluster {
	return Cluster{FormatVersion: formatVersion, CertificateDays: defaultCertificateDays}
}

// LoadCluster reads and validates a cluster file.
func LoadCluster(path string) (Cluster, error) {
	cluster := NewCluster()
	if err := ReadTOML(path, &cluster); err != nil {
		return Cluster{}, err
	}
	if err := cluster.ValidateFields(); err != nil {
		return Cluster{}, fmt.Errorf("%s: %w", path, err)
	}
	return cluster, nil
}

// ValidateFields names the first setting that is missing, out of range or repeated.
func (c Cluster) ValidateFields() error {
	if err := durable.CheckFormatVersion(c.FormatVersion, formatVersion); err != nil {
		return err
	}
	if c.CertificateDays < 1 || c.CertificateDays > maximumCertificateDays {
		return fmt.Errorf("certificate_days is %d, expected 1 to %d", c.CertificateDays, maximumCertificateDays)
	}
	if count := len(c.Coordinators); !slices.Contains([]int{1, 3, 5}, count) {
		return fmt.Errorf("the cluster has %d coordinators, expected 3 or 5 (or 1, which tolerates no failure)", count)
	}
	if err := validateMemberAddress(c.MemberAddress); err != nil {
		return err
	}
	addresses := map[string]bool{}
	if err := validateServers("coordinator", c.Coordinators, addresses); err != nil {
		return err
	}
	var replicas []uint64
	for _, server := range c.Coordinators {
		if slices.Contains(replicas, server.GetCoordinatorReplica()) {
			return fmt.Errorf("two coordinators belong to replica %d", server.GetCoordinatorReplica())
		}
		replicas = append(replicas, server.GetCoordinatorReplica())
	}
	for _, server := range c.Aggregators {
		if server.Replica != 0 && !slices.Contains(replicas, server.Replica) {
			return fmt.Errorf("replica of aggregator %d is %d, expected one of %v", server.ID, server.Replica, replicas)
		}
	}
	return validateServers("aggregator", c.Aggregators, addresses)
}

// GetCoordinatorReplica returns the number of the replica that a coordinator belongs to.
func (s Server) GetCoordinatorReplica() uint64 {
	return cmp.Or(s.Replica, s.ID)
}

// GetNode returns the configuration of one of the cluster's servers.
func (c Cluster) GetNode(server Server) Node {
	coordinators := make(map[uint64]string, len(c.Coordinators))
	for _, coordinator := range c.Coordinators {
		coordinators[coordinator.ID] = coordinator.Address
	}
	return Node{
		ID: server.ID, Address: server.Address, Listen: server.Listen, Join: server.Join, Proxy: server.Proxy, LinkMbit: server.LinkMbit,
		DataDirectory: server.DataDirectory, RuntimeDirectory: server.RuntimeDirectory, Coordinators: coordinators, MemberAddress: c.MemberAddress,
	}
}

// ListCoordinators returns the coordinators' addresses in the order of their ids.
func (c Cluster) ListCoordinators() []string {
	return c.GetNode(Server{}).ListCoordinators()
}

// ListMemberAddresses returns the addresses at which members reach the coordinators.
func (c Cluster) ListMemberAddresses() []string {
	if c.MemberAddress != "" {
		return []string{c.MemberAddress}
	}
	return c.ListCoordinators()
}

// ListOperatorAddresses returns the addresses at which the operator may find a voter.
func (c Cluster) ListOperatorAddresses() []string {
	addresses := c.ListCoordinators()
	for _, server := range c.Coordinators {
		if server.PreviousAddress != "" {
			addresses = append(addresses, server.PreviousAddress)
		}
	}
	return addresses
}

// ListHosts returns the DNS names and IP addresses of a valid server.
func (s Server) ListHosts() []string {
	host, _, _ := net.SplitHostPort(s.Address)
	return append([]string{host}, s.Names...)
}

func validateServers(role string, servers []Server, addresses map[string]bool) error {
	ids := map[uint64]bool{}
	for index, server := range servers {
		err := server.validateFields()
		switch {
		case err != nil:
			return fmt.Errorf("[[%s]] number %d: %w", role, index+1, err)
		case ids[server.ID]:
			return fmt.Errorf("two %ss have id %d", role, server.ID)
		case addresses[server.Address]:
			return fmt.Errorf("two nodes have address %q", server.Address)
		}
		ids[server.ID], addresses[server.Address] = true, true
	}
	return nil
}

func (s Server) validateFields() error {
	if s.ID == 0 {
		return errors.New("id is missing or 0, expected a positive integer")
	}
	if err := validateAddress("address", s.Address); err != nil {
		return err
	}
	if _, _, err := net.SplitHostPort(s.Listen); s.Listen != "" && err != nil {
		return fmt.Errorf("listen is %q, expected host:port or :port", s.Listen)
	}
	if proxy, err := url.Parse(s.Proxy); s.Proxy != "" && (err != nil || proxy.Host == "") {
		return fmt.Errorf("proxy is %q, expected a URL such as http://proxy.example.org:3128", s.Proxy)
	}
	if isValid := s.LinkMbit >= 0 && s.LinkMbit <= maximumLinkMbit; !isValid {
		return fmt.Errorf("link_mbit is %g, expected 0 (the default of %d) to %d", s.LinkMbit, defaultLinkMbit, maximumLinkMbit)
	}
	for _, name := range s.Names {
		if !isHost(name) {
			return fmt.Errorf("names contains %q, expected a DNS name or an IP address without a port", name)
		}
	}
	return nil
}

func validateMemberAddress(address string) error {
	if address == "" {
		return nil
	}
	return validateAddress("member_address", address)
}

func validateAddress(key, address string) error {
	host, portText, splitErr := net.SplitHostPort(address)
	if port, err := strconv.ParseUint(portText, 10, 16); splitErr != nil || err != nil || port == 0 || !isHost(host) {
		return fmt.Errorf("%s is %q, expected the host:port at which others reach the node, such as node1.example.org:7400", key, address)
	}
	return nil
}

func isHost(host string) bool {
	if address := net.ParseIP(host); address != nil {
		return !address.IsUnspecified()
	}
	return dnsNamePattern.MatchString(host)
}

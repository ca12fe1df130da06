package bench

import (
	"cmp"
	"fmt"
	"net/netip"
	"runtime"

	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/testbed/wan"
)

const (
	regionCount = 3
	// serverThreadCount is the core count of the machine that an unpinned server stands for.
	serverThreadCount = 8
	// serverPort is free on every host of an emulated network, because each has its own namespace.
	serverPort = 7443
	// Above this parameter count, the regions have no delay until version 0 is replicated, which would take minutes. Below
	// it they always have, because BBR needs 10 s to notice a longer round trip.
	undelayedSetupSize = 100_000_000
)

// NeedsEmulatedNetwork reports whether the process must call wan.EnterPrivateNamespace before StartSession.
func (o Options) NeedsEmulatedNetwork() bool {
	return o.ServerMbit > 0 || o.RegionRoundTrip > 0 || o.MemberRoundTrips.Maximum > 0 || o.MemberLoss > 0
}

// ValidateFields names the first setting that is out of range.
func (o Options) ValidateFields() error {
	if o.ServerMbit != 0 && !(o.ServerMbit >= 1 && o.ServerMbit <= 1e6) {
		return fmt.Errorf("server speed is %g Mbit/s, expected 0 or 1 to 1000000", o.ServerMbit)
	}
	if o.RegionRoundTrip < 0 || o.RegionRoundTrip > wan.MaximumRoundTrip {
		return fmt.Errorf("region round trip is %s, expected 0 to %s", o.RegionRoundTrip, wan.MaximumRoundTrip)
	}
	if o.MTU != 0 && (o.MTU < wan.DefaultMTU || o.MTU > wan.MaximumMTU) {
		return fmt.Errorf("MTU is %d, expected %d to %d", o.MTU, wan.DefaultMTU, wan.MaximumMTU)
	}
	return o.Config.ValidateFields()
}

// GetRegion returns the region of node, from 0 to 2. A store is in that of its coordinator.
func GetRegion(node *localcluster.Node) int {
	return int(cmp.Or(node.Replica, node.ID)-1) % regionCount
}

// GetHost returns the host of a node on an emulated network.
func GetHost(network *wan.Network, node *localcluster.Node) *wan.Host {
	return network.GetHost(netip.MustParseAddrPort(node.Address).Addr())
}

func (s *Session) addServerHost() (address string, err error) {
	host, err := s.options.Network.AddServer()
	return netip.AddrPortFrom(host.Address, serverPort).String(), err
}

// moveNodesToHosts makes the nodes start in their namespaces, with unlimited links.
func (s *Session) moveNodesToHosts() {
	if s.options.ParameterCount <= undelayedSetupSize {
		s.options.Network.SetRegionRoundTrip(s.options.RegionRoundTrip)
	}
	for _, node := range s.Cluster.ListNodes() {
		host := GetHost(s.options.Network, node)
		host.Region = GetRegion(node)
		if s.options.ServerCoreCount == 0 {
			node.Environment = append(node.Environment, fmt.Sprintf("GOMAXPROCS=%d", min(serverThreadCount, runtime.GOMAXPROCS(0))))
		}
		node.Binary, node.Arguments = host.WrapCommand(node.Binary, node.Arguments)
	}
}

// limitServerLinks follows the creation of the run, whose version 0 would take longer than the measured rounds.
func (s *Session) limitServerLinks() {
	s.options.Network.SetRegionRoundTrip(s.options.RegionRoundTrip)
	for _, node := range s.Cluster.ListNodes() {
		GetHost(s.options.Network, node).SetLink(wan.Link{Mbit: s.options.ServerMbit})
	}
}

package faults

import (
	"net/netip"

	"sparsemerge/internal/testbed/wan"
)

// attachEmulation applies the rules to the packets of emulation. TCP retransmits what a rule has dropped, so DropReplies
// delays the replies until the rule is removed.
func (n *Network) attachEmulation(emulation *wan.Network) {
	n.emulation = emulation
	serverNames := map[netip.AddrPort]string{}
	for address, name := range n.names {
		serverNames[netip.MustParseAddrPort(address)] = name
		n.hostNames.Store(netip.MustParseAddrPort(address).Addr(), name)
	}
	emulation.SetFilter(func(source, destination netip.AddrPort, payloadSize int) bool {
		_, isReply := serverNames[source]
		if isReply {
			source, destination = destination, source
		}
		link := Rule{Source: SimulatedMembers, Destination: serverNames[destination]}
		if name, found := n.hostNames.Load(source.Addr()); found {
			link.Source = name.(string)
		} else if source.Addr() == wan.LocalAddress { // The operator has no proxy either.
			return false
		}
		isDropped, _ := n.hasEffect(link, HoldTraffic)
		if !isDropped && isReply && payloadSize > 0 {
			isDropped, _ = n.hasEffect(link, DropReplies)
		}
		return isDropped
	})
}

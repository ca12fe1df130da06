package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
)

const (
	lowestPort  = 10000
	highestPort = 65535
	// defaultFirstEphemeralPort is that of Linux. The other systems begin at a higher port.
	defaultFirstEphemeralPort = 32768
	ephemeralRangePath        = "/proc/sys/net/ipv4/ip_local_port_range"
)

// ReserveAddress returns host with a free TCP port. Until the reservation is closed or the process ends, no other
// caller on this machine receives the port, because the reservation binds the UDP port of the same number.
func ReserveAddress(host string) (address string, reservation io.Closer, err error) {
	for _, port := range listPorts(ephemeralRangePath) {
		address = net.JoinHostPort(host, strconv.Itoa(port))
		if reservation, err = reservePort(address); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	if err != nil {
		return "", nil, fmt.Errorf("find a free port on host %q: %w", host, err)
	}
	return address, reservation, nil
}

// listPorts returns the candidate ports in random order. Those in the ephemeral range that the file at rangePath gives
// come last, because an outbound connection can take such a port while its node is stopped.
func listPorts(rangePath string) []int {
	first, last := defaultFirstEphemeralPort, highestPort
	if content, err := os.ReadFile(rangePath); err == nil {
		_, _ = fmt.Sscan(string(content), &first, &last) // The kernel writes two integers.
	}
	var ports, ephemeralPorts []int
	for _, offset := range rand.Perm(highestPort - lowestPort + 1) {
		if port := lowestPort + offset; port < first || port > last {
			ports = append(ports, port)
		} else {
			ephemeralPorts = append(ephemeralPorts, port)
		}
	}
	return append(ports, ephemeralPorts...)
}

func reservePort(address string) (io.Closer, error) {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err == nil {
		err = listener.Close()
	}
	if err != nil {
		return nil, errors.Join(err, reservation.Close())
	}
	return reservation, nil
}

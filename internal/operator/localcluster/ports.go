package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// Ports are chosen below the ephemeral range, so that no outbound connection takes the port of a stopped node.
const (
	lowestPort       = 10000
	highestPort      = 32767
	portAttemptLimit = 1000
)

// ReserveAddress returns host with a free TCP port. Until the reservation is closed or the process ends, no other
// caller on this machine receives the port, because the reservation binds the UDP port of the same number.
func ReserveAddress(host string) (address string, reservation io.Closer, err error) {
	for range portAttemptLimit {
		address = net.JoinHostPort(host, strconv.Itoa(lowestPort+rand.IntN(highestPort-lowestPort+1)))
		if reservation, err = reservePort(address); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	if err != nil {
		return "", nil, fmt.Errorf("find a free port on host %q: %w", host, err)
	}
	return address, reservation, nil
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

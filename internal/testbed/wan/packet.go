package wan

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"sync"
)

const (
	// deviceHeaderSize is that of struct virtio_net_hdr. Linux adds no options to the IP header of a TCP segment.
	deviceHeaderSize, ipHeaderSize = 10, 20
	tcpOffset                      = deviceHeaderSize + ipHeaderSize
	maximumPacketSize              = deviceHeaderSize + 1<<16
	protocolTCP, flagFIN           = 6, 1
)

// packet is a virtio_net_hdr and an IPv4 packet. With segmentation offload, it stands for up to 64 KiB of consecutive
// TCP segments, which cost one system call. The receiving kernel trusts its TCP checksum, but verifies that of the IP header.
type packet []byte

// packetPools holds buffers by the binary logarithm of their capacity.
var packetPools [18]sync.Pool

func allocatePacket(size int) *packet {
	class := bits.Len(uint(size - 1))
	buffer, _ := packetPools[class].Get().(*packet)
	if buffer == nil {
		buffer = new(make(packet, 1<<class))
	}
	*buffer = (*buffer)[:size]
	return buffer
}

func releasePacket(buffer *packet) { packetPools[bits.Len(uint(cap(*buffer)-1))].Put(buffer) }

func (p packet) isTCP() bool {
	return len(p) >= tcpOffset+20 && p[deviceHeaderSize] == 0x45 && p[deviceHeaderSize+9] == protocolTCP
}

func (p packet) getEndpoints() (source, destination netip.AddrPort) {
	addresses, ports := p[deviceHeaderSize+12:], p[tcpOffset:]
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(addresses)), binary.BigEndian.Uint16(ports)),
		netip.AddrPortFrom(netip.AddrFrom4([4]byte(addresses[4:])), binary.BigEndian.Uint16(ports[2:]))
}

func (p packet) getHeaderSize() int { return tcpOffset + 4*int(p[tcpOffset+12]>>4) }

func (p packet) getPayloadSize() int { return len(p) - p.getHeaderSize() }

// getSegmentSize returns 0 for a packet that is a single segment.
func (p packet) getSegmentSize() int { return int(binary.NativeEndian.Uint16(p[4:])) }

func (p packet) countSegments() int {
	if size := p.getSegmentSize(); size > 0 {
		return (p.getPayloadSize() + size - 1) / size
	}
	return 1
}

// copySegments returns a packet of the segments first to end-1, for releasePacket.
func (p packet) copySegments(first, end int) *packet {
	headerSize, offset, isLast := p.getHeaderSize(), first*p.getSegmentSize(), end == p.countSegments()
	payload := p[headerSize+offset:]
	if !isLast {
		payload = payload[:(end-first)*p.getSegmentSize()]
	}
	buffer := allocatePacket(headerSize + len(payload))
	part := *buffer
	copy(part[copy(part, p[:headerSize]):], payload)
	if len(part) == len(p) {
		return buffer
	}
	ip, tcp := part[deviceHeaderSize:tcpOffset], part[tcpOffset:]
	binary.BigEndian.PutUint32(tcp[4:], binary.BigEndian.Uint32(tcp[4:])+uint32(offset))
	if !isLast {
		tcp[13] &^= flagFIN
	}
	binary.BigEndian.PutUint16(ip[2:], uint16(len(part)-deviceHeaderSize))
	clear(ip[10:12])
	var sum uint32
	for position := 0; position < ipHeaderSize; position += 2 {
		sum += uint32(binary.BigEndian.Uint16(ip[position:]))
	}
	sum = sum>>16 + sum&0xffff
	binary.BigEndian.PutUint16(ip[10:], ^uint16(sum+sum>>16))
	return buffer
}

package wan

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	tickPeriod = time.Millisecond
	// A link drops a packet if its backlog exceeds both bufferTime and minimumBufferSize.
	bufferTime        = 50 * time.Millisecond
	minimumBufferSize = 64 << 10
	// ethernetOverhead is the preamble, header, checksum and gap of a frame.
	ethernetOverhead = 38
)

// bottleneck is a drop-tail queue in front of one direction of a link. It holds no packets, only the time at which it will be empty.
type bottleneck struct{ emptyTime, byteCount atomic.Int64 }

// enqueuePacket returns the time at which the link of host has transmitted content, or false if the buffer is full.
func (b *bottleneck) enqueuePacket(host *Host, content packet, arrivalTime time.Duration) (time.Duration, bool) {
	mbit, size := host.link.Load().Mbit, content.getPayloadSize()
	if host.isServer {
		size += content.countSegments() * (content.getHeaderSize() - deviceHeaderSize + ethernetOverhead)
	}
	if b.byteCount.Add(int64(size)); mbit == 0 {
		return arrivalTime, true
	}
	nanosecondsPerByte := 8000 / mbit
	for {
		emptyTime := b.emptyTime.Load()
		startTime := max(time.Duration(emptyTime), arrivalTime)
		if startTime-arrivalTime > max(bufferTime, time.Duration(minimumBufferSize*nanosecondsPerByte)) {
			return 0, false
		}
		if endTime := startTime + time.Duration(float64(size)*nanosecondsPerByte); b.emptyTime.CompareAndSwap(emptyTime, int64(endTime)) {
			return endTime, true
		}
	}
}

// transit is a packet on its way to destination. Its time is that of the arrival at the destination's link, and then of the delivery.
type transit struct {
	content     *packet
	destination *Host
	time        time.Duration
}

// deviceQueue is one queue of a TUN device. All packets between two hosts use one queue, and so stay in order.
type deviceQueue struct {
	network *Network
	file    *os.File
	wakeup  chan struct{}

	mutex sync.Mutex
	// arrivals holds packets by tick, from nextTick on.
	arrivals map[int64][]transit
	nextTick int64
}

func newDeviceQueue(network *Network, file *os.File) *deviceQueue {
	return &deviceQueue{network: network, file: file, wakeup: make(chan struct{}, 1), arrivals: map[int64][]transit{}}
}

func getTick(elapsed time.Duration) int64 { return int64(elapsed / tickPeriod) }

// readPackets passes each packet that the kernel sends through the source's link and the path, until the file is closed.
func (q *deviceQueue) readPackets() {
	n, buffer := q.network, make(packet, maximumPacketSize)
	for {
		size, err := q.file.Read(buffer)
		if err != nil {
			return
		}
		content := buffer[:size]
		if !content.isTCP() {
			continue
		}
		sourceAddress, destinationAddress := content.getEndpoints()
		source, destination := n.GetHost(sourceAddress.Addr()), n.GetHost(destinationAddress.Addr())
		if filter := n.filter.Load(); source == nil || destination == nil || filter != nil && (*filter)(sourceAddress, destinationAddress, content.getPayloadSize()) {
			continue
		}
		departureTime, isAccepted := source.egress.enqueuePacket(source, content, time.Since(n.startTime))
		if !isAccepted {
			n.overflowCount.Add(1)
			continue
		}
		sourceLink, destinationLink := source.link.Load(), destination.link.Load()
		roundTrip := sourceLink.RoundTrip + destinationLink.RoundTrip
		if source.isServer && destination.isServer && source.Region != destination.Region {
			roundTrip += time.Duration(n.regionRoundTrip.Load())
		}
		queue := destination.queues[int(source.Address.As4()[3]+destination.Address.As4()[3])%len(destination.queues)]
		for first, count := 0, content.countSegments(); first < count; {
			end := first + drawRunLength(sourceLink.Loss+destinationLink.Loss, count-first)
			if end > first {
				queue.addArrival(transit{content.copySegments(first, end), destination, departureTime + roundTrip/2})
			}
			first = end + 1 // Segment end is lost.
		}
	}
}

// drawRunLength returns the number of segments before the next lost one, at most limit.
func drawRunLength(loss float64, limit int) int {
	if loss == 0 {
		return limit
	}
	return int(min(rand.ExpFloat64()/-math.Log1p(-loss), float64(limit)))
}

func (q *deviceQueue) addArrival(arrival transit) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.arrivals) == 0 {
		select {
		case q.wakeup <- struct{}{}:
		default:
		}
	}
	tick := max(getTick(arrival.time), q.nextTick)
	q.arrivals[tick] = append(q.arrivals[tick], arrival)
}

// takeArrivals removes the packets of tick, and reports whether others remain.
func (q *deviceQueue) takeArrivals(tick int64) (arrivals []transit, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	arrivals, q.nextTick = q.arrivals[tick], tick+1
	delete(q.arrivals, tick)
	return arrivals, len(q.arrivals) > 0
}

// deliverPackets passes each arrival through the destination's link and into the kernel, until the network is closed.
func (q *deviceQueue) deliverPackets() {
	n, deliveries := q.network, map[int64][]transit{}
	for tick := int64(0); ; tick++ {
		// Waking in the middle of a tick makes the mean rounding error of a delay zero.
		time.Sleep(time.Duration(tick)*tickPeriod + tickPeriod/2 - time.Since(n.startTime))
		arrivals, hasMore := q.takeArrivals(tick)
		for _, arrival := range arrivals {
			if deliveryTime, isAccepted := arrival.destination.ingress.enqueuePacket(arrival.destination, *arrival.content, arrival.time); isAccepted {
				deliveryTick := max(getTick(deliveryTime), tick)
				deliveries[deliveryTick] = append(deliveries[deliveryTick], arrival)
			} else {
				n.overflowCount.Add(1)
			}
		}
		if due := deliveries[tick]; len(due) > 0 {
			for _, delivery := range due {
				if _, err := q.file.Write(*delivery.content); errors.Is(err, os.ErrClosed) { // Any other error is a lost packet.
					return
				}
				releasePacket(delivery.content)
			}
			delete(deliveries, tick)
			n.packetCount.Add(int64(len(due)))
			n.latenessTicks.Add(int64(len(due)) * (getTick(time.Since(n.startTime)) - tick))
		}
		if !hasMore && len(deliveries) == 0 {
			select {
			case <-q.wakeup:
			case <-n.closed:
				return
			}
		}
	}
}

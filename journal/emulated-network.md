# The emulated network

**Problem.** On loopback, the reference workload took 14.3 s between versions, and 20 to 24 s with 1 Gbit/s servers 80 ms apart.
Loopback hides replication time, and a limiter above the socket cannot show loss, congestion control or a socket buffer's limit.

## Options

| Option | Result |
| --- | --- |
| Delay and rate limits above the socket, as `--links` has | No loss and no congestion window. Kept for runs without root |
| veth pairs with netem and tbf | The development kernel has no `sch_netem`, nor `fq` for a BPF program that sets departure times. Small virtual machines' kernels often lack both |
| Named namespaces (`ip netns add`) | They outlive a killed benchmark, and need unique names |
| **Anonymous namespaces with TUN devices, and forwarding in the benchmark** | Chosen. Faults change a link by storing a pointer, and the kernel removes everything with the process |

The benchmark executes itself again in a new namespace, so members, the operator's client and the checker need no special dialer beyond a source
address, and the machine's own network is never touched. A member's link is keyed by that address.

With segmentation offload, one read returns up to 64 KiB of segments. Loss is still drawn for each 1,448-byte segment, and the packet is split around
the lost ones. Dropping whole packets would have given a fast flow a fortieth of the loss events, each forty times as long.

A link is a time at which its buffer will be empty. The receiver's link is evaluated when a packet arrives, not when it is sent: otherwise a packet from
150 ms away would hold up those from the same rack. Packets move in ticks of 1 ms.

## Known transfers

`go test ./internal/testbed/wan -bench . -benchtime 1x`, on 4 cores of a machine with a load of 15 to 40, with BBR. Each transfer is 10 s of its link, slow start included.

| Link | Connections | Mbit/s | Shortest round trip, ms | Retransmitted |
| --- | --- | --- | --- | --- |
| 5 Mbit/s, 150 ms, 0.5% | 1 | 4.6 | 151.1 | 6.0%, with the overflows of BBR's start |
| 50 Mbit/s, 50 ms, 0.5% | 1 | 46.8 | 50.3 | 0.97% |
| 500 Mbit/s, 100 ms, 0.5% | 1 | 101 | 99.7 | 0.50% |
| 1 Gbit/s (941 of payload), 80 ms | 1 | 253 | 80.0 | 0 |
| The same | 4 | 818 | 79.7 | 0 |

**A wrong guess** was that one connection fills such a link. Linux's default send buffer of 4 MB allows at most 400 Mbit/s at 80 ms, and a lost segment
holds the buffer for a second round trip. So bulk transfers between regions need several connections, and a member gets about 100 Mbit/s from one.

## Limits

- CUBIC was not measured: the kernel's default is BBR, and it refuses CUBIC as the default of a namespace.
- The forwarder's system calls run the receiver's TCP code, so `server_cpu_seconds_per_update` lacks that part, as it does on loopback.
- A link is one FIFO queue. A real host's `fq_codel` would let heartbeats pass bulk data, so a saturated link is harsher here.
- On a machine with a load of 130, reference rounds took 47 to 73 s. The report therefore has the busy cores and the packets' lateness.

# Lossy and saturated links

**Problem.** With 0.5% loss and round trips of 150 to 300 ms, rounds of 9.3 s took 11 to 44 s under CUBIC, and 9.4 s with BBR on both ends.

**Roofline.** A loss-based sender gets about `1.22 * MSS / (RTT * sqrt(loss))`: 2.0 Mbit/s at 100 ms and 0.67 at 300 ms, whatever its link.
Any sender gets at most its buffer per round trip: the default `tcp_wmem` of 4 MiB allows 420 Mbit/s at 80 ms, and retransmissions and the kernel's overhead lower that.

## Congestion control and connection count

Real TCP on the [emulated network](emulated-network.md), on a busy machine. Each cell is the range of three transfers in seconds, each after 3 s of idleness
on connections that have carried one before. The kernel did not list CUBIC as allowed, so Reno stands in for it; at these loss rates CUBIC behaves like Reno.

| Path and size | Link time | BBR | BBR, 4 connections | Reno | Reno, 4 | Reno, 8 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 Gbit/s, 80 ms, no loss, 32 MiB | 0.27 | 1.03 to 1.04 | 0.33 to 0.48 | 1.55 to 1.56 | 0.85 to 0.87 | 0.78 to 0.79 |
| 5 Mbit/s, 300 ms, 0.5%, 1.3 MB | 2.1 | 2.3 to 3.5 | 2.3 to 2.5 | 13 to 18 | 5.3 to 10 | 3.5 to 5.1 |
| 50 Mbit/s, 100 ms, 0.5%, 16 MB | 2.6 | 2.7 to 3.3 | 3.5 to 4.1 | 70 to 75 | 19 to 24 | 9.1 to 12 |
| 50 Mbit/s, 300 ms, 0.5%, 4 MB | 0.64 | 1.3 to 1.6 | 1.1 to 1.4 | 42 to 54 | 14 to 19 | 9.7 to 11 |

- **Members use one BBR connection.** Eight loss-based connections are 3 to 7 times faster than one, but still 1.5 to 8 times slower than BBR. They would multiply the servers'
  descriptors and handshakes, which [limit a server first](overload.md), so they were not built. The manual says how to allow BBR.
- **Servers stripe large transfers,** because the send buffer limits one connection.
- **No buffer size is set.** `SO_SNDBUF` disables the kernel's tuning, and is capped by `wmem_max`, usually 208 KiB.
- **Slow start after idle** cannot be turned off per socket. Reno paid it in every transfer (1.55 s each); BBR only in a connection's first (1.84 s, then 1.04). So connections are reused.
- **TLS and HTTP buffers stay.** Large writes bypass the 4 KiB buffers of `net/http`, and records of 16 KiB are 7,600 system calls per second at 1 Gbit/s (calculated).
- **`TCP_NOTSENT_LOWAT` of 128 KiB** makes a write measure progress. It cost 10% on one connection between servers (1.04 against 0.93 s); on the members' paths the ranges overlap.

## BBR on a saturated link

BBR alone collapsed under overload. `bench --fault-kinds overload` limits every server's link to a third of its traffic, so the ideal is 0.33 of the healthy saved bytes per second.
The workload was 40 members, 4M parameters and `--stores 1`, with one run per row on a busy machine. The coordinators retransmitted 25 to 30% of their segments.
Raft's streams were silent for seconds, members timed out and resent, and uploads moved from the stores to the coordinators.

| Build | Saved over healthy | Rounds, s (healthy: 2.4 to 3) | Uploads not saved |
| --- | --- | --- | --- |
| BBR | 0.12 | 9 to 50 | 62% |
| Also linear retransmission timeouts for thin streams, and a maximum RTO of 1 s | an availability violation | one of 22, then none for 98 | 70% |
| Also [adaptive client timeouts](overload.md) | unfinished after 240 s | | |
| Also each lossy connection paced at its delivery rate | 0.11 | 16 to 36 | 35% |
| Reno everywhere, without adaptive timeouts | 0.26 | 13 to 17 | 36% |
| **Adaptive timeouts, and Reno on a server while most of its connections lose over 8%** | 0.26 | 9 to 15 | 33% |

**The goal of 0.30 is missed, and 0.26 overstates the result.** In all these runs, oversized [samples](slow-servers.md) inflated the healthy traffic, and so the limit. With that corrected, the last design
saved 0.14, in rounds of 15 to 22 s, with no change of the leader. With 100 members and 10M parameters on an idle machine it saved 0.19. Members still upload with BBR, and nothing limits
the number of flows to what the link carries; neither was tried further.

The wrong guess was that retransmission backoff was the problem; it was the loss. Pacing failed probably because most flows end before they yield a sample.
A member never falls back: BBR's start overshoots its small buffer, and Reno would then cost it the factors above. The maximum RTO was dropped, because it also shortens the time after which TCP gives up.

**The fallback to Reno was removed.** BBR's start overflows a member's own small buffer, which looked like congestion on every server of a healthy reference run.
One run each, with and without it: a median download of 2.9 and 1.2 s, and 2.0 and 1.2 s from the close to the version, because Reno restarts after idleness. With 60 members and 400M parameters, rounds took 10.0 and 8.4 s.

**A second attempt** counted only the connections between servers, and required 10% loss on six of eight. With 200 members, 20M parameters and saturated links of 80 Mbit/s, mean rounds took 15.7, 14.9 and 13.1 s with it,
and 14.5, 12.9 and 12.4 s without. It also fired in all three healthy runs at 500 Mbit/s, so it was dropped. Only links of about 3 Mbit/s did better with the original fallback.

## Resumed uploads

A stored prefix would need a quota, an expiry and a second write in each handler. Instead the handler keeps running, and the next request's body is spliced into its reader.
Heartbeats carry the received offset, so resumption needs no query and repeats at most 0.6 s of data. Both sides wait for twice the upload's duration, so an abandoned upload is freed in 5 s
and a long one survives minutes. An upload does not survive a restart of its server, or a break that the server notices after the last byte.

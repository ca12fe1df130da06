# Overload

**Problem.** With 10,000 members on nine cores, a cluster had no leader for 54 s, and one leader exhausted 20,000 descriptors. Saturated links are in [lossy-links.md](lossy-links.md).

**Roofline.** A handshake costs a server about 0.7 ms and a heartbeat 40 µs (from profiles). 10,000 members with two connections need 14 core-seconds once.
With a heartbeat every 0.6 s on both connections, they need 1.3 cores all the time.

## Steps

3,000 members with 200,000 parameters, on loopback. Three coordinators and an aggregator shared **one core**, and the members three, on a busy machine.
Each row adds to the previous one and ran once, for 90 to 150 s. Payloads moved to the stores between the first two rows.

| Build | Terms with a leader | Most descriptors | Versions | What the profile showed |
| --- | --- | --- | --- | --- |
| A [permit per core for handshakes](handshake-limit.md) | 5 | 15,308 | 1, of 188 updates, after 3 minutes | |
| Member work yields with `Gosched`; reads share batches; a connection limit | 1 | 13,454 | 0 | Half of the CPU time in handshakes |
| Newest handshake first; a client does not cancel its handshakes | 3 | 7,039 | 0 | 28% in heartbeats; two copy connections per upload |
| Adaptive heartbeats; 128 replicating uploads at most | 5 | 8,224 | 0 | Heartbeats 7%, but a peer's request took over 3 s |
| Yielding to the network poller | 1 | 4,363 | 1, of 1,800 updates, after 77 s | The members' process was starved |

**The wrong guess was `Gosched`.** It keeps the run queue non-empty, and Go then polls the network only every 10 ms, for 128 events. So Raft's sockets had the *lowest* priority.
The queue now waits for a byte on a pipe between its batches, which arrives only once a core is idle and all earlier network events are delivered.

With 10,000 members and the servers on four shared cores, that build kept its term but published nothing in 170 s. Garbage collection took 31% of the CPU time, and its assists parked
goroutines of any priority. Each barrier timeout sent thousands of members to the other replicas. With headroom in proportion to the scanned bytes, assists fell from 20% to 4%.
With that and longer barriers on a crowded replica, two rounds saved about 6,000 updates each, 76 s apart.

The next run kept its term and published three versions, but an upload had no reply for two minutes. 9,231 waiting handshakes, mostly abandoned, had filled the connection limit and displaced
established connections, so their number is now bounded. That was not measured with 10,000 members. With 3,000 members on the one core, the final build published a full round every 27 to 33 s,
but went through 4 terms in 130 s.

## Choices

- **No second port.** Nodes announce an ALPN value, which only selects the handshake's queue. A port would also bypass the accept queue, but changes every deployment.
- **Waiting instead of refusing.** A held request costs one heartbeat, a refused one a retry and perhaps a handshake. Only a lack of descriptors and the limit per member answer with a retry time.
- **Timeouts follow silences that ended.** An outage gives no sample, so it does not delay the next failover.
- **No TLS resumption.** It keeps the key exchange, which was about 45% of a handshake.

A process that is stopped for seconds at a time still loses its leadership, as `TestStarvedClusterKeepsItsLeader` shows: a follower cannot tell that from a crash within the failover time.

## Space for the log, and leases

A ballast file that is deleted on `ENOSPC` would lose its space to any other writer. So the log preallocates its own blocks, and appends a snapshot when there is no room for a new file. The format is unchanged.

A lease used to end when each of its blobs had been downloaded, on one replica. The operator now renews one lease on every replica and ends it, which needs no accounting and survives the loss of a coordinator.

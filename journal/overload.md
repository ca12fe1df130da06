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

## The election timeout

A follower cannot tell one long silence from a crash, but it can tell that silences keep ending. The timeout is three times the second longest silence of the last 15 s that most peers have ended, from 1 to 5 s.
The streams' timeouts and the retries of a campaign follow it. In the simulation, bursts that grow to 3 s keep the leader; sudden ones cost elections, and the next leader then lasts.

| Option | Result |
| --- | --- |
| An isolated leader keeps its role, and followers ignore old pre-votes | not built: three rules, and requests would still fail in every silence |
| The longest silence of any peer | not built: each restart would delay the next failover |
| Only the election timeout follows, not the retries | no leader after a minute of bursts, because each candidate gave up before its votes arrived |

**The cost:** faults in quick succession can lengthen it too. In the soak, a cut-off leader then paused the rounds for 3.7 s and a paused one for 2.6 s, against 1.1 s each alone. The lease stays at 3 s, because it bounds a revocation.

## Where the bytes go on saturated links

With every link at a third of the traffic (60 members, 4M parameters), the first round took 79 s in place of 18, and the term rose from 3 to 16. Each protection added load:

1. Merge sessions were late one after the other, so the leader read every slice itself. Its Raft streams stalled, and each new leader started again. Now at most a third of the sessions are replaced for being slow,
   the timeouts follow the other sessions' ended silences, and the screening waits a minute before it moves to the leader.
2. Every round called all substitutes, because a member's reported lead time is a median of five uploads and takes five rounds to follow. The timeout now [follows the quorum's arrival](selected-uploaders.md#a-late-quorum).
3. The leader has the most to send, so it looked slow and transferred its role. The successor's extra timeout now counts as part of its link's time.
   With `--stores 1` and the workload of the last table, mean rounds were 20.0, 22.7 and 21.1 s before, and 16.6, 14.6 and 22.5 s after; each run had only one or two such rounds.

The first two with the election timeout, not measured apart: `--fault-kinds overload` with 100 members, 10M parameters, `--stores 2` and healthy rounds of 3 s, three alternating runs on 32 shared cores, both with the fallback to Reno.

| | Rounds under the fault, s | Reassigned sessions | Screenings by the leader |
| --- | --- | --- | --- |
| Before | 15, 22; 13, 21, 19; 15, 19, 23 | 12, 33, 40 | 1, 3, 3 |
| After | 17, 22, 24; 14, 17, 18, 15; 15, 16, 17, 18 | 3, 1, 4 | 0 |

The link allows 9 s. **A wrong guess** was that the rest is waste. With 200 members, 20M parameters and links of 80 Mbit/s, only 11% of the uploads are not saved. A round's phases use different links in turn:
the stores' ingress, the leader's for the sums, its egress for the delta, and the stores' for the previews. A lighter load does not shorten them:

| Mean round, s; three runs, the first two on a contended host | Planned at 3 s | Planned at 9 s | The busiest link allows |
| --- | --- | --- | --- |
| `--stores 2` | 14.5, 12.9, 12.4 | 13.9, 13.9, 14.2 | 6.7 |
| `--stores 1`, whose coordinators store payloads | 19.8, 19.9, 19.7 | 18.5, 16.9, 15.2 | 9.3 |

The last build took 12.0, 12.3 and 12.8 s with `--stores 2`, and 15.0, 14.0 and 14.3 s with rounds planned at 11 s. So a limit on the concurrent uploads was not built: it could gain little with two stores per replica. With links of 3 Mbit/s, whose queue of 64 KiB makes a handshake take over a second, the cluster still
loses its leader repeatedly, and rounds take 36 s or more in place of 12.

## Space for the log, and leases

A ballast file that is deleted on `ENOSPC` would lose its space to any other writer. So the log preallocates its own blocks, and appends a snapshot when there is no room for a new file. The format is unchanged.

A lease used to end when each of its blobs had been downloaded, on one replica. The operator now renews one lease on every replica and ends it, which needs no accounting and survives the loss of a coordinator.

## Why saturated links save half of their capacity

200 members, 20M parameters and servers of 80 Mbit/s, which carry 9.5 MB/s. Rounds are planned at 3 s (`--links 5-50`) or 9 s (`--links 1.6-16`), and save 92 MB. Four such clusters shared 32 cores; the last build ran three times.

| | `--stores 2` | `--stores 1` |
| --- | --- | --- |
| Saved MB/s, planned at 3 s | 7.7, 6.7, 7.3 | 4.7, 5.3, 5.0 |
| Planned at 9 s | 7.5, 7.3, 5.8 | 5.5, 4.6, 3.8 |
| The first over the best of the second | 1.02, 0.90, 0.98 | 0.87, 0.97, 0.91 |
| `2447142d`, one run each | 7.6 and 7.3 | 4.3 and 4.9 |
| The busiest server offers to its link, MB a round, planned at 3 s | 109 to 118 | 164 to 179, a coordinator; with version 0 |
| Packets dropped by full queues | 17 to 18% | 18% |
| Uploaded bytes not saved | 14 to 31% | 38 to 49% |
| From the close to the version, s | 2.4 to 3.8 | 5.1 to 6.5 |

**The earlier explanation, that the phases use the links in turn, is the smaller part.** With two stores the busiest one offers its link about as much as that can carry in the round's 12.5 s, of which the work needs 64 MB.
The rest is retransmitted, hedged or stale: dozens of BBR flows overrun a queue of 50 ms. The lighter load has the same bursts and losses, so it is no true peak, and the ratio is mostly noise.

With one store, the coordinators' links carry payloads too. In traces at half that size, followers then missed their read barriers and refused their members, who uploaded again;
a keyframe kept one follower's log waiting for 21 s; and a third of the reads of slices were hedges that lost.

| Option | Result |
| --- | --- |
| Spread the members' targets over 6 s of a round of 7 | One run on a busy machine: 1.25 MB/s against 1.6 to 1.9, with 52% not saved. Dropped |
| Pace each server's transfers below its link, so that no queue overflows | Not built. It needs the true speed, and a limit on what others send to it |

With 100 members, 4M parameters, one store and links of 16 Mbit/s, the cluster collapsed: a round of 84 s with 88% not saved, and in another run an upload without a reply for two minutes. The simulated members
then repeated uploads without first asking for a view, unlike agents. They now ask; that case was not repeated.

**What the [faster failover](slow-servers.md#the-timeline-of-the-long-round) costs here.** `fc08e343` against its parent, alternating, twelve runs each with `--stores 2` planned at 3 s: 6.7 to 7.7 MB/s against 7.1 to 7.7,
with medians of 7.3 and 7.5. The share that is not saved **rose** from a median of 8% (7 to 24) to 17% (12 to 28), also in runs in which no store was dropped.
The cause is not isolated. On a later commit and a contended host, builds without the early call of substitutes, and without the stores' departure from a late coordinator, each had 10 to 12% in three runs; a fourth exceeded its 150 s.
There was no control run.

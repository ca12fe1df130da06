# Benchmarks on a wide-area network

All runs: 32 otherwise idle vCPUs, data in memory, servers of 1 Gbit/s in three regions 80 ms apart, members 50 to 150 ms away with 0.5% loss, BBR.
The host was contended in some (up to 4 vCPUs waiting on average). Each row is one run; there was no time for three alternating ones.

## Rooflines

A link of 1 Gbit/s carries 118 MB/s. A round saves S bytes, and every member downloads P. Stores send 2 S of copies, about 0.7 S of slices to each other, and the previews.

| Workload | S | P | Slowest member, in turn | Stores' links | CPU of all servers at 0.026 s per 1.6 MB |
| --- | --- | --- | --- | --- | --- |
| `reference`, 3 stores | 0.38 GB | 1.4 MB | 4.8 s | 4.5 s | 6 s |
| `reference`, 6 stores | | | 4.8 s | 2.3 s | 6 s |
| `large` or `many`, 27 stores | 3.8 GB | 14 or 1.4 MB | 4.8 s | 5.0 s | 62 s |
| `huge`, 9 stores | 2.4 GB | 35 MB | 12 s | 9.4 s | 39 s |

## The reference workload

| Code | Servers beside 3 coordinators | Between versions, s | Not saved | CPU s per update | Busiest server, MB in and out | Busy cores |
| --- | --- | --- | --- | --- | --- | --- |
| Before stores, previews and selected uploaders | 4 aggregators | 26.8 | 44% | 0.20 | 697, 1,518 (the leader) | 10 |
| With all three; previews of 2.1 MB | 3 stores, 1 aggregator | 7.6; 8.5 | 32%; 39% | 0.24; 0.21 | 659, 868 | 17; 16 |
| No substitutes while updates still arrive; previews of 1.4 MB | the same | 8.7 | 10% | 0.21 | 534, 514 | 16 |
| The same | 6 stores | 6.1 | 8% | 0.20 | 290, 310 | 14 |

- **Three stores are the limit of seven machines.** They carry 500 MB each way while the coordinators carry 20 to 50. Uploads end together, so the wait for a receipt is 2.5 s, against 0.9 s with six.
- **A wrong guess** was that a tenth of the members, parameters and member links predicts the full size. That run gave 6.5 s and 7% unsaved, because its servers' links were idle. Scale those too.
- The CPU time is that of 0.5.0 on this network, and 3.4 times that of loopback, where updates were a third smaller and packets 64 KB. A store's profile has 47% in decoding: validation 17, merging 18 and screening 12.
- Forwarding costs 22 CPU seconds per GB to slow members on a busy machine, because BBR sends two segments at a time. Delivering every 8 ms and joining segments saved 22% but moved the shortest round trip by 5 ms, and was
  dropped. Packets of 9,000 bytes save 65%.

## Ten times the load

At full size, `large` and `many` saturated the 32 vCPUs and then collapsed: rounds of 39 to 80 s with 860 to 1,400 reassigned partitions and 7 to 9 elections, and for `many` no version in 110 s.
At the measured 0.2 s per 1.6 MB they need 500 CPU seconds a round, so **one such machine cannot run them at 10 s**, whatever the generator costs. A first try at `many` also exhausted 20,000 descriptors: every
silent request opened connections to other replicas, and half of the coordinators' time went to handshakes.

With a tenth of the parameters and of the links, before the fixes of reassignment and leadership transfer, `large` had rounds of 13, 25, 24 and 10 s, and `many` (with full server links) of 31, 23, 14 and 10 s.
After them:

| Run | Between versions, s | From the close to the version, s | Reassigned; leader changes | Busy cores |
| --- | --- | --- | --- | --- |
| `large` at a tenth, servers of 100 Mbit/s | 14.0 | 5.5 | 24; 1 | 14 |
| `many` at a tenth, servers of 1 Gbit/s | 13.9 | 7.4 | 25; at least 3 | 26 |

In the first, each coordinator sends 62 to 73 MB a round, which is half of its link and as much as a store; where those bytes go was not determined. In the second the merge takes 6 to 8 s with a tenth
of the bytes, so its cost is per update and not per byte. [Separate machines](separate-machines.md) ran the full sizes.

`huge` with 9 stores had three versions checked, with 11 GB in a coordinator, 1.2 GB in a store and 39 GB in the generator. It was then killed, probably for the machine's memory, which also held all data. The generator
now collects garbage at 25% growth; that was not measured. Scaling with twice the stores was not obtained: 12 stores of 25 Mbit/s saved 2.0 MB/s, and the run with 6 exceeded its time limit.

## After the coordinators' share, batched slices and the removal of Reno

| Reference on 7 machines, each on top of the one above | Between versions, s | From the close to the version, s | Not saved |
| --- | --- | --- | --- |
| Before | 7.4, 8.7, 8.8 | 1.8, 2.4, 2.5 | 11, 11, 18% |
| [Coordinators beside a single store](stores.md#a-coordinator-beside-a-single-store), alternating with the row above | 6.4, 6.5, 6.2 | 2.0, 1.8, 2.2 | 15, 6, 7% |
| [No fallback to Reno](lossy-links.md#bbr-on-a-saturated-link) | 5.8 | 1.2 | 7% |
| Caches that keep their heartbeats, and the changes for [overload](overload.md) | 4.9, 5.5, 4.8 | 0.7, 0.9, 0.6 | 5, 6, 6% |

The clue to Reno was a commit of exactly 0.70 s in round after round, which is eight round trips of slow start.

| Other runs | Result |
| --- | --- |
| Loopback, `--server-cores 4`, 0.5.0 and this code alternately | 14.0, 14.3, 14.0 s against 4.1, 4.0, 4.0 s. CPU seconds per update **rose** from 0.074, 0.058, 0.057 to 0.120, 0.120, 0.118; 0.5.0 saved only 60% of those updates. The rest of the rise was not attributed |
| `many` at a tenth, 27 stores, packets of 9,000 bytes | 5.8 s, and a merge of 0.2 to 0.3 s from round 3 on; it was 13.9 s and 6 to 8 s. The changes were not measured apart |
| 60 x 400M, 6 stores, packets of 9,000 bytes | With Reno 10.0 s, without 8.4 s, and 7.5 s with the later changes; 4.0, 2.8 and 2.8 s from the close to the version |
| `huge`, 9 stores, packets of 9,000 bytes, data on a disk | 24.2 s, 11.6 GB in the leader and 26 GB in the generator, no violation; several changes of the leader. The earlier run had kept its data in memory |
| 400 x 10M with servers of 60 Mbit/s: 9 and 21 stores | 12.0 and 6.7 s; 7.5 and 13.5 MB/s |

**Real agents gave no clean result.** With four, versions came every 5.8 s, but the final wait for their tasks restarted the simulated members, which then sent second updates: 46 violations of the generator's own making, since fixed.
In two later runs with four and eight, versions came about every 6 s, but that wait had not ended after 100 and 55 s, and one logged a member that was not saved in rounds 7 to 18. It began with the restart, which interrupts downloads. The cause was not found.

## Real agents on the slowest link

The reference with `--agents 4`, each at 5 Mbit/s and 150 ms, on a quiet machine with 32 vCPUs. The variant, which ran alternately, removed the agents' link limit for the final wait.

| Three runs each | Between versions, s | Violations | Versions checked after version 7 | Agents' updates saved |
| --- | --- | --- | --- | --- |
| Unchanged | 5.9, 6.4, 6.2 | 0 | 2, 2, 3 | **0 of 85** |
| No link limit in the final wait | 5.9, 5.9, 5.8 | 0 | 2, 2, 2 | 7 of 87, all after round 7 |

Neither the long wait nor the inclusion violation recurred, so their cause is unproven. The variant shortened nothing measurably, and was dropped. The agents' logs show:

- It is no catch-up: they downloaded each version's preview of 1.4 MB. That took 2.5 to 10 s from version 2 on, where the link needs 2.2 s.
- Each submitted a delta in only 2 to 5 rounds, and one in none between rounds 1 and 10. The final wait needs a task of every agent, so such a gap probably explains the long waits.
- **Every update at 5 Mbit/s returned to the residual.** The agents warned that their updates arrive too late, and advised a `slowest_link_mbit` of 0.9 to 3.2, where the run had 5.

The checker applies inclusion only to simulated members, so zero violations say nothing about the agents, and the simulated members' results at 5 Mbit/s are not confirmed for real ones.
Not determined: whether the agent or the benchmark's synthetic trainer is late, whether a longer run recovers, and whether an earlier commit saved them. No test covers this yet.

**The agent's socket options were a fault, but not the cause.** The agent dialled without package `tcp`, so unlike the simulated members it had the system's congestion control. That is fixed.
The benchmark's machine has BBR as its default, so it cannot show the gain. Three alternating runs with `--rounds 14`:

| | Between versions, s | Agents' updates saved |
| --- | --- | --- |
| Before | 5.5, 5.8, and one run stopped after 150 s in its final checks | 6 of 53, 9 of 58, 7 of 51 |
| With the options | 6.2, 5.7, 5.8 | 5 of 49, 3 of 53, 7 of 52 |

The pipelined agents were first saved in rounds 10 to 15, and then in up to every second round; the blocking ones at most once. A preview took them 2.3 to 8 s, mostly 3, and late rounds lasted 4 to 6 s.
An upload of 1.6 MB needs at least 2.6 s more. Their first updates had nearly the full size, because `PlanByteLimit` follows a median of five uploads. The round's length probably leaves no slack for the protocol's overhead and the round trips, but that is not isolated.

The causes were [found later](slowest-link.md).

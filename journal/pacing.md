# Pacing

**Problem.** Without stores, 400 x 40M left 15 to 40% of the uploaded bytes unsaved and lost its leader without a fault. At a third of the links, rounds took 28 s or more.
Nothing bounded the bulk flows, so heartbeats and read barriers were lost in full queues, and members uploaded again. Longer timeouts had not helped.

**Roofline.** A round saves S = 380 MB. Each of N coordinators receives all of it, and sends (N - 1) / N of it as copies and 1 / N as slices. That is 3.2 s at 1 Gbit/s in both directions, for any N.
The screening's slices add an eighth to the slices. Publication and the first upload follow each other, and take about 1.3 s in which the links are nearly idle.

## The design

| Part | Where | Why there |
| --- | --- | --- |
| All that a server sends shares 0.9 of its link, and small writes do not wait | `tcp.Pacer`, under TLS | No route can forget it |
| Uploads start at 0.85 of the link, divided by the replicas | `store.turnQueue`, `Directory.GetIntake` | Copies and slices follow from uploads, so this bounds what every store receives |
| A member sends an eighth, and the rest when the server reads on | `client.uploadHold`, `httpserver` | It makes the turn effective, and lets the server answer without the body |
| The round's length, spread and timeout follow the same rate | `policy` | Waiting for a turn is not lateness |

Considered and not built:

- **Reading slowly.** A reused connection's receive window holds a whole update, so the sender would not notice. A fixed receive buffer would limit distant members.
- **A limit on concurrent uploads.** Members' links differ tenfold, so no count gives a rate, and slow members would hold the slots.
- **`Expect: 100-continue`.** It costs the slowest members a round trip, and the server needs the update's header to decide. An eighth lasts 0.3 s on the slowest link.
- **Measuring the link.** Probing for the limit causes the losses that pacing prevents.
- **Copies to a majority only** would save a third of the bytes, but a replica would no longer have every payload.

**The default.** 1000 is far too low for some machines. It therefore paces only coordinators, whose consensus needs it, and not on loopback. Layouts with stores keep their speed until `link_mbit` is set.
The older protections against [overload](overload.md) stay, because a link can be slower than its setting.

**An announced digest** can only select a saved or [pending](bug-pending-update-replayed-without-body.md) update, whose digest the log has. Any other answer waits for the body.
A store reuses a file only if it starts with the header that the member has signed.

## Full size

`bench --links 5-50 --step-seconds 1 --mtu 9000` with the usual round trips and loss, on 32 quiet vCPUs, data in memory. Old and new alternated, three runs each; both link speeds ran at the same time.

| Three coordinators | Median round, s | Unsaved | Leader changes | Dropped packets |
| --- | --- | --- | --- | --- |
| 1 Gbit/s, before | 7.5, 6.6, 6.8 | 28, 15, 27% | 1, 0, 1 | 10% |
| After | 6.1, 6.1, 6.1 | 5, 6, 9% | 0 | 1.4% |
| 333 Mbit/s, before | 39, 28, 32; only two versions in 115 s | | 3, 5, 5 | |
| After | 14.8, 14.6, 14.7 | 5, 5, 5% | 0 | 1.4% |

| Five coordinators, 1 Gbit/s | Median round, s | Unsaved | Leader changes |
| --- | --- | --- | --- |
| Before | eight rounds did not end in 100 s | | 1, 2, 1 |
| After | 6.7, 6.7, 6.7 | 6, 8, 7% | 0 |

Five coordinators miss twice the links' time by 0.3 s. With three times the load they took 16.3 s and left 11% unsaved at half the size, and 16.1 s and 5% at a fifth (one run each).

| Seconds since the previous version: half; 90%; last | 1 Gbit/s | 333 Mbit/s |
| --- | --- | --- |
| The download ends | 1.2; 1.8; 2.9 | 3.7; 4.0; 4.9 |
| The upload ends | 2.8; 4.3; 5.2 | 4.8; 9.5; 12.1 |
| The receipt arrives | 3.3; 4.6; 5.4 | 7.8; 12.0; 13.3 |
| Close; publication | 5.4; 6.1 | 13.3; 14.8 |
| The links need | 3.2 | 9.6 |

**What stands in the way.** The 15% of reserve, the 5% of spare uploads, and the members' random choice of a coordinator, which gives one of them about 8% more (calculated). The rest is the idle time above.
Overlapping two rounds' uploads would remove that, but changes the protocol.

## Each change by itself

400 x 8M with links of 1 to 10 Mbit/s, three coordinators, five cores, five rounds. Each row lacks one change, and ran once unless it has more figures. The screening's sample does not shrink with the adapter, so it weighs five times as much here.

| Servers of 100 Mbit/s, twice the load | Median round, s | Unsaved | Leader changes | Retried requests |
| --- | --- | --- | --- | --- |
| All changes | 11.8 | 9% | 0 | 9 |
| Without the pacer | 12.0, and one of 21 | 21% | 0 | 2,679 |
| Without turns | 23.4 | 51% | 5 | 17,689 |
| Without the held body and the digest | 16.5 | 45% | 1 | 4,902 |
| Without the plan | 11.3 | 5% | 0 | 19 |
| Slices from the nearest coordinator | 10.7 | 5% | 0 | 21 |
| No change | 27.1 | 74% | 6 | 41,604 |

| Servers of 67 Mbit/s, three times the load | Median round, s | Unsaved | Leader changes | Share of time training |
| --- | --- | --- | --- | --- |
| All changes | 16.3 | 5% | 0 | 1.00 |
| Without the plan | 17.2, and one of 30 | 13% | 1 | 0.61 |
| Coordinators serve a third of the downloads | 18.4 | 10% | 0 | 1.00 |

The first three changes need each other. The plan matters only at the higher load.
**A wrong guess** was that aggregators should read equal shares from all coordinators, which the first row includes. It gained nothing, probably because hedged reads already leave a full link, and was removed.

**The leader's samples** first waited in its own pacer, so a busy leader seemed to have a slow link. With 200 x 16M at 100 Mbit/s, three runs of 12 rounds had 0, 1 and 1 changes of the leader; with priority for the samples, none.

With three times the load, each cache is slower than `slowest_link_mbit`, so about 200 downloads a round move to another cache once. They resume at their offsets.

## With stores

| `--stores 2`, 200 x 20M, saturated links of 80 Mbit/s; three runs, old and new at the same time | Before | After |
| --- | --- | --- |
| Median round, s | 12.9, 13.1, 11.6 | 12.6, 12.1, 12.0 |
| Unsaved | 27, 35, 27% | 10, 7, 8% |
| Dropped packets | 19 to 20% | 4% |
| Share of time training | 0.46 to 0.56 | 1.00 |

With `--stores 1` at full size and 1 Gbit/s, alternating runs had rounds of 5.1, 5.4 and 4.8 s before, and 5.0, 4.7 and 4.8 s after, with 5 to 6% unsaved in all.

## Two faults of the first version

An independent model that tested the servers found both.

- **Small writes never waited,** so one member's pipelined small responses put the pacer into unbounded debt, and no version came for 39 s. They now wait once they add up to a large one, also across a member's [connections](bug-new-connections-bypass-pacer.md).
- **An announced digest also selected a stale receipt.** A member could name a merged update, and `verify` then blamed an honest cluster. A late update is now received in full, in a turn without the time for copies.

**All figures above precede both fixes.** The second costs time after round 1, in which all members upload. One run each at a fifth of the size, on three or four cores:

| | Rounds from 2 on, s | Unsaved | Leader changes |
| --- | --- | --- | --- |
| Three coordinators | 9.6, 7.9, 6.8, 6.2, 7.3, 5.9, 6.0 | 5% | 0 |
| Five, three times the load | 30, 24, 18 | 4% | 0 |

On `04adc2ad`, full size at 333 Mbit/s, three alternating runs of five rounds had medians of 15.6, 15.5 and 14.7 s without an election. Release 0.6.0 had 42, 40 and 40 s, with 8 or 9 elections.

Simulated members complete a late upload; agents end it with the round's publication.

## The cost of the later bounds

The log's priority, its bound and the members' joint bound changed nothing measurable at 1 Gbit/s. Three alternating runs on one 32-core machine, without stores, of
`bench --members 400 --parameters 40000000 --rounds 8 --links 5-50 --step-seconds 1 --server-mbit 1000 --mtu 9000`; the first pair shared its host:

| Commit | Median round | Unsaved bytes |
| --- | --- | --- |
| `8688f3aa` | 7.3, 5.8, 5.4 s | 5.1 to 5.4% |
| `937fbb97` | 6.7, 5.6, 5.8 s | 4.9 to 5.5% |

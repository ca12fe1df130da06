# Slow servers

**Problem.** With the leader's link at 1 Mbit/s, a cluster published 3 versions in 60 s, against 117 with a follower's link limited. The leader had rules for a full disk, a slow log,
a hung write, a hung blob operation, a stall that the disks share, too few healthy followers and failing blob links, and none for a slow link or processor.

| Option | Why not |
| --- | --- |
| Compare the replicas' real work | A follower does other and less work, and the links between followers carry none |
| Resign when commits are slower than usual, and see whether that helps | A shared stall costs an election, and a leader that is slow from the start has no baseline |
| **All replicas time the same sample of a leader's work** | Chosen |

The sample has three concurrent steps: 30 ms of CPU time, a synced write, and an exchange with a majority, whose members must be able to write. A failed step is repeated,
so every failure is only a long duration, and one comparison replaces the rules. Only a follower that has *finished* counts, so a shared stall moves nothing. A reported disk error skips the tolerance.

- The CPU step ends when the *process* has used 30 ms. Timing one goroutine would make every busy leader look slow.
- Steps are compared one by one. In their sum, the round trips would hide a slow disk.
- The first version added only a step's excess to the lost time. With a disk that took 0.25 s and links that took 0.7 s, no transfer followed within the fault's 29 s. The excess share of the whole measurement counts now, and it took 7 s.
- A transfer needs the uncommitted blobs to cross the slow link, so after one election timeout the leader steps down instead.
- The tolerance doubles with each transfer. In the simulation, a slowness that follows the role causes at most 8 elections in ten minutes.

**Cost** (calculated). Every 4 s each replica uses 30 ms of CPU time, writes up to 1 MiB, and sends and receives twice that per peer: at most 0.8% of 1 Gbit/s with three replicas. The sample first followed the largest blob in the log; checkpoints then made it 12 MB per round of a small run. An idle cluster measures nothing.

## Results

`bench --fault-kinds`, 40 members, 4M parameters, `--stores 1`, three regions.

Each cell is the longest round over the healthy median, from one run on a machine so busy that rounds varied by a factor of 2. The goal is 1.5.

| Fault | Leader | Follower |
| --- | --- | --- |
| Link at a twentieth | 2.6; transferred after 2 s | 2.2 |
| Disk with 200 ms and 5 MB/s | 2.1; transferred after 7 s | 1.4 |
| Running 10 ms of every 100 | 1.5; not transferred, because the followers were slow too | 3.1 |

[Performance](../docs/performance.md) has the figures of an idle machine, where a leader's slow link and slow processor also miss the goal. With the leader's link at 1 Mbit/s,
a run of 30 members kept 84% of its rate of rounds.

A leader whose own work saturates its link looks slow too. With 30 servers of 100 Mbit/s and no fault, the leader changed twice in five rounds, probably for that reason.

A transfer ended before the next probe of the quorum, so the new leader's tasks started up to 0.5 s late; the change of the leader now wakes them. With 100 members, 10M parameters and rounds of 3 s, a leader's slow link still gives 1.9, 3.3 and 3.0, and its slow CPU 1.4 in all three runs. A lower tolerance would save up to a second more,
but was not tried, because a busy machine would then change its leader more often.

**A slow store** kept its uploads while it answered the leader. It now loses them, and its copies and downloads, while the merge pool gives it no partitions: 15 s from its second late merge, doubling up to 4 minutes.
With 100 members, 10M parameters and healthy rounds of about 3 s, rounds 3 to 5 of its slow link took 3.1 to 4.8 s in six runs before, and 2.7 to 3.2 s in two runs on a quiet host after.
Four runs on a contended host had up to 6.1 s, and the runs did not alternate. The first two rounds are unchanged, at 1.5 to 1.8 times the median.

A slow follower costs no commit. Its members leave by their own measurements, and each return that does not last doubles the time until the next.

**A lagging follower still answers no view or download.** It lags on the entry that publishes a version, so it lacks what members ask for next, and only a current roster may admit a member.
Its store keeps accepting copies and serving slices. Serving caches while lagging was rejected, because any answer renews their lease.

## The timeline of the long round

Every HTTP request of every process was traced, with 100 members, 4M parameters, `--stores 1` and servers of 100 Mbit/s, on four cores of a busy machine. Times are seconds
after the fault, which comes at the peak of the uploads; a healthy round is published at about 1.8. Each column is one run.

| The leader's link falls to a twentieth | Before | Tolerance of 0.5 s | Followers decide (rounds of 5 s) | Limit |
| --- | --- | --- | --- | --- |
| Decision | 2.2 | 1.5 | 1.35 | 1.0, or a stall of 0.7 s causes an election |
| New leader | 2.6 | 3.8 | 1.6 | 0.2 more: two round trips |
| Last update of the quorum | 4.2 | 4.6 | 3.1 | 1.0 more: the call, and a substitute's upload |
| Merged | 4.9 | 5.7 | 4.2 | 0.25 more, as in a healthy round |
| Published | 5.4 | 6.4 | 4.8 | 0.35 more; 2.8 in all |

**A wrong guess** was that the tolerance is the largest part. The transfer has to cross the slow link, whose queue is full: it took 0.4 s in one run and 2.4 s in the next.
A lower tolerance also made a paused leader lose its role in the simulation, and gained little with a slow disk (4.8 to 5.8 s against 5.6 to 5.8), so the leader's is unchanged.

| Finding | Change |
| --- | --- |
| The transfer needs the slow link | A follower that has finished the sample, while the leader reports none, ignores the leader for 1.5 s. Pre-votes make that a majority's decision |
| A follower that relented when the late report arrived needed a second measurement: 10.1 s against 8.1 and 8.2 | It does not relent |
| Uploads stayed on the slow server for 5 to 23 s, and their members then had priority in each of the next rounds | The view lists the slow servers. A download moves at its offset. An upload is repeated beside the first, which may be nearly complete |
| The local store's admissions and the merge's reads waited for the slow coordinator | They leave it when its heartbeat is late and another coordinator answers |
| A slow store was dropped after 8 s, at its second late merge | One merge that ends without it suffices. Dropping it as soon as it is late was tried, but on 30 machines 2 to 5 healthy stores were late in every round |
| It returned after 6 s of a backoff of 15 s, because late heartbeats took it off the list of slow stores. A slow coordinator returned with each answer | Both stay slow; the second for a minute |
| Substitutes waited while the held uploads arrived, which looks like congestion | After a change of the leader or a dropped store, they are called at the target time |
| All members of a lost coordinator moved to the next: 91 of 100 were on one | Half of the clients move in the other direction |
| The single store beside a lost coordinator took 38 to 47 of 60 uploads | It takes its replica's third |
| After a checkpoint, the samples of one measurement were 19 MB, twice a round's uploads | A sample at most doubles |

The changes were not measured apart, except as the table says.

| Longest round, s; `--stores 1`, a quiet machine | Leader's link | Store's link | Leader paused | Leader's disk | Follower's link |
| --- | --- | --- | --- | --- | --- |
| 100 x 10M, 250 Mbit/s, healthy rounds of 2.7 to 3.5 s: before | 7.3, 10.1, 7.1 | 5.3, 5.3, 5.0 | 6.2, 5.6, 5.8 | 5.7, 5.8, 5.6 | 6.3, 5.3, 4.4 |
| Alternating with it: an intermediate build, whose followers relented and whose leader tolerated 0.5 s | 6.4, 5.9, 5.6 | 4.1, 4.3, 4.2 | 5.4, 5.4, 6.8 | 5.8, 5.4, 4.8 | 4.7, 4.4, 5.0 |
| 400 x 40M, 1 Gbit/s, packets of 9,000 bytes: before, one run on a contended host | 9.2 | 11.3 | 8.2 | 10.2 | |
| After | 9.2, 8.1, 8.0 | 7.3, 7.0, 7.0 | 7.9, 7.7, 7.6 | 7.2, 7.1, 7.3 | |
| Over `healthy_round_seconds`, the shorter of the two last healthy rounds | 2.0, 1.7, 1.8 | 1.7, 1.3, 1.6 | 1.6, 1.6, 1.7 | 1.3, 1.4, 1.6 | |
| Over the median of the three last healthy rounds | 1.5, 1.5, 1.5 | 1.3, 1.3, 1.3 | 1.3, 1.4, 1.4 | 1.3, 1.3, 1.3 | |

Healthy rounds of the reference vary from 4.2 to 6.7 s with a period of four, so the choice of the median decides whether the goal is met.

**What stands in the way.** A change of the leader adds about 2.5 s whatever the round's length, so rounds under 5 s cannot meet 1.5 times the median; the limit above adds 1 s. The difference is cold TCP:
the successor dials its merge sessions (0.25 s), each reader fetches all slices again over connections in slow start (0.8 s), and the sums and the delta each take six round trips more. The reads' hedge of 250 ms fires during that slow start,
and each canceled request closes a connection. Sessions that outlive their leader would remove the second read, and were not built.

A leader's slow disk is found late (3.2 s in one trace), because its sample waits behind a varying number of payloads. It then handed over in the middle of a publication.

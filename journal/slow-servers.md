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

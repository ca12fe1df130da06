# Where a round's time goes

**Question.** On 30 machines of 1 Gbit/s in three regions, which phase keeps `large` (400 x 400M) and `many` (4,000 x 40M) above 10 s, who is last in it, and what do the servers do meanwhile?
Do both survive the loss of a store, the leader and its region without a violation? One machine cannot answer it: the servers alone need more than its 32 cores ([earlier runs](separate-machines.md)).

**Smallest cluster.** The goal's 30 servers: three regions 80 ms apart, each with a coordinator of 8 cores and nine stores of 4. Eight generators of 8 cores are 100 ms away with 0.5% loss, because one of four starved before.
Stores of 4 cores were short of CPU time for a third to a half of a round, so the last runs had the 8 that the goal allows.

**Answer.** `many` takes 7.9 s, 1.6 times its limit. **`large` takes 10.4 s and misses 10 s.** No report had a violation.

## The table

Each column of `large` and `many` is one run on virtual machines, with packets of 60,000 bytes. Their tunnels took about 40% of a store's CPU time. `reference` (400 x 40M) is the middle one of three runs on 7 emulated machines, with data in memory.
The [limit](wide-area-benchmarks.md#rooflines) is the slowest member's transfers for `reference`. For the others it is the time that 27 stores need to send two copies of 3.8 GB, the slices and the previews.

Three figures are **when half; 90%; the last** had finished, in seconds since the previous version, in the median round of the report's `phases`. Round times exclude the rounds after the first fault; the phases of the columns with faults include them.

| | `reference` | `large`, before | `large` | `large`, 8 cores | `many`, before | `many` | `many`, 8 cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Between versions** | **5.1** | **10.8** | **10.4** | **10.4** | **11.1** | **9.7** | **7.9** |
| Range | 4.9 to 5.3 (runs) | 10.0 to 14.6 | 9.4 to 13.1 | 9.6 to 12.1 | 10.1 to 12.2 | 8.7 to 10.2 | 7.5 to 9.2 |
| **Limit** | **4.8** | **5.0** | **5.0** | **5.0** | **5.0** | **5.0** | **5.0** |
| Faults in the run | no | no | yes | yes | no | no | yes |
| The view arrives | 0.1; 0.5; 1.1 | 0.1; 0.4; 1.3 | 0.1; 0.2; 0.5 | 0.1; 0.2; 0.4 | 0.1; 0.8; 1.6 | 0.1; 0.2; 0.5 | 0.1; 0.3; 0.7 |
| The download ends | 1.4; 2.3; 5.0 | 5.1; 7.0; 9.2 | 2.9; 5.3; 8.8 | 2.8; 5.3; 8.8 | 3.8; 5.5; 8.2 | 3.1; 4.8; 7.5 | 3.0; 5.2; 8.3 |
| The upload starts | 0.9; 2.3; 3.2 | 0.8; 1.5; 2.4 | 1.0; 1.4; 1.9 | 0.9; 1.5; 1.9 | 1.0; 2.0; 3.3 | 0.9; 1.6; 2.5 | 1.1; 1.8; 4.2 |
| It ends | 1.8; 3.2; 4.1 | 3.0; 5.1; 7.8 | 3.0; 4.1; 6.4 | 2.9; 4.1; 5.9 | 2.6; 4.6; 7.7 | 2.2; 4.4; 7.5 | 2.4; 4.3; 7.9 |
| The receipt arrives | 2.6; 3.5; 4.5 | 5.2; 6.4; 7.4 | 4.9; 6.3; 7.1 | 4.6; 5.5; 6.5 | 5.1; 6.4; 8.5 | 4.6; 6.2; 7.2 | 4.2; 5.1; 7.0 |
| The round closes | 4.4 | 7.0 | 7.1 | 6.5 | 7.0 | 6.8 | 5.7 |
| Stores' sums, after the close | last: 0.2 | 0.6; 1.2; 1.4 | 0.6; n/a; 1.3 | 0.8; n/a; 1.3 | 1.0; 2.3; 2.3 | 0.5; 1.5; 2.1 | 1.0; n/a; 1.4 |
| Then the leader encodes and hashes for | | 1.0 | 1.4 | 1.4 | 0.2 | 0.2 | 0.2 |
| Then it commits for | 0.3 to 0.4 | 1.4 | 0.5 | 0.7 | 1.2 | 0.5 | 0.6 |
| Last byte to receipt: median; slowest 1% | 0.8; 2.0 | 2.1; 4.9 | 2.0; 4.4 | 1.5; 7.1 | 2.4; 6.4 | 2.1; 5.0 | 1.7; 6.0 |
| A download: median; slowest 1% | 1.2; 3.2 | 4.8; 9.7 | 2.6; 7.6 | 2.7; 8.3 | 3.2; 7.6 | 2.2; 5.7 | 3.0; 7.5 |
| Uploaded bytes not saved, by generator | 5 to 6% | 7 to 13% | 9 to 19% | 12 to 17% | 9 to 14% | 5 to 10% | 15 to 19% |
| Server CPU seconds per update | 0.17 | 1.37 | 1.36 | 1.41 | 0.168 | 0.165 | 0.173 |

With faults, the stores' 90th percentile describes the faulty rounds, so it is left out (n/a). The median store's time is below, from the machines' counters over whole healthy rounds, not only up to the 90%. The shares overlap.

| Share of the time | `large`, before | `large` | `large`, 8 cores | `many`, before | `many` | `many`, 8 cores |
| --- | --- | --- | --- | --- | --- | --- |
| Computing: more than 75% of the cores are busy | 30% | 37% | 1% | 56% | 55% | 1% |
| Sending: the link is more than 80% full | 32% | 45% | 49% | 32% | 43% | 68% |
| Waiting: neither | 57% | 43% | 51% | 37% | 30% | 32% |
| Time in fsync (whole run) | 4% | 5% | 2% | 22% | 28% | 8% |
| Steal time: median; worst store | 2%; 18% | 2%; 15% | 0%; 24% | | 3%; 15% | 0%; 16% |
| The busiest coordinator sends, MB/s | 87 | 23 | 23 | 56 | 32 | 33 |

In `reference`, the servers use 0.7 to 1.5 cores and send 31 to 66 MB/s of 118, so they mostly wait for members.

## Why the last were last

- **`reference`:** a slower link. The last members have 5 to 6 Mbit/s.
- **Members of `large` and `many`:** they wait for the stores. The last ones' links are ordinary (180 to 390 of 50 to 500 Mbit/s in `large`). Downloads, copies and slices all leave the stores in the first seconds,
  when 15 to 25% of their segments are retransmitted. Half of the uploads have ended after 3 s, and then wait 1.5 to 2 s for their copies and receipts.
- **Stores:** a slower machine. In `many`, the last sums came from stores with 12 to 48% steal time, whose backlog was validations. With 8 cores, the median wait for a validation fell from 0.6 s to 2 ms in `many`.
- **The leader** is alone for the last 2 s of `large`, and the stores wait for it.

## Each change

A cluster run cost too much to give each change its own, so the gain is that of the stage which the change affects. Runs are numbered per workload; the table above has the first, the fourth and the last. Differences of 0.4 s between rounds' medians are within the noise.

| Run | Change | Its stage, before and after | Round |
| --- | --- | --- | --- |
| `large` 2 | Followers relay the ranges of a large blob. Downloads get half of a coordinator's link. Accepted sockets keep their options on kernels with multipath TCP | Commit 1.4 to 1.1 s; a cache's fill 2.3 to 1.5 s | 10.8 to 10.4 s |
| `large` 3 | Only one generator checks the sums. **This corrects the measurement:** each had fetched every exact delta of 72 MB from the coordinators | The coordinators sent 69, 62 and 57 MB/s before this run's changes, and 25, 10 and 10 with them. The checkers' deltas were 55 MB/s of that (calculated) | 10.4 s |
| | A large update is validated on several cores | Validation 0.61 to 0.25 s, but its queue grew by as much on 4 cores | |
| | Caches fill from the leader during the commit. A download stays on its fastest cache | None in this run: the median download took 3.6 s before and 3.9 s after, and 2.6 s in the next run | |
| `many` 3 | Blobs have their own connections. Shared ones were cold, with receive windows of 62 to 750 kB | Commit 1.5 to 0.55 s; in `large`, 1.1 to 0.65 s | 10.7 to 10.3 s |
| | The screening compares signs as bitmaps | Its benchmark: 1,629, 888 and 1,061 ms to 1,108, 792 and 698 ms | |
| `large` 4, `many` 4 | The preview is sent before the weights are hashed | Commit 0.65 to 0.45 s, but two passes take 0.3 s longer than one, so there is no net gain at 400M | 10.4 s; 10.3 to 9.7 s |
| | A store is late against the others' longest lag, not their current one | Needless reassignments in healthy rounds: 65 to 0 in `many` | |
| | Spares of a round that the servers delayed count no timeout | Selected members 265 to 252 for a quorum of 240 (simulated); in `many`, 12% of the bytes were not saved before, and 7% after (the median generator) | |
| Last | Stores of 8 cores, which is hardware and not code | The close comes 0.5 and 1.1 s sooner | 10.4 s; 9.7 to 7.9 s |

The fourth runs also contain the [handling of slow servers](slow-servers.md), and charge members an agent's 0.4 s for its selection. `reference` did not change beyond its noise: 5.72, 5.01 and 5.32 s before, and 5.32, 5.11 and 4.93 s after, alternating.

## Faults

Processes were stopped for 15 s, once a quarter of the quorum was saved, and then killed and restarted. The figures are that round's seconds.

| Silent | `large` 3 | `large` 4 | `large`, 8 cores | `many` 2 | `many` with 48% steal on a store | `many`, 8 cores |
| --- | --- | --- | --- | --- | --- | --- |
| Nobody | 10.4 | 10.4 | 10.4 | 10.7 | 10.9 | 7.9 |
| A store | 10.3 | 10.1 | 10.6 | 11.1 | 11.3 | 8.9 |
| The leader | 13.7 | 17.4 | 16.1 | 13.1 | 14.4 | 10.0 |
| The leader's region | 15.7 | 16.5 | 16.2 | 14.9 | 22.1 | 36.1, with five more stores |

- **The 36.1 s had faults in two regions.** The script followed the new leader and stopped five of its stores too. The merge then probably waited for updates with copies only on stopped stores. The run was not repeated.
- The two slowest changes of the leader came 2 to 3 s after a keyframe. The new leader needed 7.8 and 8.5 s from the close to the manifest, instead of 2.7; the cause is not isolated.
- All eight reports of each of these runs have no violation, except that one report of the fifth column was not collected.
- **The 199 inclusion violations** of the earlier run did not recur. On one machine, a generator that was stopped for 96% of the time logged such violations, and its neighbour on the same servers none. So starvation suffices to cause them.

## Failures and wrong guesses

- **The coordinators' links were not the round's limit.** They now carry a quarter of the bytes, and no healthy round changed the leader in the later runs, but `large` gained only 0.4 s. Part of that traffic was the benchmark's own.
- **Smaller ranges for a store that finishes last** (`513d9e3`, removed again) gained nothing: 10.9 s in the one run, whose slow store was behind with validations and not with its range.
- **Table pointers per context in the decoder** gave a loop of 58 instructions instead of 57, and no gain.
- Counting only a spare's second timeout cost an additional round of substitutes in simulation.
- The screening's benchmark had a density of 4%, where samples have 25%, and hid the cost.

## What stands in the way

1. **The stores' links idle while the leader works.** In `large` they are full for 49% of the round, which is the limit's 5 s. From the close to the version, 3.9 s pass in series: sums, encoding, hashing, commit. More cores do not help: 8 gave the same 10.4 s.
   The next round would have to open at the close. That adds a version of staleness to every update and changes the replicated rules, and was not built.
2. **`many` is at its links.** Its stores send 103 MB/s on average, or 810 MB a round where the limit counts 590: spares, stale updates and retransmissions. Sending the third copy after the close would use the idle third.
3. **CPU time stays at 0.17 s per update, four times the goal.** A store's profile has 36 to 50% in decoding, 12 to 16% in system calls or file writes, 4 to 6% in SHA-256, and had 14% in screening. [Two decodings alone](server-cpu.md#on-the-wide-area-network) take 0.033 s.
   Summing at the validating store would save one, about 30% (calculated), but the stores would then exchange dense sums after the close, for 0.9 s at 400M.

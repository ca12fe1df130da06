# The run at full size

No earlier run had hundreds of real trainers, a full-size adapter and slow links together. 400 machines were affordable
once, for 45 minutes, so the run was rehearsed with 16 and 64. The last section has the method and the results.
Rank 64 gives 34.7M parameters, so rank 66 was used. Batch 1 keeps the slowest member's step at 16 s.

## What the rehearsals found

| Run | Finding | Change |
| --- | --- | --- |
| 16 members, `ab2a50a` | Version 1 was worse than the base model: 2.672 against 2.653 | The first round's change is limited. With 64 members version 1 had 2.488; other changes were included |
| | Members with a third of a core stopped 20 to 27 s early, because three probe passes were always reserved | Only due probes are reserved, and slow members probe 2 versions in 8 |
| | The slowest member was saved in 0 of 5 rounds: it evaluated after each late hand-over, and so started late again | A late member skips most evaluations. At 400, no quarter-core member was saved fewer than 11 times |
| | Step-size control scaled two hostile members' changes to 0, and their trainers exited with an error about the optimizer | A change is never scaled to 0. Hostile trainers start from the version, not from their amplified residual |
| | A fixed duty cycle of 0.25 gave 0.17 of a core on a machine with steal time | The driver throttles by measured processor time |
| 64 members, stopped after 3 rounds | Round 1 had not opened after 145 s, long after most members were ready | It opens one training time after a quorum is ready. The 400-member run does not have this change |

## The loss rises after version 14

Versions 14 to 20 have 2.275, 2.291, 2.305, 2.338, 2.335, 2.339 and 2.332. It is not noise: 48 of 51 contracts are worse at
version 19 than at 14, with a standard error of 0.007. The run did not pause itself.

- The first guess was the four colluding `wide-spike` members. They had been suspended, their coordinates moved by 0.0044
  against an RMS of 0.0144, and version 20 without that shift has 2.331 in bfloat16. The guess was wrong.
- The gain was 9.63 in every round but one, so the false reports did not steer it.
- Honest members trained on 16.7M tokens of about 5M distinct ones. Members with a whole core made about 8 passes, and their
  training loss fell to 0.8, far below the version's, so their residuals probably held memorized text.
- On windows of 51 training contracts, versions 10, 14, 17 and 20 have 2.121, 2.070, 2.090 and 2.066. The gap to the held-out
  loss grows from 0.17 to 0.27, as in overfitting, but overfitting alone would not raise the training loss at version 17.
- Annealing began in round 12, and the suspended members returned in rounds 11 to 14. Two `flip` members were not suspended
  again and were saved five more times each. Neither effect was isolated.

## Both rises reproduced

Each is one seed of pythia-14m through a real cluster, on the middle characters of each CUAD contract.

**Repeated data.** The release of that run gave every pass the full weight. With 32 members, 40 blocking rounds and about five passes, the validation loss then falls from 4.416 to 4.103 in round 12,
and ends at 4.468. The smallest members' training loss falls 1.93 further than their test loss. With the [data weight](repeated-data.md#most-members-repeat-their-data) it falls at every evaluation, to 4.033, and that gap is 0.57.
No hostile member is needed.

**A sign flipper without a map**, as in the [rehearsal with four members](real-trainer-overhead.md#rehearsals-at-full-size). The first guess was that screening is too slow for so few members,
but all the damage was in version 1, which moved 2.9 nats. The first bounds followed the initial learning rate, of which the divergence limit left the honest members a seventeenth.
The assumed magnitude is now 64 times lower in the first round, and 8 times in the second, when a flipper and a missing report are still half of the roster. What is clipped stays in the residual.

| Test loss after 21 rounds, from 4.381 | Before | After |
| --- | --- | --- |
| One of four flips | 4.550, after a validation loss of 7.68 | 4.059 |
| All are honest | 4.042 | 4.045 |

A private run keeps the former bounds, because its rounds are few and its members have a rate of their own. Neither run was repeated at full size.

## Turnaround

0.1.0's load generator had a p99 of 35 to 38 s with 40 ms round trips, with median downloads of 14 to 16 s through one
generator machine. With one machine per member, the median download is 3.1 s at 50 Mbit/s and 11.3 s at 5, which is 1.7 s
above the link's time. That symptom is gone, which agrees with the guess that the generator's tunnel was the limit; the
delta is also half as large, so this does not prove it. The p99 is still 32.7 s for another reason: a mean of 15 s passes
between the quorum-th last step and the publication, in probes, uploads and reservations for slow members.

A first version of the report counted from the last saved hand-over, and gave a p99 of 19.8 s for rounds 1 to 7. It hid those
seconds, so the report uses the load generator's definition.

While 400 members fetched the map and version 0, each coordinator used 2.3 to 2.5 cores, in one sample.

## The comparison

A first run of 0.1.0 took 494 s with the fixed duty cycle, and is not counted. The other runs overlap the evaluation of the
previous one, which ran on the servers' machine at the lowest priority.

## The run with blocking rounds

400 `sparsemerge-train` processes on 400 virtual machines trained a 35.8M-parameter adapter for 20 rounds with default
run settings, in 28.7 minutes. The figures are from one run of commit `ce8bdaa`.

The held-out loss fell from 2.653 to 2.275 at version 14, after 20.8 minutes, and then **rose to 2.332**. The cluster named
version 14 as the best, which `export --best` writes. The loss on training contracts ended where it was at version 14, so
the probable cause is repeated passes over little data; that was not isolated.

### Method

| Item | Setting |
| --- | --- |
| Model | HuggingFaceTB/SmolLM2-360M in bfloat16, rank 66, one sequence of 256 tokens per step |
| Members | 1 AMD EPYC vCPU and 4 GiB each; trainers limited to 0.25, 0.35, 0.5, 0.71 or all of it |
| Links | 80 members each at 5, 10, 20, 35 and 50 Mbit/s, with 40 ms round trips |
| Servers | 3 coordinators of 4 vCPUs and 4 aggregators of 1 |
| Data | CUAD has only 510 contracts, so 459 were cut into sections of 1,500 characters. A member has 17 to 69 consecutive sections as its files and its contract count, and made a mean of about 4 passes over them |
| Held-out loss | Each exported version in stock PEFT and float32, on 256 tokens of each of the other 51 contracts |
| Hostile members | 20: four each of the [simulator's](../docs/simulator.md) `flip`, `noise`, `wide-spike`, `inflate` and `report-high` |
| Power losses | 39 s into round 6: the leader, an aggregator and 20 members. In round 9, with 115 of 236 updates saved: the leader and another aggregator. Unsynced writes were dropped, and each restarted after about 60 s |

Traffic passes through user-space tunnels on the same vCPUs, and the machines' speeds differ by up to a factor of 2.

### Results

| Figure | Measured | Goal |
| --- | --- | --- |
| `verify` | Passes for the operator (all versions; the sums of the retained rounds 16 to 20), and with their receipts for all 79 members that ran it | met |
| Rounds in which an honest member was saved | 9 to 18 of 20. At most 2 missed in a row, or 5 with a power loss | met |
| Suspended by screening | The 8 `flip` and `wide-spike` members, and nobody else | |
| First step, after `run create` | 156 to 158 s for every honest member | |
| Length of rounds 2 to 20 | 75 to 81 s; 80 and 79 s with the power losses. No residual was lost | |
| Training fraction, median | 0.71; 0.64 at 5 Mbit/s and 0.74 at 50 | 0.90, **missed** |
| Tokens per second, median | 73 with a whole vCPU, 16 with a quarter | |
| Turnaround | median 20.6 s, p99 32.7 s | 16.1 s, **missed** |
| Publication | 0.26 to 0.46 s | 0.5 s, met |
| From publication to the verified version | median 5.7 s, p99 13.1 s; the 5.5 to 6.8 MB take 8.8 to 10.8 s at 5 Mbit/s | |
| Server CPU time | 349 to 541 s per coordinator and 38 to 45 s per aggregator. That is 0.33 s per saved update, with idle time, first downloads, 25 exports and 80 evidence downloads | 0.05 s for rounds alone, not separated |
| Peak memory | 0.78 GB per coordinator, 0.11 GB per aggregator, 3.0 GB per trainer | 1 GiB per server, met |

The servers explain neither miss. In a mean round a member downloads for 6 s, trains for 55 s, spends 6 s on
step-size probes and the submission, and uploads and waits for 11 s. One step takes these trainers 3.5 to 16 s, so they stop
early to meet the target time, and the turnaround counts from the quorum-th member's last step.

One machine was lost in round 19 or 20, for an unknown reason. Its part in the medians covers only 7 rounds.

## The run with pipelined rounds

400 `sparsemerge-train` processes on 12 machines trained the `scale` workload for 2,452 s, with emulated step and link speeds.
The test loss fell from 4.186 to 3.619, and was lowest at the end. **That misses DiLoCo's 3.600**, or 3.585 after further tuning,
for which DiLoCo needs a calculated 5,520 s. The figures are from one run of commit `29ab5d5`.

The run does not show the defaults at their intended speed:

- The emulated link also scaled the manifest, which does not grow with the adapter. That added about a third to every round's transfers.
  From round 19 on, `slowest_link_mbit` was therefore lowered by 27%. Rounds took 20.7 s instead of the planned 14.4 s.
- 18 members fell nearly two versions behind, and were not saved for most of the run. The agent of that commit could not upload in time at
  that lag; the [journal](pipelined-rounds.md#emulating-the-scale-workload) has the cause.
- The coordinate map had an eigenvalue floor of 0.5 instead of the default 0.3.

The emulator and the agent are corrected, and [later runs](where-the-time-goes.md) replace this one.

It also counted the coordinate map within the step's 3.75 s, which favoured it by a tenth. A later
[rehearsal with 100 trainers](real-trainer-overhead.md) charges the map and compares real trainers with the simulator.

### Method

| Item | Setting |
| --- | --- |
| Model | EleutherAI/pythia-14m in float32, rank 32, 393,216 adapter parameters, one sequence of 128 tokens per step |
| Data | The [simulator's](../docs/simulator.md) split and members for seed 1, with sizes that differ by a factor of 4 |
| Members | 33 or 34 on each machine of 8 AMD EPYC vCPUs. Each trainer's whole CPU time is limited, so that a step takes 3.75 to 15 s |
| Links | 5 Mbit/s for both directions together, with transfers scaled to 40M parameters |
| Servers | 3 coordinators of 2 vCPUs and 1 aggregator, each on its own machine |
| Test loss | Each exported version in stock PEFT and float32, on the simulator's 32,768 test tokens |

Traffic passes through user-space tunnels on the same vCPUs. [benchmarks/consortium](../benchmarks/consortium/README.md) has the commands and says what is emulated.

### Results

| Figure | Measured |
| --- | --- |
| Time | 2,452 s from the first step, plus a calculated 57 s for the map's download |
| Versions | 121, a median of 20.7 s apart and at most 22.7 s |
| Share of the time in steps | Median 0.91, lowest 0.45. The CPU limit also slows Python's own overhead |
| Step time, scaled to the fastest member | Median 3.72 s |
| Rounds in which a member was saved | Median 74, lowest 2 |
| Suspended members | None |
| `verify` | Passes: all manifests, the weights of the last 12 versions and the sums of the last 3 rounds |
| Peak memory | 0.13 GB per coordinator, 0.97 GB per trainer |

400 trainers with a 36M-parameter adapter, hostile members and power losses were [measured only with blocking rounds](full-size-run.md#the-run-with-blocking-rounds).

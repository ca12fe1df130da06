# Where the time goes

**Question for many machines.** How long do 400 real trainers with real agents need for tuned DiLoCo's loss on `scale`, does the simulator predict that time within 10%, and in which phases is it spent?
A changed map needs the simulator's 400 members again, on a machine of their own. 400 real members need 70 GB and an unloaded clock, which one shared machine of 32 cores does not offer. [Where a round goes](where-a-round-goes.md) has the servers' side with full-size adapters.

## Method

400 `sparsemerge-train` processes, each with its agent, ran on ten virtual machines of 8 AMD EPYC cores; three coordinators had 4 cores each, and there was no aggregator. All settings are the defaults,
apart from the duration and the scaled `slowest_link_mbit`. [benchmarks/consortium](../benchmarks/consortium/README.md) has the commands and writes these tables. Each figure is from one run, with seed 1's data.

- **Emulated:** steps of 3.98 to 15.9 s (3.75 s and the map's 6.2%), and one link of 5 Mbit/s per member for both directions, on which transfers count as for 40M parameters.
  All work of a trainer's main thread is slowed like its steps, about 60 to 250 times.
- **Not emulated:** agents and servers handle the real 393,216 parameters, so selection, replication, merge and publication take milliseconds. The simulator charges 1 s a round for them. Round trips are the proxy's 20 ms.
- **Phases** come from the logs of agents, coordinators and trainers. A round's rows are medians over the rounds. A trainer's steps for a round can end after that round, because a step outlasts it.
- **Shares** are samples: of the main thread's stack four times a second, and of the threads' states in `/proc` twice a second. A process is on disk if any thread is in an uninterruptible wait.
- **The clock** starts at `run create` and omits version 0's download, which DiLoCo also gets for free. It ends with the last publication.

## The first run

| | Seconds | Test loss | Tokens | How it was counted |
| --- | --- | --- | --- | --- |
| **Measured** | **1,853** | **3.597** | 10.86M | 1,870 s from `run create` to version 278, without 16.5 s for version 0 |
| The same for DiLoCo's 3.585 | about 2,090 | | | Extrapolated: a tenth more time is worth 0.01 |
| The simulator | 1,664 | 3.590 | 11.15M | By the same rule it needs 1,550 s for 3.597, so real trainers need **20% more** |
| Limit of this recipe for 3.585 | 1,580 | | 11.7M | The simulator's tokens at 7,389 a second: all members in plain steps, all the time |
| Limit of the hardware for 3.585 | about 800 | | about 6M | The same rate with the tokens of centralized training, which on `quick` needs [half as many](delay-limits-the-step.md) |
| Tuned DiLoCo | 5,520 | 3.585 | | On the simulator's clock |

**DiLoCo's loss was missed, and so was the simulator's time within 10%.** `verify` passed, and no trainer failed.

| Phase | Members | 50% done, s | 90% | Last | One request: median, s | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| **Start**, from `run create` |
| Head of the map | 400 | 28.3 | 28.4 | 28.6 | 28.3 | 28.5 |
| First version | 400 | 44.8 | 45.0 | 45.2 | 16.5 | 16.7 |
| First step begins | 400 | 45.8 | 46.0 | 46.1 | 45.8 | 46.1 |
| First saved update | 400 | 70.1 | 84.5 | 99.7 | 2.68 | 4.06 |
| Preconditioner in use | 400 | 133 | 150 | 170 | 0.005 | 1.62 |
| **A round**, from the previous publication |
| Preview download | 400 | 2.29 | 2.38 | 3.91 | 2.24 | 4.07 |
| Training | 279 | 6.67 | 14.3 | 21.9 | 7.32 | 17.9 |
| Hand-over to the agent | 163 | 7.08 | 15.0 | 23.6 | 0.083 | 0.34 |
| Selection and encoding | 251 | 3.01 | 3.42 | 5.43 | 0.006 | 0.046 |
| Upload | 240 | 4.95 | 5.44 | 5.97 | 2.08 | 4.17 |
| Replication and receipt | 240 | 4.96 | 5.45 | 5.99 | 0.013 | 0.35 |
| Merge | 1 | 5.96 | 5.96 | 5.96 | 0.005 | 0.023 |
| Publication | 1 | 5.99 | 5.99 | 5.99 | 0.026 | 0.053 |
| **End**, from the last publication |
| Exact last version | 400 | 217 | 217 | 217 | 217 | 217 |
| Final comparison, and the trainer's exit | 400 | 232 | 249 | 264 | 232 | 262 |

| Resource | Shares of the time |
| --- | --- |
| Trainer's main thread | steps 81.3%, shrinkage 3.9%, tokenizing 3.7%, evaluation 2.4%, probes 2.2%, hand-over 1.7%, start point 0.8%, write_file 0.7%, compute_change 0.7%, waiting: task 0.3%, train_on_corpus 0.3%, check_model 0.3%, <genexpr> 0.3%, record_round 0.3%, run_in_background 0.2% |
| Member's link | idle 41.6%, receiving 36.4%, sending 19.9%, both 2.0% |
| Agent | sleeping 97.9%, running 2.1%; 0.014 cores |
| Members' machines | idle 71.9%, busy 25.8%, steal 2.4%; 0.8 Mbit/s sent |
| coordinator-1 | sleeping 66.7%, running 29.4%, disk 3.9%; 0.407 cores. Its machine: idle 82.9%, busy 16.3%, steal 0.8%; 9.8 Mbit/s sent |
| coordinator-2 | sleeping 60.2%, running 34.1%, disk 5.6%; 0.416 cores. Its machine: idle 77.1%, busy 17.7%, steal 5.1%; 8.4 Mbit/s sent |
| coordinator-3 | sleeping 46.7%, running 44.5%, disk 8.7%; 0.593 cores. Its machine: idle 67.2%, busy 26.1%, steal 6.7%; 9.8 Mbit/s sent |

| Mean of a round's saved updates | First 90% | Last 10% | The last |
| --- | --- | --- | --- |
| Receiving, s | 2.16 | 2.29 | 2.33 |
| Waiting for the planned start, s | 0.68 | 1.16 | 1.84 |
| Selecting, encoding and on disk, s | 0.01 | 0.01 | 0.01 |
| Sending, s | 2.13 | 2.36 | 2.26 |
| Waiting for the receipt, s | 0.03 | 0.02 | 0.03 |
| Waiting for 90% of the others, s | 0.60 | 0.00 | 0.00 |
| Download during the upload, s | 0.23 | 0.07 | 0.07 |
| Share that substitutes | 0.00 | 0.03 | 0.16 |
| Share without a delta | 0.89 | 0.99 | 0.98 |
| Trainer's speed | 0.56 | 0.46 | 0.41 |
| Machine's steal share | 0.02 | 0.02 | 0.02 |

**Members compute, and do not wait.** A trainer waits for its agent or the network for 0.3% of its time. Links are idle for 42%, and the servers for about half. But 19% of the trainer's work is not steps,
where the simulator charges 2.3%. A step outlasts the 3 s before an upload starts, so nearly every step pays for a whole submission.

**Why the last were last.** In a round, the last tenth started to send 0.5 s later, by the agents' own plans. Their transfers are 0.2 s longer, and their machines have no more steal time.
The first guess, that the leader had given them later targets, was wrong: both groups had 4.9 s.
In 16% of the rounds the last was a substitute, which makes a round of about 9 s. The tail is 0.5 s of 6 s. In round 1 the last were the slowest trainers, whose first step and probes take up to 54 s.
At the end, every member downloads the exact version for 217 s, and the slowest then evaluate for 47 s more.

**A step is late.** From its end, a member waits a mean of 18.4 s for the preview of the first update with it, and over 65 s in 1% of the cases. The simulator's rounds imply about 12 s. 90% of the updates are selected without the round's delta.
A trainer kept its change in a standby round, so the next update lacked it, and a slow trainer met 13 standby rounds in a row.

**Data are repeated early.** Each visit of a passage drew a random window. A replay of that sampling on these members' text repeats 9.1% of the tokens, where the simulator repeats none.

**The earlier emulation was wrong for previews.** It scaled only downloads above 30 kB, and a preview has 13 kB. The threshold is now 4 kB, and the link is limited from the start.

# Where the time goes

**Question for many machines.** How long do 400 real trainers with real agents need for tuned DiLoCo's loss on `scale`, does the simulator predict that time within 10%, and in which phases is it spent?
For 0.7.0: what do its new rules for the vote, the bounds and the withdrawals cost that run, and what do its speed changes gain?
400 members need 70 GB and an unloaded clock, which one shared machine of 32 cores does not offer. [Where a round goes](where-a-round-goes.md) has the servers' side with full-size adapters.

## Method

400 `sparsemerge-train` processes, each with its agent, ran on ten virtual machines of 8 AMD EPYC cores; three coordinators had 4 cores each, and there was no aggregator. All settings are the defaults,
apart from the duration and the scaled `slowest_link_mbit`. [benchmarks/consortium](../benchmarks/consortium/README.md) has the commands and writes these tables. Each figure is from one run, with seed 1's data.

- **Emulated:** steps of 3.88 to 15.5 s (3.75 s and the map's 3.5%; 6.2% before the [smaller map](smaller-map.md)), and one link of 5 Mbit/s per member for both directions, on which transfers count as for 40M parameters.
  A step includes its tokenizing, and all other work of the main thread is slowed as much, about 60 to 250 times.
- **Not emulated:** agents and servers handle the real 393,216 parameters, so selection, replication, merge and publication take milliseconds. The simulator charges 1 s a round for them. Round trips are the proxy's 20 ms.
- **Phases** come from the logs of agents, coordinators and trainers. A round's rows are medians over the rounds. A trainer's steps for a round can end after that round, because a step outlasts it.
- **Shares** are samples: of the main thread's stack four times a second, and of the threads' states in `/proc` twice a second. A process is on disk if any thread is in an uninterruptible wait.
- **The clock** starts at `run create` and omits version 0's download, which DiLoCo also gets for free. It ends with the last publication.

## Release 0.7.0

**The goal of 1,700 s is missed: the run needs about 1,865 s, by extrapolation.** Neither run on the new code reached DiLoCo's 3.5845. Both ran at the same time, on their own machines, with durations that were chosen beforehand.
They precede the last fixes of the pacer, and the nomination of the last version still had [a tolerance](bug-preview-admits-worse-last-version.md). Without it, their logs give 339 and 351 votes for that version, where 201 suffice.

| | 0.6.0 | Before the speed changes, `c5573136` | `9b0e8389`, 1,660 s | `9b0e8389`, 1,780 s |
| --- | --- | --- | --- | --- |
| Seconds until the last version | 2,010 | 2,022 | 1,697 | **1,822** |
| Its test loss | 3.5850 | 3.5836 | 3.5931 | **3.5867** |
| Seconds for 3.5845, at 0.009 per tenth of the time (the last two columns' slope) | 2,020 | 2,000 | 1,865 | **1,865** |
| Times sooner than DiLoCo's 5,520 s | 2.73 | 2.76 | 2.96 | 2.96 |
| Tokens; per second from the first step | 11.66M; 5,800 | 12.00M; 6,020 | 11.04M; 6,610 | 11.91M; 6,640 |
| Limit of the recipe: those tokens at 7,389 a second, s | 1,580 | 1,620 | 1,490 | 1,610 |
| Limit of the hardware, as counted [below](#release-060), s | 550 | 550 | 550 | 550 |
| Main thread outside steps and tokenizing (goal: 4%) | 16% | 13.5% | 7.4% | 7.5% |
| Median round; mean delay of a step, s | 5.61; 11.5 | 5.63; 11.6 | 5.16; 10.7 | 5.14; 10.7 |
| Uploads that were not saved | 5% | 8.6% | 4.8% | 5.0% |
| From the last version until 90% have their adapter, s (goal: 110) | 246 | 500 | **111** | **103** |
| From `run create` until then, s | 2,273 | 2,539 | 1,825 | 1,941 |
| Steal time of the members' machines | 2% | 11% | 12% | 15% |

That is 1.13 times the limit of the recipe, and **3.4 times that of the hardware**. `verify` passed, and all 400 trainers ended with exit code 0, in each run. The longer run's phases:

| Phase | Members | 50% done, s | 90% | Last | One request: median, s | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| **Start**, from `run create` |
| Head of the map | 400 | 25.8 | 26.2 | 26.7 | 25.8 | 26.5 |
| First version | 400 | 42.3 | 43.0 | 43.6 | 16.5 | 17.0 |
| First step begins | 400 | 44.3 | 44.5 | 45.3 | 44.3 | 45.2 |
| First saved update | 400 | 63.3 | 75.1 | 84.4 | 2.68 | 4.01 |
| Preconditioner in use | 400 | 87.7 | 110 | 123 | 0.007 | 1.12 |
| **A round**, from the previous publication |
| Preview download | 400 | 2.36 | 2.60 | 3.98 | 2.31 | 3.56 |
| Training | 265 | 8.76 | 14.7 | 21.1 | 6.63 | 16.5 |
| Hand-over to the agent | 265 | 9.21 | 15.4 | 22.5 | 0.11 | 0.59 |
| Selection and encoding | 252 | 2.36 | 2.48 | 2.67 | 0.009 | 0.25 |
| Upload | 240 | 4.45 | 4.87 | 5.06 | 2.10 | 3.69 |
| Replication and receipt | 240 | 4.52 | 4.94 | 5.12 | 0.036 | 0.56 |
| Merge | 1 | 5.06 | 5.06 | 5.06 | 0.019 | 0.15 |
| Publication | 1 | 5.14 | 5.14 | 5.14 | 0.069 | 0.29 |
| **End**, from the last publication |
| Exact last version | 400 | 78.8 | 79.1 | 79.4 | 75.0 | 75.3 |
| Final comparison, and the trainer's exit | 400 | 92.2 | 103 | 120 | 92.2 | 117 |

| Resource | Shares of the time |
| --- | --- |
| Trainer's main thread | steps 90.2%, tokenizing 2.3%, hand-over 1.9%, evaluation 1.7%, probes 1.0%, shrinkage 0.8%, start point 0.7%, _list_children 0.2% |
| Member's link | receiving 41.8%, idle 32.8%, sending 22.9%, both 2.5% |
| Agent | sleeping 94.6%, running 5.2%; 0.016 cores |
| Members' machines | idle 54.4%, busy 30.8%, steal 14.8%; 1.0 Mbit/s sent |
| coordinator-1 | sleeping 49.0%, running 32.0%, disk 19.0%; 0.410 cores. Its machine: idle 71.1%, busy 19.2%, steal 9.7%; 11.4 Mbit/s sent |
| coordinator-2 | running 39.3%, disk 34.6%, sleeping 26.1%; 0.665 cores. Its machine: idle 48.6%, busy 29.2%, steal 22.2%; 13.2 Mbit/s sent |
| coordinator-3 | sleeping 35.6%, running 35.0%, disk 29.4%; 0.457 cores. Its machine: idle 60.2%, busy 22.1%, steal 17.8%; 10.7 Mbit/s sent |

| Mean of a round's saved updates | First 90% | Last 10% | The last |
| --- | --- | --- | --- |
| Receiving, s | 2.13 | 2.07 | 2.05 |
| Waiting for the planned start, s | 0.24 | 0.28 | 0.33 |
| Selecting, encoding and on disk, s | 0.03 | 0.05 | 0.09 |
| Sending, s | 2.10 | 2.64 | 2.71 |
| Waiting for the receipt, s | 0.08 | 0.09 | 0.09 |
| Waiting for 90% of the others, s | 0.48 | 0.00 | 0.00 |
| Download during the upload, s | 0.19 | 0.31 | 0.33 |
| Share that substitutes | 0.00 | 0.00 | 0.00 |
| Share without a delta | 0.96 | 0.92 | 0.92 |
| Trainer's speed | 0.52 | 0.70 | 0.70 |
| Machine's steal share | 0.14 | 0.15 | 0.17 |

**Members compute.** Their main threads wait for less than 0.2% of the time. The coordinators' machines lost 10 to 22% as steal time, which lengthens their waits for the disk; a receipt still takes 0.04 s.

| Phase | Long tail | Cause |
| --- | --- | --- |
| A round | 0.2 s of 5.1 s | More work: the last tenth start when the others do, and send for 0.5 s longer. They are the faster trainers, which probably have larger updates |
| Training and hand-over | 6 to 7 s | Slower machines. No round waits for them |
| The end | 17 s | All have the version within 1 s, and then evaluate it, vote and write their files at their own speed. The last tenth are only a little slower (0.48 against 0.55), so that is not the whole cause |

### Each change by itself

A full-size run for each change did not fit, and differences of the loss below 0.003 mean nothing. So each gain is that of the quantity which only this change affects, between the second and the last column.

| Change | Its quantity | Gain |
| --- | --- | --- |
| [Cheaper and rarer work per submission](submission-cost.md) | Time in steps: 86.5 to 92.5% | 6.9% more tokens |
| [The smaller map](smaller-map.md) | A step: 3.98 to 3.88 s, by the emulation's assumption. The preconditioner is in use after 88 s, not 143 s | 2.6% more tokens |
| [Uploads planned for the byte limit](late-uploads.md), and the [decay](bug-decay-during-uploads.md) | Rounds 9% shorter, and the delay 7% | Not visible in the loss |
| [The refinement](exact-result.md) | The exact version: 218 to 79 s | 139 s at the end |
| The nomination of the last version | From the exact version to the adapter: 282 to 24 s | 258 s at the end |

**Wrong guess.** 10% more tokens a second and shorter rounds were expected to give 1,700 to 1,800 s. For the same tokens the loss is 0.003 *higher*, which gives back a third of the gain.
That is at the limit of the noise, but both runs agree. The smaller map and the rarer shrinkage were tuned on `quick`, and no run separates them on `scale`.

### What stands in the way

1. **Tokens: a factor of 3.** The recipe needs about 12.2M where centralized training needs 4M. Even with no work outside plain steps, they take 1,650 s, and the start 28 s. So 1,700 s needs fewer tokens, not a faster system.
   The delay of 10.7 s is near its [floor on this link](late-uploads.md).
2. **7.5% outside the steps:** the hand-over 1.9%, evaluation 1.7%, probes 1.0%, shrinkage 0.8% and the start point 0.7%. [What is left](submission-cost.md) is memory traffic, or would delay a pause.
3. **The map:** 3.5% of each step, and 26 s for its head, without which no step is possible.
4. **The end:** 75 s of the 103 s are the refinement's 9 bits per parameter.

## Release 0.6.0

Commit `201e3871`. It differs from the release in two ways that can affect the loss: it has the finer coordinate map of `1e06b189`, which was reverted, and it lacks the earlier decay of `84f2d091`.

| For a test loss of 3.585 | Seconds | Tokens | How it was counted |
| --- | --- | --- | --- |
| **Measured** | **2,010** | 11.66M | 2,027 s from `run create` to version 337, without 16.4 s for version 0. Only the last version has that loss, and only to three decimals: 3.5850 against DiLoCo's 3.5845 |
| Tuned DiLoCo | 5,520 | | On the simulator's clock. The run is **2.75 times** sooner, against a goal of 3. With overlapped transfers DiLoCo has 3.581 after 4,480 s, so the goal of 2.3 against that is missed too |
| The simulator | about 1,740 | about 11.7M | With the released map it has 3.5895 after 1,664 s, and a tenth more time is worth 0.01. Real trainers need **15% more**, against a goal of 10% |
| Limit of this recipe | 1,580 | 11.66M | At 7,389 tokens a second: all members in plain steps, all the time |
| **Limit of the hardware** | **about 550** | about 4M | That rate with the tokens of centralized AdamW in the run's coordinates. One untuned run, with batches of 16, had 3.546 after 5.5M tokens (744 s). The same rule gives 3.8M by the test loss and 4.4M by the validation loss |

The run takes 1.27 times the limit of its recipe, and **3.7 times that of the hardware**; the aim was 2. `verify` passed, and all 400 trainers finished.

| Phase | Members | 50% done, s | 90% | Last | One request: median, s | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| **Start**, from `run create` |
| Head of the map | 400 | 25.4 | 25.6 | 25.9 | 25.4 | 25.8 |
| First version | 400 | 41.8 | 42.1 | 42.4 | 16.4 | 16.7 |
| First step begins | 400 | 43.0 | 43.2 | 43.4 | 43.0 | 43.4 |
| First saved update | 400 | 64.5 | 79.7 | 92.8 | 2.67 | 4.26 |
| Preconditioner in use | 400 | 128 | 142 | 160 | 0.005 | 1.60 |
| **A round**, from the previous publication |
| Preview download | 400 | 2.20 | 2.34 | 3.42 | 2.18 | 3.37 |
| Training | 260 | 9.40 | 15.5 | 21.6 | 6.77 | 16.9 |
| Hand-over to the agent | 260 | 10.3 | 17.2 | 24.9 | 0.073 | 0.19 |
| Selection and encoding | 248 | 2.85 | 3.14 | 4.98 | 0.005 | 0.034 |
| Upload | 240 | 4.86 | 5.28 | 5.63 | 2.04 | 3.58 |
| Replication and receipt | 240 | 4.88 | 5.29 | 5.64 | 0.011 | 0.25 |
| Merge | 1 | 5.59 | 5.59 | 5.59 | 0.004 | 0.017 |
| Publication | 1 | 5.61 | 5.61 | 5.61 | 0.022 | 0.038 |
| **End**, from the last publication |
| Exact last version | 400 | 217 | 217 | 338 | 217 | 331 |
| Final comparison, and the trainer's exit | 400 | 233 | 246 | 345 | 233 | 337 |

| Resource | Shares of the time |
| --- | --- |
| Trainer's main thread | steps 80.5%, shrinkage 4.1%, hand-over 3.1%, tokenizing 3.0%, evaluation 2.7%, probes 2.1%, start point 0.7%, write_file 0.7%, compute_change 0.7%, record_round 0.5%, train_on_corpus 0.3%, check_model 0.3%, <genexpr> 0.3%, waiting: task 0.2% |
| Member's link | receiving 39.7%, idle 38.0%, sending 21.4%, both 1.0% |
| Agent | sleeping 97.5%, running 2.4%; 0.015 cores |
| Members' machines | idle 71.8%, busy 26.1%, steal 2.1%; 0.9 Mbit/s sent |
| coordinator-1 | sleeping 73.7%, running 24.1%, disk 2.2%; 0.334 cores. Its machine: idle 86.6%, busy 13.3%; 11.4 Mbit/s sent |
| coordinator-2 | sleeping 61.9%, running 32.7%, disk 5.4%; 0.452 cores. Its machine: idle 81.7%, busy 18.2%; 9.4 Mbit/s sent |
| coordinator-3 | sleeping 55.8%, running 37.9%, disk 6.2%; 0.558 cores. Its machine: idle 75.2%, busy 23.0%, steal 1.8%; 9.8 Mbit/s sent |

| Mean of a round's saved updates | First 90% | Last 10% | The last |
| --- | --- | --- | --- |
| Receiving, s | 2.17 | 2.25 | 2.27 |
| Waiting for the planned start, s | 0.67 | 0.92 | 1.12 |
| Selecting, encoding and on disk, s | 0.01 | 0.01 | 0.01 |
| Sending, s | 2.07 | 2.39 | 2.45 |
| Waiting for the receipt, s | 0.02 | 0.01 | 0.01 |
| Waiting for 90% of the others, s | 0.48 | 0.00 | 0.00 |
| Download during the upload, s | 0.09 | 0.06 | 0.06 |
| Share that substitutes | 0.00 | 0.00 | 0.02 |
| Share without a delta | 0.96 | 1.00 | 1.00 |
| Trainer's speed | 0.55 | 0.50 | 0.45 |
| Machine's steal share | 0.02 | 0.03 | 0.05 |

The names with an underscore, and `<genexpr>`, are functions outside the named activities.

**Members compute, and do not wait.** A trainer waits for its agent or the network for 0.2% of its time. Links are idle for 38%, and coordinators use 0.3 to 0.6 of their 4 cores.

**Why the last were last.**

| Phase | Long tail | Cause |
| --- | --- | --- |
| A round | 0.35 s of 5.6 s | The last tenth start 0.25 s later by their own plans, and send for 0.3 s longer. The very last is on a machine with 5% steal time instead of 2%, and is a substitute in 2% of the rounds |
| Training and hand-over | 6 to 8 s | Slower machines, whose step spans three rounds. No round waits for them |
| First saved update | 13 s | Slower machines, with a mean speed of 0.28 against 0.57 in the first run. A first delta needs a step and probes, so rounds 1 and 2 take 25 s each |
| The end | 99 s | A fault. The exact version takes 217 s, but seven members took each coordinator in turn for slow, switched four or more times, and received 2.1 MB instead of 1.36 in up to 338 s. The first run had no such case. Whether the client or the emulated link starts it was not isolated |

## What changed between the runs of 0.6.0

Differences of the loss below 0.003 mean nothing, so only the direct measurements separate the changes.

| | First run | Second | Last |
| --- | --- | --- | --- |
| Seconds; test loss | 1,853; 3.597 | 2,013; 3.586 | 2,010; 3.585 |
| Seconds for 3.585, by the rule above | 2,090 | 2,035 | 2,010 |
| Tokens per second | 5,860 | 5,800 | 5,800 |
| Median round, s | 5.99 | 5.21 | 5.61 |
| From a step's end to the preview with its first update, s: mean; slowest 1% | 18.4; 65 | 12.7; 23 | 11.5; 23 |
| Uploads that were not saved | 15% | 7% | 5% |
| Download during an upload, s | 0.23 | 2.39 | 0.09 |
| Median update, of 15.7 kB | 13.0 in the first 77 rounds | 11.1 | 12.7 |

| Finding | Change | Gain by itself |
| --- | --- | --- |
| A trainer kept its change in a standby round, so the next update lacked it. One met 13 such rounds in a row | Second run: a member whose step does not fit gets no standby task, and uploads from its residual | The delay above. Hand-overs rose from 1.7 to 3.1% of the time |
| That made uploads share the link with the preview. The agent took it for a slow link, started still earlier, and shrank its updates | Last run: it discounts the bytes that it received meanwhile | The last two rows |
| Each visit of a passage drew a random window, and the benchmark's sections ended in short passages. The simulator repeats nothing | Second run: each pass moves the window by the golden ratio, and a section is one passage | In a replay of the sampling, repeated tokens fall from 9.1% to 6.9% with the first, to 7.8% with the second, and to 0.6% with both |
| A step tokenized 4,000 characters for 128 tokens | Last run: only the text near the window | 2.3 to 0.6 ms, medians of three alternating runs; 4.9 to 3.0% of the main thread |
| The link emulation scaled only downloads above 30 kB, and a preview has 13 kB | Before the first run: 4 kB, from the start | Earlier rehearsals with previews can have had free downloads |

**Wrong guesses.** Cheaper tokenizing was meant to give more steps. It cannot here, because the emulation counts it within a step's fixed time, and the tokens per second did not move.
The last tenth of a round was first blamed on later targets, but both groups had 4.9 s. The shorter delay was expected to gain 0.006, and all changes together gained 0.004.

**Abandoned.** A simulator run with the finer map, on one more machine, was stopped after about 110 rounds. It did not need a borrowed machine. Its validation loss oscillated by up to 0.02 between evaluations, as the real runs' test loss does.

## What stood in the way of 0.6.0

1. **Tokens: a factor of 2.9.** The recipe needs 11.7M where centralized training needs about 4M. Real trainers need no more than the simulator, so no scheduling of trainers, agents or servers as they are will recover it.
   A step takes 11.5 s to reach a preview, and its entries then still [wait for their partitions](delay-limits-the-step.md). At that delay the step size is already at its limit: versions 119, 123 and 127 have 3.748, 3.786 and 3.729.
   A selected member's link is busy for 4.3 s of a round's 5.6 s, so a much shorter round needs fewer bytes.
2. **A submission for every step: 16% of the trainer's time,** where the simulator charges 2.3%. That is the whole difference between the two. Shrinkage takes 4.1%, the hand-over 3.1%, evaluation 2.7% and probes 2.1%.
   About 2% is file writes and checks that do not grow with the adapter, and which the emulation exaggerates. Submitting less often is what caused the first run's delay.
3. **The map: 6.2%** of each step by the emulation's assumption, and 25 s for its head and the specification.
4. **After the clock has stopped,** a member needs 233 s more for the exact result, nearly all of it for the download.

## The first run's tables

The code before the changes above. 55 members had too few sections to hold any out, and evaluated nothing.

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

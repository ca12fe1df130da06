# Real trainers against the simulator

**Problem.** 400 emulated trainers needed 12 machines for their memory and 11 minutes to start, and they needed 1.2 to 1.3 times the simulator's time.

All figures are from single runs of `quick` on one machine with a load average of 130 to 900. A step took about 195 ms of processor time there.

## The benchmark

| Change | Before | After |
| --- | --- | --- |
| Fork the trainers from a parent that holds the model, tokenizer and map | 0.75 GB per member | 0.20 GB with agent and supervisor. 100 members reach round 1 after 46 s |
| Derive the share from the main thread's processor time per step | It followed the steps' wall-clock time, which hid the background threads | They are charged, and the training share excludes them |
| Charge the map | A step with the map took 3.75 s | 4.15 s, as in the simulator |
| Slices of at least 7 ms | The slowest member's first step took twice its estimate, in slices of 2 ms | Not measured by itself |

**A wrong guess:** that the product's own held-out sample would do. One evaluation then took a member over a minute, so the sample stays at one sequence.

## Processor time per submission, in ms

After each member's first nine submissions. Before: 40 members and 168 submissions. After: 100 members and 2,448, with longer slices.

| Part | Before | After | Cause of the change |
| --- | --- | --- | --- |
| Steps | 353 | 314 | 1.88 against 1.58 steps; the first sample has mostly fast members |
| Probes | 12.1 | 7.4 | Fewer in the second sample. One costs 0.7 to 0.9 steps, and the simulator charges about 0.45. No gain from the shorter module walks was isolated |
| Evaluation | 4.9 | 5.0 | |
| Requests for vectors | 9.9 | 8.1 | No request for a version that is not evaluated |
| Requests for delta, status and task | 6.2 | 5.5 | |
| The rest of the other threads | 8.5 | 5.3 | The benchmark turns off tqdm's thread |
| Measuring and writing the change | 8.1 | 6.7 | Small tensors are processed in chunks |
| Moving to the start point | 2.0 | 2.7 | Chunks, since reverted |
| Checks of the model | 4.4 | within the next row | They run only after a flag has changed |
| The rest of the main thread: tokenizing, contract check, record, curves | 15 | 14 | |
| **Outside the steps** | **71** | **55** | |

**Roofline.** One copy of the 1.6 MB vector takes 0.14 ms, and a round needs about eight, so 1 ms. The rest is probably cache misses of code
that runs once a round: a walk over the model's modules without their names still took 2 to 3 ms, so the checks now read a stored list of flags.
That missed a trainable module that was added after round 1, so they also compare the stored submodules and parameters by identity. With 2,499 modules
the flags take 0.2 ms, both 3.4 ms, and the full checks 27 ms.
Each blocked thread also wakes for every stop and continuation, which cost an idle thread about 3 ms a round. That belongs to the emulation, and is not refunded.

| Tried, in a loop on one thread | 393,216 parameters | 35.8M | Decision |
| --- | --- | --- | --- |
| Chunks for measuring and rounding | 2.6 to 1.4 ms | 125 to 138 ms | Kept: it gains 0.4% of an emulated round and costs 0.1% of a full-size one |
| Chunks for the move to the start point | 1.3 to 1.3 ms | 53 to 76 ms | Reverted |

Not built, at about 0.5% each: one prefetch thread across submissions, no status request for the log line, and one pass for both norms.

## The run

The machine stalled for 93 s without free memory, and the duration was extended by as much. The times and shares below exclude the stall.

| | Simulator | Real trainers |
| --- | --- | --- |
| Time with the map's download | 1,571 s | 1,567 s |
| Test loss | 3.671 | 3.687 |
| Steps | 19,045 | 16,989 |
| Training share, median | 0.98 | 0.87, and 0.885 late in the run. With the background threads counted as training, as before, 0.90 and 0.92 |
| Versions | 126, a mean of 11.8 s apart | 119, a median of 12.4 s apart |
| Share of the rounds saved | 0.60 on average | 0.50 for the slowest quarter, 0.59 to 0.67 for the others |

The 11% of missing steps is about the time that the simulator needs for this difference in loss. The goal of 0.90 at 5 Mbit/s is missed.
Rounds first lasted 13.3 s because of [unused reservations](reserved-slots.md#a-pipelined-trainer-with-long-steps). Of the remaining 5%, the agent's wait for a late delta is 3%.
Round 1 took 26 s, because most members need a step and a probe before their first delta.

## Rehearsals at full size

SmolLM2-360M with rank 66, one run each, with the test loss on only four sequences. A member needed up to 2.4 GB beside the shared weights and map. `verify` passed in both.

| Members | Test loss | Note |
| --- | --- | --- |
| 5 honest, with the map, 31 versions | 2.224 to 2.180, falling at each of three evaluations | Training share 0.80 to 0.85 in 5 minutes, with the first probes and evaluations |
| 4 with one sign flipper, without a map, 21 versions | 2.224 to **2.650** | All members and one coordinator were killed and restarted. The run delivered version 4. The cause of the rise was not isolated |

## Rounds of 4 to 7 seconds

**Problem.** At 5 s a round, 5% is 250 ms. The trainer's thread checked every contract file before each delta, processed the adapter tensor by tensor, and could
spend 0.2 s on the evaluation of every version.

| Change | Gain |
| --- | --- |
| The check of the contracts runs in the submitting thread. After a change, the trainer's thread scans and submits again | Steps continue during it |
| Reference values in flat chunks, with `foreach` operations | Measuring, writing and moving to a start point: 8.7 to 4.2 ms with 393,216 parameters, 406 to 348 ms with 40M. Shrinkage: 12.7 to 7.1 and 759 to 540 ms, although only its inputs changed, so part of these gains may be noise. See also [the GPU](gpu-step.md) |
| A standby round submits nothing. Its step sizes are controlled as usual, and its change joins the next delta | No file and no request in about 40% of the rounds; not measured |
| The checkpoint takes the sequence from the task, and the log's counters are fetched once a minute | Two requests a round |
| The evaluation's minimum budget ends at version 64 | At most 2% instead of 4% |
| No second gradient check | Two steps before the first delta |

One real `sparsemerge-train` on one thread, after its first nine rounds. The machine's load average was 120 to 700, which made all work three to four times slower. Single runs, after the changes unless stated:

| Adapter; contracts | Round | Outside the steps: main thread; other threads | Share of the time in steps |
| --- | --- | --- | --- |
| 393,216 parameters; one file; before these changes, two runs without an evaluation | 4.0 s | 70, 56; 44, 41 ms | 0.98, 0.98 |
| The same after them, two runs | 4.0 s | 179, 183; 49, 43 ms | 0.95, 0.95 |
| The second of those without its one evaluation of 2.2 s | 4.0 s | 59; 43 ms | |
| 393,216 parameters; 20,000 files | 4.0 s | 225; 895 ms | 0.94, and 12% less processor time in them |
| 40M parameters, steps of 64 tokens | 10.7 s | 1,043; 479 ms | 0.79 |

**With a small adapter the changes show no gain in a real process**, and the goal is just met, in rounds of 20 steps. The other two cases miss it, and were not measured before.
A large adapter on one CPU thread needs steps of over 1,000 tokens to dilute its submissions.
Many files cost through the monitor, which checks for a quarter of the time and competes for the interpreter. The emulated consortium was not run again;
it stretches a step of 60 ms to seconds, and Python's fixed costs with it, so it probably stays below 0.95.

## Rounds of 6 seconds with previews

All links have 5 Mbit/s with transfers scaled to 40M parameters. One run each, at a load average above 100. Shares are of wall-clock time, after the first five or six rounds and over the whole run.

| Trainers | Later rounds | Whole run, median |
| --- | --- | --- |
| 12 of `scale` for 5 minutes; the whole process is stopped between slices | 0.61 to 0.73 | 0.60 |
| The same; only the main thread sleeps | 0.82 to 0.90 | 0.80 |
| 3 of SmolLM2-135M for 7 minutes, at full speed: rank 32, steps of 1,024 tokens, no rehearsal, an evaluation of about 1 s | 0.94 to 0.97 | 0.88 |

**The first row is mostly an artifact, and the second is no gain of the product.** The polling threads took 60 to 70 ms of processor time per round, under 1% of a core.
But they poll by the wall clock, and were charged to a share of 2 to 5% of a core. The emulation now slows only the main thread.

Emulated trainers then do not wait for their links: their share equals that of the steps in their main thread's processor time. Per round, the steps took 181 ms, shrinkage 7.7, probes 4.8, evaluation 4.5,
writing the delta 2.2, the move to a start point 1.2, the change's norm 1.2, and the rest 6. **So 0.95 is missed when a round is one step of 128 tokens**, and the simulator, which charges only matrix operations, is about a tenth too fast there.

With 40M parameters a round takes 0.45 to 0.6 s of one thread, of which 0.2 s is shrinkage at rank 16 and 0.37 s at rank 66; one pass over the vector takes 0.015 s.
Not built: treating consecutive standby rounds as one round, which would save a third of these costs but changes the step-size control.

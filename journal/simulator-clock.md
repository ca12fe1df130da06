# One recipe, and a clock for the simulator

## Problem

The simulator had its own copy of the round loop. It probed every version for free, never overlapped transfers, rounded each
member's steps up to at least one, and divided a private round into steps by another rule than the trainer. With rounds of a
few steps, each of these changes the result, so it did not measure `sparsemerge-train`.

## What is shared

| Option | Result |
| --- | --- |
| Run the trainer's `RoundLoop` for each member, on a virtual clock | Not built. It owns a model and threads, and 400 members must share one base model and a few processes. |
| Share the decisions, and keep two loops that only decide when (chosen) | The step-size control, the rounding of deltas, the privacy ledger and the private batch sizes exist once. |

A test runs both through their own clusters on the same batches. Distance between the final adapters, over the distance
moved, with the step sizes of 0.3.0:

| | Same code | Learning rate 0.01% higher | 5% higher |
| --- | --- | --- | --- |
| Blocking, default grid | 0.0000005 | 0.072 | 0.21 |
| Blocking, `compression = 8` and `step_ratio = 0.05` | 0.0005 | 0.004 | 0.058 |
| Pipelined, the same grid | 0.008 | 0.008 | 0.055 |

With the default grid, one value that rounds the other way changes all later rounds, so a limit could not separate another
processor from a fault. The test uses the fine grid and a limit of 0.02. A blocking trainer against the pipelined simulator gave 0.15.
When the planned rate began to vary by round, the test failed at 0.074: a pipelined trainer takes its first step before it has the
round's task, and the simulator did not. The present controller corrects a rate that is 5% off, so that change no longer fails the test.

In the test, each version arrives before the submission. At 5 Mbit/s it usually arrives after it, and the start point then includes
the delta. The simulator first added the delta itself, which repeated a rule of the agent and omitted one decay. Asking the agent
afterwards would race with the next version's download. An agent in lockstep mode therefore rewrites `start_path` when it accepts a delta.

## Charges

Measured times would make a result depend on the machine and its load. The clock therefore counts the operations of matrix
products with PyTorch's `FlopCounterMode`, which needed a formula for oneDNN's packed product. Element-wise work is not counted
in either arm. With the recipe of 0.3.0 on pythia-14m, 20 members and 25 overlapped rounds in 531 s, the map's download took
140 s, probes 86 s and the map's multiplications 7 s.

**Wrong guess:** that the leader's planned round lengths would add up to the modeled time. That run was asked for 500 s. The plan uses
the previous delta's size, and omits a round without updates. The simulator now corrects the run's duration as it goes.

The last round's transfers overlap nothing, yet neither overlapped arm is charged more than the longer of training and transfers for it.

With real agents at 5 Mbit/s, 1.6 MB up and 1.37 MB down, the median round of the reference benchmark took 5.6 to 5.8 s in three runs, although both directions moved at once.
The clock gives 5.76 s for those bytes, so it is unchanged.

## CPU time per member and round

pythia-14m, 100 members, on a busy 32-core AMD EPYC; single runs.

| Part | CPU time |
| --- | --- |
| A step of 128 tokens | 63 ms with 256 tokens a pass, 53 ms with 1,024 (chosen for narrow models) |
| The agent | 130 ms with a Go thread per core, 55 ms with `GOMAXPROCS=1` (chosen) |
| Coordinators and aggregators | 14 to 27 ms |
| The simulator's main process | 9 ms |

The output layer's two products are 25 ms of a step. An in-place softmax gained nothing, and fusing the output layer with the
loss in cache-sized chunks 0 to 18%, which did not justify a path that depends on the model's head. Making MKL choose its
AVX-512 kernels on this processor gained about 25%, but needs a preloaded library, so it is left to whoever runs a sweep.

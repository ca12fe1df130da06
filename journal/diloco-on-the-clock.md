# Tuning DiLoCo on the clock, with and without overlap

## Problem

The time to DiLoCo's loss means little unless DiLoCo is tuned. On the five workloads with fresh data, it had two to six settings
each, with fixed annealing and AdamW betas, and it had never overlapped its transfers. `research/results/baselines.jsonl` has
every run, and `python -m research.report` prints the best settings and those that are still at an edge.

One run of all five costs about 8 core-hours. The searches therefore ran in three batches, on the validation loss of seed 1, and
most cases change several settings. Only `quick` varied them one at a time. Each best setting is the best found, not an optimum.

## Blocking

The earlier setting of `quick` reproduces without the clock (test loss 3.6897 against 3.690), and gives 3.6891 on it.

| Workload | Earlier validation loss | Best | Steps; rate, server step, momentum; annealing, warm-up, beta1 |
| --- | --- | --- | --- |
| `quick` | 3.742 | 3.7267 | 12; 0.0008, 1.5, 0.9; 0.3, 1, 0.5 |
| `scale` | 3.645 | 3.6306 | 12; 0.0008, 1.6, 0.92; 0.25, 4, 0.5 |
| `long` | 3.600 | 3.5767 | 16; 0.0005, 1.8, 0.9; 0.5, 8, 0.5 |
| `tokens` | 3.662 | 3.6455 | 44; 0.0007, 1.3, 0.8; 0.25, 1, 0.8 |
| `wide` | 3.029 | 3.0057 | 6; 0.003, 1.4, 0.89; 0.25, 1, 0.5 |

Single changes on `quick`, from 3.7392: annealing over 0.2 gave 3.7374 and over 0.7 gave 3.7548; 12 steps 3.7398 and 24 steps 3.7485;
one warm-up round 3.7392; equal weights 3.7386; beta1 0.5 gave 3.7458 and 0 gave 3.7565.

**Wrong guess:** that the earlier setting was near the optimum, since no single change gained 0.002. A lower beta1 loses by itself,
but keeps a larger server step stable: with 1.5 it gave 3.7363, and a lower rate and more momentum then gained 0.01 more. A server step
of 1.9 diverged on `quick` and `scale`. `long` was still improving in the last batch, so its baseline is the weakest.

## Overlapped

A member continues from the last version, plus the momentum part of the next server step, which it knows exactly, plus a multiple of its own
delta. When the version arrives 32 s later, its change so far moves there. Validation losses on `quick` after 2,560 s, in rounds of 32 s:

| Server step | Own delta 0 | 0.5 | 0.7 | 1 | 1.5 |
| --- | --- | --- | --- | --- | --- |
| 0.3 | 3.788 | 3.797 | | 3.813 | |
| 0.6 | | 3.753 | | 3.768 | 3.791 |
| 0.9 | | | 4.131 | 3.747 | 3.767 |
| 1.2 | | | | 3.993 | |

The own delta adds noise, but damps the delay. In a direction that local training corrects fully within a round, the error follows
z² + (own - 1) z + (G - own) = 0, with G the server step times (1 + momentum). That is stable only for G - own < 1, and the best runs have 0.55 to 0.75.

- **Eager updates** add the previous average as an estimate of the one in transfer. A factor of 0.3 gained 0.001, and 1 lost or diverged.
- **Longer rounds**, with the version arriving in their middle, lost on `quick` (3.759 at 45 s and 3.766 at 60 s) and `tokens`.
- Two batches had unstable settings before that condition was derived, so `scale`, `long` and `tokens` have few useful points.

| Workload | Blocking | Overlapped run that reaches its validation loss | Seeds | Interpolated from two durations, seed 1 |
| --- | --- | --- | --- | --- |
| `quick` | 3,680 s | 2,880 s | 3 | |
| `scale` | 5,520 s | 4,480 s | 1 | 4,350 s |
| `long` | 27,600 s | 21,440 s | 2 | 21,280 s |
| `tokens` | 2,232 s | 1,760 s | 2 | 1,750 s |
| `wide` | 3,680 s | 2,880 s | 2 | 2,720 s |

**Wrong guess:** that overlap might halve DiLoCo's time. It saves about a fifth, because the delay allows only half the server step.

## Uncompressed DiLoCo in the run's coordinates

On `quick` with 12 steps and beta1 0.25, as (rate, server step, momentum): (0.002, 1.5, 0.87) gave 3.6659, (0.004, 1.5, 0.87) 3.6610,
(0.0028, 1.5, 0.91) 3.6613 and (0.0028, 1.9, 0.87) 3.6507. The server step is at an edge, so a ratio against this baseline is an upper bound.

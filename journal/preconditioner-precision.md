# A renewed or a finer preconditioner changes no default

**Problem.** Four of five workloads ended 0.003 to 0.007 nats short of DiLoCo's loss. [The last search](delay-limits-the-step.md) had left one candidate: a preconditioner that is renewed during the run, at -0.008.

**Method.** A third model of the recipe without a cluster: pythia-14m in hand-written kernels at 13 ms a step, about 900 sampled classes, the product's map, and ports of the plan, the quantizer and the previews.
It charges the map's products and download. Losses are means over the 256 validation sequences and 384 withheld training sequences, with seed 1. On the validation split alone, S gave the earlier model's 3.808, but Q gave 3.746 where the simulator gives 3.729.
Repeats with other sampled classes differ by up to 0.003, so **a single difference below 0.004 means nothing**.

| Name | Members | Time | Tokens | Before |
| --- | --- | --- | --- | --- |
| S, like `quick` | 40 | 1,226 s | 0.82M | 3.7810, 3.7783, 3.7799 |
| Q, `quick` itself | 100 | 1,226 s | 2.05M | 3.7215; 3.7217 with seed 2 |
| T, like `tokens` | 16 | 826 s | 1.27M | 3.7573 |
| L, like `long` | 16 | 4,400 s | 1.21M | 3.7326 |
| H, half of `long` | 40 | 5,750 s | 3.93M | 3.6277 |

## Where the time goes

The limit is centralized AdamW in the run's coordinates on as many tokens. A tenth of the time is worth about 0.01. The first four rows are from the simulator, and the others from the models.

| Cost | `quick` | `long` |
| --- | --- | --- |
| Waiting for the map's head | 1.6% of the time | 0.2% |
| The map's products | 5.6% | 5.8% |
| Probes | 1.5% | 0.8% |
| Shrinkage | 1.0% | 1.1% |
| **The recipe's loss over the limit** | 0.033 on S; 0.064 in the earlier model of all 100 members | 0.025 on H; 0.024 on L |
| A round's tokens as one batch, against 8 sequences | 0.006 on S; 0.007 with 100 members | not run |
| A step uses a version that is three rounds old | 0.007 on S; 0.012 with 100 members | not run |
| Waiting for a partition's turn | 0.011 on S; 0.02 with 100 members, with the wait for a save | not run |
| Sparsification and rounding | 0.005 on S; 0.003 with 100 members | 0.001 on L |
| The members' different data | 0.000 on S; 0.003 with 100 members | 0.005 on H; 0.016 and 0.002 on two seeds of L |
| The residual's decay; the shrinkage's bias | 0.000; -0.006 | 0.000 on L; 0.001 on H |
| The preconditioner's download, which halves the rate of 13 rounds | 0.003 on S | not run |

Each row removes one cost, so they do not add up. No token is lost to an unsaved update, whose delta stays in the residual, or to a slow member, for whom no round waits.
At the slope above and with the first four rows, `quick` takes an estimated 2.1 times the limit's time and `long` 1.4 times. The limit had one to three rates, so the true factors are higher. About 0.02 of H is not attributed: no single change recovered it.

## What the renewal had gained

An *exact* preconditioner is the inverse of a measured second moment in the run's coordinates, with a floor, neither rounded nor truncated, and charged like the product's.

| Exact preconditioner | S | L | H |
| --- | --- | --- | --- |
| Renewed four times from 64 training sequences, for free | -0.006 | -0.008; -0.015 on threshold 0.6 | -0.016 on threshold 0.6 |
| Fixed: training text at the last version; 512 sequences | -0.007; -0.009 | | |
| Fixed: training text at version 0 | -0.007 | | |
| Fixed: the calibration's text at the last version; at version 0 plus noise | -0.008; -0.010 | | |
| **Fixed: the calibration's text at version 0** | **-0.007** | -0.012 on threshold 0.6 | |
| The same, without eigenvalues below twice the floor, as in the product | -0.003 | | |
| The same, also rounded with step 2, as in the product | +0.001 | | |

**The wrong guess** was that the second moments drift. The fixed control, from the product's own text and weights, gains as much on S and all but 0.003 on L. The gain came from two shortcuts in the file.
A factor with a rounding error e leaves eigenvalues of about 1 ± |e|, not 1 + |e|², and step 2 gives |e| = 0.58. And the eigenvalues between the threshold and its double stayed as they were.
By calculation, each makes some directions nearly twice as sharp.

**Renewal by each member** from its own gradients, with the map as a prior and without any charge, gave +0.005 on S and +0.002 on L. A member has too few gradients, from too few contract types. It would also cost 4 to 8% of a step.

## Maps that can be downloaded

| Threshold; least ratio to it; steps of coordinates and preconditioner | Download; products | S | T | L | H |
| --- | --- | --- | --- | --- | --- |
| 0.3; 2; 2 and 2 (before) | 63 s; 5.6% | 0 | 0 | 0 | 0 |
| 0.1; 2; 2 and 2, undercharged | 110 s; 7.5% | +0.019 | | | |
| 0.6; 2; 2 and 2 | 30 s; 3.5% | -0.006, -0.005 | -0.003 | -0.002 | |
| 1.0; 2; 2 and 2 | 15 s; 2.5% | -0.002 | | | |
| 0.3; 2; 1 and 1, with the download uncharged | 63 s; 5.6% | -0.004 | | | |
| 0.6; 2; 1 and 1 | 44 s; 3.5% | -0.007 | | | |
| 0.9; 1.25; 1 and 1 | 38 s; 3.4% | -0.005 | | | |
| 0.6; 1.25; 1 and 1 | 64 s; 4.7% | -0.006 | -0.003 | -0.006 | -0.005 |
| **0.6; 1.25; 2 and 1** | 60 s; 4.7% | -0.004, -0.004 | -0.003 | -0.005 | |
| Each matrix's threshold at 1.5 times its whitened mean; 1.25; 1 and 1 | 72 s; 4.9% | -0.005 | -0.004 | -0.007 | |
| 0.6; 1.35; 2 and 1, correcting the coordinates' rounding, with beta2 0.995 | 66 s; 4.8% | -0.005, -0.006 | -0.003 | -0.006 | |
| The same with 0.4 | 99 s; 6.3% | -0.001 | 0.000 | -0.007 | |
| The same with 0.5, and a preconditioner's step of 0.5 | 111 s; 5.5% | | | -0.010 | |

The bold row was built, in `1e06b189`: the coordinates' step is part of a released format, and the smaller map with step 2 gains less in long runs, which are furthest from the goal.
On Q, which ran only afterwards, it gave -0.001 and -0.002. It leaves more of a spectrum with a few very dominant directions: the condition number in `test_calibration.py` was 2.7, above its limit of 2.5.

## Through a real cluster, it did not hold

The rows of the finer map are in `research/results/finer-map/`. Their agents and coordinators are also somewhat newer.

| Workload, seed | Map | Time; DiLoCo's over it | Products | Validation loss; DiLoCo's | Test loss; DiLoCo's |
| --- | --- | --- | --- | --- | --- |
| `quick`, 1 | Default, two runs | 1,225 and 1,224 s; 3.0 | 5.6% | 3.7291 and 3.7286; 3.7267 | 3.6760 and 3.6746; 3.6734 |
| `quick`, 1 | Finer | 1,223 s; 3.01 | 4.7% | 3.7315; 3.7267 | 3.6732; 3.6734 |
| `quick`, 2 | Finer | 1,269 s; 2.90 | 4.8% | 3.7218; 3.7276 | 3.6675; 3.6716 |
| `wide`, 1 | Default | 1,229 s; 2.99 | 3.5% | 2.9942; 3.0057 | 3.0286; 3.0361 |
| `wide`, 1 | Finer | 1,147 s; 3.21 | 4.7% | 3.0065; 3.0057 | 3.0425; 3.0361 |

`quick` is unchanged within the noise. On `wide`, the shorter time explains about 0.008 of the 0.012, by the slope of overlapped DiLoCo there. Its map got more factors, not fewer, probably because
the factor limit sets the threshold of a wide layer. Runs of `long` and `tokens` were started, and stopped for lack of processor time.

**Decision.** The change is reverted, so no default changed. **Wrong guess:** that a gain in four reduced workloads of one narrow model would carry over to 100 members and to a wide model.
The smaller map (0.6; 2; 2 and 2) is one constant and can only remove factors, so it is the next to try through a cluster.

**What stands in the way.** One map serves runs of every length. In the model, long runs would gain 0.010 from nearly twice the bytes, while short ones lose 0.003 to 0.005 to each further 30 to 60 s of download.
A map in two stages, or a download that uses the direction which an upload leaves idle, could have both. Neither was built.

## What else failed

Each change is against the same map without it.

| Change | S | T | L | H |
| --- | --- | --- | --- | --- |
| Keep what the shrinkage removes as a local step-ahead; with ratio 2 | +0.001; +0.002 | ; -0.001 | | |
| More step-ahead in the residual's dominant directions | -0.002 | | | |
| Twice the step-ahead for B and half for A; the reverse | +0.002; +0.002 | | | |
| The partner factor's Gram matrix, before AdamW; after it | +0.001; -0.002 | | ; +0.001 | ; -0.001 |
| The running second moment of the rank's activations; of its gradients | +0.001; 0.000 | | | |
| 1.5; 2; 2.5 times the gain, with the members' change smaller by as much | +0.001; ; +0.003 | | ; +0.001 | |
| 1.3; 0.75 times the change | +0.009 | | ; +0.004 | |
| Period 2, with its download uncharged | -0.003 | -0.005 | | |
| A quorum of 80%; 100% | -0.002; +0.002 | | | |
| Weights by data size; against speed; both | | | +0.005; +0.006; +0.029 | |
| One second moment for all members, which no member can have | | | -0.004 | |
| beta2 0.8; 0.99 to 0.999 | +0.004; +0.001, -0.002, +0.002 | ; -0.001 | ; -0.003, -0.003 | ; -0.002 |

A higher beta2 probably gains 0.003 in long runs. It is not the default, because it [once lost](oscillation.md) in rounds of many steps, and those were not run again.
Weights by data size show that the cost of the members' different data is not a wrong mixture: any unequal weight adds more noise than it removes bias.

MKL multiplies float32 at 35 GFLOP/s on this AMD processor, and at 110 with a preloaded library whose `mkl_serv_cpu_detect` returns 7. The simulator's runs above used it.

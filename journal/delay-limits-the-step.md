# The delay limits the step

**Problem.** At a third of DiLoCo's time a run has half of its tokens, so it needs nearly the token efficiency of centralized training. It needed 1.4 times the tokens.

**Method.** Figures are validation losses of seed 1 from a *model* without a cluster: pythia-14m in bfloat16 kernels, a softmax over 768 sampled classes per sequence, a port of the
quantizer and the plan, previews, the whole map in the coordinates, and no divergence limit. `quick` lasts 1,227 s, in 164 rounds of 7 s with 1.9M tokens, and takes 5 core-minutes.
The model gives 3.743 where the cluster gave 3.752. DiLoCo's loss is 3.727. Differences below 0.003 mean nothing, and 1% of the time is worth 0.001.

## The roofline, and where the rest goes

| Run, all with 1.9M tokens and the map | Loss |
| --- | --- |
| Centralized, one sequence a step; 8; 90, which are 164 steps | 3.672; 3.679; 3.686 |
| Dense averaging of mixed data, without any delay, at the recipe's step; with momentum 0.5, which makes the step 1.7 times larger | 3.704; 3.688 |
| Dense averaging at 0.6 of the step, without delay; with the pipeline | 3.738; 3.751 |
| The recipe, if each step used the newest version | 3.731 |
| The recipe, if a version arrived at once | 3.739 |
| The recipe without sparsification; with mixed data; with exact versions | 3.740; 3.740; 3.743 |
| **The recipe** | **3.743** |

Of the gap of 0.065, the large batch and the smaller step cost 0.025, the waits for a partition's turn and for a save about 0.02, the pipeline 0.012, and sparsification and the members' different data 0.003 each.
**Compression is nearly free. The delay is not.** The step times the largest curvature is 2 to 4 (Lanczos iteration at the last version), and 0.01 for the mean curvature.
With a delay of 7 to 10 rounds, that is stable only because the step-ahead and the shrinkage damp it. The step-ahead in turn makes members compute gradients at noisy points:
1.4 instead of 0.85 costs 0.008, and 0.4 oscillates. Almost every change below trades one of these costs for the other.

## What was kept

| Change | `quick` | Elsewhere |
| --- | --- | --- |
| Anneal the members' own steps, not their deltas | -0.002 | |
| With that, 1.5 times the change, annealed over 0.9 of the run. The larger change alone gives +0.001 | -0.005 more | See below |
| Preview ratio 3, in rounds of 5.9 s. Ratio 5 in 5.3 s gains no more | -0.005 | +0.003 in rounds of ten minutes, which do not get shorter |

The divergence limit must be annealed too: where it sets the rate, the last version of `test_learning.py` otherwise moved 0.69 nats.
So must the rehearsal of conversations. At full strength it undid the small last steps: the improvement in `test_rehearsal.py` was 0.4 to 2.7 in four runs, against 2.0 to 2.6 before, and is 2.9 to 3.3 in ten with `change_anneal`.
The shrinkage's ratio went from 6 to 5 because its strength now falls from the first round; 3 to 6 are equal.

## What failed

| Idea | Centralized | Recipe |
| --- | --- | --- |
| Precondition each factor by its partner's Gram matrix | -0.005 | -0.001; -0.004 with the new defaults. Not built: it needs 48 inverse roots a step |
| The same by the running Gram matrix of its gradients, as in Shampoo | -0.007 | +0.013 |
| Start half of the ranks from B instead of A | 0.000 | +0.008 |
| Start A nearer to the leading input directions; A of 0.55 to 1.4 times the size | | -0.007, then 0.000 in a repeat; no gain |
| Calibrate on the training text | -0.004 | -0.003 |
| Whitening power 0.7; a threshold of 1 instead of 0.3 on the output side | | +0.010; 0.000 with 3% more tokens |
| One second moment per row, not per value | +0.002 | +0.002 |
| Clip each token's output gradient at 2 times the mean norm; at the mean (0.5M tokens) | 0.000; +0.5 | |
| A slow momentum of 2 times the delta, over a fifth of the run; with half the change | | +0.035; +0.005 |
| Damp the 4 leading directions of a member's earlier deltas, on either side | | +0.003 to +0.009 |
| Step ahead by the recent own deltas instead of the residual; along the versions' velocity | | -0.002; +0.001 |
| Period 1 or 2, whose download is 4 or 2 times larger; period 6 in shorter rounds | | -0.002; +0.001 |
| Save those who have waited longest for the round's partitions | | -0.001; with decay 1, +0.005 |
| Uploads of 160 to 210 times compression, in rounds of 5.3 to 4.3 s | | -0.003 to -0.006, as much as the coarser preview |

Full duplex was not run. It would save DiLoCo a fifth of its time, and an instant version gains us only 4%.

**Wrong guesses.**

- That clipping would help, since 1% of the tokens have 20% of the gradient's energy. They are the ones with a high loss, so clipping is a bias.
- That the flat directions only lack gain at low frequencies. The lag of a slow momentum destabilizes the sharp ones.
- That the sharp directions can be removed. In each matrix, 60 to 90% of the five sharpest lie in one input direction, mostly the mean input.
  But that direction also carries signal, and behind the five come hundreds that are too sharp for the delay.

## Other workloads

Each lasts a third of DiLoCo's time, with the preconditioner's lower costs. *New* has the annealed steps. DiLoCo's losses are from the simulator, and the model was 0.009 too low on `quick`.

| Model | Before | New, 1.5 times the change, decay 1 | Other runs | DiLoCo |
| --- | --- | --- | --- | --- |
| `scale` | | 3.614 | | 3.631 |
| `long` | 3.599 | 3.590 | 1.3 times the change and 1.4 times the gain: 3.590 | 3.577 |
| `tokens` | 3.649 | 3.678 | Preview ratio 3, decay 0.97 and 1.15 times the change: 3.653; 0.8 times: 3.657; 1.15 times with 0.65 of the gain: 3.648 | 3.646 |
| 16 members, 20 rounds of ten minutes, 3.4M tokens | 3.753 | | Preview ratio 3 and 1.15 times: 3.761; 1.7 times: 3.761; 1.15 times with 0.45 of the gain: 3.772 | |

The larger change oscillates with 16 members, so rosters below 40 get up to a quarter less. That rule rests on `tokens` alone, where the cause may be the tokens per delta instead.
**Even so, the new defaults cost about 0.005 with 16 members.** A lower gain recovers that on `tokens` and loses in long rounds, so it is not a default.

**Rounds of ten minutes** reach with 3.4M tokens less than short rounds with 1.9M. No step size changes that. With 8 times the upload the versions oscillate (3.770),
so the unsent residual is what keeps this gain stable. The probable limit is the 20 sequential steps, without DiLoCo's momentum; that was not isolated.

## A second search found the defaults at a local optimum

A new model of the same kind, with 700 sampled classes, ran three reduced workloads at 5 to 9 core-minutes each. Differences below 0.003 again mean nothing.

| Name | Members | Rounds | Tokens | Defaults |
| --- | --- | --- | --- | --- |
| S, like `quick` | 40 | 192 | 0.83M | 3.808 |
| T, like `tokens` | 16 | 110 | 1.27M | 3.803 |
| L, like `long` | 16 | 751 | 1.25M | 3.764 |

T and L have the same members and tokens, so **seven times the rounds are worth 0.039**. Nothing else came close:

| Change | S | T | L |
| --- | --- | --- | --- |
| Renew the preconditioner 3 to 5 times, from 64 training sequences at the current version, without charging for it | -0.008 | | |
| Precondition each factor by its partner's Gram matrix, with a damping of 0.3; of 0.05; by its root, before or after AdamW | -0.004; +0.004; -0.001, -0.002 | 0.000 | |
| Both | | | -0.009 |
| Anneal only to 0.3; and average the last 3% of the versions | +0.005; +0.007 | | |
| Shrinkage ratio 2.5; 15 | | 0.000 | -0.003 |
| Ratio 1.5 for the whole run in place of most annealing (over half the run, 0.75 of the change) | +0.043 | | |
| 0.7 of the change; 0.65 of the gain | +0.002 | +0.008 | |
| A quorum of 90%; with 1.4 times the gain | | 0.000; -0.007 | |
| Start two rounds ahead along the versions' velocity | | 0.000 | |
| Compression 200, with the gain that the recipe derives for it | +0.018 | | |
| Steps of attention 0.6 or 1.8 times the others' | +0.007, +0.005 | | |
| Steps of the narrowing layers 0.5 or 1.6 times | +0.008, +0.007 | | |
| Steps of A 0.55 or 1.8 times those of B | +0.002, +0.011 | | |
| Steps that fall or rise 2.2 to 2.7-fold with the depth | +0.008, +0.007 | | |
| Decay of the version towards version 0, at a rate of 1 per run | +0.005 | | |
| Afterwards, scale B by 0.9 or 1.08; sharpen or flatten its singular values | +0.002, +0.004; +0.001, 0.000 | | |

**Decision.** No default changed. Only a renewed preconditioner gains clearly, and that figure is an upper bound: a member of `quick` takes 160 steps in all, so it cannot spend 64 on each renewal,
and a download costs 63 s each time. It remains the best candidate for long runs. The larger quorum would let two absent members of 16 delay every round.

**Wrong guesses.** That the shrinkage's bias or the map of version 0 explains long runs: they cost 0.003 and under 0.009. That annealing wastes the last tokens in flat directions, and damping only the
sharp ones could replace it. That B, whose size is mostly a random walk, could be denoised by its singular values. That the loss in mid-run predicts the end: smaller steps lead by 0.05 there, and end behind.

## Through a real cluster

Seed 1, one duration each, which was chosen beforehand from the first model's validation losses. The estimate moves the validation loss to DiLoCo's at 0.001 per 1% of the time, a slope from `quick`. It is no measurement.

| Workload | Time; DiLoCo's over it | Rounds | Validation loss; DiLoCo's | Test loss; DiLoCo's | Estimated speedup |
| --- | --- | --- | --- | --- | --- |
| `wide` | 1,229 s; 2.99 | 154 | 2.9942; 3.0057 | 3.0286; 3.0361 | 3.4 |
| `quick` | 1,225 s; 3.00 | 192 | 3.7291; 3.7267 | 3.6760; 3.6734 | 2.9 |
| `scale` | 1,664 s; 3.32 | 266 | 3.6394; 3.6306 | 3.5895; 3.5845 | 3.0 |
| `tokens` | 831 s; 2.69 | 125 | 3.6567; 3.6455 | 3.5951; 3.5911 | 2.4 |
| `long` | 11,503 s; 2.40 | 1,967 | 3.5708; 3.5767 | 3.5253; 3.5181 | 2.5 |

The geometric mean of the estimates is 2.8, also from the test losses, where `long` gets 2.2. The first model was too optimistic by about 0.015 on `scale` and `tokens`, so both durations were too short.

**Attacks** on `quick` with 3 hostile members of 30, for 400 s (`research/results/screening/attacks-30-members.jsonl`), kept this share of the test loss's improvement: `inflate` 0.956, `bounded-flip` 0.960, `flip` 0.963, `noise` 0.972,
`empty` 0.974, `wide-spike` 0.983, `spike` 0.984 and `deflate` 0.991. `empty` and `deflate` both only withhold data, so their difference shows the noise. The other attacks had all three attackers limited. The full `quick` was not repeated.

**Repeated data**, as [before](learning-figures-of-0.5.0.md#against-centralized-training-on-repeated-data) on pythia-14m but for 2,200 s (`research/results/repeated/`): from 4.3515 to 3.8761, against 3.8695 for centralized training on as many tokens, or 0.986.
The baseline kept the earlier rate and batch size, without a new search. The small model was not available.

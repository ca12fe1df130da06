# The delay limits the step

**Problem.** At a third of DiLoCo's time a run has half of its tokens, so it needs nearly the token efficiency of centralized training. It had 0.7 of that.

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
| With that, 1.5 times the change, annealed over 0.9 of the run. The larger change alone gives +0.001 | -0.005 more | @ELSEWHERE@ |
| Preview ratio 3, in rounds of 5.9 s. Ratio 5 in 5.3 s gains no more | -0.005 | +0.003 in rounds of ten minutes, which do not get shorter |

The divergence limit must be annealed too: where it sets the rate, the last version of `test_learning.py` otherwise moved 0.69 nats.
The shrinkage's ratio went from 6 to 5 because its strength now falls from the first round; 3 to 6 are equal.

## What failed

| Idea | Centralized | Recipe |
| --- | --- | --- |
| Precondition each factor by its partner's Gram matrix | -0.005 | -0.001; -0.004 with the new defaults. Not built: it needs 48 inverse roots a step |
| The same by the running Gram matrix of its gradients, as in Shampoo | -0.007 | +0.013 |
| Start half of the ranks from B instead of A | 0.000 | +0.008 |
| Start A nearer to the leading input directions; A of 0.55 to 1.4 times the size | | -0.007, then 0.000 in a repeat; no gain |
| Calibrate on the training text | -0.004 | -0.003 |
| Whitening power 0.7; an output side with a third of the threshold's resolution | | +0.010; 0.000 with 3% more tokens |
| One second moment per row, not per value | +0.002 | +0.002 |
| Clip each token's output gradient at 2 times the mean norm; at the mean (0.5M tokens) | 0.000; +0.5 | |
| A slow momentum of 2 times the delta, over a fifth of the run; with half the change | | +0.035; +0.005 |
| Damp the 4 leading directions of a member's earlier deltas, on either side | | +0.003 to +0.009 |
| Step ahead by the recent own deltas instead of the residual; along the versions' velocity | | -0.002; +0.001 |
| Period 1 or 2, whose download is 4 or 2 times larger; period 6 in shorter rounds | | -0.002; +0.001 |
| Save those who have waited longest for the round's partitions | | -0.001; with decay 1, +0.005 |
| Uploads of 160 to 210 times compression, in rounds of 5.3 to 4.3 s | | -0.003 to -0.006, as much as the coarser preview; both together were not better |

A map renewed during the run, averaging of versions and full duplex were not run. Duplex would save DiLoCo a fifth of its time, and an instant version gains us only 4%.

**Wrong guesses.**

- That clipping would help, since 1% of the tokens have 20% of the gradient's energy. They are the ones with a high loss, so clipping is a bias.
- That the flat directions only lack gain at low frequencies. The lag of a slow momentum destabilizes the sharp ones.
- That the sharp directions can be removed. In each matrix, 60 to 90% of the five sharpest lie in one input direction, mostly the mean input.
  But that direction also carries signal, and behind the five come hundreds that are too sharp for the delay.

## Long runs and long rounds

@LONG@

# Shrinking the dominant directions of a delta

**Problem.** On Go source code, which is far from the calibration text, the loss rose in the middle of a run, and the speedup over DiLoCo was 1.5 to 1.8
instead of 2.3. `tokens` had a milder rise. [The gain control](one-step-size-rule.md) had been deleted, and would not have helped: the
versions moved 0.006 nats on its public text while they moved 0.059 on the members' data.

Figures are validation losses of seed 1 from the [model](compact-map.md), now with the product's rate controller. Differences below 0.002 mean nothing.
*Legal* and *source* are `quick` with 40 members for 1,500 s. The gain is 6.3 unless stated.

| Option | Source | Legal |
| --- | --- | --- |
| None | 2.662 | 3.774 |
| Gain 3.5 | 2.660 | |
| 0.6 times the change; the same with gain 4 and 0.7 times | 2.649; 2.647 | |
| Precondition by the partner factor's Gram matrix | 2.654 | 3.772 |
| Clip each matrix's squared singular values at twice their mean | 2.633 | 3.775 |
| The same, at three times the mean over all matrices | 2.642 | 3.773 |
| Multiply them by `13 / (12 + x)`, where x is the square over its mean | 2.638 | 3.772 |
| **By `7 / (6 + x)`** | 2.638 | 3.774 |
| The same with gain 8.3 | 2.650 | 3.772 |

The rational form needs one small inverse instead of an eigendecomposition. With 6 the curve on the source code falls throughout; with 12 it is flat for a while.
A controller at the leader was not built: the cosine between a partition's deltas two turns apart was -0.09 in oscillating runs and -0.06 in healthy ones, which is no margin.

## The wrong guess: that it allows a much higher gain

Flattening the spectrum further, and restoring the delta's size, amplifies noise. On legal text, clipping at the mean gave 3.782, at 0.3 of it 3.799, and
orthogonalizing every gradient 3.856 (the last two with gain 9). Momentum 0.5 gave 3.831. Clipping bounds the size of an oscillation, but not the gain at which it starts.

| | Without | With | With, gain 8.3 | With, gain 4.7 |
| --- | --- | --- | --- | --- |
| `tokens` | 3.646 | 3.638 | 3.663 | 3.639 |
| `scale` | 3.664 | | 3.656 | |
| `wide` | 3.002 | | 3.001 | |

The gain therefore rises only slightly with the members, from 5.8 with 16 to 7.5 with 400. It starts at 3.4 instead of 2.5: with shrinkage alone, the four rounds of
`test_learning.py` gained 1.0 nats, below that test's 1.5. The lower divergence limit for fewer than 12 members is deleted.

Also without effect beyond 0.002 on legal text: decay 0.995, larger changes for faster members, training ahead along the versions' velocity, beta2 of 0.7 or 0.999,
and annealing over 0.95 of the run or by a power of 0.6. Weight decay of 0.01 a round cost 0.027.

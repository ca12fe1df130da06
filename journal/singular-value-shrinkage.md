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

## Through a real cluster: a cost that the model's short runs hid

Mean validation losses of three seeds. *Before* is `94d8fc0`, so the gain, the rule for repeated data and the calibration's random text differ too.

| Workload | Before | Shrinkage in every round |
| --- | --- | --- |
| `tokens` | 3.641 in 930 s | 3.641 in 888 s |
| `wide`, 1,520 s | 2.997 | 2.996 |
| `scale` | 3.632 in 2,600 s | 3.635 in 2,480 s |
| `quick` | 3.727 in 1,570 s; 3.673 in 2,500 s | 3.725 in 1,610 s; 3.681 in 2,500 s |
| `long` | 3.571 in 12,200 s | **3.602** in 11,900 s |
| Source, seed 1 | 2.635 in 1,800 s | 2.634 in 1,650 s |

On `long`, shrinkage led until about round 280 and then fell behind. The probable cause is bias: the filter depends on the batch, so it damps unusual text
more than common text. That was not isolated. Shrinkage then ended after round 256, which gives 3.576 in 12,100 s there and changes no shorter run.
After that round, a run had no protection against oscillation; long runs on source code were not measured.

An earlier end looks better still: after round 60, seed 1 of `quick` gave 3.731 instead of 3.735. That is one run, so it is not the default.

## Damping for the whole run

The cost appears at the end of a run, and the protection is needed at the full gain. Validation losses of seed 1 from the [model](repeated-data.md#most-members-repeat-their-data),
with pythia-14m, 24 members, 700 rounds and 2.8M tokens of CUAD. The curve's point is from a quarter of the validation split.

| Shrinkage | Round 261 | End |
| --- | --- | --- |
| Until round 150, which stands for the 256 of a longer run | 2.780 | 2.657 |
| In every round | 2.746 | 2.667 |
| **Its strength is the square of the annealing** | 2.746 | 2.662 |
| The sixth power | 2.746 | 2.661 |
| The square, and the delta keeps its size | 2.763 | 2.662 |
| In every round, with a filter from the member's earlier deltas, which has no bias | 2.762 | 2.661 |
| The square, with a filter from the earlier deltas and this one | 2.751 | 2.661 |

The square recovers half of the cost and needs no state. The sixth power would leave almost no damping at half of the gain, and that gain alone did not help on source code.
An unbiased filter did not remove the cost either, so bias is not its only cause. On the two-layer model, in 1,200 rounds, shrinkage in every round cost 0.002.
`long` was not run again; by this table it loses about 0.01.

# Short runs and repeated data

**Problem.** With step sizes that were chosen on long runs, four CUAD workloads got only 0.90 to 0.985 of DiLoCo's improvement.
The first guess was that they all step too little. That was right for `few` and `large`, and wrong for `sensitive`.

## Small members are memorized

Members' data sizes span 40 times there, and weights are equal, so the smallest members repeat their data many times.
Validation losses of the [model](compact-map.md) on `sensitive`, seed 1:

| Option | Loss |
| --- | --- |
| None | 3.756 |
| For comparison: sizes that span 4 times, drawn without replacement | 3.702 |
| [Shrinkage](singular-value-shrinkage.md), gain 8.3 and a warm-up of a quarter of the run; gain 12 and period 4 | 3.748; 3.759 |
| **Divide a delta by the member's passes over its data** | 3.741 |
| Both, with clipped singular values and gain 9 | 3.725 |

Weights by contract count were not tried here, because they [lose on fresh data](minimum-updates.md#what-equal-weights-cost). The divisor is at most a quarter
of the round number, so that a run whose members all have very little data still learns. That bound was not tuned.
The divisor later became [the fourth power of the passes](bug-loss-rises-on-repeated-data.md).

## Large adapters stepped too little

`noise_tokens` grew with the adapter, and left `large` a twelfth of the planned change. It now has an upper bound. Validation losses through a real cluster, seed 1;
the last two columns include the division, the shrinkage and the shorter warm-up:

| Workload | DiLoCo | Before | Bound 4,096 | **Bound 1,024** |
| --- | --- | --- | --- | --- |
| `few` | 3.473 | 3.487 | 3.427 | 3.437 |
| `steps` | 3.003 | | 2.974 | 2.985 |
| `large` | 2.222 | 2.249 | 2.170 | 2.200 |
| `labels` | 1.283 | 1.270 | 1.339 | 1.274 |
| `sensitive`; `many`, which neither bound affects | 3.745; 3.298 | 3.762; 3.310 | 3.732; 3.290 | the same runs |

Only 1,024 beats DiLoCo on all six, although 4,096 is better on the three language models that it affects.

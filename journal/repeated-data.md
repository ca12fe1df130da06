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
The divisor later became [the fourth power of the passes](bugs-training.md#the-loss-rose-in-an-honest-run-on-repeated-data), and then the data weight below.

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

## Most members repeat their data

**Problem.** With the fourth power, a run stopped learning once half of its members had made two passes. On 12 contracts with 8 members, the versions moved by 1e-7 nats in round 160,
and screening suspended the four largest members 26 to 32 times each. There were two causes. The median report fell with the divisor, to 0.14 of the planned magnitude
where fresh members had 5.8, so those were clipped and repeated themselves. And later passes counted for only a third of the first, where centralized training gains from three or four.

Unless a table says otherwise, figures are validation losses of seed 1 from a model of the recipe without a cluster: the product's local training, and a port of the quantizer and the plan.
Differences below 0.005 mean nothing. The data are the middle characters of each CUAD contract. *Small* is the two-layer model of [the results](learning-figures-of-0.5.0.md#against-centralized-training-on-repeated-data),
and pythia-14m has an output layer cut to 2,048 tokens. Compared runs can differ in the partition period, and in the rule for the reports, which the next table isolates.

| Name | Model | Members; size spread | Rounds | Tokens of data | Passes in all | Centralized |
| --- | --- | --- | --- | --- | --- | --- |
| A | small | 16; 40 | 300 | 275k | 2.9 | 3.464 |
| B | small | 16; 40 | 300 | 55k | 15 | 3.761, with 3.6 passes |
| C | small | 3 large, and 13 with a hundredth of their data | 200 | 275k | 2.0 | |
| D | pythia-14m | 3; 1 | 300 | 42k | 3.7 | |
| E | small | 3; 1 | 400 | 275k | 3.1 | |

### The weight of a pass

`p` is a member's passes so far, and `P` those that it will make.

| Weight | A | B | D | E |
| --- | --- | --- | --- | --- |
| `p^-4` with the plain median, as in 0.5.0 | 3.565 | 3.786 | | |
| `p^-4` with corrected reports | 3.545 | 3.767 | 3.186 | 3.583 |
| `(2.5 / p)^4` | 3.507 | 3.782 | | 3.500 |
| `(1.5 / p)^2` | 3.512 | 3.762 | 3.264 | |
| `1 / P` from the first round | 3.528 | 3.795 | 3.177 | |
| `2 / P` | 3.508 | 3.751 | 3.252 | |
| `1.5 / sqrt(p P)` | 3.502 | 3.749 | | |
| **1 in the first pass, then `r / (P - 1)`**, with `r` of 1.5 (A, B), 1/3 (D) and 2 (E) | 3.512 | 3.756 | 3.196 | 3.471 |

A weight that falls with `p` leaves only the largest members at the end, and the run forgets the others (B). A weight from `P` in the first pass would stall a run whose
operator plans far more rounds than it needs, and a `Trainer` does not know how far its first pass is. The chosen rule costs up to 0.01 against the best of each column, and 0.02 on D.

**No single total suits all runs.** D needs about one pass, and E at least three. The first guess was that the member count decides, and the second that the data per parameter does;
E refutes the first, and 32 members with about D's data per parameter, who gained 0.023 from a second pass, the second. What orders all of them is how far one token moves a version, which is about
`sqrt(parameters / tokens per round) / members`. The factor 4.5 was fitted to five such runs. On A, `r` of 1 and of 2 give the same loss. The smallest members' training loss
falls 0.29 and 0.51 further than the validation loss, against 0.45 in centralized training. Hence the limit of 1.5.

**Failed.** Making up for the lower mean weight by a larger change cost 0.012 on A: these runs are limited by noise. Also without gain on A: 0.6 or 1.4 times the change, 0.6 times the gain,
decay 0.85 or 1, annealing over 0.95 of the run, and an exponent of 1.25 on `2 / P`.

**What no weight can recover.** On A the large, slow members do not finish one pass, so the run sees 80% of the data. Centralized training on that part loses 0.022, or 4% of its improvement.
With equal sizes the recipe reaches 3.459, and so equals centralized training.

### What members report

| Report of a member with the weight `w` | C | A |
| --- | --- | --- |
| Its statistics, as in 0.5.0 | 3.743 | 3.513 |
| Divided by `w` | | 0.08 worse than that in a similar run |
| None, and the leader takes the median of the fresh members | 3.614 | 3.511 |
| Divided by the cube root of `w` | 3.616 | 3.508 |
| **Divided by its square root, up to 3 times the planned magnitude** | 3.614 | 3.512 |

**The wrong guess** was that a residual is proportional to `w`. The quantizer rounds small entries up to a whole step and takes the excess back later, so the residual is mostly rounding error, and follows the step.
Dividing by `w` feeds that back, and the step rose to 12 times the planned magnitude. The cube root fitted real training, but on pure noise it left the bounds at 0.38 of the fresh ones with `w` of 0.1.
The square root gives 0.71 there and too much in real training, which the upper limit removes.

The median of the fresh members needs a new header, and gives the bounds to a minority that claims fresh data. The chosen rule changes no server, and the median is still the whole roster's.
A finer step with wide bounds was rejected, because a fresh member's large levels would show in the version. For the same reason the factor is at most 8.

### Through a real cluster

Test losses of seed 1, with the same sampling. *Before* is 0.5.0, whose screening suspended 4 to 6 honest members in each of the first four. No honest member is limited now.

| Workload | Before | After | Centralized |
| --- | --- | --- | --- |
| The 12 contracts above, seed 2; before sampled with replacement | 3.964 | 3.934 | |
| pythia-14m, as in [the results](learning-figures-of-0.5.0.md#against-centralized-training-on-repeated-data) | 3.872 | 3.802 | 3.792 |
| Small | 3.550 | 3.474 | 3.421 |
| Small, less data | 3.666 | 3.590 | 3.584 |
| `labels`; before sampled with replacement | 1.279 | 1.227 | |
| No repetition: the small model on all of CUAD, with sizes that span 4x, for 400 rounds | 3.374 | 3.374 | |
| No repetition: `quick` for 1,610 s; before sampled with replacement | 3.670 | 3.669 | |

The first two and `labels` precede the [damping for the whole run](singular-value-shrinkage.md#damping-for-the-whole-run). The other five CUAD workloads were not run again.

**Costs.** Honest updates from repeated data are smaller than the bounds, so a hostile update weighs more against them than before; that was not measured.
A member that joins late underestimates `P` at first, and each extension of a run adds weight. Both grow with the logarithm of the passes.

## With the annealed change

**The goal of 0.97 is still missed on the small model.** It was pretrained anew from its description, so its losses differ from those above. Runs are `quick` with 16 members, the middle 2,400 characters
of each CUAD contract, 4,400 s and 1.05M tokens, which is 3.8 passes. Centralized AdamW, with batches of 4, improved the test loss by 0.519, **0.533** and 0.523 at the rates 0.003, 0.006 and 0.01, and by 0.524 with seed 2.
Shares are of that at 0.006 with the same seed, and one run each. The validation share follows in parentheses. No honest member was limited.

| Size spread | Released map, seed 1 | A finer preconditioner, since reverted, and 3% to 5% more tokens: seed 1 | Seed 2 |
| --- | --- | --- | --- |
| 40 | 0.878 (0.893) | 0.878 (0.890) | 0.961 (0.952) |
| 4 | 0.937 (0.964) | 0.941 (0.971) | 0.977 (0.991) |
| 1, with equal speeds | | 0.953 (0.993) | |
| 40, pythia-14m for 2,200 s | 0.986 | 1.000 (1.012) | |

**What stands in the way is who has the compute.** With seed 1 and a spread of 40, the two largest members hold 40% of the data and make 0.58 and 0.81 passes, while the seven smallest make 13 to 45.
Plain AdamW in one process, with batches of 8 and no compression or delay, was given those members' sequences in their order:

| Training data and weights | Test improvement |
| --- | --- |
| The pooled data, 3.8 passes | 0.519 |
| The 87% of it that the members reach, pooled, with as many tokens | 0.499 |
| The members' sequences with the product's weights, `r` = 1.5; the same at a rate of 0.01 | 0.469; 0.472 |
| `r` = 0.75, 3, 8 | 0.467, 0.460, 0.423 |
| `1 / P` and `3 / P` from the first round | 0.473, 0.465 |
| **The real cluster** | 0.468 |

So the cluster equals a central optimizer on the same sequences, none of six weightings is better by more than 0.005, and even unlimited repetition of the data that is reached gives only 0.96.
Closing the gap needs more steps on the large members' machines.

**Failed,** with a spread of 4 and seed 1, where the default improves the test loss by 0.500: `r` up to 3 gave 0.500, a planned change of 1.4 times 0.500, and one of 0.7 times 0.495. The constants were left as they are.

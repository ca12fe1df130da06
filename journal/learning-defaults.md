# Defaults that need no sweep

This entry describes 0.1.0, and `research/` as of `5e530a3`. [whitened-coordinates.md](whitened-coordinates.md) has the later recipe.

**Problem.** A consortium cannot tune on private data, and the starting recipe had a hand-picked gain for each member count
and a fixed learning rate. Sweep figures are from [learning-ideas.md](learning-ideas.md); "real" means through a cluster.

**Gain.** The merged delta is mostly noise, so its norm goes with gain x sqrt(density x residual lifetime / members).
The default holds that norm constant, anchored at 21 for 200 members. A first guess of members^0.4 gave 20 members deltas
that were too large: 0.010 before the bound at gain 5, and a loss of 3.544, against 3.549 for deltas of 0.003; the
default lies between them. The decay term came from a test: on a quadratic problem, decay 1 at the unchanged gain kept
82% of the loss, and 8% at a third of the gain. Decay 0.85 lies between two values that tied (0.75 and 0.9).

**Upload size.** 300x from 200 members on and 100x up to 50, linear between. The density is the one whose gap code
fills that size. Suspensions shrink the roster, so a run of 200 with 20 suspended sends 273x.

**Learning rate.** The best rates were 2e-3 to 4e-3 on the tiny model and about 3e-3 on distilgpt2; 1e-3 cost distilgpt2
0.035 at its best gain. The default is a quarter of the initial adapter's root mean square, at most 4e-3.

**That rule failed on the first task that it was not tuned on.** Clause classification with distilbert, 50 real members,
test loss from 3.604; dense averaging reaches 1.232:

| Learning rate | Gain | Test loss |
| --- | --- | --- |
| 3.5e-3 (derived) | 5.5 (derived) | 3.298: only the class frequencies |
| 3.5e-3 | 1.5 | 3.278 |
| 1e-3 | 5.5; 2.5 | 1.363; 1.542 |
| 4e-4 | 5.5 | 1.461 |
| 7e-4 (derived now) | 5.5; 11 | 1.360; 2.189 |

The first guess was the gain, but a low gain did not help, and dense averaging collapses too (rate 5e-3 with step 2, or
1e-2 with step 1). No statistic that the coordinator has was found to show this: the scale stayed at 1, and the loss fell
a little. An adapter that trains a whole module, such as a new head, now gets a fifth of the rate. **That factor was chosen
on this task, so classification is no longer an untuned test**, and it is not known whether the head or the encoder's
post-normalization is the cause. SmolLM2 at rank 8 was then run without any change as the untuned test.

**Grid step**, real, 200 members, seed 0:

| Step ratio | Test loss | Download, bits per parameter | Modeled round at 5 Mbit/s |
| --- | --- | --- | --- |
| 1 | 3.298 | 2.88 | 83.9 s |
| 2 | 3.301 | 2.11 | 77.7 s |
| 3 | 3.318 | 1.81 | 75.3 s |

Ratio 1 lengthens a round by 8% for 0.003, which is within the spread of seeds. Ratio 3 shortens it by 3% and loses 0.017,
about 4 rounds of 40. The default stays 2.

**First round.** With no statistics, the plan assumes entries of four AdamW steps times the gain. Statistics describe
the selection before clipping and rounding, so they do not depend on that guess, and round 2 is right whatever round 1 was.

**Tried last, real:** rate 4e-3, bound 1.3 and annealing over 80% gave 3.304 against 3.301, so larger steps do not close
the gap to DiLoCo.

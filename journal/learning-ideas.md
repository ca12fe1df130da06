# Ideas for closing the gap to dense training

This entry describes 0.1.0, and `research/` as of `5e530a3`. [whitened-coordinates.md](whitened-coordinates.md) has the later recipe.

**Problem.** The [starting recipe](learning-starting-point.md) reached 0.97 of dense averaging on a tiny model, and
DiLoCo was 7% ahead of dense averaging. Which changes move it?

**Method.** `research/` runs all members in one batch. Two models, each with 200 members, 40 rounds and 2 to 8 steps of
64 tokens per round. *Tiny* is the prototype's two-layer GPT (base loss 5.110; its weights are not in the repository).
*distilgpt2* has the real 2.36M-parameter adapter and a vocabulary cut to 12,288 tokens (base loss 4.022); its validation
contracts were a random tenth, drawn before the simulator's split existed, so some of them are in today's test split.
One seed each, so differences below 0.01 mean nothing. The rows are in `research/results/sweep-*.jsonl`.

## Each change alone, tiny model

The reference is gain 16, learning rate 4e-3 and decay 0.9: **4.335**. Dense averaging reached 4.354 and DiLoCo 4.248.

| Change | Why it might help | Loss |
| --- | --- | --- |
| Train at a lagging average of the versions, lag 0.3 | With lag equal to the momentum, this is algebraically DiLoCo without server state | 4.338 |
| The same with lag 0.7, gain 24 (4.395 without lag) and gain 48 | | 4.479, diverged |
| Train ahead of the version, lag -0.5 and -1 | Cancels the residual's delay | 4.336, 4.352 |
| Momentum 0.5 on each member's delta | Averaging is linear, so it equals server momentum | 4.387 |
| Momentum -0.5 | Less delay | 4.333 |
| AdamW beta1 0 | Less delay | 4.346 |
| Decay 0.8; with gain 24; decay 0.6 with gain 24 | Fresher residuals | 4.340, 4.327, 4.345 |
| Step-ahead 0, 0.3, 1.2 (reference 0.6) | | 4.410, 4.349, 4.362 |
| Select relative to each tensor's size | Layers differ in scale | 4.337 |
| Prefer parameters that the version recently moved, power 0.15 and 0.4 | The download is free side information | 4.340, 4.359 |
| Subtract half the published delta from every residual | Others already sent that mass | 4.344 |
| Subtract 0.5 or 1.5 times what was sent | | 4.340, 4.470 |
| Divide a delta by the root of its step count | Fast members dominate | 4.343 |
| Square-root weights | More effective members | 4.329 |
| Grid step 0.5 instead of 2 | Less rounding noise | 4.329 |
| Entry bound 2.5 and 1.5 instead of 4 | | 4.337, 4.330 |
| Anneal over 80% of the run; anneal the waiting residual too | | 4.343, 4.339 |
| Every member saved in every round | Cost of the quorum | 4.329 |
| Density 0.3% at gain 24 | The 1,000x row | 4.423 |

**The wrong guess** was that momentum is the missing piece. The equivalence with DiLoCo holds, but error feedback is
already a delay of several rounds, and every further delay made the run worse. The sparse arm appears to be limited by
noise: its merged delta is about 4 times as large as that of dense averaging at the same loss, and no choice of which 1%
to send changed that.

## distilgpt2

Here the size of the step mattered more than any mechanism, because the larger adapter tolerates more noise. The bound
is on the root mean square of the published delta ([learning-divergence.md](learning-divergence.md)).

| Learning rate | Gain | Other | Loss |
| --- | --- | --- | --- |
| 1e-3 | 8, 16, 32 | | 3.509, 3.434, 3.408 (32 oscillates at first) |
| 1e-3 | 64 | bound 0.003 | 3.439 |
| 3e-3 | 8, 13 | | 3.420, **3.373** |
| 7e-3 | 5 | | 3.470 |
| 3e-3 | 18 | decay 0.75 | 3.368 |
| 3e-3 | 13 | select relative to each tensor's size | 3.390 |
| 3e-3 | 39 | bound 0.007 | 3.375 |
| 3e-3 | 39 | bound 0.007, lag -0.5 | 3.365 |
| 3e-3 | 39 | bound 0.011, annealing over 70% | 3.361 |
| 3e-3 | 24; 60 | density 0.28%; the same with bound 0.010 | 3.431; 3.429 |

Dense averaging reached 3.390 and DiLoCo 3.324 ([learning-baselines.md](learning-baselines.md)).

**Decision.** Only the step size, the decay and the annealing changed ([learning-defaults.md](learning-defaults.md)).
Training ahead of the version gained 0.010 here and nothing on the tiny model, diverged there in one combination (gain
24, decay 0.8, beta1 0.5), and needs one more full vector per member, so it stays in `research/`. Square-root weights
gained 0.005 and 12% of the download, but they change what the consortium optimizes; an operator gets a similar effect
from `weight_cap`.

## Training during the download

A member starts on the previous version and adds the new delta after a share of its steps. Tiny model, with a delta
bound, against 4.335:

| Share of the steps before the delta arrives | Loss | Share of the improvement kept |
| --- | --- | --- |
| half | 4.389 | 0.93 |
| all | 4.668 | 0.57 |
| all, training ahead with lag -1 | 4.449 | 0.85 |

The bound prevents the divergence that the prototype saw, and extrapolation recovers two thirds of the loss. Half a round
of overlap shortens an 85 s round by at most 30%, and gives up 0.054, which takes the reference run about 8 of its 40
rounds to gain. That is close to even on the only model measured (the distilgpt2 run did not finish), and it would
change the trainer's contract, so it is not in the product.

# The size of private steps

At epsilon 8, 200 members kept 0.55 of the improvement (pythia-14m, 16 rounds of one step of 96 sequences of 32 tokens,
noise as for 50,000 contracts). The batch size had not been searched.

## Signal and noise

The mean of the unit gradients has norm 0.09 at first and 0.04 after 8 rounds. One member's sum of 96 therefore has a signal of
norm 4 to 9, and noise of norm 0.43 x sqrt(393,216) = 270. The noise has 757 times the variance of the sampling, so 19,200
sequences a round are as precise as 25 without noise. That number grows with the square of the batch size. It is too
pessimistic, because sampling noise lies in directions of higher curvature.

## Search

A real run takes two core-hours, so the search used a model of the recipe: 40 residuals with the noise of 200 members, the
quorum, partition period, selection, rounding, annealing and gain control, and one shared gradient of 96 to 1,536 real
sequences a round with a sampled softmax. It lacks the members' step-size control, and its shared gradient adds noise, so it
understates large batches. Each figure is one seed's improvement of the validation loss. The step size is the gain times
a round's change per unit of mean gradient. The real cluster gave 0.44 for the old defaults and 0.54 for the new ones.

| Batch 96 | Improvement |
| --- | --- |
| Old defaults: momentum 0.8, step size 39 | 0.35 |
| No momentum, step size 30; 22; 15 | 0.53; 0.54; 0.53 |
| Step size 22 with the step-ahead of gain 3.5 | 0.52 |
| The same with a ninth of the noise | 0.61 |
| All 200 members saved, without compression | 0.60 |

The step rule lost most. Noise and compression cost about 0.08 each, and the distance to 0.80 that remains without either is
that of 16 steps against 384.

**The old defaults diverged with large batches.** AdamW divides by the noise, so the step of the signal grew with the batch
size: at 512 the loss went from 4.98 to 8.96, and gain control came too late.

| Change, at batch 512 and step size 30 unless noted | Improvement |
| --- | --- |
| None | 0.62 |
| Step size 60 | 0.15 |
| Momentum 0.5; Nesterov 0.6 at step size 20 | 0.57; 0.53 |
| Momentum from the versions, at step size 25 | 0.62 |
| Clipping only the round's partitions, at step size 20 | 0.56 |
| Partition period 1 at step size 20; decay 1; annealing over a fifth | 0.62; 0.31; 0.62 |
| Batch 256, step size 42: as it is; version limit 0.035; with step-ahead | 0.29; 0.62; 0.63 |
| Batch 256, 40 rounds: as it is; A frozen, at step size 40; a gain that may also rise, from 20 | 0.72; 0.71; 0.73 |

Normalizing each gradient costs nothing (0.717 against 0.718 without noise or compression). The PRV accountant would need about 8%
less noise, but assumes fixed parameters; a finer grid of orders saves at most 1%.

## Batch size

| Sequences per member | Batch size: improvement |
| --- | --- |
| 1,536 in all, one step a round | 24: 0.43; 48: 0.50; **96: 0.52; 192: 0.53**; 384: 0.44 |
| 256 in each of 16 rounds | 128: 0.61; **256: 0.62** |
| 1,024 in each of 16 rounds | 128: 0.68; **256: 0.70**; 512: 0.69; 1,024: 0.65 |

The earlier guess that one step a round is always best was wrong. Several steps help only if local training converges in
the stiffest directions, which needs large local steps and so a low gain: four steps of 256 gave 0.60 at gain 9.6 and 0.70 at gain 3.

## Other models

The divergence of the first step of size 8 was 0.05 for pythia-14m at 32 tokens, 0.06 at rank 8, 0.22 at 256 tokens, 0.10 for
distilgpt2 at 64 tokens, and 0.06 for SmolLM2-135M at 128. The calibration makes models alike, and a gradient's norm falls with the
root of its token count, so the stable step does too. For an example with few targets, such as a label, the rule is
probably too cautious; that was not measured.

Small batches need the same limit on the noise, not a much lower one: at batch 16, step size 4 gave 0.31 and 1.5 gave 0.23.

## What remains

Through the cluster, the share rose from 0.55 to 0.68. We had expected about 0.9 against an ordinary run with the same single
step, but that run improves by 0.73, more than the model's SGD does with almost no noise (0.65), so the share is 0.75. AdamW's scaling
per coordinate is the probable cause; a member cannot estimate it from its noisy gradients. Estimating it from public text or from
the versions was not tried. No batch above 128 has been run with 200 real members; 8 rounds of 128 improved by 0.49.

Four members with 150 contracts each and a batch of 48 made the loss worse, by 0.09 at epsilon 8 and 0.02 at epsilon 3. The gain stays at 1
below 16 members, so their versions have four times the intended variance. A lower gain was not tried.

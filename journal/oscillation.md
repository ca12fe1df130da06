# Oscillation, momentum and the remaining noise

**Problem.** The defaults of 0.2.0 reached DiLoCo's loss 1.6 times sooner, against a goal of 2, and a gain 1.4 times the default had
[diverged](step-size-control.md) within one round. A loss lower by 0.012 was worth about 10% of the time.

Unless a section says otherwise, figures are validation losses from a model of the recipe without a cluster: the product's rate controller, a port of its quantizer and gain
control, and an output layer cut to 4,096 tokens. Each is one seed, so differences below 0.004 mean nothing. There were about 200 runs.

| Name | Base model | Members | Steps x tokens | Rounds | Loss with 0.2.0 |
| --- | --- | --- | --- | --- | --- |
| P | pythia-14m | 20 | 48 x 128 | 8 | 3.419 |
| U | pythia-14m | 40, at the gain of 100 | 16 x 128 | 10 | |
| S | pythia-14m | 100 | 16 x 128 | 16 | 3.328 |
| M | pythia-14m | 200 | 8 x 64 | 20 | 3.566 |
| F | distilgpt2 | 4 | 320 x 64 | 5 | 3.011 |
| L | distilgpt2 | 12 | 8 x 128 | 10 | 2.887 |
| G | distilgpt2 | 20 | 16 x 128 | 8 | 2.790 |

## Noise or delay?

A linear filter with the residual's delay, but without selection, reached 3.384 on P, 3.311 on S and 2.775 on G. Dense averaging reached 3.383 on P.
So on P the whole gap to dense averaging is the noise of selection, and none of it is delay.

## What diverges

Applying AdamW's remaining momentum at the end of a round looked like a gain (-0.004 on P, -0.018 on G), and then diverged on S and U. Momentum carries local training
past the minimum of the sharpest directions, and the gain multiplies that. This became the stress test, on U:

| Remedy | Loss | Largest divergence of a version |
| --- | --- | --- |
| None: only the leader's control, two rounds late | 3.553 | 3.10 |
| Shrink the top 1 or 6 input directions, or the top 4 output directions | 3.530 to 3.580 | 2.2 to 3.2 |
| Smaller steps for the last layer, or for either factor of the narrowing layers | 3.537 to 3.567 | 2.3 to 3.1 |
| `step_ahead` 1 | 3.707 | 3.17 |
| Members scale the hand-over by the root of limit over divergence | 3.458 | 0.66 |
| The same without the root, and without the leader. **Kept**, with the leader | 3.434 | 0.19 |
| One gradient step on the local divergence before the hand-over | 3.421 | 0.08 |

The last needs three more forward passes and a backward pass in every round. With less momentum it gained only 0.002, and it did not make a higher gain pay (+0.018 at 1.7 times).
The leader's control stays, for members that measure rarely. It had also cut the gain from 8.3 to 1.5 on late reports, and annealing then kept it there; it may now recover.

**Not solved.** One version can still exceed the limit: 0.48 nats on M, which raised the loss by 0.12 for one round.

## Each change

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Weight cap at 0.4 of the median | -0.007 (P), -0.011 (L), -0.027 (G at too high a rate); 0.14 more bits of download | **yes**, at 0.5 |
| Weight cap at 0.15; `step_ratio` 0.5 | -0.001 more; -0.010 for 0.57 more bits (P) | no |
| beta1 0.5, not 0.8 | -0.012 (U), -0.004 (L), +0.005 (P) | **yes** |
| beta1 0, not 0.5 | 0.000 (U), +0.008 (L) | no |
| The Trainer's (0.9, 0.999), not (0.5, 0.95) | +0.045 (U) | no: `sparsemerge.train` replaces them |
| beta2 0.95 or 0.9, not 0.99 | -0.003 (P), -0.007 (U) | **yes**, 0.95 |
| Round 1's limit at 1.2 to 2 times the set point, not 0.6 | -0.002 (P), -0.004 (F) | **yes**, as 6 over the gain |
| Round 1's bounds 1 time as wide, not 4 | 0.000 (P); it limits an attacker before any screening | **yes**, 1.5 |
| Annealing over 20 to 30%, not 50% | -0.003 (F), 0.000 (P), +0.002 (U) | **yes**, 40% |
| 1.6 to 2 times the local set point | -0.010 (S), -0.006 (M), -0.009 (P), -0.002 (F); +0.005 (L) and +0.020 (G), where tokens limit it | no: see below |
| Steps of A 1.4 to 2 times larger | -0.003 to -0.012 (P), -0.004 (L), +0.005 to +0.026 (G) | no |
| The 32 eigenvectors as coordinate axes | -0.004 to -0.008 (P, U, G) | no: it needs another map format |
| Decay 0.65 to 0.8, constant or rising; decay 1 while annealing | -0.003 (P) to +0.027 (U) | no |
| Unit of a light member at most 2 or 1 median entries, not 4 | +0.001 (P), -0.001 (G) | no |
| Half of the rank starts in B; unequal row sizes in A; weight decay on A | +0.004, +0.003, +0.004 (P) | no |
| Less weight on a round's first or last steps, at a higher gain | +0.005 to +0.032 (P) | no |

**Wrong guesses.** B of the narrowing layers has 5% of a delta's energy and half of the effect of its noise, so it should get more of the upload. Four such
priorities changed P by -0.002 to +0.009. Selecting in the eigenbasis of B's Gram matrix raised the share of the energy that an update carries from 0.26 to 0.31, and the loss
by 0.03 to 0.07. Both give sharp directions the full gain, where selection among noise gives them 0.4 of it.

## Through a real cluster

The model overstated the gains: about 0.02 there, and 0 to 0.02 here. Two of its changes were harmful. Validation losses, seed 1:

| Run | Result | Consequence |
| --- | --- | --- |
| `many`, 22 rounds, set point 0.21 | Diverged in round 14 (2.2 nats) although members damped it, and ended at 3.458. With 0.09: 3.319 | One set point for all sizes |
| pythia-14m, 200 members, 32 steps, round 1's limit at 1.5 | Version 1 moved 0.74 nats | The limit falls with the gain |
| `few`, round 1's limit at 0.6 or 1.5 | 0.015 worse than 0.2.0 in 5 rounds; 0.017 better in 4 | The same |
| `sensitive`, 21 rounds: defaults; cap at the median; no screening; gain 11 | 3.768; 3.765; 3.769; 3.762 | The lower cap does not help here, perhaps because small members repeat their data |
| `labels`, set point 0.16: defaults; cap at the median; no screening; seed 2 | 1.197; 1.221; 1.193; 1.068. With 0.2.0: 1.091 and 1.072 | Cause not isolated |

**Where `many` diverges.** In the model (distilgpt2, 50 members, period 4, a fixed rate of 2.3e-3), the divergence was split by tensor. From round 9 on, up to
all of it came from the first block, and there from the attention's input projection: 0.51 of 0.49 nats in the worst round. With half the step for that kind of
projection in every block, its part stayed below 0.01, and the loss was 3.137 against 3.141. The product halves the step only for the layers that read the embeddings,
which needs no layer names. That narrower rule was not run at the rate that diverged, so its margin is unmeasured.

**The limit of a member's change.** With these defaults, the test on a deliberately sensitive model had a version that moved by 0.55 to 0.57 nats, against
its limit of 0.5. Scaling a change back at 2 or 1.75 times the set point, not 3, gave 0.31 to 0.48 and 0.27 to 0.44; the second is kept. A tighter limit within
the round gave up to 0.97. The lower limit showed that an unmeasured round could exceed it, so a change that is large enough to do so is now measured.

## Time to the loss

Through a real cluster at `6f94a98`, which precedes that lower limit. Test losses are means of three seeds.

| Workload | DiLoCo's loss | Rounds | Loss | Speedup | With 0.2.0 |
| --- | --- | --- | --- | --- | --- |
| `few` | 3.4099 | 5 | 3.4000 | 2.14 | 1.79 |
| `large` | 2.2647 | 11 | 2.2633 | 2.31 | 2.16 |
| `steps` | 3.0256 | 14 | 3.0197 | 1.75 | 1.67 |
| `sensitive` | 3.6821 | 27; 28 | 3.6829; 3.6791 | 1.27 | 1.38 |
| `many` | 3.2510 | 25; 27 | 3.2596; 3.2513 | not reached; 27 rounds would give 1.87 | 3.2605 in 25 rounds |

With the lower limit, the test loss changed by +0.007 on `few`, -0.001 on `large` (two seeds each) and -0.001 on `steps` (one).

**Fairness.** Dense averaging and DiLoCo keep the betas (0.8, 0.99) with which they were tuned.

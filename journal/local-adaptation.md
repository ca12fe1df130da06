# Adapting the final version to one member

## Problem

With four firms, a specialist that trained alone beat the consortium on its own contract type (2.57 against 2.75). A firm
needs a local step that closes this gap, and a comparison that it can trust. Neither may need a tuned learning rate.

Training alone gets everything that a firm could use by itself: calibration, the steps of the run and of the adaptation
together, and the better of two rates. An uncalibrated or shorter baseline would have been easy to beat.

## Options

distilgpt2 on CUAD through a real cluster, 12 members, 24 rounds of 8 steps of 64 tokens, seed 11. N is a member's step
count in the run. Figures are means over the members' own held-out contracts, one run each.

| Adaptation | Steps | Rate | Change kept | Loss against the consortium's | Against alone, equal steps | Better than alone |
| --- | --- | --- | --- | --- | --- | --- |
| None | | | | 0 | -0.040 (1.25 N) | 0.75 |
| Best of 3 to 5 trials of 0.1 N (an earlier run) | 0.3 to 0.5 N | searched | all | -0.003 | | 0.75 |
| One run | 0.25 N | 2e-4 | all; half | -0.001; -0.008 | -0.041; -0.047 | 0.75; 0.75 |
| One run | 0.25 N | 5e-4 | 0.6; 0.3 | +0.005; -0.009 | -0.034; -0.049 | 0.75; 0.75 |
| One run | N | 1.5e-4 | all; 0.6 | -0.032; -0.032 | -0.023; -0.024 | 0.71; 0.62 |
| One run | N | 4e-4 | 0.7; 0.4 | -0.033; -0.042 | -0.024; -0.033 | 0.67; 0.71 |

**The wrong guess** was the rate search. Trials of ten steps with a new optimizer are mostly noise, so the search chose
rates as low as 1e-5 and changed nothing. A rate that is too high, with the change scaled back on validation data, was
best at both lengths, and costs five evaluations instead of more training.

**Chosen:** one run of 0.5 N, between the two measured lengths, at 1.2e-3 / steps^0.25. That rule fits the best of three
rates for training alone: 5e-4 near 70 steps and 2e-4 from about 250.

No length changed the share of members that beat training alone, because training alone gets the added steps too. In so
short a run, a specialist's N own steps are worth more to it than eleven other members. Not tried: adding the sum of the
member's own deltas to the final version, which would recover those steps at no cost in time.

## Through the real commands

Four firms with a quarter of CUAD each, sorted by type, 12 rounds of 16 steps of 64 tokens, one run. With 2 to 6 test
contracts each, only the first firm's lead over training alone is outside its 95% interval.

| Firm | Base | Alone | Consortium | Adapted |
| --- | --- | --- | --- | --- |
| 1 | 4.129 | 3.749 | 3.723 | 3.710 |
| 2 | 4.088 | 3.649 | 3.632 | 3.601 |
| 3 | 4.098 | 3.624 | 3.560 | 3.524 |
| 4 | 4.015 | 3.640 | 3.604 | 3.570 |

## With 20 members

On the `steps` workload, the adapted version beat training alone for 20, 19 and 20 of 20 members in three seeds. Nearly all
of that lead is the consortium's: the mean losses were 3.278 alone, 3.002 for its version, and 2.999 adapted. In seed 1
adapting was 0.002 worse than not adapting. Members there have 20 contracts on average, which the run has already seen.

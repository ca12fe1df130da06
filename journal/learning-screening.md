# Screening hostile members

This entry describes 0.1.0; [screening-by-pairwise-agreement.md](screening-by-pairwise-agreement.md) replaced its rule.

**Problem.** Members inside the bounds can still do damage. In the vectorized simulation without any defence, 10% sign
flippers cost the tiny model 28% of its improvement. Starting after round 20, they cost distilgpt2 18% (3.493 against
3.375), and noise cost it 5% (3.406 against 3.373). A defence may only suspend members, and at most 1% of the honest ones.

**Statistic.** A member's agreement is the share of its entries whose sign matches the other members' majority at that
index, minus the share that opposes it. Its z-score is the agreement times the root of the entry count.

## Attempt 1: suspend an agreement far below the median

It would catch noise as well as flips. Through a real cluster of 100 honest members it suspended 5 in rounds 9 to 12, all
small and slow. Recorded scores show why: the median agreement falls from 0.2 in round 2 to 0.005 in round 38, and a
tenth of the honest members stay at or below zero. **An agreement of zero is no evidence**, so noise cannot be told from
a small member, or from one with unusual contracts. Index overlap does not separate them either (1.08 against 1.15).

## Attempt 2: accumulate significant opposition

A cumulative sum of the negative z-score minus an allowance, never below zero. Replayed over 2,780 honest members of the
recorded runs, with each limit set so that 0.1% of them pass it. The last column is for the hardest recorded case,
flippers that start after round 20 on distilgpt2:

| Statistic | Allowance | Tolerance, in median agreements | Largest honest sum | Caught of 20 after 3, 5, 10, 19 rounds |
| --- | --- | --- | --- | --- |
| sign of the margin | 0.5 | 0.25 | 3.1 | 6, 13, 15, 18 |
| sign of the margin | 0.5 | 0 | 4.0 | 3, 12, 15, 18 |
| sign of the margin | 0.25 | 0.25 | 4.6 | 2, 13, 15, 20 |
| the margin itself | 0.5 | 0.25 | 6.5 | 3, 13, 15, 19 |

The margin itself was expected to be stronger, but its honest tail grows as much. The first row was taken, with a limit
of 3.5. Synthetic updates without any common signal would pass that limit by chance over hundreds of rounds, so a round
counts only if its median agreement is two standard errors above zero.

Two patterns are counted separately, and the third in a row suspends: an update with under 2% of the entries typical of
its weight (empty updates, narrow spikes, deflated statistics), and an agreement above 0.6 and 5 times the median
(colluders who send the same entries).

## Attempt 3: allow for honest conflict

Attempt 2 suspended no honest member in any language-modeling run, and then **20 and 19 of 50 in two runs of clause
classification**. With skewed labels honest members really do oppose each other, and an update's entries are far from
independent: z-scores ran from -37 to 59, where the rule assumed a standard deviation of 1. Replay of 30 rounds of one
such run, with R the interquartile range of a round's z-scores:

| Correction | Honest suspended of 50 | Late flippers caught after 5, 10, 19 rounds (two runs) |
| --- | --- | --- |
| none | 10 | 10, 14, 16 and 15, 19, 20 |
| divide by R/2 | 3 | 10, 13, 16 and 12, 15, 17 |
| add 3 (R - median - 1.2) to the allowance | 1 | 10, 13, 13 and 3, 8, 8 |
| divide by R/2, and add R - median - 1.2 (chosen) | 1 | 10, 13, 16 and 7, 11, 12 |

The correction costs detection speed where the spread is wide, and that was accepted: a wrong suspension excludes a
firm's data until the operator reinstates it. Those classification runs had also collapsed because their learning
rate was too high ([learning-defaults.md](learning-defaults.md)). With the corrected rule, one more collapsed run
suspended 4 of 50, so the 1% limit is missed in a run that is not learning. In three runs that do learn it suspended 1 of 150.

**Through a real cluster**, 200 members, test loss. Flippers from round 1: attempt 2 suspended 20 of 20 (3.303), attempt 3
suspended 19 (3.307). From round 21: 20 and 20 (3.318 and 3.321). With 20 members, screening takes two flippers' damage
from 3.642 to 3.456. The other attacks ran only with attempt 2 (commit 82bc6c5); of them only `inflate` triggered the
opposition test, because an amplified residual never drains.

**Cost.** Votes in a Go map took two thirds of 3 ms per update at 40M parameters. They are now in per-stripe arrays.

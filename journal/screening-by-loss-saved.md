# Screening judged by the loss that it saves

This replaces the rules of [screening-by-pairwise-agreement.md](screening-by-pairwise-agreement.md) and [screening-weight-limit.md](screening-weight-limit.md).
[screening-small-rosters.md](screening-small-rosters.md) changed the allowance and the treatment of returning members.

**Problem.** On fresh data without an attacker, 0.3.0 suspended 3 of 16 members on `tokens` and 11 of 400 on `scale`. It ignored rounds of fewer than
5 updates, so two sign flippers of five left 0.29 of the improvement. Its five detectors had never been measured one by one.

**Method.** Real clusters with the screening's actions disabled and every update recorded. Rules were replayed on the cosines between all updates of a run.
The recipe was that of 0.3.0 with pipelined rounds, decay 1, gain 4, partition period 4 and a fixed rate. **Each figure before "Results" is one run of seed 1**, and its test loss was in view.

## Which attacks cost anything

| 10% on `quick`, unscreened | Share of the improvement | Median cosine with the member's previous update, rounds 11 to 25 | Detector |
| --- | --- | --- | --- |
| none | 1 | 0.01 | |
| `flip` | 0.28 | 0.70 | opposition |
| `noise` | 0.79 | 0.65 | repetition |
| `inflate` | 0.83 | 0.71 | repetition replaces the signed norm, which a member can falsify |
| `wide-spike` | 0.92 | 1.00 | repetition replaces the shape rule |
| `bounded-flip`; the same from round 20 | 0.90; 0.92 | | opposition |
| Noise at 1.5 times the honest size | 0.99 | | deleted: it also limited private members |
| `spike`, `empty` | 0.99, 1.00 | | deleted |

Noise is harmless until it repeats: an amplified residual never drains, and the same entries add up linearly. At decay 0.5 repetition had been rejected
as too weak a sign. Payloads are retained for only 3 rounds, so the leader keeps a count sketch of 512 bytes per member and sampled partition.
The cosine with the sum of all earlier updates would resist alternation, but separates worse: its 90th percentile among honest members with repeated data is 0.28, against 0.09.

## False alarms

The honest recordings had 5 to 100 members and 58 to 593 rounds: `quick`, `tokens`, part of `long`, classification, overfitted CUAD, compute spreads of 32 and 256,
and corpora in which one member or a cohort holds Python source instead of contracts. A sum of 1 takes effect.

| Unit of the agreement, with an allowance of 0.5 | Largest honest sum | Round that catches 1 of 5 (`flip`); 2 of 5 (`bounded-flip`) |
| --- | --- | --- |
| Sampling error | 4.50 | 3; 7 |
| The median agreement over 2.5 | 4.16 | 3; 10 |
| Deviation between members | 0.39 | 10; never |
| **The same times 1 - 4/n** | 0.61 | 3; 7 |

- Evidence is capped at the median member's agreement, which falls to 0 exactly when honest members start to undo each other.
- An honest run of 5 with the final recipe then reached 0.66 near round 70. Applying the factor only to a member's first 12 updates gives 0.18.
  A moving average of the deviation that starts at 0 reached 1.00 in classification.
- Five members are saved in two alternating groups, so some pairs do not meet for 10 rounds. Counting unknown pairs as 0 made every median 0, and nobody
  was caught. They now count as agreeing. Comparing with updates of earlier rounds was not built.
- With a compute spread of 256, two honest members passed the repetition limit (3.6), because the norm bound delays their residual. Exempting
  above-median agreement gives 0.32, and delays the last `inflate` member from round 12 to 25.

The limit grows with log2(1 + updates). Share of 4,000 synthetic members suspended within 3,000 updates, if their mean agreement is 0 while the median member's stays high:

| Allowance | Independent scores | Autocorrelation 0.3 | 0.5 | Round that catches half of the flippers that start in round 20 |
| --- | --- | --- | --- | --- |
| 0.5 | 2.1% | 7.8% | 29% | 32 |
| **0.75** | 0.4% | 2.1% | 6.9% | 39 |
| 1 | 0.1% | 0.5% | 1.9% | never |

That case is pessimistic: in the recordings the median agreement fell within tens of rounds. With 16 or more members the largest honest sum for opposition is 0.25.
No real run had thousands of rounds.

## Keeping attackers limited

A tenth of the weight thins an update, so an attacker's cosine falls from 0.7 to 0.07. A limited member with an ordinary residual has about -0.35, because it takes back
levels that overshot. The first rule ended a limit after enough agreeing updates. Chance agreement released up to 8 of 10 attackers by round 70, when the common signal
was too weak to catch flippers again: `flip` kept 0.955, `bounded-flip` 0.948, `noise` 0.972, and two flippers of five 0.01.
A limited member's opposition and repetition therefore count against it, and suspend it at twice the limit.
Together with a slower restoration and the allowance of 0.75 (not measured apart), that gave 0.995 for `bounded-flip`, 0.988 for `noise` and 0.70 for two of five.

## Results

[docs/screening.md](../docs/screening.md#results) has the table. The runs are of commit `29ab5d5`, whose coordinate map has the eigenvalue floor 0.5. Those of seed 3 with 100 members
have the final default of 0.3. The rules were chosen on seed 1 with a gain of 4, and not changed for the gain of 6.

- `empty` and `deflate` trigger no rule. They cost the missing data and the quorum slots that they occupy.
- In a repetition of seed 3 with five members (0.58), the flipper kept its full weight for 10 rounds, and the repetition rule caught it first. The probable cause is the
  weak agreement of one-step updates, with some pairs not yet compared. The same member with `empty` left 0.75.
- Two of five were limited only after about 12 rounds. The next step for small rosters is to compare with the retained signs of members that are absent from a round.
- An honest run of 16 members and 264 rounds, in which a cohort holds Python source, had no suspension and no weight limit (gain 4).

**Cost.** Scoring 240 updates of 40M parameters at partition period 4 takes 1.9 s in `BenchmarkScoreRoundOf240Updates`, in one run on a busy machine.

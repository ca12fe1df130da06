# Screening by pairwise agreement

[screening-weight-limit.md](screening-weight-limit.md) extended these rules, and [screening-by-loss-saved.md](screening-by-loss-saved.md) replaced them.

**Problem.** The rule in [learning-screening.md](learning-screening.md) suspended 112 of 388 honest members for repeating each other when a cohort
with similar data returned, and caught 2 of 6 sign flippers among 60. Its suspensions never ended.

**Method.** `sparsemerge-simulate --set screening=false --set payload_retention=1000 --set training_seconds=1`, then `sparsemerge evidence`, and
each rule replayed on the same signed updates. One seed each. The constants were chosen on the runs with the 0.1.0 recipe, except where noted.

**Why flippers escaped.** Their z-scores were mostly -2 to -30, but the median agreement fell to about zero, where the old rule ignores a round.

| Statistic | Largest honest sum in four runs (limit 5) | Rounds that caught 6 flippers, attacking from 11 |
| --- | --- | --- |
| Signs against the majority at each index | 7.5 | 14 to 24 |
| The same over its spread across 64 index ranges | 3.5 | 14 to 24 |
| Mean pairwise agreement over its spread | 3.6 | 14 to 17; one missed |
| Count of opposed peers | 2.2 | 16 to 18; two missed |
| Interquartile mean of pairwise z-scores (*) | 2.5 | 14 to 18 |
| **The same over its winsorized standard error** (*) | 1.8 | 14 to 21 |

(*) with twice the tolerance for a round's conflict. The last was chosen for its margin in classification (1.3 against 2.5). Agreement with earlier rounds was
expected to add power, but honest members oppose old versions once a run stalls. Trimming also replaces the rule against copies: accomplices no longer count for each
other, and honest members undo a shared spike, which then shows as opposition, 6 rounds later than the old rule saw it.

| Run | Recipe | Honest suspended, old and new | Attackers caught in round: old | new |
| --- | --- | --- | --- | --- |
| distilgpt2, 6 of 60 flip from round 11 | 0.1.0 | 0, 0 | 14 to 20; one missed | 12 to 21 |
| distilgpt2, 6 of 60 flip from round 9 | whitened | 0, 0 | 10 to 15 | 10 to 14 |
| 4 of 40 flip; a third of all have 6.7 times as much noise as delta | 0.1.0 | 0, 0 | 5, 9; two missed | 3 to 7 |
| The same | whitened | 0, 0 | 7, 7; two missed | 3 to 15 |
| 4 of 40 send `wide-spike` | whitened | 0, 0 | 3 | 9 |
| Classification, 50 members | both | 0, 0 | | |
| 18 of 60 return after 14 rounds | both | 0, 0 | | |
| Language modeling, 20 and 100 members | 0.1.0 | 0, 0 | | |
| Language modeling, 10, 20, 60 and 200 members | whitened | 0, 0 | | |

These runs did **not** reproduce the old rule's false suspensions: CUAD's cohorts are not similar enough. `TestHonestCohortsAreNotSuspended` has a cohort
with nearly equal updates. With screening on, a run of 40 members at epsilon 8 suspended nobody.

**Probation.** Doubling it for each repetition would keep attackers out, but a wrongly suspended member must be saved once in any 10 rounds, and the rule
cannot know which it has. It is therefore fixed at 7 versions, and a member returns with most of its evidence. The price: 6 flippers among 60 (pythia-14m,
24 rounds, default settings) return twice, and the run keeps 0.92 of its improvement (4.580 to 3.963, against 3.908). Allowing a suspension after two
clearly opposed updates, not three, was chosen on the whitened runs; it raised the largest honest sum from 2.5 to 3.0. Its own gain was not measured.
Not tried: refusing a suspended member's update in the round that is already open.

**Cost.** For 240 updates of 40M parameters at 4.5% density, per-index masks of the 64 reference updates took 4.4 s of CPU, and one bitmap per update 2.2 s.

# Sign flippers escaped although the honest senders were a majority

An independent model that tested the two sets of members found it before the release: 5 of 20 members flipped, 4 were away, and the other 11 agreed weakly.

**Cause.** An opposition was no evidence until half of the run's members had a negative comparison with it. The first updates show the most, but have met too few peers, and single signs are noisy.

**Fix.** An unconfirmed opposition raises the evidence to at most 4 of 6, and only a confirmed one starts a limit. A peer counts as opposed unless its z-score exceeds 2, if it [agrees with most senders](bug-weak-agreement-lets-shift-limit-honest.md).

The table counts limited members in the package's fixture, with random ties and no residual. The factors are those of the common gradient, beside unit noise.

| Hostile, honest, away | Honest and hostile factor | Counted | 0.6.0's rule | Before | New count of peers | With the deferred limit |
| --- | --- | --- | --- | --- | --- | --- |
| 5, 11, 4 | 0.22, -0.22 | of 50 flippers | 40 | 11 | 11 | 35 |
| 2, 11, 7 | 0.15, -0.15 | of 20 flippers | 7 | 2 | 4 | 6 |
| 9, 4, 7 | 0.2, -1 | of 24 honest | 24 | 3 | 0 | 0 |
| 9, 7, 4 | 0.2, -1 | of 42 honest | 7 | 0 | 0 | 0 |

**Wrong guesses.** The noise of the signs was the smaller cause. Counting agreeing senders without requiring a comparison restored the detection, but limited honest members that had met only the flippers.
Confirming oppositions also while all members send delayed the detection of 3 of 30 by a round, and missed 2 of 8 flippers of 30. That was [an artifact of the fixture](bug-minority-of-the-run-limits-honest-members.md), and it is now the rule.

**Cost.** Near the limit of detection, a run with absent members still limits fewer flippers than 0.6.0 did. The finder's case, on real servers, is at that limit: 0.6.0 limited the flippers in 6 of 13 runs, and this rule in 2 of 11.
Counting an unconfirmed first update in full gave 4 of 12. That is no clear gain, and would leave honest members of a hostile shift one update from a limit, so it was not kept.

**Test.** `TestFlippersAreLimitedByABareMajorityThatAgreesWeakly`, `TestOnlyAConfirmedOppositionStartsALimit`.

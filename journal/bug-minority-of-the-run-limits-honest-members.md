# A minority that was most of several rounds got honest members limited

A model found it in the screening's fixture: all 20 members send, 9 flip their signs, and the three honest members that share their rounds are limited.

**Cause.** While all members sent, an opposition counted although it concerned only the members of one round.

**Fix.** Every limit for opposition needs half of the run's members, as it did while some sent nothing. That deletes a condition.

**Wrong guess.** This had been rejected because it missed flippers of large coalitions. The fixture broke ties in the queue by member id, so two flippers of 8 never met more than 10 of the 30 members.
The coordinator breaks ties at random, which mixes the groups at a quorum above 50%. The table uses random ties, except for one of the five seeds of each attack on honest members.

| A limit for opposition needs | Honest members limited by 9 of 20, all sending | The same with 7 away | Flippers limited, of 51 in 15 runs |
| --- | --- | --- | --- |
| Half of the members, only while some send nothing | 3 | 0 | 51 |
| Half of the members, or that many negative comparisons | 0 | 5 | 51 |
| The same, with comparisons a quarter as strong as the median one | 0 | 2 | 51 |
| **Half of the members, which agree with most senders** | 0 | 0 | 51 |

The mean round of detection was the same in all four rows.

**The fix caused a bug,** which an independent model found on real agents. At a quorum of 50% or less the same groups take turns, so no member ever meets half of the others, and no flipper was limited.
The earlier rule applies there, and with it this bug (`TestAFlipperIsLimitedIfTheSameGroupsTakeTurns`; `TestAMinorityGetsNoHonestMemberLimitedAtAQuorumOfHalf` is an expected failure).
Mixing the groups would cure both, but costs members that missed the last round their priority. It was not built.

**Test.** `TestAMinorityThatIsMostOfARoundGetsNoHonestMemberLimited`. The coalitions of over a quarter in `TestSignFlippersAreLimitedAndNeverRegainTheirWeight` now have random ties.

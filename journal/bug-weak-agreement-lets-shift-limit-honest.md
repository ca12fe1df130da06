# A hostile shift got honest members limited if those agreed only weakly

An independent model that tested the two sets of members found it. With 9 of 20 flipping and 7 away, all 4 honest senders were limited.

**Cause.** Any negative comparison counted as an opposed member, so chance disagreements between honest members completed the minority to half of the run. Each limit then lowered that half.

**Fix.** Only senders that agree with most senders count: their median z-score must exceed a quarter of the median sender's. Flippers that are most of the senders oppose every honest one, so none of those counts. Limited members stay in the total.

**Test.** `TestNoMinorityGetsAnHonestMemberLimitedWhoeverLeaves`.

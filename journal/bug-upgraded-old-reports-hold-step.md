# After an upgrade, old reports did not follow the annealing

An independent model that tested the two sets of members found it before the release. Eleven of 20 left in round 4 on 0.6.0. In round 38 of 40, `entry_bound` was 4.65 times that of the others' reports.

**Cause.** Format 6 does not store the estimate of a report's round, and a report without one is not scaled.

**Fix.** The conversion gives each report the estimate of the unpublished round. A run without such a round, as a paused one, keeps its unscaled reports until their members send again.

**Test.** `TestAnOpenRoundOfFormat6KeepsItsTerms`.

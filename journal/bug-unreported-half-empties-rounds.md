# Members that never reported pinned the step and the bounds

An independent model that tested the two sets of members found it before the release. With 11 of 20 members away or declining from round 1, the step and the bounds stayed near the recipe's estimate.
Smaller residuals left rounds empty, and larger ones were clipped. 0.6.0 followed the reports.

**Cause.** Each missing report counted as the estimate, so half of the members fixed the median for as long as they did not report.

**Fix.** Once every present member has reported, a missing report counts as no more than the largest one.

**Wrong guess.** The first fix also followed larger reports, which [let a minority widen the bounds](bug-minority-alone-sets-step.md). Nine honest members that train alone from the start send the same as nine hostile ones, so their large updates stay clipped.

**A second cause.** While half had not reported, one report near the estimate still pinned the step. The correction applied only after an empty round, so every second round was empty.
Applying it in every round would make the smallest member set the step of a run with four members. While half have no report, it now also applies after a saved round, but allows a step of ten times the magnitude that `minimum_updates` members reach.
That leaves their updates twice the entries that they need.

**Wrong guess.** At first it applied in every run. An independent model showed that two of six members then collapsed the step once an honest one was away, because the minimum needed one of them.
It now also needs most of the members in contact (`TestSmallReportsOfANeededMinorityDoNotLowerTheStepOfSavedRounds`).

**A third cause.** The same model [kept rounds empty in turns](bug-silent-members-keep-rounds-empty.md) with ready members that never report.

**Tests.** `TestTheBoundsFollowThePresentMembersOnlyDownwardsIfTheOthersNeverReport`, `TestOneLargeReportEmptiesNoRoundIfHalfNeverReport`.

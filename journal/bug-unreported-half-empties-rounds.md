# Members that never reported pinned the step and the bounds

An independent model that tested the two sets of members found it before the release. With 11 of 20 members away or declining from round 1, the step and the bounds stayed near the recipe's estimate.
Smaller residuals left rounds empty, and larger ones were clipped. 0.6.0 followed the reports.

**Cause.** Each missing report counted as the estimate, so half of the members fixed the median for as long as they did not report.

**Fix.** Once every present member has reported, a missing report counts as no more than the largest one.

**Wrong guess.** The first fix also followed larger reports, which [let a minority widen the bounds](bug-minority-alone-sets-step.md). Nine honest members that train alone from the start send the same as nine hostile ones, so their large updates stay clipped.

**Left.** While half have not reported, one report near the estimate, or a present member without one, still pins the step. Rounds that are empty for that reason are followed by a finer one (`TestOneLargeReportEmptiesNoRoundIfHalfNeverReport`, an expected failure).
Applying that correction in every round would make the smallest member set the step of a run with four members.

**Test.** `TestTheBoundsFollowThePresentMembersOnlyDownwardsIfTheOthersNeverReport`.

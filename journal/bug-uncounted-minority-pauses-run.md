# Withdrawn, idle and revoked members paused a run

**Found by** independent models that tested rounds, the members' life cycle and the coordinators.

**How it showed.** Four of ten members withdrew, never trained or were revoked, and their false reports paused the run. A suspended member also
delayed each result by a minute.

**Cause.** They left the denominator, but their reports still counted.

**Fix.** The [new rule](result-votes.md) stores one set of voters, and a member that leaves it takes its reports along.

**Test.** `TestMembersThatDoNotTrainCannotPauseARun`, `TestRemovedMembersTakeTheirReportsAlongAndAreNotAwaited`.

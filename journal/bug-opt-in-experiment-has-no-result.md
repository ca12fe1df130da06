# An experiment that few members join has no result

**Found by** an independent model that tested the exact vote. Two of five members trained an experiment without `--members`, and both accepted its last version. It stayed undecided.

**Cause.** The new electorate was all of the run's members, and such an experiment includes everybody, although members opt in to it.

**Fix.** Once it has trained, a member without any contact, update or report is no voter until it has one. Silence removes no other voter.
The cost is that the members who opt in decide, even if they are a minority of the consortium. `--members` fixes the electorate instead.

**Test.** `TestVotersOfAnOpenExperimentAreTheMembersThatOptIn`.

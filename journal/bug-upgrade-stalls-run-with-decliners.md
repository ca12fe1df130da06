# An upgrade stalled a run that most members decline

An independent model that tested the two sets of members found it before the release. Five of 20 members trained on 0.6.0, and the others declined. After the upgrade no round opened.

**Cause.** Members that decline now count, so the derived `minimum_updates` rose from 4 to 6. A run with saved updates cannot lower it.

**Fix.** A refusal that predates the upgrade keeps its member out of that run's members until it ends. Storing the old minimum as a setting would not do: agents compare a fixed minimum with that of their first run, and decline.

**A new run that most decline still waits,** if the others are fewer than the derived minimum. Otherwise each refusal would lower the limit of the remaining members until they accept
([bug-refusals-lower-the-default-limit.md](bug-refusals-lower-the-default-limit.md)). `status` now names the cause and the two remedies.

**Test.** `TestAnUpgradeKeepsTheMemberCountWhoeverHasWithdrawn`, `TestARunThatWaitsBecauseOfDeclinersNamesThem`.

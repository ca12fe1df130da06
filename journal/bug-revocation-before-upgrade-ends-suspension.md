# A revocation before the upgrade ended a suspension

**Found by** an independent model that tested the operator's commands, together with [the same fault of a reinvitation](bug-reinvite-during-upgrade-ends-suspension.md).

**How it showed.** With coordinators of 0.4.0: `member suspend`, `member revoke`, the upgrade, `--reinvite`. The member joined as active.

**Cause.** A log that replicas of 0.4.0 also apply must keep their rule, in which the state `revoked` overwrites `suspended`.

**Fix.** The records in the cluster directory have the suspension, and `member revoke` adds a missing one before the upgrade. A reinvitation repeats it before it prints the
invitation, so the member cannot enrol in between. Until the upgrade, that reinvitation is refused like that of any suspended member.

**Cost.** One more request before each revocation, and up to four before the upgrade. They delay it by at most 5 s, and their failure does not prevent it.

**Limit.** The command of 0.4.0 records nothing, and ending the suspension was that release's behavior. `TestSuspensionOutlastsARevocationByThePreviousRelease` is expected to fail.

**Tests.** `TestSuspensionOutlastsARevocationBeforeTheUpgrade`, which was expected to fail, and `TestUnrecordedSuspensionOutlastsARevocationBeforeTheUpgrade`.

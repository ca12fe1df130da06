# A reinvitation repeated a suspension that had ended

**Found by** an independent model that checked [the fix of a revocation before the upgrade](bug-revocation-before-upgrade-ends-suspension.md).

**How it showed.** With coordinators of 0.4.0: `member suspend`, `member reinstate` of 0.4.0, `member revoke`, the upgrade, `--reinvite`. The member joined as suspended.

**Cause.** The reinvitation trusted the records, which lack a reinstatement by 0.4.0 or from another copy of the cluster directory.

**Fix.** The record of a revocation before the upgrade says whether the cluster listed the member as active.

**Test.** `TestReinvitationDoesNotRepeatASuspensionThatEndedWithoutARecord`.

# A damaged record prevented every reinvitation

**Found by** an independent model that checked [the fix of a revocation before the upgrade](bug-revocation-before-upgrade-ends-suspension.md).

**How it showed.** With one empty file in `member-changes/`, `member invite --reinvite` of an active member exited with 1, so its old key stayed valid.

**Cause.** That fix reads all records before each reinvitation.

**Fix.** The error counts only for a revoked or invited member, whose suspension could be in that file, and it names the remedy.

**Test.** `TestDamagedRecordDoesNotPreventTheReinvitationOfAnActiveMember`.

# A restore skipped a confirmed change, and counted it as repeated

**Found by** an independent model that tested the operator's commands.

**How it showed.** After the backup, a member's first invitation took effect without a response, or was made with 0.4.0. The member joined and was suspended.
The restore left it out without a warning, and with its new invitation it was active.

**Cause.** Only a confirmed record of the first invitation [added the member](bug-restore-drops-later-members.md), and the state skipped every change that it refused.
For the same reason it skipped a suspension that followed a revocation, if the reinvitation between them had no record.

**Fix.** Any repeated change adds a member that the backup lacks. Its contract count comes from the records, including unconfirmed ones, or is 1 with a warning.
A suspension or reinstatement of a revoked member applies to its next invitation.

**Rejected.** Repeating an unconfirmed first invitation: the cluster may have refused it, and it would then invalidate the key of an existing member.
Refusing the restore: the operator could not recover the cluster.

**Cost.** An unconfirmed command with a mistyped name adds a member without a key or a valid invitation. The restore logs that command.

**Tests.** `TestRestrictionOutlastsRestoreWithoutAConfirmedInvitation`, `TestSuspensionAfterAnUnrecordedReinvitationOutlastsRestore`.

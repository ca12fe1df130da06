# A restore dropped the suspension of a member that was invited after the backup

**Found by** an independent model that checked the fix for changes to members across a restore.

**How it showed.** A firm joined after the backup and was suspended. The restore counted both changes as repeated. With the new invitation that the procedure requires, the firm was active.

**Cause.** The restore skipped every change to a member that the backup lacks.

**Fix.** A recorded invitation adds that member, without a valid invitation, so its later changes apply and `member list` shows it.

**Cost.** Its new invitation needs `--reinvite`.

**Test.** `TestChangesToMembersInvitedAfterBackupOutlastRestore`.

# A restore undid a revocation if the backup's clock was ahead

**Found by** an independent model that tested the operator's commands.

**How it showed.** With the backup's machine ten minutes ahead, the restore skipped every change of the next ten minutes.

**Cause.** Records were ordered against the backup and each other by the operators' wall clocks.

**Fix.** Each attempt of a command can take effect only as one number in the cluster's count of commands. The record has that number, and the restore compares it with the backup's count.
A restore continues 2^20 above every known number, and records that too, so no later command reuses a number that another backup has counted. Only the records for coordinators before 0.5.0 still use the clock.

**Rejected.** Repeating every record within the clocks' tolerance: it would invalidate the keys of all members that were invited shortly before the backup.

**Test.** `TestRestoreOrdersChangesWithoutClocks`, `TestChangeAfterARestoreOutlastsTheRestoreOfALaterBackup`.

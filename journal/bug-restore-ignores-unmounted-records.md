# A restore took a dangling link for an absence of records

**Found by** an independent model that tested the operator's commands.

**How it showed.** With `member-changes` a link to an unmounted volume, `cluster restore` succeeded, and a member that was revoked after the backup was active again.

**Cause.** The link's error is that of a missing directory, as in [`cluster init`](bug-failed-init-deletes-link.md).

**Fix.** Only a missing entry means that there are no records.

**Test.** `TestRestoreRefusesALinkToUnmountedRecords`.

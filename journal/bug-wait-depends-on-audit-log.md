# `cluster wait` gave outdated results and wrong records while it read the audit log

**Found by** an independent model that checked the [fix for ended restrictions](bug-restore-repeats-ended-restriction.md). No release has this bug.

**How it showed.** With a lost archive, the read took 30 s.

- A coordinator that died meanwhile counted as healthy, and `cluster restart` restarted a second one.
- A `member reinstate` meanwhile was ordered before the record of the suspension, so a restore suspended the member again.
- After that timeout, or after Ctrl-C, the command recorded every restriction as the operator's and as current, permanently, and exited with 0.

Also, the restore of a backup of 0.5.0 ignored the record of a revocation that a command of 0.4.0 had made after it.

**Cause.** The health check preceded the read. The record combined a status, a log and a clock from three different times, had no number, and had a fallback for every error.

**Fix.** The read of the audit log is deleted, with its timeout and its fallback.

- A record is derived from one copy of the state, and has that copy's count of commands and the time before its request. A record that a later command has ended no longer counts as present.
- A restore derives the same record from its backup, so `cluster wait` finds no restored restriction without a record.
- A suspension by the screening of 0.1.0 is recognized by its reason, as in the coordinators' upgrade.
- The deciding health check comes last. An unreachable cluster is retried until the timeout, also while the revocations of nodes are read, which had the same fault.

**Rejected.** A timeout for each page of the log: a lost archive and an outage both answer `unavailable`, so either a fallback or a blocked restart would remain.

**Cost.** One more round of probes in each wait. A wait that finds a restriction without a record downloads the state, which pins its blobs as a backup does.
A restriction that returned through a restore by an earlier release, or from another copy of the cluster directory, counts as current, so it [outlasts the restore of a newer backup](bug-unrecorded-restore-outlasts-newer-backup.md) that had ended it.

**Tests.** `TestWaitChecksTheNodesAfterUpdatingTheClusterDirectory`, `TestInterruptedWaitFailsAndRecordsNoRestriction`, `TestRecordOfAWaitPrecedesACommandDuringThatWait`,
`TestUnrecordedRestrictionsOutlastTheRestoreOfACountingBackup`. `TestAutomaticSuspensionGetsNoRecord` replaces the unit test of the deleted reader.
An independent model found its first version weaker. Another found the extended one as strict as the deleted test; it caught 3 of 3 mutations.

The first of them also confirmed that the finder's `restart` scenario now fails wrongly, because the command ends before its fault, and showed the fix with a blocked read instead.

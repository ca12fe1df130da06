# A restriction from an unrecorded restore outlasts the restore of a newer backup (open)

**Found by** an independent model that checked the [derivation of records from the state](bug-wait-depends-on-audit-log.md).

**How it showed.** An older backup was restored by 0.4.0, or from an outdated copy of the cluster directory whose records were merged afterwards.
After `cluster wait`, the restore of a newer backup revoked and suspended members that are active in it.

**Cause.** `cluster wait` gives a restriction without a record the current count and time, so it follows every backup.

**Why it is open.** The state's members do not show whether a restriction came from a backup or from a later command without a record, which must outlast a restore.
The [earlier fix](bug-restore-repeats-ended-restriction.md) read the origin from the audit log, and caused worse faults. Any guess would lose revocations, so the restriction is kept. No new attempt was made.

**Tests.** `TestSuspensionRestoredByThePreviousReleaseDoesNotOverrideANewerBackup` and `TestSuspensionRestoredWithoutTheLatestRecordsDoesNotOverrideANewerBackup` are expected to fail.

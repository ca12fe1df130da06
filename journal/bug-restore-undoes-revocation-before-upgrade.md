# Restoring a backup of 0.4.0 undid the revocations and suspensions of 0.4.0

**Found by** an independent model that tested the operator's commands.

**How it showed.** A member was revoked with 0.4.0 after a backup. After the upgrade and the restore of that backup, it was active, without a warning.

**Cause.** A restore repeats the records of the commands, and 0.4.0 wrote none.

**Fix.** `cluster wait` and `cluster restart`, which the upgrade needs, record each revocation and each suspension by the operator that has no record.
That record has [the count of the state that it is derived from](bug-wait-depends-on-audit-log.md), so every later command follows it.

**Limit.** The [other changes](bug-restore-undoes-rotation-before-upgrade.md) stay unrecorded. A reinvitation that followed a revocation, both with 0.4.0, is one of them.

**Test.** `TestRestoreOrdersTheCommandsOfARollingUpgrade`.

**Check of the changed test.** An independent model that did not write the change found it stricter. The expected failure for the revoked member became an assertion
after both restores, a suspended member was added, and no other assertion or limit changed. The same model found [two faults of the fix](bug-restore-repeats-ended-restriction.md).

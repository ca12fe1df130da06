# A restore repeated a restriction that had ended or was automatic

**Found by** an independent model that checked the [recording of earlier restrictions](bug-restore-undoes-revocation-before-upgrade.md), before the release.

**How it showed.** After the restore of an older backup of 0.4.0 and `cluster wait`, the restore of a newer one suspended a reinstated member and revoked a reinvited one.
And after `cluster wait` on coordinators of 0.1.0, a restore turned a suspension by screening into one without an end.

**Cause.** The record was derived from the status alone, which has no time of a restriction, and in 0.1.0 no origin.

**Fix.** The audit log gives both. A suspension by screening gets no record, and a restriction that came from a backup gets its original time.

**Cost.** `cluster wait` reads the audit log, for up to 30 s, if a restriction has no record. If that fails, it warns and records every such restriction as current.

That read [caused other faults, and was replaced](bug-wait-depends-on-audit-log.md).

**Tests.** `TestRestoredSuspensionDoesNotOverrideANewerBackup` and `TestAutomaticSuspensionGetsNoRecord`.

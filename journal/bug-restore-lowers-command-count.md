# A restore undid a revocation that followed the restore of a backup of 0.4.0

**Found by** two independent models, which checked the [fix for repeated commands](bug-restore-repeats-earlier-commands.md) and the operator's commands. No release has this bug.

**How it showed.** Backups were made before and after the upgrade. The first was restored, a member was revoked, and the second was restored. The member was active.

**Cause.** The first restore continued at count 2^20, because its backup had count 0 and no record had a number. The second backup's count had started at the clock, so it seemed to include the revocation.

**Fix.** A restore never lowers the count of the empty cluster, which also starts at the clock, and the operator records that count.

**Cost.** None. That clock has to be later than at the upgrade.

**Test.** `TestChangeAfterRestoringAnEarlierReleaseOutlastsTheNextRestore`.

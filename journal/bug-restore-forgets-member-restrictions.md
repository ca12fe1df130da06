# A restore forgot the revocations and suspensions since the backup

- **Found by** the check of the known issues.
- **Shown:** `member invite --unjoined` invited a member that had been revoked after the backup, unless the operator remembered to repeat that.
- **Cause:** only the lost cluster had recorded them.
- **Fix:** the cluster directory, which a restore needs anyway, has a file for each one in force, and the restore repeats them. An outdated copy of the directory lacks the later ones, and may repeat one that has ended.
- **Test:** `TestRestoreRepeatsTheRevocationsAndSuspensionsSinceTheBackup`.

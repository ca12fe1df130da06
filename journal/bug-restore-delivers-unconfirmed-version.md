# A backup between the last version and its evaluation restored a damaged result

**Found by** an independent model that tested the operator's commands.

**How it showed.** All members reported damage in version 8 just after a backup, and the result was version 7. After the restore, `export` and `run continue` took version 8.

**Cause.** A restored run had no pending result, so the rule for an unconfirmed last version never applied to it.

**Fix.** The restore makes a pending result final, with the reports that the backup has.

**Failed attempt.** At first that preceded the repetition of the member changes since the backup. Another independent model showed that the votes of revoked members then selected a damaged version.

**Cost.** If the members confirmed the last version only after the backup, the restored result is the previous accepted one. `export` says so, and `--last` selects the other.

**Tests.** `TestRestoredRunDeliversNoVersionThatItsBackupHasNotConfirmed` and `TestRestoreFinalizesAResultAfterTheRevocationsSinceTheBackup`.

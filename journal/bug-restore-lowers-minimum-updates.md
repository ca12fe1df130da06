# A restore lowered `minimum_updates`

**Found by** an independent model that read the fixes to the restore.

**How it showed.** After a backup, `run update --set minimum_updates=...`, a restore and `run continue`, the new run had the backup's lower value.

**Cause.** Only changes to members were recorded outside the replicated state.

**Fix.** `run update` records its settings in `member-changes/`, and the restore gives each run its latest. A run that was created after the backup is still lost with its settings;
giving those to its predecessor would misstate that run's privacy. `run continue` prints the values that it uses.

**Test.** `TestRaisedMinimumOutlastsRestore`.

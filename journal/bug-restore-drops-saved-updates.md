# A restore dropped updates that were saved before the backup

**Found by** an independent model that tested the operator's commands.

**How it showed.** With three saved updates in the open round, no restored version had them, and `member list` counted them as saved.

**Cause.** A restore drops the unpublished round.

**Fix.** `cluster backup` first waits for the publication of a round that has saved updates. A restore no longer counts the updates of the round that it drops,
which were saved after the backup command began.

**Rejected.** Publishing the round during the restore. The lost cluster may have signed another manifest for that version, and members who hold that version could
subtract the two and see the sum of fewer than `minimum_updates` updates.

**Cost.** A backup can wait for one round. If the round is two minutes overdue, the backup is written and [reported](bug-backup-reports-false-success.md), because a cluster that cannot publish needs it most.

**Test.** `TestBackupIncludesTheUpdatesSavedBeforeIt`, and `TestBackupWithoutItsSavedUpdatesIsReported` for the count.

**Independent check.** The finder's script now times out, and an independent model judged the script wrong, not the fix. Its round is one update short of the quorum, so
it closes only at the default deadline of 600 s, and the script allows the backup 120 s. With that limit lifted and nothing else changed, the backup took 600 s and the restored
version had all three updates; so it did with the run paused, and with each coordinator killed and restarted during the wait. The wait is a real cost: until it ends, no backup is written.

# A restore dropped updates that were saved before the backup

**Found by** an independent model that tested the operator's commands.

**How it showed.** With three saved updates in the open round, no restored version had them, and `member list` counted them as saved.

**Cause.** A restore drops the unpublished round.

**Fix.** `cluster backup` first waits for the publication of a round that has saved updates. A restore no longer counts the updates of the round that it drops,
which were saved after the backup command began.

**Rejected.** Publishing the round during the restore. The lost cluster may have signed another manifest for that version, and members who hold that version could
subtract the two and see the sum of fewer than `minimum_updates` updates.

**Cost.** A backup can wait for one round. If the round is two minutes overdue, the backup is written with a warning, because a cluster that cannot publish needs it most.

**Test.** `TestBackupIncludesTheUpdatesSavedBeforeIt`.

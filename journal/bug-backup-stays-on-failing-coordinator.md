# One coordinator's failing disk failed a third of the backups

**Found by** an independent model that tested the operator's commands.

**How it showed.** One of three coordinators had a corrupt blob and could not write. `cluster backup` exited with 3 in 9 of 24 attempts, although the other two were healthy. `export` always succeeded.

**Cause.** The blobs come from a client of one replica, whose failures the main client did not see. Each new attempt therefore took the state from the same replica.

**Fix.** Those failures move the main client to the next replica.

**Test.** `TestBackupLeavesACoordinatorThatServesItsStateButNoBlob`.
